"""What completes is what the unmasked model wrote, however it quotes, misspells or omits a mark.

A scripted model writes each case under the real mask. If it is denied a token, it does as real ones do, and
finishes whatever the mask has begun. The gateway's own code then reads the answer.
"""

import json
from collections import Counter
from contextlib import closing
from dataclasses import dataclass, field
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from hearthnet.gateway.api.choices import Choices
from hearthnet.gateway.api.parameters import ParsedRequest
from hearthnet.gateway.display import Display
from hearthnet.gateway.outcome import AuditState, Completion
from hearthnet.models.call_forms import CallForm, form_of
from hearthnet.models.engine import Finish, Token
from hearthnet.models.features import entry
from hearthnet.models.llama.grammar import Grammars
from hearthnet.models.llama.prompts import Thought
from hearthnet.models.llama.sampler import is_allowed
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import Tool
from hearthnet.models.text import COMMON_MARKS, Marks, mark_tokens, marks_of
from hearthnet.models.tool_calls import CLOSE, OPEN
from tests.models.llama import tiny
from tests.models.llama.test_grammar import smol  # noqa: F401
from tests.models.support import ask

CASES = 250
# Whether it has the tiny vocabulary, with tokens for marks, or SmolLM2's, with none. Then its habits.
MODELS = {
    "tokens": (True, COMMON_MARKS, None),
    "no tokens": (False, COMMON_MARKS, None),
    "own tokens": (True, Marks("<|channel>thought", "<|turn|>"), CallForm("<s>", "[ARGS]", "<s>", "")),
    "own, no tokens": (False, Marks("[THINK]", "[/THINK]"), CallForm("[CALL]", "[ARGS]", "[CALL]", "")),
    "no escapes": (True, COMMON_MARKS, CallForm(f"{OPEN}\n<function=", "", "", "", pairs=True)),
}
# How a model spells a value, and what it means by that. With no meaning, the answer must fail.
TEXTS = [('"a.txt"', "a.txt"), ('""', ""), (r'"a \"b\" \u00e9"', 'a "b" é'), ('"a\n\tb"', "a\n\tb")]
TEXTS += [
    (each, None)
    for each in ('"The "Best" Years"', r'"src\main.py"', '"5" tall"', '"a""b"', '"5", or so"', r'"\ud83d"')
]
TEXTS += [(each, None) for each in ('"5", "6" and 7"', '"B", 12 High Street"', '"x.split(",")"', '"a", (b)"')]
NUMBERS = [("7", 7), ("-0.05", -0.05), ("100", 100), ("09", 9), ("-007", -7), ("1e02", 100)]
NUMBERS += [(each, None) for each in ("1,250", "1,050", "1 250", "9:45", "1/2", "3-4", "22E", "5k", "1_000")]
NUMBERS += [(each, None) for each in ("1, 250", "1 ,250", "5, or so")]
# What a model writes when it is denied its own next token, the likeliest first.
OBLIGING = [*'"}]:{', ",", *"tnrmpahegus0l/<>_oc", "\n"]


class Quoted(str):
    """Text that the model spells in plain tokens."""


@dataclass
class Case:
    """A request, what its model would write unmasked, and what that means."""

    fields: dict = field(default_factory=dict)
    quotes: list = field(default_factory=list)
    written: list = field(default_factory=list)
    thought: str = ""
    text: str = ""
    calls: list = field(default_factory=list)
    value: object = None
    ordinary: bool = True
    """Whether it must complete."""
    senseless: bool = False
    """Whether it must not."""


