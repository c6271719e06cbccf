"""How many entries a gateway keeps, and that no operator both carries and reads a conversation."""

from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Completion, Options
from hearthnet.lab.network import Network
from hearthnet.lab.privacy.recording import Recording
from hearthnet.lab.privacy.traffic import marked_request, network_with_shared_operators
from hearthnet.lab.privacy.views import prompts_at_entry_operators
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.roster import Departed, EpochSet, Listed, Roster
from hearthnet.ledger.state.book import genesis_image
from hearthnet.models.request import Message
from hearthnet.overlay.client import paths
from hearthnet.overlay.client.checkup import RETURN_SECONDS
from hearthnet.overlay.client.choice import affordable
from hearthnet.overlay.client.exposure import Filed
from hearthnet.overlay.client.register import RETRY_SECONDS
from hearthnet.routing.prompt import Prompt, answer_hash
from tests.gateway.rig import completed, ending_of, failed, request, route_to, tool_request

AUDITED = Options(audit_always=True)

# A long answer has a record of its own. Only its conversation's record says who has had a short one.
BOTH_LENGTHS = pytest.mark.parametrize("length", [{}, {"max_tokens": 2}], ids=["long answer", "short answer"])


def club(people, relays, seed=1, **options):
    """Everyone runs a host, and the first few a relay too. Of only two, those hosts never get ready."""
    network = Network(seed, relays, people, profile="mid", shared_operators=True, **options)
    for node in network.machines:
        network.restart(node)
    network.world.run(15)
    assert network.gateway.ready
    return network


def nodes_of(network, operator):
    return [node for node, stated in network.applications.items() if stated.operator == operator]


def route_to_standby(network):
    standby = network.applications[network.gateway.client.entries.candidates[-1]].operator
    network.gateway.client.entries.may_need = lambda operator: False  # As if the others had failed.
    route_to(network, *(node for node in nodes_of(network, standby) if node in network.hosts))


def next_turn(reading):
    asked = reading.request
    return replace(
        asked, messages=(*asked.messages, Message("assistant", reading.text), Message("user", "And?"))
    )


@pytest.fixture
def sides(monkeypatch):
    """The operators of the entry and of the host, for each share of text that a gateway sends."""
    sent, open_path = [], paths.Path.open

    def recorded(path, host, *rest):
        if path._board.entries.barred and path._listener is not path._board.checkup:
            sent.append((path.entry.operator, host.operator))
        return open_path(path, host, *rest)

    monkeypatch.setattr(paths.Path, "open", recorded)
    return sent


@pytest.mark.parametrize("seed", range(40))
def test_entries_leave_two_thirds_of_the_jurors_or_are_only_one(seed):
    lot = Random(seed)
    network = Network(seed, lot.randint(2, 8), 0, 0)
    for index in range(lot.randint(3, 20)):
        network._add_host(index, None, lot.choice([None, *network._relay_operators]))
    network.leave_out(())
    roster = Roster(network.genesis, genesis_image(network.genesis))
    relays = roster.relays()

    def fits(chosen):
        theirs = {relay.operator for relay in chosen}
        return 3 * sum(host.operator in theirs for host in roster.hosts()) <= len(roster.hosts())

    kept = affordable(roster, relays)
    assert kept and (fits(kept) or kept == relays[:1])
    assert not any(fits([*kept, relay]) for relay in relays if relay not in kept)


@pytest.mark.parametrize(
    ("people", "relays", "entries"), [(5, 3, 1), (5, 5, 1), (6, 4, 2), (9, 9, 3), (12, 4, 2), (18, 18, 6)]
)
def test_no_operator_of_a_gateways_entry_reads_its_prompts_at_any_size(people, relays, entries):
    network, lot = network_with_shared_operators(1, relays, people, 1), Random(1)
    recording = Recording(network)
    for options in (None, AUDITED) * 20:
        completed(network, network.ask(marked_request(lot, 200, 20), options))
    assert len(network.gateway.client.entries.kept) == entries
    assert prompts_at_entry_operators(recording) == []


