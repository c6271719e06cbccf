"""The route of a conversation with tools. Its circle reads each call anyway, so one of them writes.

The lots are the usual ones, drawn among the members while any is left to try.
"""

from collections.abc import Callable, Sequence
from functools import cache
from math import inf

from hearthnet.ledger.records import Node
from hearthnet.models.request import Request
from hearthnet.overlay.wire.cells import Crowding
from hearthnet.routing.core import Choice, Route, Router
from hearthnet.routing.hosts import Pool
from hearthnet.routing.lots import Lots, Offer
from hearthnet.routing.prompt import Prompt
from hearthnet.routing.slots import Match

# Tokens a second at which a member is taken to make room for a conversation, and fetch it from main memory.
RESTORE_SPEED = 20_000


class CircleRoute(Route):
    def __init__(
        self,
        circle: Callable[[bytes], Sequence[Node]],
        router: Router,
        request: Request,
        usable: Callable[[Node], bool],
        prompt: Prompt,
        members_only: bool,
    ) -> None:
        """`circle` gives the members for a conversation's salt."""
        super().__init__(router, request, usable, prompt, members_only)
        self._circle = cache(circle)
        self._has_called = any(message.role == "tool" for message in request.messages)

    def _offer(self, host: Node, text: Match | None = None, held: int = 0, top_speed: float = inf) -> Offer:
        if self._home and self._has_called and not held:
            members = self._circle(self.placement.salt)
            if any(host.id == each.id for each in members):
                text, held = None, self._home.tokens
        return super()._offer(host, text, held, top_speed)

    def _choose(
        self, offer: Offer, tolerates: Crowding = Crowding.SWAMPED, allowed_reading: float = 0.0
    ) -> Choice:
        restoring = self._has_called * self._prompt.tokens / RESTORE_SPEED
        return super()._choose(offer._replace(reading=offer.reading + restoring), tolerates, allowed_reading)

    def _lots(self, besides: bytes = b"") -> Lots:
        lots = super()._lots(besides)
        members = {each.id: each for each in self._circle(self.placement.salt) if lots._allowed(each)}
        # Guard: test_a_conversation_with_tools_has_seven_readers_whoever_of_them_writes
        if members:
            return Lots(
                self._runtime, Pool([*members.values()]), self._pinned, lambda host: host.id in members
            )
        return lots
