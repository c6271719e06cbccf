"""What the scheduler needs of a model: to read, decode and score. It keeps no queue and no cache.

All calls, and all callbacks, happen on the cores' thread. No call calls back before it returns.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Protocol

from hearthnet.ledger.records import Model
from hearthnet.models.engine import Answer, Cancel, Grade, Output, Token
from hearthnet.models.request import Request


class Task(Protocol):
    """A context to be read. It does nothing until `Backend.read` names it."""

    @property
    def context(self) -> bytes:
        """The ids of the prompt's tokens, and of the answer's so far."""

    @property
    def read(self) -> int:
        """How many tokens have been read, or had from the cache."""

    @property
    def states(self) -> Sequence[object]:
        """What it takes to go on from each whole block that has been read. They outlive the task."""

    def resume(self, states: Sequence[object]) -> None:
        """Go on from as many of these as can be used. They are more than the task has read itself."""

    def stop(self) -> None:
        """Free what the task holds, and call back no more. It is harmless after the end."""


class Writing(Task, Output, Protocol):
    """A task that decodes by itself once it is read."""


class Backend(Protocol):
    @property
    def model(self) -> Model: ...

    @property
    def counters(self) -> dict[str, float]:
        """Running totals with the names of `new_counters`. The scheduler counts prompt and cached tokens."""

    @property
    def speed(self) -> int:
        """Prefill tokens a second, as the roster lists it."""

    @property
    def streams(self) -> int:
        """How many answers may be under way. It may change."""

    @property
    def cache_tokens(self) -> int: ...

    @property
    def token_seconds(self) -> float:
        """The time between two tokens of a stream."""

    @property
    def busy_seconds(self) -> float:
        """The time until a call of `read` would take effect. What is being read meanwhile counts as read."""

    def read_seconds(self, start: int, end: int) -> float:
        """The time to read these tokens of a context."""

    def prepare(
        self, request: Request, cuts: Iterable[Request], ready: Callable[[], object], lane: bytes | None
    ) -> Cancel | None:
        """None if the next three methods are quick for this request. Otherwise they are within `ready`.

        `cuts` are to be tokenized too. `lane` is an audit's. A query has none, and may raise Busy.
        """

    def tokenize(self, request: Request) -> bytes:
        """The prompt's token ids, of TOKEN_BYTES each. Raises RequestError."""

    def write(
        self,
        request: Request,
        prompt: bytes,
        given: Sequence[Token],
        on_first: Callable[[], object],
        on_end: Callable[[], object],
    ) -> Writing:
        """Raises RequestError. `on_first` is called when the context is read and a first token is ready.

        `on_end` is called once: after the last token, or when the task is rejected or broken.
        """

    def check(
        self, request: Request, prompt: bytes, answer: Answer, done: Callable[[Grade | None], object]
    ) -> Task:
        """A task that judges `answer` as it is read. Raises RequestError."""

    def lend(self, states: Sequence[object]) -> Sequence[object]:
        """New names for these states. A task that resumes from them neither keeps nor revives the old."""

    def read(self, task: Task | None) -> None:
        """Read this task, beside the running streams, and no other. One that is set aside keeps its place."""

    def close(self) -> None: ...
