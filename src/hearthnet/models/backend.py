"""What the scheduler needs of a model: to read, decode and score. It keeps no queue, and evicts nothing.

A sequence is the model's state for one context, on the device. A copy is one block of it in main memory. The
cache names both, and its orders are carried out in turn. All calls, and all callbacks, happen on the cores'
thread. No call calls back before it returns.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from math import inf
from typing import Protocol

from hearthnet.ledger.records import Model
from hearthnet.models.engine import Answer, Cancel, Grade, Output, Token
from hearthnet.models.request import Request

# The room that is kept ahead of each task, for its answer.
ANSWER_TOKENS = 256


@dataclass(frozen=True, eq=False)
class Room:
    """What a backend can hold, in tokens."""

    cache: int
    """On the device, beside the jobs."""
    saved: int = 0
    """In main memory."""
    cells: float = inf
    """On the device, with the jobs."""
    reserve: int = 0
    """Of those, what prompts leave for audits."""
    sequences: float = inf
    """How many contexts the device can hold."""
    rigid: bool = False
    """Whether a sequence can go back only to its checkpoint, and is saved whole, as a recurrent model's."""
    exact: bool = False
    """Whether it can go back to any token, and not only to the end of a block."""


class Task(Protocol):
    """A context to be read. It does nothing until `Backend.read` names it."""

    kind: str
    """What its reading is counted as: "prefill" or "audit"."""

    @property
    def context(self) -> bytes:
        """The ids of the prompt's tokens, and of the answer's so far."""

    @property
    def read(self) -> int:
        """How many tokens have been read, or had from the cache."""

    def stop(self) -> None:
        """Call back no more. It is harmless after the end."""


class Writing(Task, Output, Protocol):
    """A task that decodes by itself once it is read."""


class Backend(Protocol):
    on_full: Callable[[], object]
    """Called when tasks have outgrown their room. Unless it makes some, the newest breaks off."""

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
    def room(self) -> Room:
        """A new one means that all sequences and copies are lost."""

    @property
    def token_seconds(self) -> float:
        """The time between two tokens of a stream."""

    @property
    def draft_pace(self) -> float:
        """As `Engine.draft_pace`."""

    @property
    def busy_seconds(self) -> float:
        """The time until a call of `read` would take effect. What is being read meanwhile counts as read."""

    def read_seconds(self, start: int, end: int) -> float:
        """The time to read these tokens of a context."""

    def restore_seconds(self, tokens: int) -> float: ...

    def prepare(self, request: Request, ready: Callable[[], object], lane: bytes | None) -> Cancel | None:
        """None if the next three methods are quick for this request. Otherwise they are within `ready`.

        `lane` is an audit's. A query has none, and may raise Busy.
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

    def read(self, task: Task, sequence: int, start: int, checkpoint: int) -> None:
        """Run the task in a sequence that holds its first `start` tokens, until that is cut."""

    def cut(self, sequence: int, tokens: int) -> None:
        """Keep only its first tokens, and set its task aside. With none left, it is dropped."""

    def copy(self, source: int, target: int, tokens: int) -> None:
        """Have a sequence share the first tokens of another, in place of its own."""

    def save(self, sequence: int, copies: dict[int, int]) -> None:
        """Copy these blocks to main memory, under these names."""

    def restore(self, sequence: int, copies: dict[int, int]) -> None:
        """Add these blocks to its end."""

    def keep(self, copies: frozenset[int]) -> None:
        """Forget all others."""

    def close(self) -> None: ...
