"""What a gateway remembers of who has read and carried its conversations, and for how long."""

from functools import partial

import pytest
from msgspec.structs import replace

from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.core import Gateway
from hearthnet.lab.world import World
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message
from hearthnet.overlay.client.entries import DETOUR_SECONDS
from hearthnet.overlay.client.exposure import Filed
from hearthnet.overlay.client.register import Register
from hearthnet.routing.prompt import Prompt, answer_hash
from tests.gateway.rig import TOOL, completed, failed, lost_to, request, route_to, tool_request
from tests.ledger.test_open_collusion import known
from tests.overlay.test_choice import (
    BOTH_LENGTHS,
    club,
    leave_for_good,
    next_turn,
    nodes_of,
    restart_gateway,
    route_to_standby,
)

DAY = 86_400
ROLES = {"s": "system", "u": "user", "a": "assistant"}
UNAUDITED = Parameters(audit_rate=0.0)


def chat(words, **fields):
    """Each word is a message, and its first letter gives the role."""
    return replace(
        request(), messages=tuple(Message(ROLES[word[0]], word) for word in words.split()), **fields
    )


def trail(words, **fields):
    return Prompt.of(chat(words, **fields)).trail


def start(machine, used_before=False):
    machine.world.run(1)
    machine.crash()
    return Register(machine, machine.store, SigningKey(bytes(32)), used_before)


def send(register, words, reader, answer=""):
    conversations = register.continued(trail(words)) or [register.new()]
    for sides in conversations:
        sides.add(readers={reader})
    register.renew_root(trail(words), conversations)
    register.file(trail(words), conversations)
    if answer:
        register.file(trail(words), conversations, answer_hash(answer))


def readers(register, words, **fields):
    return {reader for sides in register.continued(trail(words, **fields)) for reader in sides.readers}


@pytest.fixture
def machine():
    return World(1).machine("10.0.0.1")


@pytest.mark.parametrize(
    ("later", "found"),
    [
        ("s1 u1 a1 u2", True),
        ("s1 u1 a-cut u2", True),
        ("s1 u1 u2", True),
        ("s1 u1 a-cut", True),
        ("s2 u1 a-cut u2", True),
        ("u1 a1 u2", True),
        ("s1 u1 a1" + " u8 a8" * 400 + " u2", True),
        ("s1 u2", False),
        ("s1 u2 a-prefill", False),
        ("s1 u-example a-example u2", False),
        ("a-raw", False),
    ],
    ids=lambda value: str(value)[:30],
)
def test_a_later_prompt_finds_its_readers_after_a_restart_whatever_became_of_the_answer(
    machine, later, found
):
    send(start(machine), "s1 u1", b"reader", "a1")
    register = start(machine)
    assert bool(readers(register, later, model="another", tools=(TOOL,))) == found
    assert not register.may_have_lost(trail(later))


def test_a_conversation_is_kept_for_a_week_after_its_last_turn_and_then_leaves_the_disk(machine):
    send(register := start(machine), "u1", b"first", "a1")
    machine.world.run(6.9 * DAY)
    send(register, "u1 a1 u2", b"second", "a2")
    machine.world.run(6.9 * DAY)
    register = start(machine)
    assert readers(register, "u1 a1 u-branch") == {b"first", b"second"}
    machine.world.run(0.2 * DAY)
    assert not readers(register, "u1 a1 u2 a2 u3")
    assert list(machine.store.items) == [b"register/gap"]


def test_a_register_that_overflows_knows_that_it_has_lost_turns(machine, monkeypatch):
    monkeypatch.setattr("hearthnet.overlay.client.register.MAX_HASHES", 16)
    register = start(machine)
    for number in range(6):
        send(register, f"u{number}", b"reader", "a1")
    register = start(machine)
    assert register.may_have_lost(trail("u0 a1 u9")) and not register.may_have_lost(trail("u5 a1 u9"))
    machine.world.run(7.1 * DAY)
    assert not register.may_have_lost(trail("u0 a1 u9"))


