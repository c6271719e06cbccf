"""`block-text` in 0.5.0 stored one tag of a text, so hosts work out which that may have been."""

import json
from itertools import permutations

import pytest
from msgspec.structs import replace

from hearthnet.cli.texts import _tags_of
from hearthnet.lab.bench.workload import prose
from hearthnet.ledger.state.transactions import Reserve
from hearthnet.models.outline import Outline, blocking_tags, part_tags
from hearthnet.models.request import Message, Tool
from tests.gateway.rig import town
from tests.ledger.test_open_collusion import known
from tests.routing.test_blocked_texts import FORMS, PLAIN, declare, holders, vote
from tests.routing.test_slots import chat

DOCUMENT = replace(PLAIN, messages=(Message("user", prose("document", 2000)),))
INEXACT = "A part's listing tag would cover unrelated texts too"
LONGER = [known(form, INEXACT) for form in ("tools", "second", "before notes")]


@pytest.mark.parametrize("form", [None, "thinking", *LONGER])
def test_a_block_of_0_5_0_covers_every_form_of_its_text(form):
    vote(network := town(hosts=6, relays=4), Reserve(PLAIN.model, Outline.of(PLAIN).families[0].tag, b""))
    declare(network, FORMS.get(form, PLAIN))
    assert not holders(network)


def covers(file, request):
    _, ends, shared = Outline.of(request).families[0]
    return Outline.of(file).families[0].tag in blocking_tags(ends[shared - 1].cut(request))


@pytest.mark.parametrize("system", [(), known((Message("system", "Be brief."),), INEXACT)])
def test_it_covers_a_document_after_any_system_prompt(system):
    assert covers(DOCUMENT, replace(DOCUMENT, messages=(*system, *DOCUMENT.messages), thinking=True))


def test_it_covers_no_other_text():
    others = [chat(prose(f"other {number}", 1000)) for number in range(200)]
    assert not any(covers(file, other) for file in (PLAIN, DOCUMENT) for other in others)


@pytest.mark.parametrize("form", ["thinking", known("tools", "The tag covers tools that no host has seen")])
def test_it_covers_the_plain_text_whatever_else_the_file_had(form):
    assert covers(FORMS[form], PLAIN)


def test_no_listing_tag_of_its_tools_extends_a_block_to_another_application():
    def application(number):
        schema = {"type": "object", "properties": {f"f{number}": {"type": "string"}}}
        schema |= {"additionalProperties": False, "$schema": "http://json-schema.org/draft-07/schema#"}
        names = (f"{letter}{number}" for letter in "abc")
        tools = tuple(Tool(name, prose(name, 20)[:30], json.dumps(schema)) for name in names)
        request = replace(chat(prose(f"application {number}", 1500)), tools=tools)
        text = Outline.of(request).families[0].ends[0].cut(request)
        return _tags_of(request), blocking_tags(text) - part_tags(text)

    applications = [application(number) for number in range(10, 30)]
    assert all(voted & obeyed for voted, obeyed in applications)
    assert sum(bool(voted & obeyed) for (voted, _), (_, obeyed) in permutations(applications, 2)) == 0
