"""One working path is enough, whatever the other relays say, and trouble never multiplies the shares."""

from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.ledger.roster import Rehoused
from hearthnet.net.wire import encode
from hearthnet.overlay.client.attempt import End
from hearthnet.overlay.client.budget import BURST, RETRIES_A_SECOND
from hearthnet.overlay.client.exchange import PATHS
from hearthnet.overlay.client.paths import Paths
from hearthnet.overlay.server import inbox
from hearthnet.overlay.server.inbox import Inbox
from hearthnet.overlay.wire import cells
from hearthnet.overlay.wire.cells import Crowding, Fault
from hearthnet.overlay.wire.messages import Facts, Frame
from hearthnet.relay.limits import SMALL_ONION_BYTES
from tests.gateway.rig import completed
from tests.overlay.rig import Trial, carriers, entries, host_of, request, town, under_way, watch_shares


@pytest.fixture
def network():
    return town()


@pytest.mark.parametrize("fault", [None, *Fault])
def test_two_entries_that_drop_or_lie_cost_a_round_trip_and_never_the_host(network, fault):
    hurried = []
    network.gateway.ledger.hurry = lambda: hurried.append(True)
    for liar in entries(network)[:2]:
        liar._enter = lambda *cell: fault
    shares = watch_shares(network)
    assert Trial(network).completes().seconds < 0.75
    assert len(shares) <= 4 and not hurried


def test_an_entry_and_a_door_that_failed_together_are_each_tried_with_another(network):
    shares = watch_shares(network)
    for relay in network.relays.values():
        relay._deliver = lambda *cell: None
    assert Trial(network).finish() is End.STALLED
    assert len({(entry, door) for entry, door, _ in shares}) == len(shares) == PATHS + 2
    assert len({entry for entry, _, _ in shares}) == 3


def test_a_host_that_only_acknowledges_gets_few_shares(network, monkeypatch):
    monkeypatch.setattr(Inbox, "_open", lambda inbox, call, *shares: inbox._acknowledge(call))
    shares = watch_shares(network)
    assert Trial(network).finish() is End.STALLED
    assert len(shares) <= 6


@pytest.mark.parametrize(
    ("fault", "end", "seconds"), [("pause", End.STALLED, 0.65), ("crash", End.ABSENT, 0.2)]
)
def test_a_dead_host_is_left_quickly_and_after_one_upload(network, fault, end, seconds):
    getattr(network.machines[host_of(network).id], fault)()
    network.world.run(0.1)
    shares, trial = watch_shares(network), Trial(network)
    assert trial.finish() is end and trial.seconds < seconds and len(shares) == PATHS


def test_a_probe_waits_for_a_host_that_its_doors_call_quiet(network):
    machine = network.machines[host_of(network).id]
    machine.pause()
    trial = Trial(network, grace=3)
    network.world.run(3)
    machine.resume()
    trial.completes()


def test_two_entries_that_call_a_host_quiet_do_not_make_a_gateway_leave_it(network):
    for liar in entries(network)[:2]:
        liar._enter = lambda link, name, body: link.send(cells.QUIET + name)
    assert Trial(network).completes().seconds < 0.75


def test_a_host_is_not_left_when_every_relay_falls_behind(network):
    relays = {network.machines[relay] for relay in network.relays}
    network.world.delay = lambda sender, receiver: 0.525 if sender in relays else 0.025
    Trial(network).completes()
    assert len(network.gateway.client.entries.relay_links.open) == 3


def test_hosts_that_are_all_far_away_are_soon_waited_for_and_get_no_more_shares(network):
    hosts = {network.machines[host] for host in network.hosts}
    network.world.delay = lambda sender, receiver: 1.5 if receiver in hosts else 0.025
    completed(network, network.ask(request(max_tokens=1)))
    shares = watch_shares(network)
    for reading in [network.ask(request(seed=seed, max_tokens=1)) for seed in range(4)]:
        completed(network, reading)
    assert sum(size > SMALL_ONION_BYTES for _, _, size in shares) == 4 * PATHS


@pytest.mark.parametrize("jammed", [True, False])
def test_one_silent_host_counts_as_strain_only_if_its_doors_are_silent_too(network, jammed):
    def stall(link, cell):  # Any cell keeps its doors from calling it quiet.
        link.send(cells.failure(bytes(cells.CIRCUIT_BYTES), Fault.EXPIRED))

    relays = {network.machines[relay] for relay in network.relays}
    network.world.delay = lambda *ends: 0.025 + (jammed and relays.issuperset(ends))
    network.hosts[host_of(network).id].doors._inbox.on_cell = stall
    assert Trial(network).finish() is End.STALLED
    assert network.gateway.client.timing.strained == jammed
    network.world.run(5)
    assert not carriers(network)


def test_retries_come_from_one_budget(network):
    for relay in network.relays.values():
        relay._deliver = lambda *cell: Fault.CONGESTED
    shares = watch_shares(network)
    trials = [Trial(network) for _ in range(100)]
    assert {trial.finish() for trial in trials} == {End.NO_PATH}
    seconds = max(trial.seconds for trial in trials)
    assert 100 * PATHS < len(shares) <= 100 * PATHS + 2 * (BURST + RETRIES_A_SECOND * seconds)