class Author:
    def __init__(self, lot, model):
        self.lot, self.case, self.marks, self.has_tokens = (
            lot,
            Case(),
            marks_of(model),
            bool(mark_tokens(model)),
        )
        self.own = form if (form := form_of(model)) and not form.pairs else None
        self.keys = lot.sample(["path", "size"], lot.randint(1, 2))
        kinds = {"path": {"type": "string"}, "size": {"type": "number"}}
        schema = {
            "type": "object",
            "properties": {key: kinds[key] for key in self.keys},
            "required": self.keys,
        }
        self.open = lot.random() < 0.5
        self.schema = json.dumps(schema | {"additionalProperties": self.open})

    def draw(self):
        lot, case, tools = self.lot, self.case, (Tool("rm", "", self.schema),)
        kind = lot.choice(["json", "required", "optional", "optional", "optional"])
        case.fields = {"schema": self.schema} if kind == "json" else {"tools": tools}
        case.fields |= {"must_call": kind == "required", "thinking": True}
        if lot.random() < 0.5:
            self.think(kind)
        if kind == "json":
            case.value = self.arguments()
        elif kind == "required":
            self.call()
        else:
            case.text = self.prose()
            if lot.random() < 0.6:
                self.call(may_slip=True)
        return case

    def think(self, kind):
        case = self.case
        case.written.append(self.marks.opening)
        # A mark that nothing quotes, and that has no other spelling, does close a thought.
        case.thought = self.prose(always_quoted=not self.has_tokens and kind != "optional")
        if kind == "optional" and self.lot.random() < 0.1:  # It omits the mark, and so has no answer.
            case.ordinary, case.senseless = False, True
            case.written.append(None)
        case.written.append(self.marks.closing + "\n\n")

    def mention(self, always_quoted=False):
        marks = [*self.marks, *COMMON_MARKS, OPEN, CLOSE, *([self.own.opening] if self.own else [])]
        mark = self.lot.choice(marks)
        if self.lot.random() < 0.2:
            return mark[:-2] + mark[-1]
        if always_quoted or self.lot.random() < 0.7:
            self.case.quotes.append(mark)
        else:
            self.case.ordinary &= self.has_tokens
        return mark

    def prose(self, always_quoted=False):
        lot, case, pieces = self.lot, self.case, ["Well, "]
        for _ in range(lot.randrange(3)):
            if lot.random() < 0.2:
                case.quotes.append(quote := self.spelling("rm", '{"path": "x", "size": 1}'))
                case.ordinary &= self.has_tokens
                pieces.append(f"the log has {quote} in it. ")
            else:
                pieces.append(
                    self.mention(always_quoted) + lot.choice([" is a tag. ", '" it says. ', ". ", "` "])
                )
        case.written.append(Quoted(text := "".join(pieces) + "so."))
        return text

    def spelling(self, name, arguments):
        if (own := self.own) and self.lot.random() < 0.7:
            return own.opening + name + own.after_name + arguments
        gap = self.lot.choice(["", "\n"])
        return f'{OPEN}{gap}{{"name": "{name}", "arguments": {arguments}}}{gap}{CLOSE}'

    def arguments(self):
        lot, case, meant = self.lot, self.case, {}
        for key in self.keys:
            choices = TEXTS if key == "path" else NUMBERS
            spelt, meant[key] = lot.choice(choices if lot.random() < 0.5 else choices[:3])
            if key == "path" and lot.random() < 0.3:
                meant[key] = f"{self.mention()} x"
                spelt = json.dumps(meant[key])
            case.senseless |= meant[key] is None
            case.written.append(Quoted(f'{"{" if key == self.keys[0] else ", "}"{key}": {spelt}'))
        if lot.random() < 0.2:
            case.written.append(', "more": 1')
            meant |= {"more": 1} if self.open else {}
        case.written.append("}")
        return meant

    def call(self, may_slip=False):
        lot, case = self.lot, self.case
        head, tail = self.spelling("rm", "\0").split("\0")
        if may_slip and lot.random() < 0.3:
            case.ordinary, slip = False, lot.choice(["tool", "placeholder", "key", "blank", "no end"])
            case.senseless |= slip in ("tool", "placeholder")
            changes = {"tool": ("rm", "rmdir"), "placeholder": ("rm", "NAME"), "key": ("name", "tool")}
            head = head.replace(*changes.get(slip, ('{"name"', ' { "name" ')))
            tail = tail.removesuffix(CLOSE) if slip == "no end" else tail
        case.written.append(head)
        case.calls.append(self.arguments())
        case.written.append(tail)


def write(vocabulary, grammar, case):
    """The tokens that the host sends, or None if its model never ends."""
    script, end = [], vocabulary.end_tokens[0]
    for part in [*case.written, None][: [*case.written, None].index(None)]:
        script += vocabulary.tokenize(part.encode()) if isinstance(part, Quoted) else vocabulary.encode(part)
    obliging = [
        end,
        *vocabulary.encode(CLOSE)[:1],
        *(vocabulary.spell(each.encode())[0] for each in OBLIGING),
    ]
    ids, logits = [], np.zeros(len(vocabulary.pieces), np.float32)
    while ids[-1:] != [end] and len(ids) < 1000:
        mask = grammar.mask()
        if not (script and is_allowed(logits, mask, id := script.pop(0))):
            every = (each for each in range(len(logits)) if len(vocabulary.pieces[each]) == 1)
            script, id = (
                [],
                next(each for ids in (obliging, every) for each in ids if is_allowed(logits, mask, each)),
            )
        grammar.advance(id)
        ids.append(id)
    return [Token(id, vocabulary.pieces[id]) for id in ids] if ids[-1] == end else None


def read(model, request, tokens, size):
    """The thought, text and calls that a user gets, or None if the answer fails."""
    [reply] = Choices(ParsedRequest(request, (request,), 1, False, False, True, {}), lambda: None)
    display = Display(model, request, None, reply.on_text)
    for start in range(0, len(tokens), size):
        display.add(tokens[start : start + size], 1)
    display.finish()
    if reply.misfit(display.text, Finish.STOP):
        return None
    reply.on_text(display.rest())
    reply.on_complete(Completion(Finish.STOP, (), 1, 0, 1, AuditState.PASSED, ""))
    calls = [json.loads(call.arguments) for call in reply.calls]
    return str(reply.thinking), json.loads(reply.text) if request.schema else reply.text, calls


