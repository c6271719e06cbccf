"""The one interface between a host and a model."""

from collections.abc import Callable, Sequence
from enum import IntEnum
from math import inf
from typing import Annotated, Protocol

from msgspec import Meta

from hearthnet.ledger.records import Model
from hearthnet.models.odds import Odds, TokenId, TokenText
from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.models.request import Request
from hearthnet.net.wire import Count, Record

# No host queues a request for longer than this, however patient it is, and no gateway believes that it has.
LONGEST_QUEUE_SECONDS = 30.0
# How long a host keeps a prompt's text, its tokens and the model's state after their last use.
KEEP_SECONDS = 1200.0

Cancel = Callable[[], object]


class Token(Record, gc=False):
    id: TokenId
    text: TokenText
    """UTF-8, which may begin or end inside a character. An end token has none."""
    fingerprint: Annotated[bytes, Meta(max_length=64)] = b""
    odds: Odds | None = None
    """If the request asks for logprobs."""


class Finish(IntEnum):
    STOP = 1
    """The last token is an end token, or completes a stop string."""
    LENGTH = 2
    """The answer reached `max_tokens`, or filled the context."""


class Answer(Record):
    """What a host claims that its model said."""

    tokens: tuple[Token, ...]
    start: Count
    """Where this host's own tokens begin. It was given the ones before."""
    prompt_tokens: Count
    finish: Finish | None
    """None if the answer broke off."""
    marked: bool = False
    """Whether the host says that the request may have distorted it, as `Output.marked` does."""


class Grade(IntEnum):
    PASS = 1
    DOUBT = 2
    """Outside the model's tolerance, but not so far that noise is ruled out."""
    FAIL = 3
    """An error that no request can draw from an honest host."""
    SLIP = 4
    """A gross error, but one that a crafted request can cause. It is proof only on a juror's own."""
    DRIFT = 5
    """A mild error all through a long, varied answer. It counts as a doubt on a probe does."""
    BLUNDER = 6
    """One huge error that no mark excuses. It only suspends, since the marks have had gaps."""
    GROSS_SLIP = 7
    """Both a slip and a blunder."""


class Busy(Exception):
    """The engine can't give a first token within the patience that it was offered."""

    def __init__(self, wait: float, reading: float = 0.0, tokens: int = 0) -> None:
        """`reading` is the part of `wait` that the prompt itself would take, and `tokens` its true length."""
        super().__init__(wait)
        self.wait = wait
        self.reading = reading
        self.tokens = tokens


def overtaken(wait: float, patience: float) -> float:
    """The most that shorter prompts, by going ahead, may make of a wait that was announced.

    It passes a short `patience` by little, since that is how long a staller can hold a query.
    """
    return min(1.5 * wait + 0.2, max(patience + 0.1, 1.25 * patience - 0.15))


def latest(wait: float, patience: float = inf) -> float:
    """When a first token is late. A long reading must also give audits their turns, a third of the time."""
    return max(overtaken(wait, patience), 1.7 * min(wait, patience) - 2)


class EngineError(Exception):
    """This machine can't serve a model. The message names the cause and the remedy."""


def new_counters() -> dict[str, float]:
    """`model_*_seconds` is time spent in the model, which the stand-in emulates. `model_cpu_*` is real."""
    return dict.fromkeys(
        (
            "model_prefill_seconds",
            "model_decode_seconds",
            "model_audit_seconds",
            "model_copy_seconds",
            "model_cpu_generation_seconds",
            "model_cpu_audit_seconds",
            "model_prompt_tokens",
            "model_cached_tokens",
            "model_generated_tokens",
            "model_drafted_tokens",
            "model_kept_draft_tokens",
            "model_audits",
        ),
        0.0,
    )


