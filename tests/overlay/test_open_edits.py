"""No standby carries text that its operator has read. Each test has a plain case, and one that leaked."""

import pytest
from msgspec.structs import replace

from hearthnet.models.request import Message
from tests.gateway.rig import completed, request
from tests.overlay.test_choice import club, route_to_standby
from tests.overlay.test_register import UNAUDITED, chat, lose_entry, restart_gateway
from tests.overlay.test_sides import watch_parts

TEXT = " ".join(f"word{number}" for number in range(100))


def is_kept_from_its_readers(network, first, later):
    lose_entry(network)
    network.finish(asked := network.ask(later))
    return asked.query._search.exposure.carriers.isdisjoint(first.query._search.exposure.readers)


def raw(text):
    return replace(request(), messages=(Message("assistant", text),), raw=True)


@pytest.mark.parametrize("word", ["word99", "word50"])
def test_no_reader_of_a_raw_prompt_carries_it_after_an_edit(word):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, first := network.ask(raw(TEXT)))
    assert is_kept_from_its_readers(network, first, raw(TEXT.replace(word, "edited")))


@pytest.mark.parametrize("restored", [False, True])
def test_no_reader_carries_a_chat_of_short_answers_after_a_snapshot_is_restored(restored):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    store = network.gateway.runtime.store
    snapshot = dict(store.synced)
    completed(network, first := network.ask(chat("u1", max_tokens=2)))
    network.world.run(1)
    if restored:
        store.replace(snapshot)
    restart_gateway(network)
    later = replace(
        request(), messages=(Message("user", "u1"), Message("assistant", first.text), Message("user", "u2"))
    )
    assert is_kept_from_its_readers(network, first, later)


@pytest.mark.parametrize("role", ["assistant", "user"])
def test_no_writer_carries_its_long_answer_behind_another_chats_words(role, monkeypatch):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, first := network.ask(request(max_tokens=60)))
    lose_entry(network)
    completed(network, other := network.ask(request("Please continue.")))
    messages = *other.request.messages, Message(role, first.text), Message("user", "Why?")
    readers, parts = set(first.query._search.exposure.readers), watch_parts(monkeypatch)
    network.finish(network.ask(replace(request(), messages=messages)))
    assert all(carriers.isdisjoint(readers) for carriers, _ in parts.values())


@pytest.mark.parametrize("notes", [0, 1])
def test_no_writer_carries_its_long_answer_before_a_canned_turn(notes, monkeypatch):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, first := network.ask(request(max_tokens=60)))
    lose_entry(network)
    completed(network, other := network.ask(request("Please continue.")))
    canned = [Message("user", "Be brief."), Message("assistant", "Understood.")] * notes
    messages = *other.request.messages, Message("assistant", first.text), *canned, Message("user", "Why?")
    readers, parts = set(first.query._search.exposure.readers), watch_parts(monkeypatch)
    network.finish(network.ask(replace(request(), messages=messages)))
    assert all(carriers.isdisjoint(readers) for carriers, _ in parts.values())
