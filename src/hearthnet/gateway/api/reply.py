"""What the forms of reply have in common."""

import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import Sequence
from math import inf
from typing import Any

from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.api.parameters import ParsedRequest
from hearthnet.gateway.api.pieces import Pieces, to_json
from hearthnet.gateway.logprobs import Scored
from hearthnet.gateway.outcome import Completion, Failure
from hearthnet.node.access import error_object

Json = dict[str, Any]


def named_event(kind: str, /, **fields: Any) -> bytes:
    return b"event: %s\ndata: %s\n\n" % (kind.encode(), to_json({"type": kind} | fields))


def new_id(prefix: str) -> str:
    return prefix + secrets.token_hex(12)


def provenance(completion: Completion) -> Json:
    held = {} if completion.held_seconds is None else {"held_seconds": round(completion.held_seconds, 3)}
    return {"hosts": [host.hex() for host in completion.hosts], "audit": completion.audit.value, **held}


class Reply(ABC):
    """Formats a reply as JSON, or as a stream of events. Tool calls are held, so they come at the end."""

    id_prefix: str
    stream_type = "text/event-stream; charset=utf-8"

    context: float = inf
    """The model's, in tokens."""

    field_names: tuple[tuple[str | None, str], ...] = ()
    """For the fields that this API doesn't name as chat completions and the core do."""

    builds_on: Sequence[Completion] = ()
    """Stored answers in the prompt that jurors have not passed."""

    def __init__(self, parsed: ParsedRequest) -> None:
        self.parsed = parsed
        self.pieces = Pieces()
        self.id = new_id(self.id_prefix)
        self.created = int(time.time())

    @classmethod
    def error(cls, failure: Failure) -> Json:
        """The body of a refusal."""
        param = dict(cls.field_names).get(failure.param, failure.param)
        return {"error": error_object(failure.status, failure.code, failure.message, param)}

    def news(self, answers: Sequence[Collector], most: int) -> list[bytes]:
        """The events for the answers' next characters: `most` in all, or fewer if they have logprobs."""
        events = []
        if (top := self.parsed.request.logprobs) is not None:
            most //= 2 + top
        for index, answer in enumerate(answers):
            if most <= 0:
                break
            if answer.thinking.waiting:
                most -= len(thought := answer.thinking.take(most))
                events.append(self.thought(thought, index) if self.parsed.show_thoughts else b"")
            elif answer.saying.waiting:
                text, tokens = answer.take(most)
                most -= len(text)
                events.append(self.delta(text, index, tokens))
        return events

    @abstractmethod
    def whole(self, answers: Sequence[Collector], completion: Completion) -> Json: ...

    @abstractmethod
    def opening(self) -> bytes: ...

    @abstractmethod
    def thought(self, text: str, index: int) -> bytes:
        """All thoughts come before the first delta. `index` is the choice's."""

    @abstractmethod
    def delta(self, text: str, index: int, tokens: Sequence[Scored] = ()) -> bytes:
        """`tokens` are those that the text completes, if their logprobs were asked for."""

    def ping(self) -> bytes:
        """Fills a silence. Some clients count only events, so a form that has an empty one adds it."""
        return b": ping\n\n"

    @abstractmethod
    def closing(self, answers: Sequence[Collector], completion: Completion) -> bytes:
        """The events after the last delta."""

    @abstractmethod
    def broken(self, failure: Failure) -> bytes:
        """The one event that ends a stream which failed. Official clients raise on its "error" key."""
