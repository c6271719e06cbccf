"""The stand-in's finished answers fit their strict schemas, or else their requests are refused."""

import json
from collections import Counter
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from hearthnet.models.admission import check_request
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.request import Message, RequestError, Tool
from hearthnet.models.standin import STANDIN, reference
from hearthnet.models.standin.draft import Draft
from hearthnet.models.standin.examples import rehearse
from hearthnet.models.standin.tokenizer import encode_prompt
from hearthnet.models.standin.weights import advance
from tests.models.schemas import draw_request, judge
from tests.models.support import TIDE, ask, text_of


def test_every_finished_answer_fits_its_schema():
    tally = Counter()
    for request in map(draw_request, range(1500)):
        try:
            check_request(STANDIN, request)
        except RequestError as refusal:
            assert refusal.param in ("response_format", "tools", "tool_choice", "stop")
            continue
        judge(STANDIN, request, reference(STANDIN, request), tally)
    assert tally["finished"] > 400 and tally["stops"] > 50 and not tally["failed"]


def test_a_tool_that_is_not_strict_keeps_the_answer_that_it_had():
    tool = Tool("note", "", '{"required":["a"],"properties":{"a":{"format":"date","maxLength":4}}}')
    assert "2024-05-17" in text_of(reference(STANDIN, ask(tools=(tool,))).tokens)
    with pytest.raises(RequestError, match="can't follow"):
        check_request(STANDIN, ask(tools=(replace(tool, strict=True),)))


def test_a_number_that_some_seeds_could_not_print_is_refused_before_a_host_begins():
    with pytest.raises(RequestError) as refusal:
        rehearse(ask(schema=json.dumps({"type": "integer", "minimum": 10**4300 - 52})))
    assert refusal.value.param == "response_format"


@pytest.mark.parametrize(
    "schema",
    [
        {"type": "object", "properties": {"a": {"type": "string"}}, "unevaluatedProperties": False},
        {"type": "number", "minimum": 0, "maximum": 1, "exclusiveMinimum": True},
        {"oneOf": [{"const": "auto"}, {"type": "string", "pattern": "^#"}]},
    ],
    ids=["unevaluated", "draft 4", "pattern"],
)
def test_an_answer_that_fits_is_not_refused(schema):
    """The number falls on its exclusive bound for some seeds, and only those are refused."""
    for seed in range(10):
        request = ask(schema=json.dumps(schema), seed=seed)
        written = Draft(STANDIN, request, advance(0, encode_prompt(request))).script
        with pytest.raises(RequestError) if written == b"0" else nullcontext():
            check_request(STANDIN, request)


BEGUN = [
    *('{"town": "Ber', "[1, 2", '"Ber', "Here:\n```json\n", "Here: {", '<tool_call>{"name": "ti'),
    *('Here it is: {"town": "Ber', '```\n[{"a": "}]"', '{"size": 1.', '{"a": 1} or {"size": -'),
]


def after(text, **fields):
    return replace(ask(**fields), messages=(Message("user", "Name a town."), Message("assistant", text)))


@pytest.mark.parametrize("model", [STANDIN, BUILT_IN["smollm2-135m"]])
@pytest.mark.parametrize("fields", [{"schema": "{}"}, {"tools": (TIDE,), "must_call": True}])
def test_begun_json_is_refused_where_it_would_not_be_continued_and_a_finished_turn_is_answered(model, fields):
    for begun in BEGUN:
        with pytest.raises(RequestError, match="can't be continued"):
            check_request(model, after(begun, **fields))
    for finished in "", "Bergen.", '{"town": "Bergen"}', "[Planner] Over to you.", "```json\n{}\n```":
        check_request(model, after(finished, **fields))