@pytest.mark.parametrize(("people", "seed"), [(5, 1), (5, 2), (8, 1)])
def test_two_relays_serve_every_answer_and_tool_call(people, seed):
    network = club(people, 2, seed)
    for number in range(20):
        completed(network, network.ask((tool_request if number % 2 else request)(seed=number, max_tokens=60)))
    assert network.gateway.counters()["attempts_total"] == 20


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("person", range(6))
def test_six_people_with_four_relays_go_on_with_any_one_off(person, seed):
    network = club(6, 4, seed)
    completed(network, first := network.ask(tool_request()))
    for node in nodes_of(network, network.applications[list(network.hosts)[person]].operator):
        network.machines[node].pause()
    for wait in 15, 60:
        network.world.run(wait)
        completed(network, network.ask(replace(next_turn(first), seed=wait)))
        for number in range(8):
            completed(network, network.ask((tool_request if number % 2 else request)(seed=wait + number)))
        assert network.gateway.ready


@pytest.mark.parametrize("person", [2, 3, 4])
def test_a_tool_call_that_two_relays_and_four_hosts_cannot_check_is_refused_at_once(person):
    network = club(5, 2)
    network.machines[list(network.hosts)[person]].crash()
    for wait, most in (0, 12), (40, 3.1):
        network.world.run(wait)
        call = network.ask(tool_request(seed=wait), Options(deadline=60))
        assert ending_of(network, call).code in ("no_jury", "answer_unchecked")
        assert call.ended - call.asked < most, call.query.trace
    assert "Plain answers go on" in call.endings[0].message


@BOTH_LENGTHS
def test_a_replacement_entry_carries_no_conversation_that_it_has_read(sides, length):
    network = club(5, 5)
    entry, _ = network.gateway.client.entries.candidates
    route_to_standby(network)
    completed(network, first := network.ask(request(**length)))
    network.machines[entry].crash()
    network.world.run(10)
    (standby,) = (relay for relay, _ in network.gateway.client.entries.usable())
    assert standby.operator in {reader for _, reader in sides}
    before = len(sides)
    refused = network.ask(next_turn(first))
    assert failed(network, refused).code == "no_entry" and refused.ended - refused.asked < 3.1
    assert len(sides) == before and network.gateway.ready

    network.restart(entry)
    network.world.run(10)
    completed(network, network.ask(next_turn(first)))
    assert {carrier for carrier, _ in sides}.isdisjoint(reader for _, reader in sides)


@BOTH_LENGTHS
def test_a_replacement_entry_carries_new_conversations_and_never_reads_those(sides, monkeypatch, length):
    monkeypatch.setattr("hearthnet.overlay.client.recent.RECENT_SECONDS", 1.0)
    network = club(5, 5)
    entries = network.gateway.client.entries
    (entry,) = entries.kept
    network.machines[entry].crash()
    turns = [network.ask(request(f"Name {count} rivers.", **length)) for count in range(8)]
    network.finish(*turns)
    ((standby, _),) = entries.usable()
    network.restart(entry)
    network.world.run(RETURN_SECONDS + 15)
    assert entries.kept == [entry] and network.gateway.client.exposure().may_read(standby)
    for _ in range(6):
        for turn in (turns := [network.ask(next_turn(turn), AUDITED) for turn in turns]):
            completed(network, turn)
    assert standby.operator not in {reader for _, reader in sides}


@pytest.mark.parametrize("cancelled", [False, True])
def test_a_prompt_that_failed_is_not_sent_again_through_an_operator_that_read_it(cancelled):
    network = club(5, 5)
    (entry,) = network.gateway.client.entries.kept
    route_to_standby(network)
    reading = network.ask(request())
    assert network.world.run_until(lambda: reading.text, 30)
    network.machines[entry].crash()
    if cancelled:  # As by a client that has lost patience.
        reading.query.cancel()
        network.world.run(10)
    else:
        assert not isinstance(ending_of(network, reading), Completion)
    assert failed(network, network.ask(request())).code == "no_entry"


