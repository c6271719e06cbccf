"""Which audit is next, and when one goes ahead of everything else.

Anyone can send a host prompts, or transcripts to judge. Neither may keep another audit waiting:
- However the host is flooded, the first audit is read within `LATEST_START_SECONDS` plus its own time over
  `SHARE`. That is less than a gateway gives a juror.
- Audits with no lane come first. The rest go by a virtual clock, so a lane that has used little is ahead of
  those that have used much. Between turns, those that users wait for are ahead of the others.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from math import inf

from hearthnet.models.queueing import Job
from hearthnet.net.expiring import ExpiringCache
from hearthnet.net.runtime import Runtime, Timer

# Audits that have fallen behind get this share of the time, in turns this long, as `latest` allows.
SHARE = 1 / 3
TURN_SECONDS = 0.2
LATEST_START_SECONDS = 2.0
# A burst of prompts that is over within this long is not slowed at all. Another audit's turn may then be on.
GRACE_SECONDS = LATEST_START_SECONDS - TURN_SECONDS / SHARE
# A lane's clock runs this many times as fast as it is read for, so that a whole jury's lanes fit in `SHARE`.
LANE_PACE = 150
LANE_SECONDS = 600.0
MAX_LANES = 4096


@dataclass(slots=True)
class _Ticket:
    came: float
    needs: float
    """Seconds of reading, when it came."""
    held: bool
    read: float = 0.0
    """The seconds that it has had."""

    @property
    def behind_from(self) -> float:
        return self.came + GRACE_SECONDS + self.read / SHARE


class AuditLine:
    """`changed` is called when a turn begins or ends."""

    def __init__(self, runtime: Runtime, changed: Callable[[], object]) -> None:
        self.first: Job | None = None
        self.turn = False
        """Whether the first audit is to be read now, whatever else waits."""
        self._runtime = runtime
        self._changed = changed
        self._waiting: dict[Job, _Ticket] = {}
        self._clocks = ExpiringCache[bytes | None, float](runtime, MAX_LANES, LANE_SECONDS)
        self._reading: Job | None = None
        self._since = runtime.now()
        self._turn_began = -inf
        self._timer: Timer | None = None

    def __iter__(self) -> Iterator[Job]:
        return iter(self._waiting)

    def add(self, job: Job, held: bool) -> None:
        self._waiting[job] = _Ticket(self._runtime.now(), job.left, held)
        if not self.turn:
            self.first = min((self.first or job, job), key=self._rank)

    def discard(self, job: Job) -> None:
        if job in self._waiting:
            self._charge()
            if job.lane is not None:
                self._clocks[job.lane] = self._start(job) + LANE_PACE * self._waiting[job].read
            del self._waiting[job]
            if job is self.first or not self.turn:
                self._choose()

    def note(self, reading: Job | None) -> None:
        """Call this whenever the line changes, or what is being read."""
        self._charge()
        self._reading = reading
        if self.turn:
            return
        if self._timer:
            self._timer.cancel()
        if passed_over := [ticket.behind_from for job, ticket in self._waiting.items() if job is not reading]:
            due = max(min(passed_over), self._turn_began + TURN_SECONDS / SHARE)
            self._timer = self._runtime.call_later(max(0.0, due - self._since), lambda: self._begin_turn(due))

    def _charge(self) -> None:
        since, self._since = self._since, self._runtime.now()
        if self._reading and self._reading in self._waiting:
            self._waiting[self._reading].read += self._since - since

    def _choose(self) -> None:
        """A turn is only for those that were behind when it began, so it keeps much of the queue's order."""
        behind = [job for job, ticket in self._waiting.items() if ticket.behind_from <= self._turn_began]
        self.turn &= bool(behind)
        self.first = min(behind if self.turn else self._waiting, key=self._rank, default=None)

    def _start(self, job: Job) -> float:
        return max(self._waiting[job].came, self._clocks.get(job.lane, -inf))

    def _rank(self, job: Job) -> tuple[bool, bool, float]:
        ticket = self._waiting[job]
        can_wait = not (self.turn or ticket.held)
        return job.lane is not None, can_wait, self._start(job) + LANE_PACE * ticket.needs

    def _begin_turn(self, due: float) -> None:
        self._turn_began = max(due, self._runtime.now())
        self._timer = self._runtime.call_later(TURN_SECONDS, lambda: self._set_turn(False))
        self._set_turn(True)

    def _set_turn(self, turn: bool) -> None:
        self.turn = turn
        self._charge()
        self._choose()
        self._changed()
