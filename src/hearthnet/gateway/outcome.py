"""What the gateway's core tells whoever asked it a query."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from enum import Enum
from math import inf
from typing import NamedTuple, Protocol

from hearthnet.gateway.holdback import Holdback
from hearthnet.gateway.logprobs import Logprobs
from hearthnet.models.engine import Finish
from hearthnet.models.sharing import Caching
from hearthnet.routing.prompt import Prompt

# A longer trace loses its middle.
MAX_STEPS = 64


@dataclass(eq=False)
class Siblings:
    """What the queries of one request share. If one of them is refused, the others' work is lost."""

    seconds_each: float = inf
    """The most time that a host is told of. The deadline of a whole list would show that it is one."""
    since: float = inf
    """When the first joined the queue. All have that place in it."""
    begun: bool = False
    """Whether a host has given any of them a token."""


@dataclass(frozen=True)
class Options:
    deadline: float | None = None
    """Seconds for the whole query. None lets it follow from the prompt's length and `max_tokens`."""
    audit_always: bool = False
    cache: Caching = "shared"
    members_only: bool = False
    """Whether uninvited hosts are kept from the prompt. Jurors are always members."""
    whole: bool = False
    """Whether nothing is shown before the end. The text then comes in one piece, just before it."""
    calls_only: bool = False
    """Whether the client has said that it loads nothing from an answer, so that only tool calls are held."""
    waited: float = field(default=0.0, compare=False)
    """How much of the deadline had passed before the gateway got to the request."""
    forwarded: bool = field(default=False, compare=False)
    """Whether the listener passes the answer on later. The query then stays open, and may yet fail, until
    its asker calls `delivered` or `cancel`."""
    client: str = field(default="", compare=False)
    """Names the program that asks, so that the gateway's queue can be fair. It never leaves the gateway."""
    siblings: Siblings | None = field(default=None, compare=False)
    prompt: Prompt | None = field(default=None, compare=False, repr=False)
    """What routing needs of the request, if the asker has worked that out so as not to hold up the core."""
    holdback: Holdback | None = field(default=None, compare=False, repr=False)
    """Likewise, one that has read the text which the answer goes on from. Each answer takes a copy."""
    keeps: Callable[[int], object] = field(default=lambda size: None, compare=False, repr=False)
    """Is told of the bytes of memory that the answer takes, as its tokens come."""
    misfit: Callable[[str, Finish], "Failure | None"] = field(
        default=lambda text, finish: None, compare=False, repr=False
    )
    """Says what is wrong with a whole answer's text, if it is not what the request demands."""
    any_seed: bool = field(default=False, compare=False)
    """Whether the user chose no seed. After a misfit it is then drawn anew, or the same would be written."""
    logprobs: Logprobs | None = field(default=None, compare=False, repr=False)
    """Gets the answer's tokens, if the request asks for their odds."""


class AuditState(Enum):
    """From best to worst."""

    PASSED = "passed"
    NOT_DRAWN = "not_drawn"
    UNDECIDED = "undecided"
    """Jurors were asked, and too few gave a finding. It is neither a pass nor a fail."""
    PENDING = "pending"
    FAILED = "failed"

    @classmethod
    def worst(cls, states: Iterable["AuditState"]) -> "AuditState":
        return max(states, key=list(cls).index)


@dataclass(slots=True, eq=False)
class Part:
    """What one host gave of an answer."""

    host: bytes
    tokens: int = 0
    audit: AuditState = AuditState.NOT_DRAWN


class State(Enum):
    QUEUED = "queued"
    """Waiting at the gateway, for room or for the network to open."""
    ROUTING = "routing"
    """Looking for a host."""
    ASKING = "asking"
    """A host has been sent the prompt, and has yet to sign a token."""
    STREAMING = "streaming"
    CHECKING = "checking"
    """The answer is whole, and is held until jurors pass it, or the ledger shows that no host was dropped."""
    COMPLETED = "completed"
    """The answer is whole and released. Only one that has yet to reach its client can leave this state."""
    FAILED = "failed"
    CANCELLED = "cancelled"


_STOPPED = {State.FAILED, State.CANCELLED}
_WHOLE = {State.CHECKING, State.COMPLETED}

MOVES: dict[State, set[State]] = {
    # A host that was late may give its first token while the query waits for another.
    State.QUEUED: {State.ROUTING, State.STREAMING, *_STOPPED},
    State.ROUTING: {State.ASKING, State.QUEUED, *_STOPPED},
    # A host that continues an answer may find that no token is left to add.
    State.ASKING: {State.STREAMING, *_WHOLE, State.QUEUED, *_STOPPED},
    State.STREAMING: {*_WHOLE, State.QUEUED, *_STOPPED},
    State.CHECKING: {State.COMPLETED, State.QUEUED, *_STOPPED},
    State.COMPLETED: _STOPPED,
    State.FAILED: set(),
    State.CANCELLED: set(),
}
"""The states that may follow each."""

assert MOVES.keys() == set(State), "each state needs a row"


class Step(NamedTuple):
    seconds: float
    """When the query entered `state`, counted from its arrival."""
    state: State
    cause: str = ""
    """What it ran into in the state before: a failure, or an attempt's ending."""
    host: bytes | None = None


class Claim(NamedTuple):
    """What a host that is reading the prompt says. Nothing bears it out, so it is only for showing."""

    seconds: float
    """When its first token will come, counted from the query's arrival."""
    tokens: int


@dataclass(slots=True)
class Trace:
    """What became of a query, with none of its text. It is kept up to date, also after the ending."""

    steps: list[Step] = field(default_factory=list)
    parts: list[Part] = field(default_factory=list)

    def add(self, step: Step) -> None:
        self.steps.append(step)
        if len(self.steps) > MAX_STEPS:
            del self.steps[MAX_STEPS // 2]


@dataclass
class Completion:
    finish: Finish
    hosts: tuple[bytes, ...]
    prompt_tokens: int
    cached_tokens: int
    completion_tokens: int
    audit: AuditState
    """That of the worst part. It changes afterwards, when a pending audit ends."""
    stop: str = ""
    """The stop string that ended the text, if any."""
    ledger_time: int = field(default=0, compare=False)
    """No verdict up to this time counts against it. Only a later one can discredit its hosts."""
    held_seconds: float | None = field(default=None, compare=False)
    """From its last token's arrival to its release, if it waited for jurors. Starting over adds to it."""


@dataclass(frozen=True)
class Failure:
    status: int
    """The HTTP status: 400, 404, 429, 503 or 504."""
    code: str
    message: str
    param: str | None = None
    retry_after: float | None = None
    """The seconds after which the same request is worth sending again. None if that would not help."""
    cause: str = ""
    """For a trace, where `code` doesn't say enough."""


class Listener(Protocol):
    """Gets text any number of times, and then exactly one ending, unless the query is cancelled.

    With `Options.forwarded`, a failure may follow the completion, and takes it back.
    """

    def on_text(self, text: str) -> None: ...

    def on_complete(self, completion: Completion) -> None: ...

    def on_failure(self, failure: Failure) -> None: ...


class Handle(Protocol):
    """A query, as its asker holds it."""

    @property
    def trace(self) -> Trace: ...

    def claim(self) -> Claim | None:
        """The soonest, while any host is reading."""

    def cancel(self) -> object: ...

    def may_deliver(self) -> bool:
        """Whether its completion may be shown at this moment. If not, it has failed, or ask again soon."""

    def delivered(self) -> None:
        """Its completion has been shown."""