def test_a_store_that_is_lost_while_the_gateway_runs_is_written_again(machine):
    machine.store.watch_loss = (watchers := []).append
    send(start(machine), "u1", b"reader", "a1")
    machine.store.replace({})
    for watcher in watchers:
        watcher()
    register = start(machine, used_before=True)
    assert readers(register, "u1 a1 u2") and not register.may_have_lost(trail("u7 a7 u8"))


def lose_entry(network):
    network.machines[network.gateway.client.entries.kept[0]].crash()
    network.world.run(10)


def host_of(network, relay):
    [host] = set(nodes_of(network, network.applications[relay].operator)) - {relay}
    return host


def test_the_writer_of_one_choice_does_not_carry_a_chat_that_goes_on_from_another():
    network = club(5, 5, parameters=UNAUDITED)
    candidates = network.gateway.client.entries.candidates
    network.gateway.client.entries.may_need = lambda operator: False
    other = next(relay for relay in network.relays if relay not in candidates)
    route_to(network, *(writers := [host_of(network, candidates[-1]), host_of(network, other)]))
    choices = [network.ask(request(seed=seed)) for seed in (1, 2)]
    assert [completed(network, each).hosts[0] for each in choices] == writers
    lose_entry(network)
    assert failed(network, network.ask(next_turn(choices[1]))).code == "no_entry"


@pytest.mark.parametrize(
    ("sent", "tokens"), [("u1 s-reminder", 2), ("u1-with-sources", 60), ("u1 u-note", 60)]
)
def test_a_client_that_leaves_part_of_its_prompt_out_of_the_history_hides_no_reader(sent, tokens):
    network = club(5, 5, parameters=UNAUDITED)
    route_to_standby(network)
    completed(network, first := network.ask(chat(sent, max_tokens=tokens)))
    first.request = chat("u1")
    lose_entry(network)
    assert failed(network, network.ask(next_turn(first))).code == "no_entry"


def test_a_repeated_prompt_keeps_off_its_earlier_readers_but_is_never_refused_for_them():
    network = club(5, 5, parameters=UNAUDITED)
    client = network.gateway.client
    standby = client.ledger.roster.nodes[client.entries.candidates[-1]]
    route_to_standby(network)
    completed(network, first := network.ask(request()))
    assert not Filed(client.entries, client.register, Prompt.of(request()).trail).may_enter(standby)
    lose_entry(network)
    completed(network, again := network.ask(request(seed=2)))
    completed(network, network.ask(next_turn(again)))
    assert failed(network, network.ask(next_turn(first))).code == "no_entry"


@pytest.mark.parametrize("words", ["a-raw", "u-example a-example u1"])
def test_a_standby_carries_a_new_prompt_that_has_the_assistants_words(words):
    lose_entry(network := club(5, 5))
    completed(network, network.ask(chat(words)))


def read_by_the_next_entry(outage=False):
    """A club, and what makes its first reader's relay the only way in: an outage, or new `entries`."""
    named = []
    network = club(5, 5, parameters=UNAUDITED, build_gateway=lambda _: lambda *given: Gateway(*given, named))
    route_to_standby(network)

    def rename():
        named.append(network.gateway.client.entries.candidates[-1].hex())
        restart_gateway(network)

    return network, partial(lose_entry, network) if outage else rename


def test_a_long_answer_alone_bars_a_new_entry_that_wrote_it_hours_ago():
    network, change_entry = read_by_the_next_entry()
    network.gateway.client.entries.read = lambda node: None  # As if hours before.
    completed(network, first := network.ask(chat("u1-with-sources", max_tokens=60)))
    first.request = chat("u1")
    change_entry()
    assert failed(network, network.ask(next_turn(first))).code == "no_entry"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like an edit of the older chat.")
