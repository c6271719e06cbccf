"""Which tokens a schema or a list of tools allows next. It depends on the text alone, so jurors agree."""

import json
from collections.abc import Callable, Iterator
from threading import Lock
from time import thread_time
from typing import TypeVar

from llguidance import LLMatcher, LLTokenizer, TokenizerWrapper

from hearthnet.models.brackets import nesting
from hearthnet.models.call_forms import CallForm, Pairs, arguments_of
from hearthnet.models.fitting import uncheckable
from hearthnet.models.llama.compiler import Trial, matcher
from hearthnet.models.llama.json_rules import JsonRules, each_once, once_written
from hearthnet.models.llama.prompts import Thought
from hearthnet.models.llama.shapes import Shape, shape_of
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import Request, RequestError, Tool
from hearthnet.models.schemas import Budget, Node
from hearthnet.models.text import BEFORE_THOUGHT, Marks
from hearthnet.models.tool_calls import CLOSE, OPEN

# llguidance would otherwise work out, for one mask, all the text that a schema leaves no choice about. A
# small schema can make that gigabytes. Every token is sampled here, so nothing is gained by knowing it.
_NO_FORCING = '%llguidance {"no_forcing": true}'
# Python's own limit depends on the caller's stack, so a juror could refuse what its host had answered.
MAX_NESTING = 100
# The steps of reading a request's schemas, which also bound its grammar. An ordinary one takes a step for
# every three bytes, and references may have a part read again.
STEPS_A_BYTE = 8
MOST_STEPS = 80_000
# The CPU time that a request's schemas may take to compile. Ordinary ones take a tenth of the rate.
LEAST_SECONDS = 0.1
SECONDS_A_BYTE = 40e-6
MOST_SECONDS = 0.9
# The CPU time that following them may take: a reserve, which each token tops up by its vocabulary's size.
# Ordinary ones take a thirtieth of the rate.
RESERVE_SECONDS = 1.0
SECONDS_A_TOKEN = 2e-3
SECONDS_A_CHOICE = 80e-9
# A juror allows this many times as long for both, so that it can grade what a faster host has answered.
JUROR_PATIENCE = 3
# A host marks its answer if it needs over this share of either. So only a juror that is twelve times as slow
# runs out of time on an honest answer with no mark.
SLOW_SHARE = 0.25
# llguidance's mark for a token that no text can spell.
_NOT_TEXT = b"\xff"
# After a required call, an answer may end at any point before another has been opened. So a model that goes
# on to something else is never made to call again.
_BETWEEN_CALLS = r"\n{0,2}"
_HALF_OPEN = "|".join(OPEN[:length] for length in range(len(OPEN)))

T = TypeVar("T")


class GrammarError(Exception):
    """In mid-answer, the grammar outgrew its limits or was given a token that it forbids."""


class _Allowance:
    """CPU time for following a grammar."""

    def __init__(self, share: float, choices: int) -> None:
        self.seconds = self._reserve = share * RESERVE_SECONDS
        self._rate = share * (SECONDS_A_TOKEN + SECONDS_A_CHOICE * choices)

    def top_up(self) -> None:
        self.seconds = min(self.seconds + self._rate, self._reserve)


class Grammar:
    """The state of one answer. Its time and memory are bounded by a constant, and a little for each token."""

    def __init__(self, tokenizer: LLTokenizer, rules: str, patience: float, slow: bool = False) -> None:
        self.slow = slow
        """Whether it has taken so long, to compile or to follow, that a juror might run out of time."""
        self._tokenizer, self._rules = tokenizer, rules
        self._matcher = matcher(tokenizer, rules)
        self._ids: list[int] = []
        self._mask = b""
        self._allowed = _Allowance(patience, tokenizer.vocab_size)
        self._brisk = _Allowance(SLOW_SHARE, tokenizer.vocab_size)

    @property
    def out_of_time(self) -> bool:
        return self._allowed.seconds < 0

    @property
    def broken(self) -> bool:
        return self.out_of_time or self._matcher.is_error()

    def prepare(self) -> None:
        """Work out the next mask, which needs no logits. If that breaks the grammar, `mask` will say so."""
        self._mask = self._mask or self._step(LLMatcher.compute_bitmask)

    def mask(self) -> bytes:
        """A bit for each token, which is set if it may come next."""
        self.prepare()
        if self.broken:
            raise GrammarError
        return self._mask

    def advance(self, id: int) -> None:
        self._mask = b""
        self._allowed.top_up()
        self._brisk.top_up()
        if not self._step(lambda current: current.consume_token(id)) or self.broken:
            raise GrammarError
        self._ids.append(id)

    def _step(self, work: Callable[[LLMatcher], T]) -> T:
        began = thread_time()
        result = work(self._matcher)
        if "too many states" in self._matcher.get_error():
            # Most are of tokens that were tried and not taken, which a new matcher is rid of.
            written = len(self._tokenizer.decode_bytes(self._ids))
            self._matcher = matcher(self._tokenizer, self._rules, written)
            self._matcher.consume_tokens(self._ids)
            result = work(self._matcher)
        spent = thread_time() - began
        self._allowed.seconds -= spent
        self._brisk.seconds -= spent
        self.slow |= self._brisk.seconds < 0
        return result