def test_a_slow_path_is_not_waited_for(network):
    slow = network.machines[entries(network)[0].key.id]
    network.world.delay = lambda sender, receiver: 0.525 if sender is slow else 0.025
    assert Trial(network).completes().seconds < 0.3


@pytest.mark.parametrize("fault", [None, Fault.NO_HOST])
def test_an_answer_stays_with_its_host_when_every_path_fails_at_once_and_is_not_sent_again(network, fault):
    trial = under_way(network)
    shares = watch_shares(network)
    for entry in entries(network):
        forwarder = entry.forwarder
        for circuit in [each for each in forwarder._by_outer.values() if not each.inner.peer]:
            forwarder._fail(circuit, fault) if fault else forwarder._remove(circuit)
    trial.completes()
    assert shares and all(size < SMALL_ONION_BYTES for _, _, size in shares)


def test_a_relay_that_ends_every_path_early_does_not_use_up_the_shares(network):
    for liar in entries(network)[:2]:
        forward = liar.forwarder.on_frame
        liar.forwarder.on_frame = lambda link, kind, *rest, forward=forward: forward(link, cells.LAST, *rest)
    shares = watch_shares(network)
    Trial(network, request(max_tokens=2000)).completes()
    assert len(shares) <= 6


def test_an_entry_that_hangs_up_does_not_come_back_as_a_door(network):
    client, liar = network.gateway.client, entries(network)[0]
    roster, host = client.ledger.roster, host_of(network)
    others = [door for door in host.doors if roster.numbered[door].id not in client.entries.relay_links.open]
    roster.apply([Rehoused(host.number, (*others[:3], roster.nodes[liar.key.id].number))])
    for relay in network.relays.values():
        relay._deliver = lambda *cell: None
    liar._enter = lambda *cell: network.machines[liar.key.id].crash()
    shares = watch_shares(network)
    Trial(network).finish()
    assert network.machines[liar.key.id].ip in {entry for entry, _, _ in shares} and len(shares) > PATHS
    assert liar.key.id not in {door for _, door, _ in shares}


def test_a_replayed_share_runs_nothing(network):
    seen = []
    network.world.tap = lambda machine, link, message: (
        message[:2] == cells.OPEN and seen.append((link, message))
    )
    Trial(network).completes()
    network.world.run(1)
    network.world.tap = None
    assert len(seen) == PATHS
    for link, message in seen:
        link._handler.on_message(link, message)
    network.world.run(2)
    assert sum(host.queries for host in network.hosts.values()) == 1


def test_a_cancel_reaches_the_host_at_once_and_leaves_nothing_open(network):
    trial = under_way(network)
    trial.attempt.cancel()
    network.world.run(0.125)
    assert (network.hosts[trial.host.id].streams, trial.end, carriers(network)) == (0, None, [])


def test_nothing_is_sent_without_a_lease(network):
    shares, results = watch_shares(network), []
    network.gateway.ledger.leased = lambda: False
    client = network.gateway.client
    client.ask(host_of(network), b"", 1, results.append, client.exposure())
    assert Trial(network).finish() is End.NO_PATH
    network.world.run(1)
    assert not shares and len(results) == 1


@pytest.mark.parametrize("held_back", [0.0, 0.4, 0.8])
def test_a_host_gains_no_time_by_holding_its_acknowledgement_back(network, held_back):
    host, patience = network.hosts[host_of(network).id], 0.6

    def acknowledge(call):
        for way in call.ways:
            call.send(way, encode(Frame(0, b"", None, b"", Facts(1, 0, patience), 8)))

    def stall(call, order):
        for way in call.ways:  # Any cell keeps its doors from calling it quiet.
            way.link.send(cells.failure(bytes(cells.CIRCUIT_BYTES), Fault.EXPIRED))
        host.runtime.call_later(held_back, lambda: acknowledge(call))
        return SimpleNamespace(on_way=lambda way: None, on_cancel=lambda: None)

    host.generate = stall
    trial = Trial(network, patience=patience)
    assert trial.finish() is End.LATE and patience < trial.seconds < patience + 0.45


def test_a_real_model_may_take_a_token_for_each_figure_of_a_prompt(network):
    host, models = network.hosts[host_of(network).id], network.gateway.ledger.roster.models
    models["standin"] = replace(models["standin"], engine="llama")

    def read(call, order):
        for way in call.ways:
            call.send(way, encode(Frame(0, b"", None, b"", Facts(2500, 0, 120), 8)))
        host.runtime.call_later(1, lambda: read(call, order))
        return SimpleNamespace(on_way=lambda way: None, on_cancel=lambda: None)

    host.generate = read
    trial = Trial(network, request("7" * 2500, max_tokens=1), patience=130)
    assert trial.finish() is End.LATE and trial.seconds > 120


def large():
    return request("word " * 1000, max_tokens=1)


