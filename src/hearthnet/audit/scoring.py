"""A juror's queue for its engine, shared so that a flood of one kind starves only itself.

Every transcript waits in a lane: that of the accused host, of its accuser, of challenges or of probes. In a
full lane the commonest size gives way, so neither huge nor tiny ones can hold it. Which one of that size is
drawn by lot, so a flood can't keep a hearing out by coming first. One that no one waits for is given up.
A jury's work has memory of its own, since the whole pool's hosts can send the rest.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import KW_ONLY, dataclass, field
from functools import partial

from cachetools import LRUCache

from hearthnet.ledger.records import Model
from hearthnet.models.admission import count_tokens
from hearthnet.models.engine import Cancel, Engine, Grade
from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.models.standin import STANDIN
from hearthnet.models.text import estimate_tokens
from hearthnet.net.runtime import Runtime, uniform
from hearthnet.net.wire import encode
from hearthnet.overlay.wire.transcript import Transcript

Graded = Callable[[Grade | None], object]

# Transcripts in one lane. With more waiting, another juror would be quicker.
MAX_LANE = 10
# Room for 600 ordinary transcripts of a jury's, and as many others. Past it, the fullest lane gives way.
MAX_WAITING_BYTES = 32 << 20
# Retries and replays that may wait for one transcript's scoring.
MAX_LISTENERS = 8
MAX_REMEMBERED = 4096
_TOKEN_OBJECT_BYTES = 100


def tokens_to_score(transcript: Transcript, model: Model | None) -> int:
    """The host's own count of the prompt is not trusted. A real model takes a token for each digit."""
    request = transcript.terms.request
    counted = count_tokens(model, request) if model and model.engine != STANDIN.engine else 0
    return max(counted, estimate_tokens(request)) + len(transcript.answer.tokens)


def bytes_to_keep(transcript: Transcript) -> int:
    tokens = transcript.answer.tokens
    odds = sum(1 + len(token.odds.top) for token in tokens if token.odds)
    return len(encode(transcript)) + _TOKEN_OBJECT_BYTES * (len(tokens) + odds)


def nothing() -> None:
    """Cancels work that is already done."""


@dataclass(eq=False)
class Job:
    transcript: Transcript
    statement: bytes
    """What the transcript signs."""
    lane: bytes
    held: bool = False
    """Whether a user waits for it."""
    placement: Placement = UNPLACED
    _: KW_ONLY
    from_ledger: bool = False
    """Whether the ledger called for it. No stranger can cause such work, so it goes first."""
    on_jury: bool = True
    """Whether this juror sits on the host's jury, and doesn't merely read for a gateway."""


@dataclass(eq=False)
class _Queued:
    job: Job
    size: int
    listeners: list[Graded] = field(default_factory=list)
    stop: Cancel = nothing


class Scoring:
    def __init__(self, runtime: Runtime, counters: dict[str, float]) -> None:
        self._runtime = runtime
        self._counters = counters
        counters.update(audit_scorings=0, audit_scored_tokens=0)
        self._lanes: dict[tuple[bytes, bool], list[_Queued]] = {}
        self._queued: dict[tuple[bytes, bool], _Queued] = {}
        self._grades: LRUCache[bytes, Grade] = LRUCache(MAX_REMEMBERED)
        self._bytes = Counter[bool]()

    def score(self, engine: Engine, job: Job, done: Graded) -> Cancel:
        """`done` gets the grade, or None if there is no room. It may be called at once."""
        if grade := self._grades.get(job.statement):
            done(grade)
            return nothing
        if queued := self._queued.get((job.statement, job.held)):
            if len(queued.listeners) >= MAX_LISTENERS:
                done(None)
                return nothing
            queued.listeners.append(done)
            return partial(self._leave, queued, done)
        lane = self._lanes.setdefault((job.lane, job.held), [])
        queued = self._queued[job.statement, job.held] = _Queued(job, bytes_to_keep(job.transcript), [done])
        lane.append(queued)
        self._bytes[job.on_jury] += queued.size
        if len(lane) > MAX_LANE:
            self._shed(lane)
        while self._bytes[job.on_jury] > MAX_WAITING_BYTES:
            alike = (lane for lane in self._lanes.values() if lane[0].job.on_jury == job.on_jury)
            fullest = max(alike, key=lambda lane: sum(each.size for each in lane))
            self._evict(fullest, max(each.size.bit_length() for each in fullest))
        if queued.listeners:
            request, answer = job.transcript.terms.request, job.transcript.answer
            scored, share = partial(self._scored, queued, engine.model), None if job.from_ledger else job.lane
            queued.stop = engine.score(request, answer, scored, job.placement, job.held, share)
        return partial(self._leave, queued, done)

    def holds(self, statement: bytes) -> bool:
        return (statement, False) in self._queued or (statement, True) in self._queued

    def is_full(self, job: Job) -> bool:
        return len(self._lanes.get((job.lane, job.held), ())) >= MAX_LANE

    def _leave(self, queued: _Queued, done: Graded) -> None:
        if done in queued.listeners:
            queued.listeners.remove(done)
            if not queued.listeners:
                self._finish(queued, None)

    def _shed(self, lane: list[_Queued]) -> None:
        """Sizes within a factor of two count as equal, or work that has begun would seldom be finished."""
        crowds = Counter(queued.size.bit_length() for queued in lane)
        self._evict(lane, max(crowds, key=lambda size: (crowds[size], size)))

    def _evict(self, lane: list[_Queued], size: int) -> None:
        """Work on the oldest may have begun, and the newest has yet to have a chance, so others go first."""
        alike = [each for each in lane if each.size.bit_length() == size]
        # Guard: test_a_hearing_that_is_sent_again_gets_past_a_flood_that_keeps_its_lane_full
        # Without it: candidates = alike[-1:]
        candidates = alike[1:-1] or alike[-1:]
        self._finish(candidates[int(uniform(self._runtime) * len(candidates))], None)

    def _scored(self, queued: _Queued, model: Model, grade: Grade | None) -> None:
        queued.stop = nothing
        if grade:
            self._grades[queued.job.statement] = grade
            self._counters["audit_scorings"] += 1
            self._counters["audit_scored_tokens"] += tokens_to_score(queued.job.transcript, model)
        self._finish(queued, grade)

    def _finish(self, queued: _Queued, grade: Grade | None) -> None:
        job = queued.job
        del self._queued[job.statement, job.held]
        self._bytes[job.on_jury] -= queued.size
        lane = self._lanes[job.lane, job.held]
        lane.remove(queued)
        if not lane:
            del self._lanes[job.lane, job.held]
        stop, queued.stop = queued.stop, nothing
        stop()
        listeners, queued.listeners = queued.listeners, []
        for done in listeners:
            done(grade)