class Grammars:
    def __init__(self, vocabulary: Vocabulary) -> None:
        self._tokenizer = LLTokenizer(
            TokenizerWrapper(_Tokenizer(vocabulary)), eos_token=list(vocabulary.end_tokens)
        )
        self._form, self._marks = vocabulary.call_form, vocabulary.marks
        self._trials = {juror: (Trial(), Lock()) for juror in (False, True)}
        """A juror's work never waits for a host's."""

    def compile(self, request: Request, thought: Thought, juror: bool = False) -> Grammar | None:
        """None if any text will do. Raises RequestError, or TooCostly. Any thread may call it."""
        patience, (trial, lock) = JUROR_PATIENCE if juror else 1, self._trials[juror]
        if not (request.schema or request.tools or thought is Thought.ALWAYS):
            return None
        form = self._form if self._form and self._form.fits(request) else None
        rules, slow = _rules(request, thought, form, self._marks), False
        if request.schema or request.tools:
            with lock:
                allowed = patience * min(LEAST_SECONDS + SECONDS_A_BYTE * len(rules), MOST_SECONDS)
                trial.seconds = allowed
                if trial.fault(rules):
                    raise _too_large(request)
                slow = allowed - trial.seconds > SLOW_SHARE * allowed
        if (grammar := Grammar(self._tokenizer, rules, patience, slow)).broken:
            raise _too_large(request)
        return grammar

    def close(self) -> None:
        for trial, _ in self._trials.values():
            trial.close()


def _too_large(request: Request) -> RequestError:
    param = "tools" if request.tools else "response_format"
    return RequestError("The schemas are too large to be enforced. Simplify them.", param)


def _read(schema: str, budget: Budget, tool: Tool | None = None) -> Node:
    """A tool's schema, or else the answer's. Raises RequestError."""
    name, param = (f"The schema of {tool.name}", "tools") if tool else ("The schema", "response_format")
    if nesting(schema) > MAX_NESTING:
        raise RequestError(f"{name} is nested over {MAX_NESTING} deep.", param)
    try:
        root: Node = {} | json.loads(schema)
    except (ValueError, TypeError) as error:
        raise RequestError(f"{name} is not a JSON object.", param) from error
    if (not tool or tool.strict) and (keyword := uncheckable(root, budget.spend)):
        raise RequestError(f"{name} can't be enforced, because of its '{keyword}'.", param)
    return root


def _rules(request: Request, thought: Thought, form: CallForm | None, marks: Marks) -> str:
    """The grammar, in llguidance's dialect of Lark."""
    gap = "" if thought is Thought.ALWAYS else f"/{BEFORE_THOUGHT}/"
    rules = [
        _NO_FORCING,
        r"TEXT: /(.|\n)*/",
        f"THOUGHTFUL: {gap} {_literal(marks.opening)} TEXT",
        f"thought[lazy]: THOUGHTFUL {_literal(marks.closing)}",
    ]
    size = len(request.schema) + sum(len(tool.schema) for tool in request.tools)
    values, budget = JsonRules(), Budget(min(STEPS_A_BYTE * size, MOST_STEPS))
    vetting = Budget(MOST_STEPS)  # Its own, since a short pattern can take many steps to read.
    if request.schema:
        answer = shape_of(_read(request.schema, vetting), budget)
        rules.append(f"answer: {values.value(answer)}")
    shapes = [shape_of(_read(tool.schema, vetting, tool), budget, "object") for tool in request.tools]
    # By each opening of a call, the rules for what may follow it.
    calls: dict[str, list[str]] = {}
    if request.tools:
        for index, (tool, shape) in enumerate(zip(request.tools, shapes, strict=True)):
            rules.append(f"arguments{index}: {values.value(shape)}")
            rules.append(f'tool{index}: {values.string(tool.name)} ", \\"arguments\\": " arguments{index}')
        tools = " | ".join(f"tool{index}" for index in range(len(shapes)))
        rules.append(f'body: "{{\\"name\\": " ({tools}) "}}"')
        rules += [f'call: "\\n"? body "\\n"? "{CLOSE}"', f'opening[lazy]: TEXT "{OPEN}"']
        rules += [
            f"NEXT: /{_BETWEEN_CALLS}{OPEN}/",
            f"UNFINISHED: /{_BETWEEN_CALLS}({_HALF_OPEN})/ & /(.|\\n)+/",
        ]
        more = "(NEXT call)* UNFINISHED?" if request.structured else "(opening call)* TEXT"
        calls[OPEN] = ["call" if request.one_call else f"call {more}"]
    if form:
        # Two lazy rules can't both match, so an opening that begins as the common one shares its rule.
        opening = OPEN if form.opening.startswith(OPEN) else form.opening
        rest = _literal(form.opening.removeprefix(opening))
        calls.setdefault(opening, []).append(f"{rest} own")
        rules += _own_rules(request, shapes, form, values)
    rules += values.lines()
    follows = {_literal(opening): f"({' | '.join(each)})" for opening, each in calls.items()}
    if request.structured:
        options = [f"{opening} {rest}" for opening, rest in follows.items()]
        options += [] if request.must_call else ["answer"]
        first = {Thought.NEVER: "", Thought.MAYBE: "closed?", Thought.ALWAYS: "closed"}[thought]
        return "\n".join([*rules, r"closed: thought /\n{0,2}/", f"start: {first} ({' | '.join(options)})"])
    rules += _free_text("said", "", follows)
    if thought is Thought.ALWAYS or not request.may_think:
        return "\n".join([*rules, "start: thought said" if request.may_think else "start: said"])
    # Gateways take a thought for one whatever the template, so no opening in it may begin a call.
    rules += _free_text("unthought", "& ~THOUGHTFUL", follows)
    return "\n".join([*rules, "start: thought said | unthought"])


