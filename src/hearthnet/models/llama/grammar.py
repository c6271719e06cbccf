"""Which tokens a schema or a list of tools allows next. It depends on the text alone, so jurors agree."""

import json
from collections.abc import Callable, Iterator
from itertools import zip_longest
from threading import Lock
from time import thread_time
from typing import TypeVar

from llguidance import LLMatcher, LLTokenizer, TokenizerWrapper

from hearthnet.models.call_forms import CallForm, Pairs, arguments_of
from hearthnet.models.llama.any_order import Rule, any_order_rule
from hearthnet.models.llama.compiler import Trial, matcher
from hearthnet.models.llama.containers import MAX_KEYS, each_once, once_written
from hearthnet.models.llama.prompts import Thought
from hearthnet.models.llama.ranges import Node
from hearthnet.models.llama.schemas import ordered_rule, read_schema
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import ANY_JSON, Request, RequestError, Tool
from hearthnet.models.text import BEFORE_THOUGHT, END_THINK, THINK
from hearthnet.models.tool_calls import CLOSE, OPEN

# llguidance would otherwise work out, for one mask, all the text that a schema leaves no choice about. A
# small schema can make that gigabytes. Every token is sampled here, so nothing is gained by knowing it.
_NO_FORCING = '%llguidance {"no_forcing": true}'
# The CPU time that a request's schemas may take to compile. Ordinary ones take a tenth of the rate.
LEAST_SECONDS = 0.1
SECONDS_A_BYTE = 40e-6
MOST_SECONDS = 0.9
# The CPU time that following them may take: a reserve, which each token tops up by its vocabulary's size.
# Ordinary ones take a thirtieth of the rate. With ambiguous recursion, each token costs more than the last.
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
        self._form = vocabulary.call_form
        self._trials = {juror: (Trial(), Lock()) for juror in (False, True)}
        """A juror's work never waits for a host's."""

    def compile(self, request: Request, thought: Thought, juror: bool = False) -> Grammar | None:
        """None if any text will do. Raises RequestError, or TooCostly. Any thread may call it."""
        patience, (trial, lock) = JUROR_PATIENCE if juror else 1, self._trials[juror]
        if request.schema or request.tools:
            with lock:
                rules, slow = self._tried_rules(request, thought, trial, patience)
        elif thought is Thought.ALWAYS:
            rules, slow = _rules(request, thought, None, [], None), False
        else:
            return None
        if (grammar := Grammar(self._tokenizer, rules, patience, slow)).broken:
            raise _too_large()
        return grammar

    def close(self) -> None:
        for trial, _ in self._trials.values():
            trial.close()

    def _tried_rules(
        self, request: Request, thought: Thought, trial: Trial, patience: float
    ) -> tuple[str, bool]:
        """The rules, and whether they were slow to compile."""
        schemas = [(_schema_of(tool, request), tool.strict) for tool in request.tools]
        schemas += [(read_schema(request.schema, "response_format"), True)] if request.schema else []
        form = self._form if self._form and self._form.fits(request) else None

        def whole(parts: list[Rule]) -> str:
            answer = parts[-1] if request.schema else None
            return _rules(request, thought, answer, parts[: len(request.tools)], form)

        rules = whole(free := [any_order_rule(*each) for each in schemas])
        trial.seconds = allowed = patience * min(LEAST_SECONDS + SECONDS_A_BYTE * len(rules), MOST_SECONDS)
        if trial.fault(rules):
            # One schema at a time, to find whose fault it is.
            ordered = [Rule(ordered_rule(*each)) for each in schemas]
            for index, (rule, tool) in enumerate(zip_longest(free, request.tools)):
                if trial.fault(rule.alone):
                    free[index] = ordered[index] = _enforceable(ordered[index], tool, trial)
            if trial.fault(rules := whole(free)) and trial.fault(rules := whole(ordered)):
                raise _too_large()
        return rules, allowed - trial.seconds > SLOW_SHARE * allowed


def _is_waived(tool: Tool, request: Request) -> bool:
    return request.any_arguments and not tool.strict


def _schema_of(tool: Tool, request: Request) -> Node:
    return read_schema(
        ANY_JSON if _is_waived(tool, request) else tool.schema, "tools", tool.strict, type="object"
    )


def _enforceable(rule: Rule, tool: Tool | None, trial: Trial) -> Rule:
    """The rule of a tool or of the answer, or what may take its place. Raises RequestError."""
    if not (reason := trial.fault(rule.alone)):
        return rule
    if not tool:
        raise RequestError(f"The schema can't be enforced: {reason}", "response_format")
    if tool.strict:
        raise RequestError(f"The schema of {tool.name} can't be enforced: {reason}", "tools")
    return _ANY_OBJECT