@pytest.mark.parametrize("outage", [False, True])
def test_a_chat_that_has_left_its_twin_does_not_meet_it_again_at_its_second_turn(outage):
    network, change_entry = read_by_the_next_entry(outage)
    completed(network, first := network.ask(request()))
    completed(network, second := network.ask(next_turn(first)))
    change_entry()
    completed(network, again := network.ask(request()))
    if again.text != first.text:
        pytest.fail("the chats are not twins")
    other = replace(request(), messages=(*next_turn(again).messages[:-1], Message("user", "Why?")))
    later = network.ask(other)
    assert not lost_to("no_entry", network, later)
    completed(network, later)
    assert failed(network, network.ask(next_turn(second))).code == "no_entry"
    completed(network, network.ask(next_turn(later)))


LONG = "a" * 64


@pytest.mark.parametrize("edited", [f"u1 {LONG} u2 {LONG} u4", f"u1 {LONG} u4", f"s1 u2 {LONG} u4"], ids=len)
def test_no_reader_of_an_imported_chat_carries_it_after_an_edit(edited):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, network.ask(chat(f"u1 {LONG} u2 {LONG} u3")))
    lose_entry(network)
    assert failed(network, network.ask(chat(edited))).code == "no_entry"


def test_a_standby_carries_a_new_prompt_whose_short_examples_it_has_read():
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, network.ask(chat("u-example a-label u1")))
    lose_entry(network)
    completed(network, network.ask(chat("u-example a-label u2")))


def asked_again_through_a_reader():
    """Two prompts with one history. The first's reader has become the only entry."""
    route_to_standby(network := club(5, 5, parameters=replace(UNAUDITED, epoch_seconds=40.0)))
    network.gateway.client.entries.read = lambda node: None  # As if hours before.
    completed(network, first := network.ask(chat(f"u1 {LONG} u2")))
    leave_for_good(network, *network.gateway.client.entries.kept)
    network.finish(later := network.ask(chat(f"u1 {LONG} u3")))
    return network, first, later


def test_long_examples_are_not_refused_for_good_once_their_reader_is_the_entry():
    network, _, later = asked_again_through_a_reader()
    completed(network, later)


def test_no_new_entry_carries_an_edit_of_an_imported_chat_that_it_read_hours_ago():
    _, first, later = asked_again_through_a_reader()
    assert later.query._search.exposure.carriers.isdisjoint(first.query._search.exposure.readers)


def edit_meets_its_reader(standby_works):
    """Whether an imported chat's edit, which must be served, goes through the entry that has read it."""
    named = []
    network = club(5, 5, parameters=UNAUDITED, build_gateway=lambda _: lambda *given: Gateway(*given, named))
    reader, standby = network.gateway.client.entries._order[2:4]
    network.gateway.client.entries.carried = network.gateway.client.entries.read = lambda node: None
    route_to(network, host_of(network, reader.id))
    completed(network, network.ask(chat(f"u1 {LONG} u2")))  # As if hours before the restart.
    named += reader.id.hex(), standby.id.hex()
    if not standby_works:
        network.machines[standby.id].crash()
    restart_gateway(network)
    completed(network, edit := network.ask(chat(f"u1 {LONG} u3")))
    return reader.operator in edit.query._search.exposure.carriers


@pytest.mark.parametrize("standby_works", [True, known(False, "It looks like a new prompt with examples")])
def test_an_edit_of_an_imported_chat_takes_a_detour_round_an_entry_that_has_read_it(standby_works):
    assert not edit_meets_its_reader(standby_works)


def test_a_dead_detour_refuses_no_prompt_with_examples():
    edit_meets_its_reader(standby_works=False)


def lose_disk(network):
    (name,), machine = network.gateways, network.gateway.runtime
    machine.crash()
    machine.store.replace({})
    register = Register(machine, machine.store, network.keys[name], used_before=True)
    network.gateways[name] = Gateway(
        machine, network.genesis, machine.store, network.keys[name], (), register
    )
    assert network.world.run_until(lambda: network.gateway.ready, 40)


