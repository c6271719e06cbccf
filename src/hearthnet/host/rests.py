"""Takes a host off the network and out of memory, and brings it back.

It declines new queries and finishes its own. It then leaves the roster, so that no one waits for it, and
finishes the hearings that it has taken. Only then does it go off duty, and free its models.
A host that goes on judging does only the first.
"""

import asyncio
from collections.abc import Callable
from math import inf

from hearthnet.host.core import Host
from hearthnet.host.hours import Rest
from hearthnet.ledger.refusals import hindrance
from hearthnet.ledger.roster import offering
from hearthnet.models.judging import Engines
from hearthnet.node.listed import LEAVE_SECONDS, has_left
from hearthnet.node.service import wait_until


class Rests:
    def __init__(
        self,
        host: Host,
        engines: Engines,
        drain_seconds: float,
        may_serve: Callable[[], bool],
    ) -> None:
        self.reason: Rest | None = None
        self.off = False
        """Whether it is off duty: while it rests, and until its model is back in memory."""
        self._host = host
        self._engines = engines
        self._drain_seconds = drain_seconds
        self._may_serve = may_serve
        self._turning: asyncio.Task[None] | None = None

    def follow(self, reason: Rest | None) -> None:
        """Rest while there is a reason. A turn that is under way is given up where it stands."""
        before, self.reason = self.reason, reason
        if (reason and reason.judges) != (before and before.judges):
            self.close()
            self._turning = asyncio.create_task(self._return() if self.judging or not reason else self._go())

    @property
    def judging(self) -> bool:
        """Whether it rests only from queries."""
        return bool(self.reason and self.reason.judges)

    def close(self) -> None:
        if self._turning:
            self._turning.cancel()

    async def _go(self) -> None:
        host, ledger = self._host, self._host.ledger
        host.drain()
        await wait_until(lambda: not host.streams, self._drain_seconds)
        # Guard: test_a_host_whose_rest_closes_the_network_hands_over_no_answer
        # Without it: pass
        await wait_until(self._may_go, inf)  # Each answer has its query's deadline.
        host.presence.leave()
        await wait_until(lambda: has_left(ledger.roster, host.key.id) or not ledger.linked, LEAVE_SECONDS)
        await wait_until(lambda: not host.doors.busy(), self._drain_seconds)
        # Guard: test_a_host_keeps_its_answers_if_its_deputies_leave_when_it_does
        # Without it: pass
        await wait_until(self._may_go, inf)
        self._cut(True)
        self._engines.rest(True)

    async def _return(self) -> None:
        self._engines.rest(False)
        await wait_until(lambda: self._engines.serving, inf)
        self._cut(False)
        if self._may_serve():
            self._host.presence.stay()
            self._host.drain(self.judging)

    def _may_go(self) -> bool:
        """Whether it has no answers, or a host that every gateway may use could continue them without it."""
        host, roster = self._host, self._host.ledger.roster
        if not host.streams:
            return True
        own = frozenset([node.number] if (node := roster.nodes.get(host.key.id)) else ())
        alike = (n for n in roster.hosts() if n.model == host.engine.model.name and n.number not in own)
        deputies = (n for n in alike if n.member and offering(n) and not hindrance(roster, n, leaving=own))
        return any(deputies)

    def _cut(self, off: bool) -> None:
        self.off = off
        self._host.rest(off)
