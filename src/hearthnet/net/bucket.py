"""A token bucket."""


class Bucket:
    def __init__(self, rate: float, burst: float, now: float) -> None:
        self._rate = rate
        self._burst = self._tokens = burst
        self._filled = now

    def resize(self, rate: float, burst: float) -> None:
        self._rate, self._burst = rate, burst

    def take(self, cost: float, now: float) -> bool:
        if self.wait(cost, now):
            return False
        self._tokens -= cost
        return True

    def wait(self, cost: float, now: float) -> float:
        """The seconds until `cost` could be taken."""
        self._tokens = min(self._burst, self._tokens + (now - self._filled) * self._rate)
        self._filled = now
        return max(0.0, cost - self._tokens) / self._rate
