"""How long work waits at a relay, and what the relay gives up as that grows.

First its hosts are asked for fewer frames, which costs users only a smooth flow of text. Then new prompts are
turned away, and last those under way.

The wait is the loop's lag, or that for the uplink. The lag is sampled only while shares arrive, so an idle
relay sets no timer.
"""

from collections.abc import Callable

from hearthnet.net.clock import Clock
from hearthnet.net.lag import SAMPLE_SECONDS
from hearthnet.overlay.wire.cells import BEGUN, LAST_TICKET

# A relay with CPU to spare is a few milliseconds late, even in a burst of frames.
BEHIND_SECONDS = 0.03
# Between these waits, the share of new prompts that is admitted falls from all to none.
SHEDDING_SECONDS = (0.25, 0.75)
# Beyond this, prompts under way are refused too.
HOPELESS_SECONDS = 3.0


class Strain:
    def __init__(self, clock: Clock, uplink_wait: Callable[[], float] = float) -> None:
        self._uplink_wait = uplink_wait
        self._clock = clock

    @property
    def behind(self) -> bool:
        return max(self._clock.lag.mean, self._uplink_wait()) > BEHIND_SECONDS

    def admits(self, ticket: int) -> bool:
        wait, (least, most) = self.seconds(), SHEDDING_SECONDS
        if ticket == BEGUN:
            return wait <= HOPELESS_SECONDS
        return ticket <= LAST_TICKET * (most - wait) / (most - least)

    def seconds(self) -> float:
        self._clock.watch(_once, SAMPLE_SECONDS)
        return max(self._clock.lag.standing, self._uplink_wait())


def _once() -> bool:
    return False
