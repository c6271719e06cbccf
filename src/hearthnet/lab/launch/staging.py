"""A large network starts as a real one would: its relays first, and then the others a few at a time.

No start waits for the ledger, whose first block needs the word of many of the hosts.
"""

import os
import time
from collections import deque
from collections.abc import Sequence

from hearthnet.lab.launch.plan import Place, Plan
from hearthnet.lab.listing import ListedNode

# Smaller networks start all at once.
STAGED_NODES = 1000
# The hosts' and gateways' starts are spread over at least this long.
SPREAD_SECONDS = 60.0
# Reading a large roster takes a node up to half a second, so only this many for each core start at once.
STARTING_PER_CORE = 40


def delay(plan: Plan, place: Place) -> float:
    """Seconds from when the relays start until `place` does."""
    if place.role == "relay" or sum(plan.sizes.values()) < STAGED_NODES:
        return 0.0
    return SPREAD_SECONDS * place.index / plan.sizes[place.role]


class Starting:
    """The processes that have yet to answer, oldest first."""

    def __init__(self) -> None:
        self._processes: deque[Sequence[ListedNode]] = deque()
        self._room = STARTING_PER_CORE * (os.cpu_count() or 1)
        self.add = self._processes.append

    def allows(self, moment: float) -> bool:
        """Whether a process that is due at this monotonic time may start now."""
        while sum(map(len, self._processes)) >= self._room:
            if not self._processes[0][-1].says():
                return False
            self._processes.popleft()
        return time.monotonic() >= moment
