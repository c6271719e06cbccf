"""Text that varies must not give a gateway new draws for the text that stays."""

import json

import pytest

from hearthnet.lab.bench.workload import prose
from hearthnet.models import sharing
from hearthnet.models.outline import Outline
from hearthnet.models.request import Message, Request

GATEWAYS = [number.to_bytes(2) for number in range(50 * sharing.LOT_ODDS)]
RULES, NOTE = "The door code is 417. " + prose("rules", 250), "The door code is 417."


def chat(*system, user="Hi", schema=None):
    request = Request("m", (*(Message("system", text) for text in system), Message("user", user)), 1)
    return Request("m", request.messages, 1, schema=json.dumps(schema)) if schema else request


def ever_drawn(requests):
    """The share of gateways that draw the lot for any of them."""
    prompts = [(request, Outline.of(request).families) for request in requests]
    won = sum(
        any(sharing.offer(secret, *each, "shared", False).drawn for each in prompts) for secret in GATEWAYS
    )
    return won / len(GATEWAYS)


def with_path(n, place):
    text = prose("agent", 1500)
    return chat(f"{text[:place]} Open file: {prose(f'path {n}', 50)[: 12 + n]} {text[place:]}")


VARYING = {
    "a field of any length, early in the rules": lambda n: with_path(n, 200),
    "a clock before the rules": lambda n: chat(f"The time is 13:{n:02}.", RULES),
    "a clock before a document": lambda n: chat(f"The time is 13:{n:02}.", user=prose("document", 900)),
    "a schema before the rules": lambda n: chat(RULES, schema={"description": prose(f"form {n}", 900)}),
    "a document after a short note": lambda n: chat(NOTE, user=prose(f"document {n}", 900)),
    "a document after the rules": lambda n: chat(RULES, user=prose(f"document {n}", 900)),
}


@pytest.mark.parametrize("kind", VARYING)
def test_sixty_prompts_expose_no_more_gateways_than_one_may(kind):
    assert 0.5 / sharing.LOT_ODDS < ever_drawn(map(VARYING[kind], range(60))) < 1.5 / sharing.LOT_ODDS


def test_a_long_first_part_that_varies_does_not_expose_the_part_after_it():
    assert ever_drawn(chat(prose(f"page {n}", 250), RULES) for n in range(60)) < 1.5 / sharing.LOT_ODDS


def test_a_note_with_a_clock_is_not_exposed_by_the_documents_after_it():
    chats = (chat(f"The time is 13:{n:02}.", NOTE, user=prose(f"document {n}", 900)) for n in range(60))
    assert ever_drawn(chats) < 1.5 / sharing.LOT_ODDS


def offered(request, cache="shared", members_only=False, skip=0):
    secret = list(filter(sharing.draws_lot, GATEWAYS))[skip]
    return sharing.offer(secret, request, Outline.of(request).families, cache, members_only)


def test_only_a_shared_or_public_turn_to_any_host_draws_the_lot():
    later = Request("m", (*chat(RULES).messages, Message("assistant", "Hello."), Message("user", "Well?")), 1)
    assert offered(chat(RULES)).drawn and offered(chat(RULES), "public").drawn
    assert offered(later).drawn == offered(chat(RULES)).drawn
    kept_out = (
        offered(chat(RULES), "own"),
        offered(chat(RULES), "private"),
        offered(chat(RULES), members_only=True),
        offered(chat(RULES), "public", members_only=True),
    )
    assert not any(each.counts for each in kept_out)


def test_a_juror_is_sent_neither_the_lot_nor_a_declaration():
    assert not offered(chat(RULES), "public").for_juror(b"juror").counts


def test_a_schema_is_never_declared_public():
    assert offered(chat(RULES), "public").declared
    assert not offered(chat(RULES, schema={"enum": ["417"]}), "public").declared


def test_a_gateways_tag_is_the_same_only_for_one_text_at_one_host():
    def tags(host=b"host", **more):
        return offered(chat(RULES, **more)).at(host).drawn

    assert len({tags(user=prose(f"document {n}", 900))[1:] for n in range(20)} | {tags()}) == 1
    assert len({tags(user=prose(f"document {n}", 900))[0] for n in range(20)}) > 15
    assert len({tags(bytes([n])) for n in range(20)}) > 15
    assert len({offered(chat(RULES), skip=n).at(b"host").drawn for n in range(20)}) > 15
