"""Notices, before the lease runs out, that a gateway's few entries have stopped bringing blocks."""

from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.follow.follower import Follower
from hearthnet.overlay.client.core import Client
from hearthnet.overlay.client.entries import LINKED

# An idle follower asks for blocks when half of its lease is gone, so by now that request is overdue.
LULL_LEASES = 0.65
# How often it looks while there is nothing to do about a lull.
LOOK_SECONDS = 5.0
# In a halt no standby has news either, so each wait is twice the last, up to this. Scouts go on meanwhile.
LONGEST_WAIT_SECONDS = 120.0


class Lull:
    def __init__(self, follower: Follower, client: Client) -> None:
        self._follower = follower
        self._client = client
        self._alarm = Alarm(client.runtime, self._look)
        follower.watch(self._on_advance)
        self._on_advance(None)

    def _on_advance(self, changes: object) -> None:
        self._wait = LULL_LEASES * self._follower.roster.parameters.lease_seconds
        self._alarm.set(self._wait)

    def _look(self) -> None:
        awaits_blocks = not (self._follower.rest.resting or self._follower.leaping)
        # Three entries are hardly ever cut off together, and a large network's halt must not bring a rush.
        if not (awaits_blocks and 0 < len(self._client.entries.usable()) < LINKED):
            self._alarm.set(LOOK_SECONDS)
            return
        self._client.checkup.stale()
        self._alarm.set(self._wait)
        self._wait = min(2 * self._wait, LONGEST_WAIT_SECONDS)
