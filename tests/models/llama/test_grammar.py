"""What a grammar allows around thoughts and calls, and what following one may cost."""

import calendar
import json
from contextlib import closing
from itertools import count

import numpy as np
import pytest

from hearthnet.gateway.api.misfits import misfit
from hearthnet.models.call_forms import Translator, form_of
from hearthnet.models.engine import Finish, Token
from hearthnet.models.llama.budget import ThoughtBudget
from hearthnet.models.llama.grammar import GrammarError, Grammars
from hearthnet.models.llama.prompts import Thought
from hearthnet.models.llama.sampler import is_allowed, masked
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import RequestError, Tool
from hearthnet.models.text import Marks, Renderer, mark_tokens
from tests.models.llama import tiny
from tests.models.llama.test_form_finder import OBJECTS, PAIRS, template
from tests.models.support import TIDE, ask, text_of

OTHER = {"items": {"$ref": "#"}}
DRAFT_4, NODE = "http://json-schema.org/draft-04/schema#", "https://example.com/node.json"
COMMON_CALL = '<tool_call>{"name": "tide", "arguments": {"town": "Oslo"}}</tool_call>'
CALLS = {
    "common": (tiny.TURNS, COMMON_CALL),
    "objects": (template(OBJECTS), '<s>tide<s>{"town": "Oslo"}'),
    "tagged": (
        template("<tool_call>{{ c.name }}={{ c.arguments | tojson }}</tool_call>"),
        '<tool_call>tide={"town": "Oslo"}</tool_call>',
    ),
    "pairs": (template(PAIRS), COMMON_CALL),
}


class Follower:
    def __init__(self, vocabulary, call=""):
        self.vocabulary, self.call, self.grammars = vocabulary, call, Grammars(vocabulary)
        self.close, self.logits = self.grammars.close, np.zeros(len(vocabulary.pieces), np.float32)

    def after(self, request, ids, thought=Thought.NEVER):
        """The grammar once it has allowed each of these, as it does for a host. Raises GrammarError."""
        grammar = self.grammars.compile(request, thought)
        for id in ids:
            if not is_allowed(self.logits, grammar.mask(), id):
                raise GrammarError
            grammar.advance(id)
        return grammar

    def allows(self, request, text, thought=Thought.NEVER):
        try:
            return bool(self.after(request, [*self.vocabulary.encode(text), self.vocabulary.eos], thought))
        except GrammarError:
            return False

    def completes(self, request, text):
        """Whether the mask allows the answer, and the gateway then shows it as complete."""
        shown, form = text, self.vocabulary.call_form
        if form and form.fits(request):
            shown = (translator := Translator(form, request)).feed(text) + translator.flush()
        return self.allows(request, text) and not misfit(request, shown, Finish.STOP)


@pytest.fixture(scope="module", params=CALLS)
def any_form(request, tmp_path_factory):
    text, call = CALLS[request.param]
    model, path = tiny.make(tmp_path_factory.mktemp("tiny"), template=text)
    with closing(
        Follower(Vocabulary(path, form_of(model), mark_tokens=mark_tokens(model)), call)
    ) as follower:
        yield follower


@pytest.fixture(scope="module")
def smol(weights):
    with closing(Follower(Vocabulary(weights))) as follower:
        yield follower


@pytest.mark.parametrize("thought", Thought)
def test_an_opening_in_a_thought_forces_no_call_and_the_thought_must_close(any_form, thought):
    request, call = ask(tools=(TIDE,)), any_form.call
    begun = f"<think>No <tool_call> or {call.partition('tide')[0]} here."
    assert any_form.allows(request, f"{begun}</think>Good morning!", thought)
    assert any_form.allows(request, f"{begun}</think>\n\nWait. {call}", thought)
    assert not any_form.allows(request, f"{begun}</think>{call.replace('town', 'city')}", thought)
    assert not any_form.allows(request, f"<think>{call}", thought)
    for text in "<thin ice", f"Wait. {call}", f"\n{begun}</think>{call}":
        assert any_form.allows(request, text, thought) == (thought is not Thought.ALWAYS)
    assert not any_form.allows(request, f"So <think>{call.replace('town', 'city')}</think>", thought)


