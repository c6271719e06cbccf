"""Which prompts share a tag, and what a copy of a text holds."""

import random

import pytest
from msgspec.structs import replace

from hearthnet.lab.bench.workload import prose
from hearthnet.models.outline import Outline
from hearthnet.models.request import Message, Request, ToolCall
from hearthnet.net.wire import encode

TEMPLATES = {
    "prose": lambda rng: prose(f"t{rng.random()}", 600),
    "one sentence": lambda rng: f"You are helpful assistant {rng.randrange(999)} of the inn. " * 60,
    "no spaces": lambda rng: "".join(chr(rng.randrange(0x4E00, 0x9FFF)) for _ in range(800)),
}


def key(system="", user="Hi"):
    messages = (Message("system", system),) * bool(system) + (Message("user", user),)
    return b"".join(family.tag for family in Outline.of(Request("m", messages, 1)).families[:1])


@pytest.mark.parametrize("kind", TEMPLATES)
@pytest.mark.parametrize("where", ["system", "user"])
def test_a_changed_field_seldom_changes_the_placing_key(kind, where):
    rng, moved = random.Random(1), 0
    for _ in range(200):
        template = TEMPLATES[kind](rng)
        at = rng.randrange(len(template))
        filled = (f"{template[:at]} code {rng.randrange(100, 999)} {template[at:]}" for _ in range(2))
        moved += len({key(**{where: text}) for text in filled}) > 1
    assert moved <= 8


def test_different_texts_have_different_keys_and_a_short_one_has_none():
    assert len({key(prose(f"p{n}", 1800)) for n in range(100)}) >= 98
    assert key("Be brief.", prose("question", 400)) == b""


@pytest.mark.parametrize("system", ["", "Be brief.", prose("rules", 1000)])
def test_a_document_is_placed_by_its_own_text_whatever_the_question(system):
    one, other = prose("one", 3000), prose("other", 3000)
    assert key(system, one + "Why?") == key(system, one + prose("q", 300)) != key(system, other + "Why?")


@pytest.mark.parametrize("kind", TEMPLATES)
def test_a_copy_has_its_texts_name_and_nothing_else_of_the_request(kind):
    rng = random.Random(2)
    text, call = TEMPLATES[kind](rng), ToolCall("SECRET", "{}")
    messages = (
        Message("system", text),
        Message("user", 2 * text + "SECRET" * 50, (call,)),
        Message("user", "SECRET"),
    )
    request = Request("m", messages, 417, 99, 0.3, stop=("SECRET",), top_k=5, thinking=False)
    body, head = Outline.of(request).families
    for end in (*body.ends[: body.shared], *head.ends):
        copy = end.cut(request)
        assert Outline.of(copy).end(end.name) == end and end.cut(copy) == copy
        assert b"SECRET" not in encode(copy) and copy == Request("m", copy.messages, 0, thinking=False)


def test_users_with_their_own_notes_after_one_system_prompt_share_its_tag():
    def tags(notes):
        messages = Message("system", prose("rules", 600)), Message("system", notes), Message("user", "Hi")
        return {family.tag for family in Outline.of(Request("m", messages, 1)).families}

    assert len(tags(prose("mine", 300)) & tags(prose("yours", 300))) >= 1


@pytest.mark.parametrize("lengths", [[100] * 8, [150, 150], [255]])
@pytest.mark.parametrize("rules", ["", prose("rules", 500)], ids=["alone", "after rules"])
def test_short_system_messages_are_not_shared_however_many_there_are(lengths, rules):
    def listable(system):
        return Outline.of(Request("m", (*system, Message("user", "Hi")), 1)).families

    first = [Message("system", rules)] * bool(rules)
    notes = [Message("system", prose(f"note{place}", 100)[:size]) for place, size in enumerate(lengths)]
    assert listable(first + notes) == listable(first) and len(listable(first)) == len(first)


def test_a_text_carries_no_thought_and_no_day_since_its_name_covers_neither():
    plain = Request("m", (Message("system", "Be brief. " * 99), Message("user", "Hello")), 0)
    marked = replace(plain, messages=tuple(replace(each, thought="Mine.") for each in plain.messages), day=7)
    [end] = Outline.of(marked).parts
    assert Outline.of(plain).parts == (end,) and end.cut(marked) == end.cut(plain)
