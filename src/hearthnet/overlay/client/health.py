"""The one table of how relays and hosts have behaved towards this node. It lives only in memory."""

from enum import Enum, auto
from math import inf

from cachetools import LRUCache, TTLCache

from hearthnet.net.runtime import Runtime

# A failure counts half as much after this long. It outlasts the rests, so that they grow for a repeater.
HALF_LIFE_SECONDS = 600.0
FIRST_REST_SECONDS = 5.0
REST_GROWTH = 4.0
LONGEST_REST_SECONDS = 600.0
# A peer that failed for hours is forgiven as soon as one that failed for minutes.
MAX_SCORE = 8.0
# A peer that is only away is cheap to ask again, and should be used soon after it returns.
MAX_AWAY_SCORE = 1.5
# For this long at most, a peer that was away is taken to be so still.
AWAY_SECONDS = 10.0
MAX_PEERS = 8192
_ROUNDING = 0.1


class Outcome(Enum):
    SUCCESS = auto()
    FAILURE = auto()
    AWAY = auto()
    """A failure in which the peer took no part, as when it is offline."""


class Health:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._peers: LRUCache[bytes, tuple[float, float, float]] = LRUCache(MAX_PEERS)
        """For each peer that has failed: its score, when it had that score, and when its rest ends."""
        self._away: TTLCache[bytes, bool] = TTLCache(MAX_PEERS, AWAY_SECONDS, runtime.now)

    def report(self, peer: bytes, outcome: Outcome, weight: float = 1.0) -> None:
        """A failure adds `weight` to the score and begins a rest. A success halves it and ends the rest.

        Failures within the first rest's length are one event, as when a crash ends many streams.
        """
        now, score = self._runtime.now(), self.score(peer)
        _, failed, _ = self._peers.get(peer, (0.0, -inf, -inf))
        if outcome is Outcome.AWAY:
            self._away[peer] = True
        if outcome is Outcome.SUCCESS and score:
            self._peers[peer] = (score / 2, now, -inf)
        elif outcome is not Outcome.SUCCESS:
            same_event = now < failed + FIRST_REST_SECONDS and self.retry_at(peer) > -inf
            if same_event and weight <= score + _ROUNDING:
                return
            ceiling = MAX_SCORE if outcome is Outcome.FAILURE else max(score, MAX_AWAY_SCORE)
            score = min(weight if same_event else score + weight, ceiling)
            rest = min(FIRST_REST_SECONDS * REST_GROWTH ** (score - 1), LONGEST_REST_SECONDS)
            self._peers[peer] = (score, now, now + rest)

    def heard(self, peer: bytes) -> None:
        """It is not away, though it may go on resting for having been so."""
        if peer in self._away:  # Each frame asks, and a look costs far less than this cache's `pop`.
            self._away.pop(peer, None)

    def unheard(self) -> list[bytes]:
        """The peers that were lately away, and have said nothing since. Some are due for another try."""
        return list(self._away)

    def score(self, peer: bytes) -> float:
        """The peer's recent failures, or 0 if none is known."""
        if peer not in self._peers:
            return 0.0
        score, then, _ = self._peers[peer]
        return float(score * 0.5 ** ((self._runtime.now() - then) / HALF_LIFE_SECONDS))

    def retry_at(self, peer: bytes) -> float:
        """When the peer is next worth trying, on the runtime's clock."""
        return self._peers[peer][2] if peer in self._peers else -inf

    def away(self, peer: bytes) -> bool:
        """Whether it seems to be offline. One that rests for other failures can still be reached."""
        return peer in self._away and not self.available(peer)

    def available(self, peer: bytes) -> bool:
        return self.retry_at(peer) <= self._runtime.now()