def test_a_thought_before_required_json_may_follow_a_new_line(any_form):
    assert any_form.allows(ask(schema="{}"), "\n<think>So.</think>\n7", Thought.MAYBE)


def test_a_budget_closes_a_thought_that_has_begun_a_call(any_form):
    vocabulary, budget = any_form.vocabulary, ThoughtBudget(any_form.vocabulary, Renderer(ask()), 2)
    ids = vocabulary.encode(f"<think>{any_form.call.partition('tide')[0]}ti")
    for id in ids:
        budget.advance(Token(id, vocabulary.pieces[id]))
    allowed = budget.restrict(
        masked(any_form.logits, any_form.after(ask(tools=(TIDE,)), ids, Thought.ALWAYS).mask())
    )
    assert np.flatnonzero(allowed == 0).tolist() == vocabulary.encode("</think>")


@pytest.mark.parametrize("must_call", [False, True])
def test_an_answer_ends_with_the_one_call_that_was_asked_for(any_form, must_call):
    request = ask(tools=(TIDE,), must_call=must_call, one_call=True)
    assert any_form.allows(request, any_form.call) and not any_form.allows(request, any_form.call * 2)
    assert any_form.allows(ask(tools=(TIDE,)), any_form.call * 2)


@pytest.mark.parametrize("schema", ["{}", '{"type":"object"}', '{"type":"object","properties":{}}'])
def test_a_tool_that_lists_no_arguments_is_offered_only_in_a_form_that_can_pass_any(any_form, schema):
    request = ask(tools=(Tool("tide", "", schema),))
    assert any_form.allows(request, COMMON_CALL)
    assert not any_form.completes(request, "<tool_call>tide</tool_call>")


def test_a_tool_without_parameters_takes_no_arguments_and_keeps_the_own_form(any_form):
    request, form = ask(tools=(Tool("tide", "", ""),)), any_form.vocabulary.call_form
    assert not any_form.allows(request, COMMON_CALL) and (not form or form.pairs or form.fits(request))


@pytest.mark.parametrize(
    "schema",
    [
        {"type": "object", "required": ["-" * 100], "additionalProperties": {"$ref": "#"}},
        {"type": "array", "minItems": 10**9, "items": {"const": "-" * 100}},
    ],
)
def test_text_that_a_schema_forces_is_not_worked_out_ahead(smol, schema, monkeypatch):
    sizes, encode = [0], smol.vocabulary.encode
    monkeypatch.setattr(smol.vocabulary, "encode", lambda text: sizes.append(len(text)) or encode(text))
    smol.after(ask(schema=json.dumps(schema)), []).mask()
    assert max(sizes) < 100


@pytest.mark.parametrize(("seconds", "broken"), [(0.001, False), (0.1, True)])
def test_a_grammar_whose_tokens_take_too_long_is_given_up(smol, monkeypatch, seconds, broken):
    monkeypatch.setattr("hearthnet.models.llama.grammar.thread_time", count(0, seconds).__next__)
    assert smol.allows(ask(schema="{}"), json.dumps("word " * 1000)) != broken


def test_a_matcher_keeps_few_states_and_yet_follows_a_long_listed_string(smol):
    text = "word " * 14_000
    grammar = smol.after(ask(schema=json.dumps({"const": text + "."})), [])
    first = grammar._matcher
    for id in smol.vocabulary.encode('"' + text):
        assert masked(smol.logits, grammar.mask())[id] == 0
        grammar.advance(id)
    assert grammar._matcher is not first and masked(smol.logits, grammar.mask())[smol.vocabulary.eos] < 0


def test_an_object_without_the_tag_of_a_strict_one_of_does_not_complete(smol):
    def kind(name):
        return {"type": "object", "properties": {"kind": {"const": name}}}

    apart = {"$defs": {"cat": kind("cat")}, "oneOf": [{"$ref": "#/$defs/cat"}, kind("dog"), {"type": "null"}]}
    assert smol.completes(ask(schema=json.dumps(apart)), '{"kind": "cat"}')
    assert not smol.completes(ask(schema=json.dumps(apart)), "{}")