@pytest.mark.parametrize("asked", [request(), request(max_tokens=2)], ids=["long answer", "short answer"])
def test_after_the_loss_of_its_disk_a_gateway_lets_no_standby_carry_what_it_may_have_read(asked):
    network = club(5, 5)
    completed(network, first := network.ask(asked))
    lose_disk(network)
    lose_entry(network)
    assert failed(network, network.ask(next_turn(first))).code == "no_entry"
    completed(network, fresh := network.ask(request("Name a hill.")))
    completed(network, network.ask(next_turn(fresh)))


def test_after_the_loss_of_its_disk_a_gateway_lets_no_standby_read_what_it_may_have_carried():
    network = club(5, 5)
    entry, standby = network.gateway.client.entries.candidates
    lose_entry(network)
    network.finish(*(turns := [network.ask(tool_request(f"Look {number} times.")) for number in range(6)]))
    network.restart(entry)
    network.world.run(5)
    lose_disk(network)
    for turn in turns:
        completed(network, later := network.ask(next_turn(turn)))
        assert network.applications[standby].operator not in later.query._search.exposure.readers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing is left that says who read it.")
def test_after_the_loss_of_its_disk_a_gateway_lets_no_new_entry_carry_what_it_has_read():
    network = club(5, 5, parameters=Parameters(epoch_seconds=40.0))
    route_to_standby(network)
    completed(network, first := network.ask(request()))
    leave_for_good(network, *network.gateway.client.entries.kept)
    lose_disk(network)
    network.finish(later := network.ask(next_turn(first)))
    assert later.query._search.exposure.carriers.isdisjoint(first.query._search.exposure.readers)


def test_a_conversation_that_the_new_entry_has_read_takes_a_standby_which_is_then_let_go():
    named = []
    network = club(5, 5, parameters=UNAUDITED, build_gateway=lambda _: lambda *given: Gateway(*given, named))
    order = network.gateway.client.entries._order
    network.gateway.client.entries.carried = network.gateway.client.entries.read = lambda node: None
    route_to(network, host_of(network, order[2].id))
    completed(network, first := network.ask(request()))  # As if hours before the restart.
    named += order[2].id.hex(), order[3].id.hex()
    restart_gateway(network)
    entries = network.gateway.client.entries
    completed(network, later := network.ask(next_turn(first)))
    assert later.query._search.exposure.carriers == {order[0].operator, order[3].operator}
    assert order[3].operator in entries.barred
    completed(network, network.ask(tool_request()))
    network.world.run(DETOUR_SECONDS + 30)
    assert list(entries.relay_links.open) == [order[2].id]


def lose_register(network):
    """As in an upgrade from 0.5.0."""
    store = network.gateway.runtime.store
    store.replace({key: row for key, row in store.items.items() if not key.startswith(b"register/")})
    restart_gateway(network)


@BOTH_LENGTHS
def test_without_its_register_a_gateway_lets_no_recent_reader_carry_an_unknown_turn(length):
    network = club(5, 5, parameters=Parameters(epoch_seconds=40.0))
    route_to_standby(network)
    completed(network, first := network.ask(request(**length)))
    leave_for_good(network, *network.gateway.client.entries.kept)
    lose_register(network)
    assert failed(network, network.ask(next_turn(first))).code == "no_entry"


def test_after_a_loss_old_conversations_keep_to_the_entries_of_that_time():
    named = []
    network = club(6, 6, parameters=UNAUDITED, build_gateway=lambda _: lambda *given: Gateway(*given, named))
    old, _, reader, other = network.gateway.client.entries._order[:4]
    route_to(network, host_of(network, reader.id))
    completed(network, first := network.ask(request()))
    lose_disk(network)
    named += old.id.hex(), reader.id.hex()
    restart_gateway(network)
    completed(network, later := network.ask(next_turn(first)))
    assert later.query._search.exposure.carriers == {old.operator}
    named[0] = other.id.hex()
    restart_gateway(network)
    completed(network, network.ask(chat(f"u-example {LONG} u-new")))


