"""From a request to tokens, through the model's own chat template.

Only the template and this module can write markup. If a message spells some, that stays text, so no
document or tool result can open a turn, a thought or a call of its own. A raw request is the exception.

A template whose calls gateways can read is given the tools, calls and results to lay out as its model was
trained. For any other, this module writes them into plain turns.

A request is given the first form in which the template shows all of it, and is refused if there is none.
"""

import json
import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from datetime import date, timedelta
from enum import Enum, auto
from itertools import groupby, product, takewhile
from typing import Any, NoReturn
from unicodedata import ucd_3_2_0

import msgspec
from jinja2 import TemplateError
from msgspec.structs import replace

from hearthnet.crypto.hashing import digest
from hearthnet.models.brackets import nesting
from hearthnet.models.engine import EngineError
from hearthnet.models.llama.sandbox import Sandbox, budget
from hearthnet.models.llama.turns import Labelled, Shape, Turn, arrange, turn, with_thought
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.numbers import dump, read_number
from hearthnet.models.request import (
    ANY_JSON,
    ANY_OBJECT,
    LAST_DAY,
    UNREADABLE,
    Message,
    Request,
    RequestError,
    Tool,
    ToolCall,
)
from hearthnet.models.tool_calls import CLOSE, OPEN, ToolCallParser, format_call
from hearthnet.net.wire import encode

# No valid text holds a lone surrogate. The first follows each character of a user's that could begin markup.
_BREAK, _CUT = "\ud800", "\ud801"
# This one hides a mark from the template, and is taken out of what that writes.
_VEIL = "\ud802"
# A prompt must read the same to every juror, so no clock is used. Self-tests rest on this date.
_UNDATED = date(2026, 1, 1)
# An opening this long is a system prompt of the template's own, and not just the marks of a turn.
MIN_OPENING_TOKENS = 12
# These tags only mark text for training.
_GENERATION_TAG = re.compile(r"(\{%[-+]?\s*)(end)?generation(\s*[-+]?%\})")
# A word such as "/no_think", which a template looks for in messages and takes out of them.
_SWITCH = re.compile(r"""["']/([a-z_]+)["']""")
# Templates walk a schema by recursion, whose limit depends on the caller's stack. Deeper ones stay text.
_MAX_LAID_OUT_NESTING = 24
# It comes last, since in the first system message it is often overlooked. See journal/calls-whole-or-not.md.
_NO_MORE_CALLS = Message("system", "No function can be called now. Answer in words.")
_LEFT_OUT = "The model's chat template would leave some of them out."
_KEYS_SHOWN, _LONGEST_KEY = 3, 64
_TRIAL_CALL = ToolCall("tide", '{"town":"Bergen"}')
_TRIAL = Request(
    "",
    (Message("user", "When?"), Message("assistant", "", (_TRIAL_CALL,)), Message("tool", "At 6:15.")),
    0,
    tools=(Tool("tide", "Next high tide.", '{"type":"object","properties":{"town":{"type":"string"}}}'),),
)


class Thought(Enum):
    """Whether an answer begins with a thought."""

    NEVER = auto()
    MAYBE = auto()
    ALWAYS = auto()


class _Object(msgspec.Struct, rename="camel"):
    properties: dict[str, msgspec.Raw] = {}
    additional_properties: Any = True


class _Printable(str):
    """Text within a list or mapping, which a template may print whole.

    `repr` would spell out `_BREAK`, and any character that is newer than the Python of this host or juror.
    """

    def __repr__(self) -> str:
        return re.sub(r"\\(?:\\|x(\w{2})|u(\w{4})|U(\w{8}))", _unescaped, ascii(str.__str__(self)))


def _unescaped(escape: re.Match[str]) -> str:
    """Its character, unless that doesn't show. Every Python has the tables of Unicode 3.2."""
    if not escape.lastindex:
        return escape[0]
    character = chr(int(escape[escape.lastindex], 16))
    hidden = ucd_3_2_0.category(character) in ("Cc", "Cf", "Co", "Zl", "Zp", "Zs")
    return escape[0] if hidden else character