def test_a_client_that_keeps_retrying_does_not_outlast_the_memory_of_its_prompt():
    network = club(5, 5)
    route_to_standby(network)
    reading = network.ask(request())
    assert network.world.run_until(lambda: reading.text, 30)
    network.machines[network.gateway.client.entries.kept[0]].crash()
    failed(network, reading)
    for _ in range(4):
        network.world.run(RETRY_SECONDS / 2)
        assert failed(network, network.ask(request())).code == "no_entry"
    network.world.run(RETRY_SECONDS)
    completed(network, network.ask(request()))


def test_an_entry_that_swallows_replies_does_not_hand_a_prompt_to_its_reader(sides, monkeypatch):
    network = club(5, 5)
    (entry,) = network.gateway.client.entries.kept
    on_cell = paths.Path.on_cell
    monkeypatch.setattr(
        paths.Path, "on_cell", lambda path, *cell: path.entry.id == entry or on_cell(path, *cell)
    )
    route_to_standby(network)
    reading = network.ask(request())
    assert network.world.run_until(lambda: any(host.streams for host in network.hosts.values()), 10)
    network.machines[entry].crash()
    failed(network, reading)
    network.finish(network.ask(request()))
    assert {carrier for carrier, _ in sides}.isdisjoint(reader for _, reader in sides)


def restart_gateway(network):
    (name,) = network.gateways
    network.restart(name)
    assert network.world.run_until(lambda: network.gateway.ready, 40)


def test_a_restart_lets_no_standby_carry_what_it_has_read():
    network = club(5, 5)
    route_to_standby(network)
    completed(network, first := network.ask(request()))
    network.machines[network.gateway.client.entries.kept[0]].crash()
    restart_gateway(network)
    assert failed(network, network.ask(next_turn(first))).code == "no_entry"
    completed(network, fresh := network.ask(request("Name a hill.")))
    completed(network, network.ask(next_turn(fresh)))


def test_a_restart_lets_no_standby_read_what_it_has_carried():
    network = club(5, 5)
    entry, standby = network.gateway.client.entries.candidates
    network.machines[entry].crash()
    completed(network, network.ask(request()))
    network.restart(entry)
    network.world.run(5)
    restart_gateway(network)
    client = network.gateway.client
    assert client.entries.kept == [entry] and not client.exposure().may_read(
        client.ledger.roster.nodes[standby]
    )


def test_the_loss_of_a_lone_entry_ends_no_plain_conversation():
    network = club(5, 5, parameters=Parameters(audit_rate=0.0))
    turns = [network.ask(request(f"Name {number} rivers.", max_tokens=10)) for number in range(12)]
    network.finish(*turns)
    network.machines[network.gateway.client.entries.kept[0]].crash()
    for turn in turns:
        completed(network, network.ask(next_turn(turn)))


def leave_for_good(network, relay):
    network.machines[relay].crash()
    ledger = network.gateway.ledger
    assert network.world.run_until(lambda: ledger.leased() and relay not in ledger.roster.nodes, 300)


def at_noon(asked):
    return replace(asked, messages=(Message("system", "It is noon."), *asked.messages))


@pytest.mark.parametrize(
    ("rewritten", "restarted", "hour_later"),
    [
        (False, False, True),
        (True, False, True),
        (False, True, False),
        (False, True, True),
    ],
)
def test_an_entry_that_moves_up_carries_no_conversation_that_it_has_read(
    sides, monkeypatch, rewritten, restarted, hour_later
):
    if hour_later:
        monkeypatch.setattr("hearthnet.overlay.client.recent.RECENT_SECONDS", 1.0)
    network = club(5, 5, parameters=Parameters(epoch_seconds=40.0))
    route_to_standby(network)
    completed(network, first := network.ask(request()))
    leave_for_good(network, *network.gateway.client.entries.kept)
    if restarted:
        restart_gateway(network)
    network.finish(network.ask(at_noon(next_turn(first)) if rewritten else next_turn(first)))
    assert {carrier for carrier, _ in sides}.isdisjoint(reader for _, reader in sides)
    completed(network, network.ask(request("Name a hill.")))