def test_bounds_that_a_float_cannot_hold_are_kept(smol):
    int64 = ask(schema=json.dumps({"type": "integer", "minimum": -(2**63), "maximum": 2**63 - 1}))
    assert smol.completes(int64, str(2**63 - 1)) and not smol.completes(int64, str(2**63))
    close = ask(schema='{"minimum":1234567890123456789,"maximum":1234567890123456794}')
    assert smol.completes(close, "1234567890123456789") and not smol.completes(close, "1234567890123456788")


def test_with_thinking_off_a_call_after_the_tag_must_fit(any_form):
    request = ask(tools=(TIDE,), thinking=False)
    assert any_form.allows(request, f"<think> is a tag. {any_form.call}")
    assert not any_form.allows(request, f"<think>{any_form.call.replace('town', 'city')}</think>")


def test_a_long_constant_is_kept_to_its_last_digit(smol):
    tool = Tool("post", "", '{"properties":{"to":{"enum":[1234567890123456789]}}}')
    call = '<tool_call>{"name": "post", "arguments": {"to": 1234567890123456789}}</tool_call>'
    assert smol.completes(ask(tools=(tool,)), call)
    assert not smol.completes(ask(tools=(tool,)), call.replace("89}", "88}"))


@pytest.mark.parametrize(("kind", "time"), [("date", ""), ("date-time", "T06:15:00Z")])
def test_a_strict_date_exists(smol, kind, time):
    request = ask(schema=json.dumps({"type": "string", "format": kind}))
    for year in 1900, 1996, 2000, 2023, 2024, 2100:
        assert smol.completes(request, f'"{year}-02-29{time}"') == calendar.isleap(year)
    for day in "01-29", "02-09", "02-19", "02-28", "03-31", "12-29":
        assert smol.completes(request, f'"2023-{day}{time}"')
    assert smol.completes(ask(schema=json.dumps({"const": {"format": kind}})), json.dumps({"format": kind}))


def test_a_strict_time_has_no_sixtieth_second_and_a_date_no_year_zero(smol):
    for kind, good, bad in (
        ("date", "0001-01-01", "0000-01-01"),
        ("date-time", "2024-05-17T10:15:59Z", "2024-05-17T10:15:60Z"),
        ("time", "10:15:59.5+01:00", "10:15:60Z"),
    ):
        request = ask(schema=json.dumps({"type": "string", "format": kind}))
        assert smol.completes(request, f'"{good}"') and not smol.completes(request, f'"{bad}"')


def test_a_string_may_be_written_as_python_escapes_it(smol):
    request = ask(schema='{"type": "string", "maxLength": 6}')
    assert smol.completes(request, json.dumps("José 😀")) and not smol.completes(
        request, json.dumps("José 😀!")
    )
    assert not smol.completes(request, json.dumps("\ud83d")) and not smol.completes(
        request, json.dumps("\ude00")
    )


@pytest.mark.parametrize("kind", [["object", "null"], "array"])
def test_a_call_s_arguments_are_always_an_object(smol, kind):
    request = ask(tools=(Tool("note", "", json.dumps({"type": kind})),), must_call=True)
    calls = [
        f'<tool_call>{{"name": "note", "arguments": {each}}}</tool_call>' for each in ("{}", "null", "[]")
    ]
    assert [smol.allows(request, call) for call in calls] == [True, False, False]


def closed(field):
    return {"type": "object", "properties": {field: {}}, "required": [field], "additionalProperties": False}


