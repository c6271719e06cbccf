"""The order in which waiting prompts are read, and when each will be."""

import heapq
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from math import exp, inf

from hearthnet.models.backend import Backend, Task
from hearthnet.models.placement import Placement, outranks
from hearthnet.models.prefixes import Entry

# An audit that a user waits for goes ahead of prompts down to this share of its own length. So an overloaded
# network finishes answers before it begins more, and a short turn still never waits for a long audit.
AUDIT_WEIGHT = 0.25


@dataclass(eq=False, slots=True)
class Job:
    """A claim on the hardware: a context to read, and for a query then a stream."""

    placement: Placement
    entry: Entry
    tokens: int
    """All that must be read: the prompt, and any tokens that are given or to be judged."""
    answer: int
    """The most tokens that its stream can have. 0 for an audit."""
    left: float = 0.0
    """Seconds of reading to go."""
    late: float = 0.0
    """The seconds by which other jobs delay it."""
    leeway: float = inf
    """The most that they may."""
    began: float = 0.0
    """When its stream did, or when streams made way for an audit."""
    prompt: bytes = b""
    lane: bytes | None = None
    """Whose share of the audits' time it takes."""
    awaited: bool = True
    """False for a pin, or a prompt that was declined. They are read only for the cache."""
    task: Task | None = None
    on_yield: Callable[[], object] | None = None
    """Ends it unfinished, and tells whoever waits for it."""

    @property
    def tier(self) -> int:
        return self.placement.tier if self.answer else 0

    def goes_before(self, other: "Job") -> bool:
        # An audit may be a heavier user's, so it goes by its length alone.
        ranked = outranks(self.tier, other.tier) or outranks(other.tier, self.tier)
        if ranked and self.answer and other.answer:
            return self.tier < other.tier
        return self.left * (1 if self.answer else AUDIT_WEIGHT) < other.left * (
            1 if other.answer else AUDIT_WEIGHT
        )


def place(queue: Sequence[Job], job: Job, stake: float, stream_free: bool) -> int:
    """Where a new job joins the queue: last, or ahead of a longer or outranked one, within all their leeways.

    Of those places it takes the one where prompts' delays have the least sum of squares, so that no long one
    bears them all. Its own counts only up to its `stake`, since past that it would go elsewhere.
    """
    wait, harm = sum(other.left for other in queue), 0.0
    costs = {len(queue): min(wait, stake) ** 2}
    for index, other in reversed(list(enumerate(queue))):
        peers = job.answer and other.answer and not outranks(job.tier, other.tier)
        # Once streams are short, going ahead would cost the other a whole answer's time.
        if other.late + job.left > other.leeway or (peers and not stream_free):
            break
        wait -= other.left
        harm += (other.late + job.left) ** 2 - other.late**2 if peers and other.awaited else 0.0
        if job.goes_before(other):
            costs[index] = harm + min(wait, stake) ** 2
        elif not peers or outranks(other.tier, job.tier):
            break
    return min(reversed(costs), key=costs.__getitem__)


def trade(queue: list[Job], audit: Job, index: int) -> int:
    """A better place than `index` for a short audit, if a much longer one is ahead. That moves to `index`.

    Long audits can use up a prompt's leeway, so that no short one may pass it. A trade makes no prompt later.
    """
    longer = [other for other in queue[:index] if not other.answer and audit.left < AUDIT_WEIGHT * other.left]
    if not longer:
        return index
    vacated = queue.index(longer[-1])
    for other in queue[vacated + 1 : index]:
        other.late -= longer[-1].left
    queue.insert(index - 1, queue.pop(vacated))
    return place(queue[:vacated], audit, inf, stream_free=True)


def finish_time(
    jobs: Sequence[Job], running: Iterable[Job], backend: Backend, streams: int, now: float
) -> float:
    """In how many seconds the last of `jobs` is read at the latest, if they run in this order."""

    def lasts(job: Job) -> float:
        return 0.0 if outranks(jobs[-1].tier, job.tier) else (job.answer - 1) * backend.token_seconds

    time, ends = backend.busy_seconds, sorted(job.began + lasts(job) - now for job in running)
    for job in jobs:
        while job.answer and len(ends) >= streams:
            time = max(time, heapq.heappop(ends))
        time += job.left
        if job.answer:
            heapq.heappush(ends, time + lasts(job))
    return time


class Average:
    """A level's mean over about the last `seconds`."""

    def __init__(self, now: Callable[[], float], seconds: float) -> None:
        self._now = now
        self._seconds = seconds
        self._mean, self._level, self._since = 0.0, 0.0, now()

    @property
    def mean(self) -> float:
        return self._level + (self._mean - self._level) * exp((self._since - self._now()) / self._seconds)

    def set(self, level: float) -> None:
        self._mean, self._level, self._since = self.mean, level, self._now()