@pytest.mark.parametrize("leaving", ["its host", "an entry"])
def test_a_reader_becomes_no_entry_beside_one_that_works_until_its_hour_is_over(monkeypatch, leaving):
    """Without its host, as after a drop for cheating, its relay costs no jurors."""
    monkeypatch.setattr("hearthnet.overlay.client.recent.RECENT_SECONDS", 300.0)
    network = club(7, 7, parameters=Parameters(epoch_seconds=40.0))
    entries = network.gateway.client.entries
    relay = entries.candidates[len(entries.kept)]
    [host] = set(nodes_of(network, operator := network.applications[relay].operator)) - {relay}
    route_to(network, host)
    completed(network, network.ask(request()))
    leave_for_good(network, host if leaving == "its host" else entries.kept[0])
    network.world.run(45)
    assert entries.kept and relay not in entries.kept and relay not in entries.relay_links.open
    assert operator in entries.barred
    network.world.run(420)
    assert relay in entries.kept


def test_a_standby_carries_a_rewritten_conversation_that_it_has_not_read():
    network = club(5, 5, parameters=Parameters(audit_rate=0.0))
    completed(network, first := network.ask(request()))
    network.machines[network.gateway.client.entries.kept[0]].crash()
    completed(network, network.ask(at_noon(next_turn(first))))


@pytest.mark.parametrize("restarted", [False, True])
def test_a_turn_that_two_conversations_share_hides_no_reader(restarted):
    """Many have "Thanks" and "You're welcome". Only the first of these has been read by the standby."""
    network = club(5, 5)
    entries = network.gateway.client.entries
    standby = network.gateway.ledger.roster.nodes[entries.candidates[-1]]

    def begin(*texts):
        roles = ("system", *("user", "assistant") * len(texts))
        prompt = Prompt.of(replace(request(), messages=tuple(map(Message, roles, texts))))
        return prompt, Filed(network.gateway.client.entries, network.gateway.client.register, prompt.trail)

    def answer(*texts, readers=()):
        _, exposure = begin(*texts[:-1])
        for reader in readers:
            exposure.record_reader(reader)
        exposure.answered(answer_hash(texts[-1]))
        network.world.run(0.1)

    secret, thanks = ("A secret.", "I see."), ("Thanks.", "You're welcome.")
    answer("It is noon.", *secret, readers=[standby])
    answer("It is noon.", *secret, *thanks)
    if restarted:
        restart_gateway(network)
    answer("Be brief.", *thanks)
    _, exposure = begin("It is noon." if restarted else "It is one.", *secret, *thanks, "And?")
    assert not exposure.may_enter(standby)
    assert begin("Be brief.", *thanks, "And?")[1].may_enter(standby)


def test_a_conversation_goes_on_when_its_readers_new_relay_displaces_a_lone_entry():
    network = club(5, 5, parameters=Parameters(epoch_seconds=40.0))
    entries, ledger = network.gateway.client.entries, network.gateway.ledger
    leave_for_good(network, first := entries.kept[0])
    route_to(network, *set(nodes_of(network, network.applications[first].operator)) - {first})
    completed(network, turn := network.ask(request()))
    network.restart(first)
    if not network.world.run_until(lambda: first in ledger.roster.nodes, 300):
        pytest.fail("The relay was never listed.")
    network.world.run(RETURN_SECONDS + 15)
    completed(network, network.ask(next_turn(turn)))


