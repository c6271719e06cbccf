"""A gateway that nobody uses stops following the ledger. That costs its next query time, and nothing else."""

import pytest
from msgspec.structs import replace

from hearthnet.ledger.follow import rest
from hearthnet.ledger.follow.messages import MESSAGES, Outlook
from hearthnet.net.wire import LEDGER
from tests.gateway.rig import cheat, completed, convict, failed, request, town


@pytest.fixture(autouse=True)
def short_hour(monkeypatch):
    monkeypatch.setattr(rest, "UNUSED_SECONDS", 30)


def resting(seed=1, relays=6, **more):
    network = town(seed, hosts=6, relays=relays, snapshot_blocks=8, epoch_seconds=40, **more)
    gateway = list(network.gateways.values())[-1]
    assert network.world.run_until(lambda: gateway.ledger.rest.resting, 200)
    return network, gateway


def test_a_look_at_its_health_shows_no_relay_anything():
    (network, gateway), heard = resting(), []
    network.world.run(10)
    network.world.tap = lambda to, _, sent: to is gateway.runtime and sent[0] == LEDGER and heard.append(sent)
    for _ in range(60):
        network.world.run(1)
        assert gateway.ready
    assert not gateway.ledger.leased()
    assert [type(MESSAGES.decode(each)) for each in heard] == [Outlook] * 12


@pytest.mark.parametrize(("seed", "seconds"), list(enumerate([1, 12, 25, 100, 200])))
def test_the_next_query_waits_for_it_to_catch_up_and_it_then_rests_again(seed, seconds, monkeypatch):
    network, gateway = resting(seed)
    network.world.run(seconds)
    monkeypatch.setattr("hearthnet.gateway.grace.GRACE_SECONDS", 0.3)
    completed(network, network.ask(request(max_tokens=9)))
    assert not gateway.ledger.rest.resting
    assert network.world.run_until(lambda: gateway.ledger.rest.resting, 200)


def test_promise_5_it_knows_of_a_halt_and_refuses_the_query():
    network, gateway = resting()
    entries = gateway.client.entries.relay_links.open
    stopped = [relay.runtime for name, relay in network.relays.items() if name not in entries]
    for machine in stopped:
        machine.pause()
    assert network.world.run_until(lambda: not gateway.ready, 40)
    assert gateway.ledger.rest.resting
    assert failed(network, reading := network.ask(request())).code == "no_committee_majority"
    assert reading.ended - reading.asked < 16
    for machine in stopped:
        machine.resume()
    assert network.world.run_until(lambda: gateway.ledger.rest.resting and gateway.ready, 300)


@pytest.mark.parametrize("lists_first", [False, True])
def test_promise_4_it_learns_of_a_ban_before_it_lists_verdicts_or_sends_a_query(lists_first):
    network, gateway = resting(gateways=2, builds=[cheat("swap")])
    convict(network, dropped := next(iter(network.hosts)))
    network.world.run(60)
    before, pages = network.hosts[dropped].counters()["queries_total"], []
    assert gateway.ledger.rest.resting
    if lists_first:
        gateway.ledger.verdicts(0, pages.append)
        assert network.world.run_until(pages.__len__, 10)
        assert pages[0][-1].host == dropped and len(pages[0]) == network.gateway.ledger.roster.verdict_count
    readings = [network.ask(request(seed=n, max_tokens=5), gateway=gateway) for n in range(12)]
    assert all(dropped not in completed(network, each).hosts for each in readings)
    assert network.hosts[dropped].counters()["queries_total"] == before


def test_it_follows_again_when_it_has_lost_every_link():
    network, gateway = resting()
    height = gateway.ledger.height
    network.world.isolate([gateway.runtime])
    network.world.run(120)
    assert not gateway.ready
    network.world.heal()
    assert network.world.run_until(lambda: gateway.ledger.height > height + 50, 120)


def silence_an_entry(gateway) -> None:
    """Its link stays up and carries queries, but it answers nothing about the ledger."""
    entry, take = next(iter(gateway.client.entries.relay_links.open)), gateway.ledger.on_message
    gateway.ledger.on_message = lambda link, message: link.peer == entry or take(link, message)


@pytest.mark.parametrize("relays", [4, 6])
def test_one_entry_of_two_or_three_raises_no_alarm(relays):
    network, gateway = resting(relays=relays)
    silence_an_entry(gateway)
    assert not network.world.run_until(lambda: not (gateway.ready and gateway.ledger.rest.resting), 130)


def test_it_looks_elsewhere_for_the_ledger_once_its_entries_have_long_given_no_assurance():
    network, gateway = resting(relays=3)
    silence_an_entry(gateway)
    network.world.run(80)
    assert gateway.ledger.rest.resting and not gateway.ready
    assert network.world.run_until(lambda: gateway.ready, 150)
    completed(network, network.ask(request(max_tokens=9)))


def move(network, relay) -> None:
    network.machines[relay].crash()
    network.move(relay)
    network.restart(relay)
    network.world.run(20)


@pytest.mark.parametrize("few", [12, 0], ids=["among few", "as if among many"])
def test_it_keeps_up_with_relays_that_move_one_by_one(few, monkeypatch):
    monkeypatch.setattr(rest, "FEW_RELAYS", few, raising=False)
    network, gateway = resting(relays=4)
    for relay in sorted(network.relays, key=gateway.client.entries.relay_links.open.__contains__):
        move(network, relay)
    completed(network, network.ask(request(max_tokens=9)))


def test_among_many_relays_the_move_of_one_that_it_does_not_use_wakes_it_only_later(monkeypatch):
    monkeypatch.setattr(rest, "FEW_RELAYS", 5)
    network, gateway = resting()
    height = gateway.ledger.height
    move(network, min(network.relays.keys() - gateway.client.entries.relay_links.open.keys()))
    assert not network.world.run_until(lambda: gateway.ledger.height > height + 5, 60)
    assert network.world.run_until(lambda: gateway.ledger.height > height + 5, 40)


def test_a_model_with_another_description_under_its_name_wakes_it():
    _, gateway = resting()
    ledger, roster = gateway.ledger, gateway.ledger.roster
    todays = rest.outlook_of(roster, serves=True)
    assert not ledger.rest.is_outdated(roster, todays)
    roster.models = {name: replace(model, context=9) for name, model in roster.models.items()}
    assert ledger.rest.is_outdated(roster, todays)