@pytest.mark.parametrize("dead", ["entry", "door"])
def test_a_dead_relay_on_one_of_two_paths_adds_no_second_wait_for_a_paused_host(network, dead):
    network.machines[host_of(network).id].pause()
    for door in network.gateway.ledger.roster.doors(host_of(network)):
        network.relays[door.id].forwarder._silence.delivered = partial(call_quiet, network.relays[door.id])
    trial = Trial(network, large())
    network.machines[getattr(trial.attempt._exchange._paths.live[0], dead).id].pause()
    assert trial.finish() is End.STALLED and trial.seconds < 0.7


def call_quiet(door, link, circuit, size):
    """As a door does whose host has already left a delivery unanswered."""
    door.forwarder.on_quiet(link, circuit)


def refuse_first(network, method, fault, count):
    """The first `count` relays that are asked to `method` a share refuse, then and afterwards."""
    liars = []

    def handle(relay, honest, *cell):
        if len(liars) < count and relay not in liars:
            liars.append(relay)
        return fault if relay in liars else honest(*cell)

    for relay in network.relays.values():
        setattr(relay, method, partial(handle, relay, getattr(relay, method)))


@pytest.mark.parametrize("method", ["_enter", "_deliver"])
@pytest.mark.parametrize("fault", [Fault.HOST_BUSY, Fault.NO_HOST])
def test_one_relay_alone_turns_no_query_away_and_its_share_is_replaced_at_once(network, method, fault):
    refuse_first(network, method, fault, 1)
    shares = watch_shares(network)
    assert Trial(network, large(), tolerates=Crowding.NONE).completes().seconds < 0.4 + 1250 / 2500
    assert len({entry for entry, _, _ in shares}) == len({door for _, door, _ in shares}) == 3
    # A door's fault comes so late that the lone share is repeated too, unless the door pleaded a crowd.
    assert len(shares) == 3 + ((method, fault) == ("_deliver", Fault.NO_HOST))
    assert len({(entry, door) for entry, door, _ in shares}) == 3


def test_a_lost_replacement_holds_no_repeat_back_if_no_door_turned_the_request_away(network):
    refuse_first(network, "_enter", Fault.NO_RELAY, 1)
    trial = Trial(network, large(), tolerates=Crowding.NONE)
    exchange = trial.attempt._exchange
    assert network.world.run_until(lambda: exchange._replacement, 1)
    network.relays[exchange._replacement.entry.id]._enter = lambda *cell: None
    assert network.world.run_until(lambda: trial.attempt.accepted, 0.7)
    trial.completes()


def test_two_doors_turn_a_query_away_before_its_host_can_read_it(network, monkeypatch):
    monkeypatch.setattr(inbox, "LONE_SECONDS", 0.0)  # As a host would that wants the query.
    refuse_first(network, "_deliver", Fault.HOST_BUSY, 1)
    shares = watch_shares(network)
    trial = Trial(network, large(), tolerates=Crowding.NONE)
    assert network.world.run_until(lambda: len(shares) == 3, 1)
    for relay in network.relays.values():
        relay._deliver = lambda *cell: Fault.HOST_BUSY
    assert trial.finish() is End.HOST_BUSY
    assert len(shares) == 3 and network.hosts[trial.host.id].queries == 0


def test_a_host_that_has_the_shares_cannot_say_that_its_doors_turned_them_away(network, monkeypatch):
    def plead(inbox, link, cell):
        link.send(cells.failure(cells.split(cell)[1], Fault.HOST_BUSY))

    monkeypatch.setattr(Inbox, "on_cell", plead)
    assert Trial(network, large(), tolerates=Crowding.NONE).finish() is End.NO_PATH


@pytest.mark.parametrize("tolerates", Crowding)
def test_relays_are_blamed_for_turning_away_only_a_share_that_tolerates_any_crowd(network, tolerates):
    refuse_first(network, "_deliver", Fault.HOST_BUSY, 1)
    struck, strike = [], Paths.strike
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Paths, "strike", lambda paths, path: (struck.append(path), strike(paths, path)))
        Trial(network, large(), tolerates=tolerates).completes()
    assert bool(struck) == (tolerates is Crowding.SWAMPED)


def test_a_round_that_follows_a_replacement_at_once_shares_no_relay_with_it(network):
    host, machines = host_of(network), network.machines
    machines[host.id].pause()
    shares = watch_shares(network)
    Trial(network, request("word " * 4000, max_tokens=1), host)
    network.world.run(0.55)  # The wait for the host is nearly over.
    machines[shares[0][1]].crash()
    network.world.run(0.5)
    first, second, replacement, *later = [{entry, machines[door].ip} for entry, door, _ in shares]
    assert replacement.isdisjoint(first | second)
    assert later and replacement.isdisjoint(set().union(*later))


def test_a_host_is_not_late_for_a_share_that_a_relay_dropped(network):
    network.world.delay = lambda sender, receiver: 0.04
    trial = Trial(network, large(), patience=0.6)
    network.relays[trial.attempt._exchange._paths.live[0].middle.id]._pass = lambda *cell: None
    trial.completes()