class Prompter:
    def __init__(self, vocabulary: Vocabulary) -> None:
        if not (template := vocabulary.template):
            raise EngineError("The model has no chat template. Use its chat or instruct version.")
        self._vocabulary = vocabulary
        self._thinks = any(mark in template for mark in vocabulary.marks)
        self._openers = {spelling[0] for spelling in vocabulary.markup.values() if spelling}
        self._switches = "|".join(_SWITCH.findall(template))
        self._calls_are_text = OPEN in template and "tool_calls" not in template
        """Whether it teaches the common form of call, and expects calls and results in messages' text."""
        environment = Sandbox()
        environment.filters["tojson"] = _to_json
        environment.globals.update(
            bos_token=vocabulary.markup.get(vocabulary.bos, ""),
            eos_token=vocabulary.markup.get(vocabulary.eos, ""),
            raise_exception=_refuse,
        )
        # A template that can do without a clock has a date of its own, which an undated request keeps.
        if "strftime_now is defined" not in template:
            environment.globals["strftime_now"] = _UNDATED.strftime
        template = _GENERATION_TAG.sub(
            lambda tag: f"{tag[1]}{'endif' if tag[2] else 'if 1'}{tag[3]}", template
        )
        try:
            self._template = environment.load(template)
        except TemplateError as error:
            raise EngineError(f"The model's chat template can't be read: {error}") from error
        self._latest = b"", Thought.NEVER
        """The digest and thought of the last request encoded, which saves rendering it again."""
        step = [
            turn("user", "When?"),
            with_thought(self._own_turn(_TRIAL.messages[1]), _CUT),
            turn("tool", "6"),
        ]
        self._veil = _VEIL * (_CUT in self.show_turns(step))
        """A template that keeps a call's thought may strip it from a plain turn, where it sees no call."""
        after_user, after_system = (
            self.show_turns([*step[:1], turn("assistant", "Soon."), turn(role, _CUT)]).partition(_CUT)[2]
            for role in ("user", "system")
        )
        self._answers_system = after_system == after_user
        """Whether an answer begins after a system's turn. In some templates, only a user's calls for one."""
        self._call_to_think = self._find_call_to_think()
        self.has_common_form = self._passes_trial()

    def encode(self, request: Request) -> list[int]:
        vocabulary = self._vocabulary
        text, thought = self._prompt(request)
        self._latest = digest(b"request", encode(request)), thought
        param = "prompt" if request.raw else "messages"
        if fault := vocabulary.fault(text.replace(_BREAK, "")):
            raise RequestError(UNREADABLE[fault], param, fault)
        ids = vocabulary.encode(text, _BREAK)
        if not ids:
            raise RequestError("The model has no token for any of the prompt.", param)
        return [vocabulary.bos, *ids] if vocabulary.adds_bos and ids[:1] != [vocabulary.bos] else ids

    def opening(self) -> list[int]:
        """The tokens that any chat without a system message begins with on any day, if enough to share."""
        try:
            one = self.encode(Request("", (Message("user", "a"),), 0))
            other = self.encode(Request("", (Message("user", "1"),), 0, day=LAST_DAY))
        except RequestError:
            return []
        shared = one[: _shared(one, other)]
        return shared if len(shared) >= MIN_OPENING_TOKENS else []

    def turn_tokens(self) -> frozenset[int]:
        """The control tokens that close an answer's turn or open another, and that don't end the answer."""
        chat = [turn("user", "When?"), turn("assistant", _CUT), turn("user", "Why?")]
        vocabulary, after = self._vocabulary, self.show_turns(chat).partition(_CUT)[2]
        ids = frozenset(id for id in vocabulary.encode(after, _CUT) if not vocabulary.pieces[id])
        return ids.difference(vocabulary.end_tokens)

    def thought(self, request: Request) -> Thought:
        latest, thought = self._latest
        if latest == digest(b"request", encode(request)):
            return thought
        return self._prompt(request)[1] if self._thinks else Thought.NEVER

    def show(self, request: Request) -> str:
        """The text of the prompt, with the template's own form of tools. Nothing if it can't show these."""
        try:
            return self._write(request, True, Shape.AS_SENT).replace(_BREAK, "")
        except RequestError:
            return ""

    def show_turns(self, turns: list[Turn]) -> str:
        """What the template makes of these, with thinking on. Nothing if it refuses them."""
        try:
            return self._render(turns, True)
        except RequestError:
            return ""

    def _prompt(self, request: Request) -> tuple[str, Thought]:
        if request.raw:  # Its client writes the template, if there is to be one.
            return request.messages[0].content, Thought.NEVER
        text = self._whole_text(request)
        thought = Thought.MAYBE if self._thinks and request.may_think else Thought.NEVER
        opening, closing = self._vocabulary.marks
        if request.continues or text.rstrip().endswith(closing):
            thought = Thought.NEVER
        elif text.rstrip().endswith(opening) and request.thinking is False:
            text += f"\n{closing}\n\n"
        elif text.rstrip().endswith(opening):
            # The model is made to write the tag itself, so that a gateway sees where its thought begins.
            text, thought = text.rpartition(opening)[0], Thought.ALWAYS
        return text, thought

    @budget()
    def _whole_text(self, request: Request) -> str:
        form = self._vocabulary.call_form
        readable = bool(request.tools) and (form.fits(request) if form else self.has_common_form)
        if request.must_not_call and not request.continues:
            request = replace(request, messages=(*request.messages, _NO_MORE_CALLS))
        labelled = Labelled(request, self._switches)
        cued = self._answers_system or request.messages[-1].role != "system"
        shapes = [shape for shape in Shape if cued or shape is not Shape.AS_SENT]
        refusal: tuple[str, str | None, str]  # Not the error, which would keep this frame and its prompt.
        for lays_out, shape in product((True, False) if readable else (False,), shapes):
            try:
                if labelled.shown_in(shown := self._write(labelled.request, lays_out, shape)):
                    # Where the template shows no field for it, a thought goes in the turn's text.
                    inline = (
                        self._thinks and request.thinking is not False and not labelled.has_thoughts(shown)
                    )
                    text = self._write(request, lays_out, shape, inline)
                    # A template may make markup of a schema's words, as by putting its keys in brackets.
                    if inline and lays_out:
                        shown = self._write(labelled.request, lays_out, shape, inline)
                    if not lays_out or self._vocabulary.markup_in(text) <= self._vocabulary.markup_in(shown):
                        return text
                refusal = _LEFT_OUT, "messages", "invalid_value"
            except RequestError as error:
                refusal = str(error), error.param, error.code
        raise RequestError(*refusal)

    def _write(self, request: Request, lays_out: bool, shape: Shape, inline: bool = False) -> str:
        """The prompt, up to where the answer goes on. `lays_out` leaves tools and calls to the template."""
        if lays_out:
            turns = [self._with_thought(self._own_turn(each), each, inline) for each in request.messages]
            instructions, more = [], self._tools(request)
        else:
            turns, instructions, more = (
                self._plain_turns(request, inline),
                list(self._explain_tools(request)),
                {},
            )
        # Shown a schema that says nothing more, a model answers with that very schema.
        if request.schema in (ANY_OBJECT, ANY_JSON):
            instructions.append("Answer only with JSON.")
        elif request.schema:
            shown = self._text(request.schema + _against_copying(request.schema))
            instructions.append(f"Answer with JSON that fits this schema:\n{shown}")
        if request.day is not None:
            today = date(1970, 1, 1) + timedelta(request.day)
            # Llama 3.1's template asks no clock, and takes the date as text.
            more |= {"strftime_now": today.strftime, "date_string": today.strftime("%d %b %Y")}
        if request.continues:
            turns[-1]["content"] += _CUT
        arranged = arrange(turns, instructions, shape)
        text = self._render(arranged, request.thinking, **more)
        thinks = request.thinking and request.may_think
        if thinks and self._call_to_think and text == self._render(arranged, False, **more):
            text = self._render(arrange(turns, [*instructions, self._call_to_think], shape), True, **more)
        text, cut, _ = text.replace(_VEIL, "").partition(_CUT)
        if request.continues and not cut:
            raise RequestError("The model's chat template can't continue an assistant's message.", "messages")
        return text

    def _find_call_to_think(self) -> str:
        """The words by which the template tells its model to think, if they come before the messages.

        Some have them only in their own system prompt, so that they are lost when a request brings another.
        """
        try:
            on, off = (self._render([turn("user", _CUT)], each).partition(_CUT)[0] for each in (True, False))
        except RequestError:
            return ""
        start = _shared(on, off)
        end = _shared(on[start:][::-1], off[start:][::-1])
        return on[start : len(on) - end].strip()

    def _passes_trial(self) -> bool:
        """Whether the template shows a tool and its result, and writes a call that gateways can read."""
        text = self.show(_TRIAL)
        calls = ToolCallParser().feed(text[text.rfind(OPEN) :])
        return _TRIAL_CALL in calls and _TRIAL.tools[0].description in text and "At 6:15." in text

    def _tools(self, request: Request) -> dict[str, object]:
        def function(tool: Tool) -> Turn:
            return self._function(tool.name, "parameters", tool.schema, description=tool.description)

        return {"tools": list(map(function, request.tools))}

    def _own_turn(self, message: Message) -> Turn:
        if self._calls_are_text:
            return turn(message.role, self._content(message))
        speaker = f"{message.name}: " if message.name and message.role != "tool" else ""
        own = turn(message.role, self._text(speaker + message.content))
        if calls := message.tool_calls:
            own["tool_calls"] = [self._function(call.name, "arguments", call.arguments) for call in calls]
        return own

    def _with_thought(self, said: Turn, message: Message, inline: bool) -> Turn:
        if not (thought := self._text(message.thought)):
            return said
        if inline:
            opening, closing = (mark[0] + self._veil + mark[1:] for mark in self._vocabulary.marks)
            return said | {"content": f"{opening}{thought}{closing}{said['content']}"}
        return with_thought(said, thought)

    def _function(self, name: str, key: str, encoded: str, **more: str) -> Turn:
        """A tool or a call, as templates take them."""
        if nesting(encoded) > _MAX_LAID_OUT_NESTING:
            raise RequestError("It is too deep to be laid out.", "tools")
        try:  # Unlike `json`, this decoder makes no lone surrogate of an escape.
            function = {
                "name": name,
                **more,
                key: msgspec.json.Decoder(float_hook=read_number).decode(encoded),
            }
        except ValueError as error:
            raise RequestError("It is no JSON.", "tools") from error
        return {"type": "function", "function": {key: self._texts(each) for key, each in function.items()}}

    def _texts(self, value: object) -> object:
        if isinstance(value, dict):
            return {self._texts(key): self._texts(each) for key, each in value.items()}
        if isinstance(value, list):
            return list(map(self._texts, value))
        return _Printable(self._text(value)) if isinstance(value, str) else value

    def _render(self, turns: list[Turn], thinking: bool | None, **more: object) -> str:
        # Templates know the switch by either name.
        more |= {} if thinking is None else {"enable_thinking": thinking, "thinking": thinking}
        try:
            return self._template.render(messages=turns, add_generation_prompt=True, **more)
        except (TemplateError, TypeError, ValueError, RecursionError) as error:
            raise RequestError(f"The model's chat template refuses them: {error}", "messages") from error

    def _plain_turns(self, request: Request, inline: bool) -> list[Turn]:
        """Plain turns, which every template knows. Tools are explained in the system turn."""
        turns: list[Turn] = []
        for is_result, messages in groupby(request.messages, lambda message: message.role == "tool"):
            if is_result:
                turns.append(turn("user", "\n".join(map(self._content, messages))))
            else:
                turns += [
                    self._with_thought(turn(each.role, self._content(each)), each, inline)
                    for each in messages
                ]
        return turns

    def _content(self, message: Message) -> str:
        if message.role == "tool":
            return f"<tool_response>\n{self._text(message.content)}\n</tool_response>"
        speaker = f"{message.name}: " if message.name else ""
        bodies = (format_call(call)[len(OPEN) : -len(CLOSE)] for call in message.tool_calls)
        return self._text(speaker + message.content) + "".join(OPEN + self._text(b) + CLOSE for b in bodies)

    def _explain_tools(self, request: Request) -> Iterator[str]:
        if request.tools:
            yield "You may call these functions:\n<tools>"
            for tool in request.tools:
                about = {"name": tool.name, "description": tool.description}
                head = json.dumps(about, ensure_ascii=False, separators=(",", ":"))[:-1]
                yield self._text(f'{head},"parameters":{tool.schema}}}')
            yield f'</tools>\nTo call one, write {OPEN}{{"name": NAME, "arguments": OBJECT}}{CLOSE}'

    def _text(self, text: str) -> str:
        """No markup can begin in the result, even if a template cuts it up and joins the pieces."""
        for opener in self._openers:
            text = text.replace(opener, opener + _BREAK)
        if switches := self._switches:  # Within a longer word, such as a path, one is text.
            text = re.sub(rf"(?<=\S)/(?={switches})|/(?=(?:{switches})\S)", "/" + _BREAK, text)
        return text


def _against_copying(schema: str) -> str:
    """Where no mask forbids a schema's own keys, SmolLM3 copies the schema unless it is shown another."""
    if nesting(schema) > _MAX_LAID_OUT_NESTING:
        return ""
    with suppress(msgspec.DecodeError):
        root = msgspec.json.decode(schema, type=_Object)
        if root.properties and root.additional_properties is not False:
            keys = ", ".join(_to_json(key[:_LONGEST_KEY]) for key in list(root.properties)[:_KEYS_SHOWN])
            return f"\nWrite only the value, and never the schema itself. It has keys such as {keys}."
    return ""


def _shared(one: Sequence[object], other: Sequence[object]) -> int:
    """The length of their common beginning."""
    return sum(1 for _ in takewhile(lambda pair: pair[0] == pair[1], zip(one, other, strict=False)))


def _to_json(value: object, ensure_ascii: bool = False, **options: Any) -> str:
    """Jinja's own escapes for HTML, which no model was trained on. Escapes would also spell out `_BREAK`."""
    return dump(value, ensure_ascii=False, **options)


def _refuse(reason: str) -> NoReturn:
    raise TemplateError(reason)