def test_a_readers_relay_is_no_door_while_others_work(monkeypatch):
    """A door knows the entry. It may still be asked to judge later, since doors must not pick the jury."""
    network, doors, open_ = network_with_shared_operators(1, 30, 24, 1).start(), [], paths.Paths._open

    def recorded(self, host, route, *rest):
        listed = self._board.ledger.roster.doors(host)
        others = [each for each in listed if not self._exposure.knows_address(each)]
        if sum(each.operator not in self._exposure.readers for each in others) >= 3:
            doors.append(route.door.operator in self._exposure.readers)
        return open_(self, host, route, *rest)

    monkeypatch.setattr(paths.Paths, "_open", recorded)
    for seed in range(10):
        completed(network, network.ask(tool_request(seed=seed)))
    assert len(doors) > 100 and not any(doors)


def test_an_entry_that_is_left_out_reads_nothing_for_an_hour():
    """Its operator seats a second host, and so becomes too costly an entry."""
    network = club(6, 6)
    client, ledger = network.gateway.client, network.gateway.ledger
    completed(network, network.ask(request()))
    roster, before = ledger.roster, list(client.entries.kept)
    last = roster.nodes[before[-1]]
    second = replace(roster.hosts()[0], id=bytes(32), number=99, operator=last.operator)
    jurors = {name: (*pool, second.number) for name, pool in roster.epoch.jurors.items()}
    roster.apply(changes := [Listed(second), EpochSet(replace(roster.epoch, jurors=jurors), 0)])
    ledger._tell_watchers(changes)
    assert last.id not in client.entries.kept
    assert not client.exposure().may_read(second)


def test_a_reader_that_gives_up_a_host_does_not_take_the_place_of_the_only_entry(monkeypatch):
    """With three hosts of seven its relay costs too many jurors. With two of six it is the only one due."""
    monkeypatch.setattr("hearthnet.overlay.client.recent.RECENT_SECONDS", 100.0)
    network = club(5, 5, parameters=Parameters(audit_rate=0.0))
    entries, ledger = network.gateway.client.entries, network.gateway.ledger
    roster, [relay] = ledger.roster, entries.kept
    [host] = (each for each in roster.hosts() if each.operator == roster.nodes[relay].operator)
    extras = [replace(host, id=bytes([number]) * 32, number=number) for number in (98, 99)]
    pools = roster.epoch.jurors

    def seat(hosts, *changes):
        jurors = {name: (*pool, *(each.number for each in hosts)) for name, pool in pools.items()}
        roster.apply(changes := [*changes, EpochSet(replace(roster.epoch, jurors=jurors), 0)])
        ledger._tell_watchers(changes)
        network.world.run(1)

    seat(extras, *map(Listed, extras))
    [entry] = entries.kept
    route_to(network, host.id)
    assert entry != relay and completed(network, network.ask(request())).hosts == (host.id,)
    seat(extras[:1])
    assert entries.kept == [entry] and relay not in entries.relay_links.open
    assert host.operator in entries.barred
    network.world.run(130)
    seat(extras[:1])
    assert entries.kept == [relay]


def test_a_gateway_with_named_entries_notices_that_only_two_relays_are_left():
    """No path then reaches either owner's host."""
    network = club(6, 3)
    roster, machine, (name,) = network.gateway.ledger.roster, network.gateway.runtime, network.gateways
    named, other, leaving = roster.relays()
    machine.crash()
    gateway = network.gateways[name] = Gateway(
        machine, network.genesis, machine.store, SigningKey(bytes(32)), [named.address, other.address]
    )
    network.world.run(10)
    gateway.ledger.roster.apply(changes := [Departed(leaving.number)])
    gateway.ledger._tell_watchers(changes)
    assert gateway.client.entries.barred == {named.operator, other.operator}


def test_a_hosts_entries_bar_no_juror():
    """So a newcomer is admitted, and a cheat probed, by all who are there."""
    network = club(5, 5)
    for host in network.hosts.values():
        assert all(map(host.client.exposure().may_read, host.ledger.roster.hosts()))
