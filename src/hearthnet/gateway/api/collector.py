"""Turns what the core says about a query into an answer's thoughts, text and tool calls, and one ending."""

import io
import json
import re
from collections.abc import Callable
from contextlib import suppress
from functools import cache

from hearthnet.gateway.api.parameters import ParsedRequest
from hearthnet.gateway.outcome import Completion, Failure, Handle, Trace
from hearthnet.models.engine import Finish
from hearthnet.models.fitting import Checker, Fit, Unsupported
from hearthnet.models.request import Request, Tool, ToolCall
from hearthnet.models.text import Thoughts
from hearthnet.models.tool_calls import ToolCallParser, format_call, is_filler

# The steps that checking one answer against its schemas may take, which is a few tenths of a second.
_CHECK_STEPS = 200_000
# A key with a \u escape. A grammar takes it for an unknown key, though it may spell a known one.
_ESCAPED_KEY = re.compile(r'\\u(?:[^"\\]|\\[^u])*+"\s*+:')


class TextBuffer:
    """A text that is added to and taken from in pieces. Adding to a string would copy all of it each time."""

    def __init__(self) -> None:
        self._text = io.StringIO(newline="")
        self._length = self.waiting = 0
        """All characters, and those that are yet to be taken."""

    def __str__(self) -> str:
        return self._text.getvalue()

    def add(self, text: str) -> None:
        self._text.seek(self._length)
        self._length += self._text.write(text)
        self.waiting += len(text)

    def take(self, most: int) -> str:
        self._text.seek(self._length - self.waiting)
        text = self._text.read(most)
        self.waiting -= len(text)
        return text


class _Budget:
    def __init__(self) -> None:
        self._steps = _CHECK_STEPS

    def take(self, steps: int) -> None:
        self._steps -= steps
        if self._steps < 0:
            raise Unsupported("it takes too long to check")


class Collector:
    """A `Listener` to one of a request's queries."""

    def __init__(
        self, parsed: ParsedRequest, request: Request, wake: Callable[[], object], end: Callable[[], object]
    ) -> None:
        self.request = request
        self.query: Handle | None = None
        self._parsed = parsed
        self._wake, self._end = wake, end
        self._thoughts = Thoughts(request.may_think)
        self._parser = ToolCallParser(bool(request.schema)) if request.tools else None
        self.thinking, self.saying = TextBuffer(), TextBuffer()
        self.calls: list[ToolCall] = []
        self.ending: Completion | Failure | None = None
        self._misfit = False
        """Whether a call broke its schema. It is not shown."""
        self._spelling = TextBuffer()
        """The answer as the host wrote it. Parsed calls have lost their escapes."""
        self._unchecked: str | None = None
        """The parameter whose schema's check broke off."""
        budget = _Budget()
        self._checker = cache(lambda schema: Checker(json.loads(schema), budget.take))
        """An answer may call one tool any number of times."""

    @property
    def trace(self) -> Trace:
        return self.query.trace if self.query else Trace()

    @property
    def thought(self) -> str:
        return str(self.thinking)

    @property
    def text(self) -> str:
        return str(self.saying)

    def on_text(self, text: str) -> None:
        self._add(*self._thoughts.feed(text))
        self._wake()

    def on_complete(self, completion: Completion) -> None:
        cut = completion.finish is Finish.LENGTH
        self._add(*self._thoughts.flush())
        if self._parser:
            self._say(self._parser.flush(cut))
        self.ending = completion
        unmet = "tools" if self._misfit else None if cut else self._unmet_demand()
        # Escaped backslashes are taken out, so that each one left begins an escape.
        if self._unchecked and _ESCAPED_KEY.search(str(self._spelling).replace("\\\\", "")):
            unmet = self._unchecked
        if unmet or (self._thoughts.open and not cut):
            fault = f"does not follow '{unmet}'" if unmet else "ended inside its thought"
            message = f"The answer {fault}. Ask again."
            self.ending = Failure(503, "invalid_answer", message, unmet, retry_after=0)
        self._end()

    def on_failure(self, failure: Failure) -> None:
        self.ending = failure
        self._end()

    def _add(self, thought: str, text: str) -> None:
        if self._parsed.warming:
            return
        if thought:
            self.thinking.add(thought)
        request = self.request
        if request.schema or request.tools:
            self._spelling.add(text)
        for part in self._parser.feed(text) if self._parser else [text]:
            if isinstance(part, str):
                self._say(part)
            elif not (tool := next((each for each in request.tools if each.name == part.name), None)):
                self.saying.add(format_call(part))
            elif not (request.one_call and self.calls):
                self._misfit |= self._breaks(tool, part.arguments)
                self.calls += [] if self._misfit else [part]

    def _breaks(self, tool: Tool, arguments: str) -> bool:
        if tool.strict:
            return not self._follows(arguments, tool.schema, "tools")
        # Hosts that lie can have a loose schema waived, so a call that surely breaks it is still refused.
        with suppress(ValueError, RecursionError):
            return (
                self.trace.any_arguments and self._checker(tool.schema).check(json.loads(arguments)) is Fit.NO
            )
        return False

    def _say(self, text: str) -> None:
        if not (self.calls and self.request.structured and is_filler(text)):
            self.saying.add(text)

    def _unmet_demand(self) -> str | None:
        """Engines enforce most of these, but a host that skips that may not be drawn for an audit."""
        request = self.request
        if self.calls:
            return None
        if request.must_call:
            return "tool_choice"
        param = "response_format"
        return param if request.schema and not self._follows(self.text, request.schema, param) else None

    def _follows(self, text: str, schema: str, param: str) -> bool:
        """What can't be checked is left to the host's grammar, but for the things that none can see."""
        try:
            found = self._checker(schema).check(json.loads(text))
        except (ValueError, RecursionError):
            return False
        if found is None:
            self._unchecked = param
        if found is None or found is Fit.DOUBTFUL:
            return '"oneOf"' not in schema and '"minProperties"' not in schema
        return found >= Fit.PERHAPS
