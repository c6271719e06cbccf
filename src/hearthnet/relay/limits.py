"""What one address may ask of a relay. Addresses are held only in memory, and only while they are active."""

from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import Link, Runtime
from hearthnet.net.subscriber import subscriber

# A burst may use this many seconds of the rate at once.
BURST_SECONDS = 4.0
# A share counts as one query for each this many bytes, so the rate bounds bandwidth too.
BYTES_PER_QUERY = 64 << 10
# A share that only resumes an answer is smaller than this and counts as a quarter.
SMALL_ONION_BYTES = 720
# Streams may last this long at the full rate before further ones are refused.
STREAM_SECONDS = 60
# Many users can share an address, so the limit on links grows with the rate.
LEAST_LINKS = 64
LINKS_PER_RATE = 4


def _burst(rate: float) -> float:
    return max(rate * BURST_SECONDS, 1)


class Allowance:
    def __init__(self, rate: float, now: float) -> None:
        self.links: set[Link] = set()
        self.idle_since = now
        self.queries = Bucket(rate, _burst(rate), now)


class AddressLimits:
    def __init__(self, runtime: Runtime, rate: float) -> None:
        self._runtime = runtime
        self._rate = rate
        self._addresses: dict[str, Allowance] = {}
        self._links: dict[Link, Allowance] = {}

    @property
    def max_circuits(self) -> int:
        return max(LEAST_LINKS, int(self._rate * STREAM_SECONDS))

    def set_rate(self, rate: float) -> None:
        if rate != self._rate:
            self._rate = rate
            for allowance in self._addresses.values():
                allowance.queries.resize(rate, _burst(rate))

    def admit_link(self, link: Link) -> bool:
        allowance = self._addresses.setdefault(
            subscriber(link.address), Allowance(self._rate, self._runtime.now())
        )
        if len(allowance.links) >= max(LEAST_LINKS, self._rate * LINKS_PER_RATE):
            return False
        allowance.links.add(link)
        self._links[link] = allowance
        return True

    def admit_query(self, link: Link, size: int) -> bool:
        allowance = self._links.get(link)
        cost = min(max(0.25 if size < SMALL_ONION_BYTES else 1, size / BYTES_PER_QUERY), _burst(self._rate))
        return allowance is not None and allowance.queries.take(cost, self._runtime.now())

    def on_link_lost(self, link: Link) -> None:
        if allowance := self._links.pop(link, None):
            allowance.links.discard(link)
            allowance.idle_since = self._runtime.now()

    def forget_idle(self) -> None:
        """An allowance outlives its links until it is full again, or reconnecting would refill it."""
        cutoff = self._runtime.now() - max(BURST_SECONDS, 1 / self._rate)
        self._addresses = {
            source: kept for source, kept in self._addresses.items() if kept.links or kept.idle_since > cutoff
        }