class Output(Protocol):
    """The tokens of one answer under way. They are pulled on a tick, so no one is woken for each."""

    @property
    def finish(self) -> Finish | None:
        """Set by the `take` that returns the last token."""

    @property
    def rejected(self) -> bool:
        """Whether the given tokens look wrong. No token follows."""

    @property
    def unproved(self) -> bool:
        """Whether rejected tokens might be honest all the same, as after a crafted request."""

    @property
    def broken(self) -> bool:
        """Whether the answer broke off, for another host to continue. No token follows the next `take`."""

    @property
    def unenforceable(self) -> str:
        """The parameter whose schema broke the answer off, if one did. It is set before `broken`."""

    @property
    def marked(self) -> bool:
        """Whether the request may have distorted the answer. It is set before the token that it is about.

        Jurors can't convict for an error at such a token, so the gateway has the answer checked.
        """

    def take(self) -> list[Token]:
        """The tokens made since the last call. It works after the end too."""


class Generation(Output, Protocol):
    @property
    def prompt_tokens(self) -> int: ...

    @property
    def cached_tokens(self) -> int: ...

    @property
    def wait(self) -> float:
        """The seconds to the first token that were expected at the start."""

    def cancel(self) -> None:
        """Stop, and free the stream. It is harmless after the end."""


class Engine(Protocol):
    @property
    def model(self) -> Model: ...

    @property
    def speed(self) -> int:
        """Prefill tokens a second."""

    @property
    def counters(self) -> dict[str, float]:
        """Running totals for /metrics, with the names of `new_counters`."""

    @property
    def vocabulary(self) -> Sequence[bytes]:
        """Each token's text, by its id. It is empty if the ids are too many to list."""

    @property
    def draft_pace(self) -> float:
        """The tokens a second that drafts can give one answer. Zero if no answer's pace follows its text."""

    def is_behind(self, tokens: int) -> bool:
        """Whether an audit of so many tokens would wait long. Longer jobs don't count, as it passes them."""

    def prepare(self, request: Request, ready: Callable[[], object]) -> Cancel | None:
        """None if `generate` can take this request quickly. Otherwise it can within `ready`, called later.

        Raises Busy if too many wait for that.
        """

    def generate(
        self,
        request: Request,
        given: Sequence[Token],
        patience: float,
        wake: Callable[[], object],
        placement: Placement = UNPLACED,
    ) -> Generation:
        """Answer `request`, continuing after `given`, which are checked in the prefill.

        Raises Busy if the first token, queue and own prefill together, would take over `patience`
        seconds, and RequestError if no host could honour the request. `wake` is called later, when
        the first token is ready, when the last one is, and when the answer is rejected or broken.
        """

    def score(
        self,
        request: Request,
        answer: Answer,
        done: Callable[[Grade | None], object],
        placement: Placement = UNPLACED,
        held: bool = False,
        lane: bytes | None = None,
    ) -> Cancel:
        """Judge the host's own tokens, their text, the prompt length and the ending in one pass.

        If a user waits for it, it is `held`, and queues like a prompt while a budget lasts. Otherwise it runs
        behind them, but never starves. Lanes share the audits' time, and one with no `lane` goes first. The
        caller limits how many wait. `done` is called later, with None if this engine could not judge. Returns
        what cancels it.
        """

    def read_ahead(self, request: Request, placement: Placement) -> None:
        """Bring a prompt into its conversation's cache, in time that no prompt needs, or not at all."""

    def pin(self, name: bytes, request: Request, rank: float, head: bytes = b"", salt: bytes = b"") -> None:
        """Keep a public text for the prompts that name it, or change its rank. `request` ends where it does.

        `head` names a pin that it begins with, and `salt` a conversation that has read it. A text that finds
        no room, or gives way to one of higher rank, is forgotten. Calling again brings back what it has lost.
        """

    def unpin(self, name: bytes) -> None: ...

    def pinned(self, name: bytes) -> bool:
        """Whether the text has its room. It may not have been read yet."""

    def close(self) -> None: ...