@pytest.mark.parametrize(
    ("first", "second", "value"),
    [
        (closed("cat"), closed("dog"), '{"dog": 1}'),
        ({"enum": ["cat", "dog"]}, {"type": "null"}, '"cat"'),
        ({"enum": ["cat", "dog"]}, {"const": "eel"}, '"eel"'),
        ({"type": "integer", "maximum": 5}, {"type": "integer", "minimum": 10}, "12"),
        ({"type": "string", "format": "date"}, {"const": "never"}, '"never"'),
        ({"type": "object", "required": ["cat"]}, {"type": "object", "required": ["dog"]}, '{"dog": 1}'),
        ({"type": "null"}, {"type": "array", "items": {"$ref": "#/oneOf/0"}}, "[null]"),
    ],
)
def test_a_one_of_is_not_refused(any_form, first, second, value):
    options = [{"$ref": "#/$defs/a"}, {"$ref": "#/$defs/b"}]
    request = ask(schema=json.dumps({"oneOf": options, "$defs": {"a": first, "b": second}}))
    assert any_form.completes(request, value)


@pytest.mark.parametrize(
    ("name", "reference"),
    [
        pytest.param({}, "#", id="root"),
        pytest.param({"$anchor": "node"}, "#node", id="anchor"),
        pytest.param({"$id": "urn:node"}, "urn:node", id="id"),
        pytest.param({"$schema": DRAFT_4, "id": NODE}, "#", id="draft 4"),
        pytest.param({"$schema": DRAFT_4, "id": NODE}, NODE, id="id in draft 4"),
        pytest.param({"$id": NODE}, "node.json", id="relative"),
        pytest.param({"$id": NODE, "$anchor": "node"}, NODE + "#node", id="id and anchor"),
        pytest.param({"$defs": {"other": OTHER | {"$id": "urn:other"}}}, "#", id="nested id"),
        pytest.param(
            {"$schema": DRAFT_4, "definitions": {"a": {"id": "#a"}}}, "#", id="nested id in draft 4"
        ),
    ],
)
def test_arguments_are_an_object_though_their_references_to_the_root_may_be_null(smol, name, reference):
    fields = {"properties": {"next": {"$ref": reference}}, "required": ["next"]}
    schema = json.dumps({"type": ["object", "null"], **name, **fields})
    request = ask(tools=(Tool("link", "", schema, strict=True),), must_call=True)
    cases = {'{"next": null}': True, '{"next": {"next": null}}': True, '{"next": {}}': False, "null": False}
    for arguments, fits in cases.items():
        call = f'<tool_call>{{"name": "link", "arguments": {arguments}}}</tool_call>'
        assert smol.allows(request, call) is fits


def test_a_reference_under_another_id_is_not_to_the_root(smol):
    fields = {"next": {"$ref": "#"}, "list": OTHER | {"$id": "urn:other", "type": "array"}}
    schema = json.dumps({"type": ["object", "null"], "properties": fields})
    request = ask(tools=(Tool("link", "", schema, strict=True),), must_call=True)
    for items, fits in {"[[]]": True, "[null]": False}.items():
        call = f'<tool_call>{{"name": "link", "arguments": {{"next": null, "list": {items}}}}}</tool_call>'
        assert smol.allows(request, call) is fits


@pytest.mark.parametrize("schema", ["[]", "true", '"x"'])
def test_a_tools_schema_that_is_no_object_is_refused(smol, schema):
    with pytest.raises(RequestError):
        smol.after(ask(tools=(Tool("note", "", schema),)), [])


@pytest.mark.parametrize(
    ("pattern", "right", "wrong"),
    [
        ('^[^"]*$', "a\\b\n", 'a"b'),
        (r"^[^\\/]+$", 'a"', "a\\b"),
        ('^[^-"]$', "a", "-"),
        ("^[^--/]$", "a", "-"),
        (r"^[\[^]$", "^", "\x01"),
    ],
)
def test_a_negated_class_keeps_out_what_json_escapes(smol, pattern, right, wrong):
    request = ask(schema=json.dumps({"type": "string", "pattern": pattern}))
    assert smol.completes(request, json.dumps(right)) and not smol.completes(request, json.dumps(wrong))


