"""Which tokens a schema or a list of tools allows next. It depends on the tokens alone, so jurors agree.

A call that the request doesn't require is masked only once the model has itself named one of the tools.
"""

import json
from collections.abc import Callable, Iterator, Sequence
from threading import Lock
from time import thread_time
from typing import TypeVar

from llguidance import LLMatcher, LLTokenizer, TokenizerWrapper

from hearthnet.models.brackets import nesting
from hearthnet.models.fitting import uncheckable
from hearthnet.models.llama.compiler import Trial, matcher
from hearthnet.models.llama.json_rules import ASTRAY, JsonRules
from hearthnet.models.llama.prompts import Thought
from hearthnet.models.llama.shapes import shape_of
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.quotes import PROSE, is_quoted, tag_of
from hearthnet.models.request import Request, RequestError, Tool
from hearthnet.models.schemas import Budget, Node
from hearthnet.models.text import BEFORE_THOUGHT
from hearthnet.models.tool_calls import CLOSE, MAX_GAP, OPEN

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
# In a grammar, this precedes the tokens for marks, so that no others spell one. Those get its neighbour.
_MARK, _NO_MARK = "\x01", "\x02"
# After a required call, an answer may end at any point before another has been opened. So a model that goes
# on to something else is never made to call again.
_BETWEEN_CALLS = r"\n{0,2}"
_HALF_OPEN = "|".join(OPEN[:length] for length in range(len(OPEN)))
_BLANKS = rf"[ \t\r\n]{{0,{MAX_GAP}}}"
_BEFORE_NAME = rf'/{_BLANKS}\{{{_BLANKS}"name"{_BLANKS}:{_BLANKS}/'
# How own forms without escapes go on from the common opening.
_UNESCAPED = r"/\s+<|[A-Za-z_]/"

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
        self._astray = False
        """Whether the answer can no longer fit, so that all it may do is end."""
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
        if self._astray:
            return
        self._mask = b""
        self._allowed.top_up()
        self._brisk.top_up()
        if not self._step(lambda current: current.consume_token(id)) or self.broken:
            raise GrammarError
        self._ids.append(id)
        if self._matcher.get_capture(ASTRAY):
            ends, size = self._tokenizer.eos_tokens, -(-self._tokenizer.vocab_size // 32) * 4
            self._astray, self._mask = True, sum(1 << each for each in ends).to_bytes(size, "little")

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
        self._vocabulary = vocabulary
        self._trials = {juror: (Trial(), Lock()) for juror in (False, True)}
        """A juror's work never waits for a host's."""

    def compile(self, request: Request, thought: Thought, juror: bool = False) -> Grammar | None:
        """None if any text will do. Raises RequestError, or TooCostly. Any thread may call it."""
        patience, (trial, lock) = JUROR_PATIENCE if juror else 1, self._trials[juror]
        if not (request.schema or request.tools or thought is Thought.ALWAYS):
            return None
        rules, slow = _rules(request, thought, self._vocabulary), False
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


def _rules(request: Request, thought: Thought, vocabulary: Vocabulary) -> str:
    """The grammar, in llguidance's dialect of Lark."""
    gap = "" if thought is Thought.ALWAYS else f"/{BEFORE_THOUGHT}/"
    opening, closing = (_literal(mark, vocabulary) for mark in vocabulary.marks)
    rules = [_NO_FORCING, f"THOUGHTFUL: {gap} {opening} TEXT", f"thought[lazy]: THOUGHTFUL {closing}"]
    size = len(request.schema) + sum(len(tool.schema) for tool in request.tools)
    values, budget = JsonRules(), Budget(min(STEPS_A_BYTE * size, MOST_STEPS))
    vetting = Budget(MOST_STEPS)  # Its own, since a short pattern can take many steps to read.
    if request.schema:
        shape = shape_of(_read(request.schema, vetting), budget)
        rules.append(f"answer: {values.value(shape, 'answer')}")
    for index, tool in enumerate(request.tools):
        shape = shape_of(_read(tool.schema, vetting, tool), budget, "object")
        rules.append(f"arguments{index}: {values.value(shape)}")
    calls, follows = _calls(request, vocabulary, values) if request.tools else ([], {})
    rules += [*calls, *values.lines()]
    if request.structured:
        options = [f"{opening} {rest}" for opening, rest in follows.items()]
        options += [] if request.must_call else ["answer"]
        first = {Thought.NEVER: "", Thought.MAYBE: "closed?", Thought.ALWAYS: "closed"}[thought]
        whole, start = "thought", f"start: {first} ({' | '.join(options)})"
        # With no token to tell, a closing that prose follows was a quote, as gateways too take it.
        tag = tag_of(vocabulary.marks.closing, vocabulary.mark_tokens)
        if first and tag not in vocabulary.mark_tokens and is_quoted(request, tag):
            rules += [f"RESUMED: /{PROSE.pattern}/ TEXT", f"resumed[lazy]: RESUMED {closing}"]
            whole, start = "thought resumed*", f"{start} | thought resumed* RESUMED"
        return "\n".join([*rules, rf"closed: {whole} /\n{{0,2}}/", start])
    rules += _free_text("said", "", follows)
    if thought is Thought.ALWAYS or not request.may_think:
        return "\n".join([*rules, "start: thought said" if request.may_think else "start: said"])
    # Gateways take a thought for one whatever the template, so no opening in it may begin a call.
    rules += _free_text("unthought", "& ~THOUGHTFUL", follows)
    # Where no token tells, its opening may have been a quote, which nothing closes.
    unclosed = "" if vocabulary.marks.opening.startswith(tuple(vocabulary.mark_tokens)) else " | THOUGHTFUL"
    return "\n".join([*rules, f"start: thought said | unthought{unclosed}"])


def _free_text(name: str, condition: str, follows: dict[str, str]) -> Iterator[str]:
    """The rule `name`, for text that meets the condition up to any call. `follows` is by opening."""
    yield f"{name.upper()}: TEXT {condition}"
    options = [name.upper()]
    for index, (opening, rest) in enumerate(follows.items()):
        yield f"{name.upper()}{index}: (TEXT {opening}) {condition}"
        yield f"{name}{index}[lazy]: {name.upper()}{index}"
        options.append(f"{name}{index} {rest}")
    yield f"{name}: {' | '.join(options)}"


def _calls(request: Request, vocabulary: Vocabulary, values: JsonRules) -> tuple[list[str], dict[str, str]]:
    """The rules for calls, and by each opening of an answer's first call, what may follow it."""
    form, common, tools = vocabulary.call_form, _literal(OPEN, vocabulary), request.tools
    heads = [f"BEFORE_NAME {values.string(tool.name)}" for tool in tools]
    rules = [f"BEFORE_NAME: {_BEFORE_NAME}", *_named("common", heads, "after_name {} after_arguments")]
    rules += [r'after_name: comma "\"arguments\"" colon', rf'after_arguments: GAP? "}}" "\n"? "{CLOSE}" more']
    if request.one_call:
        rules.append('more: ""')
    elif request.structured:
        half = "" if OPEN in vocabulary.mark_tokens else f"({_HALF_OPEN})"
        rules.append("more: NEXT (common | UNCOMMON) | UNFINISHED?")
        rules += [f"NEXT: /{_BETWEEN_CALLS}/ {common}", f"UNFINISHED: /{_BETWEEN_CALLS}{half}/ & /(.|\\n)+/"]
    else:
        rules += [f"opening[lazy]: TEXT {common}", "more: opening (common | UNCOMMON) | TEXT"]
    # By each opening, the rules for calls that begin with it, and the beginnings that are not left free.
    options, taken = {common: ["common"]}, {common: ["COMMON"]}
    if form and form.fits(request):
        # Two lazy rules can't both match, so an opening that begins as the common one shares its rule.
        start = OPEN if form.opening.startswith(OPEN) else form.opening
        opening, rest = _literal(start, vocabulary), form.opening.removeprefix(start)
        for name, before in ("first", rest), ("own", ""):
            heads = [_literal(before + tool.name + form.after_name, vocabulary) for tool in tools]
            rules += _named(name, heads, "{} next")
        further = "" if request.one_call else f" | {_literal(form.between, vocabulary)} (own | UNOWN)"
        rules.append(f"next: {_literal(form.closing, vocabulary)}{further}")
        options.setdefault(opening, []).append("first")
        taken.setdefault(opening, []).append("FIRST")
    elif form and form.opening.startswith(OPEN):
        taken[common].append(_UNESCAPED)
    for index, (opening, each) in enumerate(options.items() if not request.must_call else ()):
        rules.append(f"FREE{index}: TEXT & ~(({' | '.join(taken[opening])}) TEXT)")
        each.append(f"FREE{index}")
    return rules, {opening: f"({' | '.join(each)})" for opening, each in options.items()}


def _named(name: str, heads: Sequence[str], rest: str) -> Iterator[str]:
    """The rule `name`, for a call of any tool. `heads` end with their names, and `rest` takes the arguments.

    It also defines two terminals: NAME for any of the heads, and UNNAME for text that begins with none.
    """
    head = name.upper()
    yield from (f"{head}{index}: {each}" for index, each in enumerate(heads))
    yield f"{head}: {' | '.join(f'{head}{index}' for index in range(len(heads)))}"
    yield f"UN{head}: TEXT & ~({head} TEXT)"
    calls = (f"{head}{index} {rest.format(f'arguments{index}')}" for index in range(len(heads)))
    yield f"{name}: {' | '.join(calls)}"


def _literal(text: str, vocabulary: Vocabulary) -> str:
    for token in vocabulary.mark_tokens:
        text = text.replace(token, _MARK + token)
    return json.dumps(text)


class _Tokenizer:
    """A vocabulary, as llguidance reads one."""

    def __init__(self, vocabulary: Vocabulary) -> None:
        self.eos_token_id = vocabulary.end_tokens[0]
        self.bos_token_id = None
        mark, other, marked = _MARK.encode(), _NO_MARK.encode(), set(map(str.encode, vocabulary.mark_tokens))
        self.tokens = [
            mark * (piece in marked) + piece.replace(mark, other) or _NOT_TEXT + b"<%d>" % id
            for id, piece in enumerate(vocabulary.pieces)
        ]
        self._vocabulary = vocabulary

    def __call__(self, text: bytes) -> list[int]:
        ids = self._vocabulary.encode(text.decode(errors="replace").replace(_MARK, ""))
        # SentencePiece puts a space first, and control tokens have no text. Forced text must be exact.
        return ids if b"".join(self.tokens[id] for id in ids) == text else self._vocabulary.spell(text)
