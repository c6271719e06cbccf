"""The one allowance from which a node pays for every retry that uploads a request again.

Exchanges, queries and cases each have reasons to retry. With one allowance under them all, wasted retries
add a bounded share to the load, whatever fails and however those loops nest.
"""

from math import inf

from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import Runtime

# These come even while nothing works, so that the end of the trouble is noticed.
RETRIES_A_SECOND = 1.0
BURST = 10
# A busy node needs more when many hosts die at once, and earns them beforehand.
RETRIES_A_SUCCESS = 0.5
MAX_EARNED = 100
# A query that waits for the budget asks again within this time.
SHORT_SECONDS = 0.5


class RetryBudget:
    def __init__(self, runtime: Runtime) -> None:
        self.earned_at = -inf
        """When a host was last heard."""
        self._runtime = runtime
        self._bucket = Bucket(RETRIES_A_SECOND, BURST, runtime.now())
        self._earned = 0.0
        self._short_at = -inf

    def spend(self) -> bool:
        """Whether a retry may go now."""
        if self._earned >= 1:
            self._earned -= 1
            return True
        if not (paid := self._bucket.take(1, now := self._runtime.now())):
            self._short_at = now
        return paid

    def spend_if_spare(self) -> bool:
        """For an upload that could only save time. Those who can't go on without one come first."""
        return self._runtime.now() > self._short_at + SHORT_SECONDS and self.spend()

    def earn(self) -> None:
        """A host has heard an exchange."""
        self.earned_at = self._runtime.now()
        self._add(RETRIES_A_SUCCESS)

    def refund(self) -> None:
        """A retry has brought a token. Without this, a backlog of retries could never pay its way."""
        self._add(1)

    def _add(self, retries: float) -> None:
        self._earned = min(self._earned + retries, MAX_EARNED)