@pytest.mark.parametrize(
    ("bounds", "right", "wrong"),
    [
        ({"exclusiveMinimum": 0, "maximum": 0.5}, "0.0001", "0"),
        ({"exclusiveMinimum": 10, "exclusiveMaximum": 10.5}, "10.01", "10"),
        ({"minimum": -0.5, "exclusiveMaximum": 0}, "-0.5", "-0"),
        ({"exclusiveMinimum": 0, "maximum": 1e-5}, "0.000001", "0"),
    ],
)
def test_a_whole_bound_that_is_exclusive_is_kept_out_of_a_narrow_range(smol, bounds, right, wrong):
    request = ask(schema=json.dumps({"type": "number"} | bounds))
    assert smol.completes(request, right) and not smol.completes(request, wrong)


def test_a_huge_integer_constant_is_kept_though_it_is_spelt_as_a_float(smol):
    request = ask(schema='{"type":"integer","enum":[1e21]}')
    assert smol.completes(request, str(10**21)) and not smol.completes(request, str(10**21 + 1))


@pytest.mark.parametrize(
    "style", [{}, {"separators": (",", ":")}, {"indent": 2}, {"indent": 4}, {"indent": "\t"}]
)
def test_json_may_have_any_usual_layout(smol, style):
    assert smol.allows(ask(schema="{}"), json.dumps({"title": "Tea", "steps": [{"boil": [1, 2]}]}, **style))
    call = COMMON_CALL.replace('{"town": "Oslo"}', json.dumps({"town": "Oslo"}, **style))
    assert smol.allows(ask(tools=(TIDE,)), call)


@pytest.mark.parametrize("gap", [" " * 65, "\n" * 65, "\n " * 33])
@pytest.mark.parametrize("text", ['_{"a":1}', '{_"a":1}', '{"a":_1}', '{"a":1_}', '{"a":1}_'])
def test_json_cannot_be_filled_with_whitespace(smol, gap, text):
    assert not smol.allows(ask(schema="{}"), text.replace("_", gap))


@pytest.mark.parametrize("fields", [{"must_call": True}, {"schema": "{}"}])
def test_a_required_call_may_be_followed_by_more_and_by_nothing_else(smol, fields):
    request = ask(tools=(TIDE,), **fields)
    for rest in "", COMMON_CALL, f"\n{COMMON_CALL}" * 2, "\n\n", "\n<tool_":
        assert smol.allows(request, COMMON_CALL + rest)
    for rest in "Done.", "\n\n\n", "<tool_call>", "\n<tool_response>":
        assert not smol.completes(request, COMMON_CALL + rest)


def test_a_model_that_would_go_on_to_prose_is_not_made_to_call_again(driver, llama):
    tool = Tool(
        "weather", "", '{"type":"object","properties":{"city":{"type":"string"}},"required":["city"]}'
    )
    texts = [
        f"Get the weather in {town} and tell me what to wear." for town in ("Oslo", "Rome", "Lima", "Pune")
    ]
    requests = [ask(text, tools=(tool,), must_call=True, temperature=0, max_tokens=100) for text in texts]
    assert [text_of(each.tokens).count("<tool_call>") for each in driver.answer(llama, requests)] == [1] * 4


def test_a_thought_in_the_models_own_marks_is_free_and_required_json_follows_it(tmp_path):
    vocabulary = Vocabulary(tiny.make(tmp_path)[1], marks=Marks("<|channel>thought", "<s>"))
    with closing(Follower(vocabulary)) as follower:
        for thought in Thought.MAYBE, Thought.ALWAYS:
            assert follower.allows(ask(schema="{}"), "<|channel>thought So </think> no.<s>7", thought)
            assert not follower.allows(ask(schema="{}"), "<|channel>thought So.<s>Seven", thought)
            assert not follower.allows(ask(schema="{}"), "<think>So.</think>7", thought)


@pytest.mark.parametrize("must_call", [False, True])
def test_a_model_whose_form_has_no_escapes_is_kept_to_the_common_one(tmp_path, must_call):
    model, path = tiny.make(tmp_path, template=template(PAIRS))
    request = ask(tools=(TIDE,), must_call=must_call)
    with closing(Follower(Vocabulary(path, form_of(model)))) as follower:
        assert follower.completes(request, COMMON_CALL)
        for own in "tide<s>town=Oslo<|channel>", "\n<function=tide>":
            assert not follower.allows(request, f"<tool_call>{own}</tool_call>")
