"""`block-text` in 0.5.0 stored one tag of a text, so hosts work out which that may have been."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.bench.workload import prose
from hearthnet.ledger.state.transactions import Reserve
from hearthnet.models.outline import Outline, blocking_tags
from hearthnet.models.request import Message
from tests.gateway.rig import town
from tests.ledger.test_open_collusion import known
from tests.routing.test_blocked_texts import FORMS, PLAIN, declare, holders, vote
from tests.routing.test_slots import chat


@pytest.mark.parametrize("form", [None, "thinking", "tools", "second", "before notes"])
def test_a_block_of_0_5_0_covers_every_form_of_its_text(form):
    vote(network := town(hosts=6, relays=4), Reserve(PLAIN.model, Outline.of(PLAIN).families[0].tag, b""))
    declare(network, FORMS.get(form, PLAIN))
    assert not holders(network)


def covers(file, request):
    _, ends, shared = Outline.of(request).families[0]
    return Outline.of(file).families[0].tag in blocking_tags(ends[shared - 1].cut(request))


def test_it_covers_a_document_after_a_system_prompt_and_no_other_text():
    document = replace(PLAIN, messages=(Message("user", prose("document", 2000)),))
    assert covers(document, replace(document, messages=(Message("system", "Be brief."), *document.messages)))
    others = [chat(prose(f"other {number}", 1000)) for number in range(200)]
    assert not any(covers(file, other) for file in (PLAIN, document) for other in others)


@pytest.mark.parametrize("form", ["thinking", known("tools", "The tag covers tools that no host has seen")])
def test_it_covers_the_plain_text_whatever_else_the_file_had(form):
    assert covers(FORMS[form], PLAIN)