def _free_text(name: str, condition: str, follows: dict[str, str]) -> Iterator[str]:
    """The rule `name`, for text that meets the condition up to any call. `follows` is by opening."""
    yield f"{name.upper()}: TEXT {condition}"
    options = [name.upper()]
    for index, (opening, rest) in enumerate(follows.items()):
        yield f"{name.upper()}{index}: (TEXT {opening}) {condition}"
        yield f"{name}{index}[lazy]: {name.upper()}{index}"
        options.append(f"{name}{index} {rest}")
    yield f"{name}: {' | '.join(options)}"


def _own_rules(request: Request, shapes: list[Shape], form: CallForm, values: JsonRules) -> Iterator[str]:
    """The rule `own`, for all of the calls in the model's own form, from the first name on."""
    calls = []
    for index, (tool, shape) in enumerate(zip(request.tools, shapes, strict=True)):
        arguments = f"pairs{index}" if form.pairs else f"arguments{index} onward"
        if form.pairs:
            yield from _pairs(f"pairs{index}", tool, form.pairs, shape, values)
        calls.append(f"{_literal(tool.name + form.after_name)} {arguments}")
    yield f"own: {' | '.join(calls)}"
    more = "" if request.one_call else f" | {_literal(form.between)} own"
    yield f"onward: {json.dumps(form.closing)}{more}"


def _pairs(name: str, tool: Tool, pairs: Pairs, whole: Shape, values: JsonRules) -> list[str]:
    """The rule `name`, for the arguments in any order, and what follows. `whole` is their object's shape.

    Free text may hold any of the form's tags, so no mask can know where it ends. From there on all is
    allowed, and the gateway reads the call or refuses it.
    """
    members, texts, listed = [], [], whole.objects[0].listed if whole.objects else {}
    arguments = sorted((arguments_of(tool, pairs) or {}).items(), key=lambda each: not each[1].required)
    for key, argument in arguments:
        if argument.is_free:
            texts.append(f"{_literal(pairs.before_key + key + pairs.before_text)} TEXT")
            continue
        if argument.bare:
            choices = [_literal(choice + pairs.after_value) for choice in argument.schema["enum"]]
            before, value = pairs.before_text, f"({' | '.join(choices)})"
        else:
            rule = values.value(listed.get(key, Shape()))
            before, value = pairs.before_json, f"{rule} {_literal(pairs.after_value)}"
        members.append(f"{_literal(pairs.before_key + key + before)} {value}")
    required = [argument for _, argument in arguments if argument.required]
    end = [] if any(each.is_free for each in required) else [f"onward {once_written(len(required))}"]
    options = " | ".join([*each_once(f"{name}_left", members), *texts, *end])
    return [f"{name}: {name}_left::0x0", f"{name}_left::_: {options}"] if members else [f"{name}: {options}"]


def _literal(text: str) -> str:
    return json.dumps(text) if text else ""


class _Tokenizer:
    """A vocabulary, as llguidance reads one."""

    def __init__(self, vocabulary: Vocabulary) -> None:
        self.eos_token_id = vocabulary.end_tokens[0]
        self.bos_token_id = None
        self.tokens = [piece or _NOT_TEXT + b"<%d>" % id for id, piece in enumerate(vocabulary.pieces)]
        self._vocabulary = vocabulary

    def __call__(self, text: bytes) -> list[int]:
        ids = self._vocabulary.encode(text.decode(errors="replace"))
        # SentencePiece puts a space first, and control tokens have no text. Forced text must be exact.
        return ids if b"".join(self.tokens[id] for id in ids) == text else self._vocabulary.spell(text)