def _too_large() -> RequestError:
    return RequestError("The schemas are too large to be enforced together.", "tools")


def _rules(
    request: Request, thought: Thought, answer: Rule | None, arguments: list[Rule], form: CallForm | None
) -> str:
    """The grammar, in llguidance's dialect of Lark."""
    gap = "" if thought is Thought.ALWAYS else f"/{BEFORE_THOUGHT}/"
    rules = [
        _NO_FORCING,
        r"TEXT: /(.|\n)*/",
        f'THOUGHTFUL: {gap} "{THINK}" TEXT',
        f'thought[lazy]: THOUGHTFUL "{END_THINK}"',
    ]
    if answer:
        rules += [f"answer: {answer.body}", *answer.definitions]
    # By each opening of a call, the rules for what may follow it.
    calls: dict[str, list[str]] = {}
    if request.tools:
        for index, (tool, rule) in enumerate(zip(request.tools, arguments, strict=True)):
            head = json.dumps(f'{{"name": {json.dumps(tool.name)}, "arguments": ')
            rules += [f"arguments{index}: {rule.body}", f'tool{index}: {head} arguments{index} "}}"']
            rules += rule.definitions
        tools = " | ".join(f"tool{index}" for index in range(len(arguments)))
        rules += [f'call: "\\n"? ({tools}) "\\n"? "{CLOSE}"', f'opening[lazy]: TEXT "{OPEN}"']
        rules += [
            f"NEXT: /{_BETWEEN_CALLS}{OPEN}/",
            f"UNFINISHED: /{_BETWEEN_CALLS}({_HALF_OPEN})/ & /(.|\\n)+/",
        ]
        more = "(NEXT call)* UNFINISHED?" if request.structured else "(opening call)* TEXT"
        calls[OPEN] = ["call" if request.one_call else f"call {more}"]
    if form:
        # Two lazy rules can't both match, so an opening that begins as the common one shares its rule.
        opening = OPEN if form.opening.startswith(OPEN) else form.opening
        more = "" if request.one_call else f"({_literal(form.between)} own)*"
        rest = _literal(form.opening.removeprefix(opening))
        calls.setdefault(opening, []).append(f"{rest} own {more} {_literal(form.closing)}")
        rules += _own_rules(request, arguments, form)
    rules = list(dict.fromkeys(rules))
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


def _own_rules(request: Request, arguments: list[Rule], form: CallForm) -> Iterator[str]:
    """The rule `own`, for a name and its arguments in the model's own form."""
    calls = []
    for index, (tool, rule) in enumerate(zip(request.tools, arguments, strict=True)):
        whole = _ANY_OBJECT if _is_waived(tool, request) else rule
        own = _pairs(f"pairs{index}", tool, form.pairs, whole) if form.pairs else Rule(f"arguments{index}")
        yield from own.definitions
        calls.append(f"{_literal(tool.name + form.after_name)} {own.body}")
    yield f"own: {' | '.join(calls)}"
    if form.pairs:
        yield f"bare[lazy]: TEXT {_literal(form.pairs.after_value)}"


def _pairs(name: str, tool: Tool, pairs: Pairs, whole: Rule) -> Rule:
    """The arguments, each at most once. Their values are enforced as in `whole`, their object's rule."""
    members, lines = [], list[str]()
    arguments = sorted((arguments_of(tool, pairs) or {}).items(), key=lambda each: not each[1].required)
    for key, argument in arguments:
        if argument.bare:
            choices = [_literal(choice + pairs.after_value) for choice in argument.schema.get("enum", ())]
            before, value = pairs.before_text, f"({' | '.join(choices) or 'bare'})"
        else:
            node = read_schema(
                json.dumps({} if whole is _ANY_OBJECT else argument.schema), "tools", tool.strict
            )
            rule = (
                any_order_rule(node, tool.strict)
                if whole.definitions
                else Rule(ordered_rule(node, tool.strict))
            )
            lines += rule.definitions
            before, value = pairs.before_json, f"{rule.body} {_literal(pairs.after_value)}"
        members.append(f"{_literal(pairs.before_key + key + before)} {value}")
    required = sum(argument.required for _, argument in arguments)
    if not 0 < len(members) <= MAX_KEYS:
        return Rule(" ".join([*members[:required], *(f"({each})?" for each in members[required:])]), lines)
    options = [*each_once(name, members), f'"" {once_written(required)}']
    return Rule(f"{name}::0x0", [*lines, f"{name}::_: {' | '.join(options)}"])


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


# For a tool whose schema can't be enforced.
_ANY_OBJECT = Rule(ordered_rule({"type": "object"}, strict=True))