@pytest.mark.parametrize("name", MODELS)
def test_no_completed_answer_has_a_call_value_or_thought_that_its_model_did_not_mean(
    tmp_path, model, weights, name
):
    is_tiny, marks, form = MODELS[name]
    model, path = tiny.make(tmp_path, endless=False) if is_tiny else (model, weights)
    tokens = Vocabulary(path, form, marks).find_mark_tokens()
    model = replace(
        model, features=(marks.feature, entry("tokens", tokens), *([form.feature] if form else []))
    )
    vocabulary, tally = Vocabulary(path, form, marks, tokens), Counter()
    with closing(Grammars(vocabulary)) as grammars:
        for seed in range(CASES):
            case = Author(Random(seed), model).draw()
            request = ask(" and ".join(["Look", *case.quotes]), **case.fields)
            answer = write(vocabulary, grammars.compile(request, Thought.MAYBE), case)
            got = answer and read(model, request, answer, 1)
            assert not answer or got == read(model, request, answer, 7), (seed, case)
            meant = case.thought, case.value if request.schema else case.text, case.calls
            allowed = [None] if case.senseless else [meant] if case.ordinary else [meant, None]
            assert got in allowed, (seed, case)
            tally[bool(got), bool(case.quotes), bool(case.calls)] += 1
    assert len(tally) == 8, "answers with and without quotes and calls must both complete and fail"


@pytest.mark.parametrize(
    ("kind", "spelt"),
    [
        (kind, spelt)
        for kind, all in (("string", TEXTS), ("number", NUMBERS))
        for spelt, meant in all
        if meant is None
    ],
)
def test_a_value_that_is_no_json_is_cut_in_no_place(smol, model, kind, spelt):  # noqa: F811
    def members(*keys, others=False):
        listed = dict.fromkeys(keys, part)
        return {"type": "object", "properties": listed, "required": keys, "additionalProperties": others}

    part = {"type": kind}
    places = [(part, "@"), (members("a"), '{"a": @}'), (members("a", "b"), '{"a": @, "b": @}')]
    places += [(members("a", others=True), '{"a": @}'), ({}, '{"a": {"b": @}}')]
    if kind == "string" and "split" not in spelt:  # The others are valid lists, of two items.
        places += [({"type": "array", "items": part}, "[@]"), ({}, "[@]")]
    for schema, text in places:
        request, case = ask(schema=json.dumps(schema)), Case(written=[Quoted(text.replace("@", spelt))])
        answer = write(smol.vocabulary, smol.grammars.compile(request, Thought.NEVER), case)
        assert read(model, request, answer, 1) is None, (schema, text)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Up to the denied token, it is valid JSON")
@pytest.mark.parametrize("text", ['Sizes 5", "6": large', 'He is 6"\ntall', 'a = {"} b'])
def test_a_text_whose_unescaped_quote_goes_on_as_json_does_is_not_cut(smol, model, text):  # noqa: F811
    request = ask(schema='{"properties": {"text": {"type": "string"}}, "additionalProperties": false}')
    case = Case(written=[Quoted(f'{{"text": "{text}"}}')])
    answer = write(smol.vocabulary, smol.grammars.compile(request, Thought.NEVER), case)
    assert read(model, request, answer, 1) in (None, ("", {"text": text}, []))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The mask leads the model to what it allows")
@pytest.mark.parametrize(
    "meant",
    [
        {"simulate": True, "file": "old.log"},
        {"file": "old.log", "rights": {"read": True, "execute": True}},
        {"file": "old.log", "scores": ["absent", 4]},
        {"file": "old.log", "dry_run": None},
    ],
    ids=["a first key", "a key among booleans", "a first item", "a key's value"],
)
def test_a_model_that_is_denied_a_key_or_a_type_is_not_led_to_another_value(smol, model, meant):  # noqa: F811
    def members(**listed):
        return {"type": "object", "properties": listed, "additionalProperties": False}

    text, truth = {"type": "string"}, {"type": "boolean"}
    rights, scores = members(read=truth, write=truth), {"type": "array", "items": {"type": "number"}}
    request = ask(schema=json.dumps(members(file=text, dry_run=truth, rights=rights, scores=scores)))
    case = Case(written=[Quoted(json.dumps(meant))])
    answer = write(smol.vocabulary, smol.grammars.compile(request, Thought.NEVER), case)
    assert read(model, request, answer, 1) is None


@pytest.mark.parametrize("meant", [{"age": None}, {"scores": [None, 4]}])
def test_a_null_is_not_led_to_a_number(smol, model, meant):  # noqa: F811
    number = {"type": "integer"}
    listed = {"age": number, "scores": {"type": "array", "items": number}}
    request = ask(schema=json.dumps({"type": "object", "properties": listed}))
    case = Case(written=[Quoted(json.dumps(meant))])
    answer = write(smol.vocabulary, smol.grammars.compile(request, Thought.NEVER), case)
    assert json.loads(b"".join(token.text for token in answer)) == meant
    assert read(model, request, answer, 1) is None