def renamed_after_a_call(lost):
    """Among six people, a gateway has a call answered, and at once restarts with two other entries."""
    named = []
    network = club(6, 6, build_gateway=lambda _: lambda *given: Gateway(*given, named))
    completed(network, first := network.ask(tool_request()))
    named += [relay.id.hex() for relay in network.gateway.client.entries._order[2:4]]
    (lose_register if lost else restart_gateway)(network)
    return network, first


def test_the_bar_on_old_entries_refuses_no_new_tool_call():
    network, _ = renamed_after_a_call(lost=False)
    completed(network, network.ask(tool_request("Look again.")))


@pytest.mark.parametrize("lost", [False, True])
def test_an_old_entry_that_new_prompts_need_reads_none_that_it_carried(lost):
    network, first = renamed_after_a_call(lost)
    client, carriers = network.gateway.client, first.query._search.exposure.carriers
    later = Filed(client.entries, client.register, Prompt.of(next_turn(first)).trail)
    assert len(carriers) == 2
    assert not any(later.may_read(host) for host in client.ledger.roster.hosts() if host.operator in carriers)


@pytest.mark.parametrize(("before", "after"), [(-8, 0), (0, 8)])
def test_a_step_of_the_gateways_clock_forgets_no_reader(before, after):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    network.gateway.runtime.skew = before * DAY
    completed(network, first := network.ask(chat("u1", max_tokens=2)))
    network.gateway.runtime.skew = after * DAY
    restart_gateway(network)
    lose_entry(network)
    assert failed(network, network.ask(next_turn(first))).code == "no_entry"


def test_a_short_message_finds_its_readers_though_another_followed_it(machine):
    send(register := start(machine), "s1 u1 u-reminder", b"reader")
    assert readers(register, "s1 u1 a-cut u2 u-reminder") == {b"reader"}
    assert not readers(register, "s1 u1 u-new") and not readers(register, "s1 a-greeting u-new")


def test_a_long_answer_of_which_there_is_no_record_goes_through_no_recent_reader():
    network, change_entry = read_by_the_next_entry(outage=False)
    snapshot = dict((store := network.gateway.runtime.store).items)
    completed(network, first := network.ask(request(max_tokens=60)))
    store.write({key: snapshot.get(key) for key in store.items if key.startswith(b"register/")})
    change_entry()
    assert failed(network, network.ask(next_turn(first))).code == "no_entry"
    completed(network, network.ask(request("Name a hill.")))


def test_a_long_answer_of_which_there_is_no_record_goes_through_no_standby():
    """As when a virtual machine is put back to a snapshot, which leaves no sign."""
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    snapshot = dict((store := network.gateway.runtime.store).items)
    completed(network, first := network.ask(request(max_tokens=60)))
    store.replace(snapshot)
    restart_gateway(network)
    lose_entry(network)
    assert failed(network, network.ask(next_turn(first))).code == "no_entry"


def test_the_hourly_bars_outlast_the_deletion_of_the_state():
    network = club(5, 5, parameters=UNAUDITED)
    (name,), machine = network.gateways, network.gateway.runtime
    key, conversations = network.keys[name], network.world.machine("10.9.9.9").store

    def start_without_state(*named):
        machine.crash()
        machine.store.replace({})
        register = Register(machine, conversations, key, used_before=False)
        network.gateways[name] = Gateway(machine, network.genesis, machine.store, key, named, register)
        assert network.world.run_until(lambda: network.gateway.ready, 40)

    start_without_state()
    route_to_standby(network)
    completed(network, network.ask(chat(f"u1 {LONG} u2")))
    start_without_state(network.gateway.client.entries.candidates[-1].hex())
    assert failed(network, network.ask(chat(f"u1 {LONG} u3"))).code == "no_entry"


def test_a_gateway_without_its_state_takes_the_entries_of_a_loss_from_todays_roster():
    network = club(6, 6, parameters=replace(UNAUDITED, epoch_seconds=40.0))
    leave_for_good(network, network.gateway.client.entries.kept[0])
    lose_disk(network)
    client = network.gateway.client
    assert client.register.entries_at_loss == client.entries.operators
