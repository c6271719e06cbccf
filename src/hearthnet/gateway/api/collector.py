"""Turns what the core says about a query into an answer's thoughts, text and tool calls, and one ending."""

import io
from collections.abc import Callable

from hearthnet.gateway.api.misfits import misfit
from hearthnet.gateway.api.parameters import ParsedRequest
from hearthnet.gateway.logprobs import Logprobs, Scored
from hearthnet.gateway.outcome import Completion, Failure, Handle, Trace
from hearthnet.models.engine import Finish
from hearthnet.models.quotes import unveiled
from hearthnet.models.request import Request, ToolCall
from hearthnet.models.text import Thoughts
from hearthnet.models.tool_calls import ToolCallParser, is_filler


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
        self.logprobs = None if request.logprobs is None else Logprobs(request)
        self.calls: list[ToolCall] = []
        self.ending: Completion | Failure | None = None

    @property
    def trace(self) -> Trace:
        return self.query.trace if self.query else Trace()

    @property
    def thought(self) -> str:
        """As far as the client wants to see it."""
        return str(self.thinking) if self._parsed.show_thoughts else ""

    @property
    def text(self) -> str:
        return str(self.saying)

    def take(self, most: int) -> tuple[str, list[Scored]]:
        """The next characters of the text, and the tokens that they complete."""
        text = self.saying.take(most)
        return text, self.logprobs.take(text) if self.logprobs else []

    def last_tokens(self) -> list[Scored]:
        """Of a complete answer, all that `take` has not given."""
        return self.logprobs.take(self.saying.take(self.saying.waiting), last=True) if self.logprobs else []

    @property
    def any_seed(self) -> bool:
        return self._parsed.any_seed

    def misfit(self, text: str, finish: Finish) -> Failure | None:
        """As `Options.misfit`."""
        return None if self._parsed.warming else misfit(self.request, text, finish)

    def on_text(self, text: str) -> None:
        self._add(*self._thoughts.feed(text))
        self._wake()

    def on_complete(self, completion: Completion) -> None:
        cut = completion.finish is Finish.LENGTH
        self._add(*self._thoughts.flush())
        if parser := self._parser:
            # No mask stops a model that has mentioned a call, so it may go on to calls that are left out.
            if cut and self.request.one_call and self.calls and len(parser.calls) + parser.in_call > 1:
                completion.finish = Finish.STOP
            self._say(parser.flush(cut))
        self.ending = completion
        self._end()

    def on_failure(self, failure: Failure) -> None:
        self.ending = failure
        self._end()

    def close(self) -> None:
        """Its query has ended. These refer back to it, and would keep the text until a collection."""
        self.query = None
        self._wake = self._end = lambda: None

    def _add(self, thought: str, text: str) -> None:
        if self._parsed.warming:
            return
        if thought:
            self.thinking.add(unveiled(thought))
        for part in self._parser.feed(text) if self._parser else [unveiled(text)]:
            if isinstance(part, str):
                self._say(part)
            elif not (self.request.one_call and self.calls):
                self.calls.append(part)

    def _say(self, text: str) -> None:
        if not (self.calls and self.request.structured and is_filler(text)):
            self.saying.add(text)
