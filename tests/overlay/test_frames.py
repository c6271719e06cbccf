"""An answer flows on one path, close behind its host, and survives the loss of that path."""

from itertools import pairwise

import pytest

from hearthnet.overlay.client.attempt import End
from hearthnet.overlay.server.inbox import BEHIND_SECONDS
from hearthnet.overlay.wire import cells
from hearthnet.relay.strain import Strain
from tests.gateway.rig import completed
from tests.overlay.rig import Trial, carriers, entries, host_of, request, town, under_way, watch_shares


@pytest.fixture
def network():
    return town()


def test_after_its_first_token_an_answer_takes_one_path_and_a_frame_every_two_ticks(network):
    trial = under_way(network)
    assert len(carriers(network)) == 3
    assert trial.completes().longest_pause < 0.41 and len(trial.times) <= 300 / 16 + 3
    network.world.run(0.1)
    assert not carriers(network)


@pytest.mark.parametrize("fault", ["crash", "pause"])
@pytest.mark.parametrize("place", range(3))
def test_a_path_that_dies_pauses_the_answer_for_under_a_second_and_a_half(network, fault, place):
    trial = under_way(network)
    getattr(network.machines[carriers(network)[place].key.id], fault)()
    assert trial.completes().longest_pause < (1.3 if fault == "pause" else 0.7)
    assert network.hosts[trial.host.id].queries == 1


def test_an_answer_outlasts_any_number_of_lost_paths(network):
    trial = under_way(network, tokens=2400)
    for _ in range(25):
        for entry in entries(network):
            for circuit in [each for each in entry.forwarder._by_outer.values() if not each.inner.peer]:
                entry.forwarder._remove(circuit)
        network.world.run(2)
    assert trial.completes().longest_pause < 1.5


def test_a_relay_that_holds_each_frame_a_little_longer_is_left(network):
    trial = under_way(network)
    slow, began = network.machines[carriers(network)[0].key.id], network.world.time
    network.world.delay = lambda sender, receiver: 0.025 + (sender is slow) * (network.world.time - began) / 2
    assert trial.completes().seconds < 300 / 40 + 0.5


def test_an_engine_that_breaks_off_is_reported_and_not_waited_for(network):
    trial = under_way(network)
    (stream,) = network.hosts[trial.host.id]._streams.running
    generation = stream.generation

    class Broken:
        broken = True

        def __getattr__(self, name):
            return getattr(generation, name)

    stream.generation = Broken()
    assert trial.finish() is End.LATE and trial.seconds < 2 and trial.attempt.transcript()


def test_a_slow_door_is_used_last_by_a_gateway_that_has_never_used_it():
    network = town()
    host, client = host_of(network), network.gateway.client
    door = next(d for d in client.ledger.roster.doors(host) if d.id not in client.entries.kept)
    slow = network.machines[door.id]
    network.world.delay = lambda sender, receiver: 0.525 if sender is slow else 0.025
    network.restart(door.id)
    network.world.run(15)
    other = next(each for each in client.ledger.roster.hosts() if door.number not in each.doors)
    Trial(network, host=other).completes()
    shares = watch_shares(network)
    for _ in range(10):
        Trial(network).completes()
    assert door.id not in {used for _, used, _ in shares}


def test_one_entry_cannot_steer_paths_away_from_a_door(network):
    client = network.gateway.client
    doors = client.ledger.roster.doors(host_of(network))
    client.on_message(client.entries.usable()[0][1], cells.avoid([door.number for door in doors]))
    assert not any(map(client.is_slow, doors))


def test_a_door_that_is_short_of_cpu_gets_fewer_frames_for_a_while_and_loses_no_path(network, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(Strain, "behind", True)
        trial = under_way(network, tokens=800)
    shares = watch_shares(network)
    trial.completes()
    early = [time for time in trial.times if time < trial.began + BEHIND_SECONDS]
    late = [time for time in trial.times if time > trial.began + BEHIND_SECONDS + 2]
    assert len(early) <= BEHIND_SECONDS / 1.6 + 3 and trial.longest_pause < 1.61
    assert max(later - earlier for earlier, later in pairwise(late)) < 0.41
    assert not shares


def test_text_still_flows_at_every_tick_while_frames_are_few(network, monkeypatch):
    monkeypatch.setattr(Strain, "behind", True)
    reading = network.ask(request(max_tokens=400))
    completed(network, reading)
    times = [time for time, _ in reading.pieces if time > reading.asked + 4]
    assert max(later - earlier for earlier, later in pairwise(times)) < 0.41
