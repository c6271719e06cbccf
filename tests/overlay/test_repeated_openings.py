"""A chat keeps its readers when another opens as it did."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.world import World
from hearthnet.models.request import Message
from hearthnet.overlay.client.register import MAX_SHARERS
from hearthnet.routing.prompt import answer_hash
from tests.gateway.rig import completed, failed, request
from tests.overlay.test_choice import BOTH_LENGTHS, club, next_turn, route_to_standby
from tests.overlay.test_register import UNAUDITED, lose_entry, read_by_the_next_entry, send, start, trail
from tests.overlay.test_sides import watch_parts


@pytest.mark.parametrize("opening", ["Hello", "Hi"])
def test_no_reader_of_a_second_question_carries_it_when_it_is_sent_again(opening, monkeypatch):
    parts = watch_parts(monkeypatch)
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, first := network.ask(request("Hi")))
    completed(network, second := network.ask(next_turn(first)))
    [(_, readers)] = parts.values()
    parts.clear()
    lose_entry(network)
    completed(network, network.ask(request(opening)))
    [(standby, _)] = parts.values()
    assert standby <= readers
    parts.clear()
    network.finish(again := network.ask(second.request))
    assert all(carriers.isdisjoint(readers) for carriers, _ in parts.values())
    assert failed(network, again).code == "no_entry"
    assert not again.query.trace.parts


@pytest.mark.parametrize(
    "change", ["resent", "system prompt", "sources dropped", "continued", "edited in an outage", "edited"]
)
def test_an_older_chat_keeps_its_readers_after_another_has_opened_alike(change):
    network, change_entry = read_by_the_next_entry(outage="outage" in change)

    def ask(*messages):
        return network.ask(replace(request(max_tokens=60), messages=messages))

    completed(network, first := ask(hi := Message("user", "Hi")))
    opening, question = (hi, Message("assistant", first.text)), Message("user", "Why? See my sources.")
    dated = (Message("system", "It is Monday."),) * (change == "system prompt")
    completed(network, second := ask(*dated, *opening, question))
    change_entry()
    completed(network, again := ask(hi))
    assert again.text == first.text
    answer = Message("assistant", second.text)
    rest = {
        "sources dropped": (Message("user", "Why?"), answer, Message("user", "How?")),
        "continued": (question, answer),
    }.get(change, (Message("user", "How?") if "edited" in change else question,))
    assert failed(network, ask(*opening, *rest)).code == "no_entry"


@pytest.mark.parametrize("greetings", [1, 17])
@BOTH_LENGTHS
def test_no_number_of_greetings_hides_an_older_chats_reader(greetings, length):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, first := network.ask(request("Hi", **length)))
    completed(network, network.ask(second := next_turn(first)))
    lose_entry(network)
    for _ in range(greetings):
        completed(network, network.ask(request("Hi", **length)))
    edited = replace(second, messages=(*second.messages[:-1], Message("user", "How?")))
    assert failed(network, network.ask(edited)).code == "no_entry"


def test_no_number_of_greetings_hides_the_carrier_of_a_question_that_is_sent_again():
    """Of the chats that a greeting no longer names, it keeps only the readers."""
    send(register := start(World(1).machine("10.0.0.1")), "u1", b"reader", "a1")
    send(register, "u1 a1 u2", b"reader")
    [older] = register.continued(question := trail("u1 a1 u2"))
    older.add(carriers={b"carrier"})
    for _ in range(17):
        send(register, "u1", b"reader", "a1")
    assert any(b"carrier" in each.carriers for each in register.continued(question))


def test_a_chat_that_is_repeated_keeps_all_its_readers_in_few_records():
    register, readers = start(World(1).machine("10.0.0.1")), [bytes([number]) for number in range(200)]
    for reader in readers:
        send(register, "u1", b"greeter", "a1")
        send(register, "u1 a1 u2", reader, "a2")
        send(register, "u1 a1 u2 a2 u3", reader * 2, "a3")
    for later in ("u1 a1 u2", "u1 a1 u2 a2 u3", "u1 a1 u2 a2 u-edited"):
        found = register.continued(trail(later))
        assert {*readers, *(each * 2 for each in readers)} <= set().union(*(each.readers for each in found))
        assert len(found) <= 4 * MAX_SHARERS


def test_chats_behind_one_placeholder_share_few_records():
    send(register := start(World(1).machine("10.0.0.1")), "u-continue", b"reader", "a-yes")
    for number in range(100):
        send(register, f"u{number}", b"reader", answer := f"a{number:064}")
        register.file_answer(answer_hash(answer), register.continued(trail(f"u{number} {answer} u")))
        send(register, later := f"u-continue {answer} u-next{number}", b"reader", f"a-last{number}")
    assert len(register.continued(trail(later))) <= 4 * MAX_SHARERS
