"""What hosts and relays, the nodes that the roster lists, have in common for their owners."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence

from aiohttp import web

from hearthnet.ledger.follow.presence import Presence
from hearthnet.ledger.records import Standing, quorum_of
from hearthnet.ledger.roster import Change, Roster
from hearthnet.node import page
from hearthnet.node.access import OWNERS_PAGE
from hearthnet.node.condition import Cause, Problem
from hearthnet.node.folder import Folder
from hearthnet.node.losses import held_refused, loss_of_calls
from hearthnet.node.needs import absent_seats, census, harm_of_leaving, is_needed, worsening
from hearthnet.node.service import Program, Service, wait_until

log = logging.getLogger(__name__)

UNLESS_NEEDED = b"unless needed\n"
"""In a folder's `leave` file. With anything else, the node leaves whatever comes of it."""

# The wait for a leave to be committed: several blocks. Failing that, the node's presence expires by itself.
LEAVE_SECONDS = 20.0
# How long the sighting of a second copy is shown. Two copies that both run displace each other within it.
COPY_SHOWN_SECONDS = 120.0
_COPY = Problem(
    Cause.COPIED, "Another copy of this folder is running, and the two displace each other.", "Stop one."
)


def has_left(roster: Roster, node_id: bytes) -> bool:
    """A host that has left stays listed, without a sealing key, while its answers can be judged."""
    node = roster.nodes.get(node_id)
    return node is None or not node.sealing_key


def is_member(roster: Roster, node_id: bytes) -> bool:
    return node_id in roster.nodes and roster.nodes[node_id].member


def is_dropped(roster: Roster, node_id: bytes) -> bool:
    return node_id in roster.nodes and roster.nodes[node_id].standing is Standing.DROPPED


def is_barred(roster: Roster, operator: bytes) -> bool:
    """Whether the ledger takes no new node of this operator. A drop shows only while its host is listed."""
    standings = (node.standing for node in roster.nodes.values() if node.operator == operator)
    return roster.is_expelled(operator) or Standing.DROPPED in standings


def _left_seats(roster: Roster) -> Counter[bytes]:
    return Counter(seat.id for seat in roster.epoch.committee if has_left(roster, seat.id))


def _harm_done(roster: Roster, node_id: bytes, lacked: tuple[int, int], overdrawn: bool) -> str | None:
    """What the network, which `lacked` so much before, has come to now that this node has left.

    `overdrawn` says that more seats are leaving than were spare, beside those that are down.
    """
    left, seats = _left_seats(roster), len(roster.epoch.committee)
    if node_id in left and (overdrawn or seats - left.total() < quorum_of(seats)):
        return "the ledger would halt"
    return absent_seats(roster, node_id) or worsening(lacked, census(roster))


class ListedService(Service):
    def __init__(
        self, folder: Folder, program: Program, holds: Callable[[bytes], bool], presence: Presence
    ) -> None:
        """`holds` tells whether a sealing key is this process's."""
        super().__init__(folder, program)
        self._holds = holds
        self._presence = presence
        self._shown_as_ours = False
        self._displaced_by = b""
        self._height = 0
        self._copy_shown_until = 0.0
        program.ledger.watch(self._look_for_copy)

    async def withdraw_unless_needed(self) -> str | None:
        """Why it must stay, if so. Others may be leaving too, so it looks again once it is shown as gone."""
        ledger = self.program.ledger
        if not (await wait_until(ledger.leased, LEAVE_SECONDS) or self.links()[0]):
            return None  # It serves no one, as when it rests, and its roster is old.
        lacked, roster = await self._lasting_lacks(), ledger.roster
        if has_left(roster, self.id):
            return None
        spare, left, unheld = self._spare_seats(), _left_seats(roster), held_refused(roster)
        if not (harm := harm_of_leaving(roster, spare, roster.nodes[self.id])):
            self._presence.leave()
            await self.until_left()
            # Leavers vote until they stop, so they are still among the spare seats, this one too.
            leavers = (_left_seats(ledger.roster) - left).total()
            needed = is_needed(ledger.roster, self._spare_seats(), self.id)
            overdrawn = needed or (spare is not None and 0 <= spare < leavers)
            harm = _harm_done(ledger.roster, self.id, lacked, overdrawn)
            if not (harm := harm or loss_of_calls(unheld, held_refused(ledger.roster))):
                return None
            self._presence.stay()
        log.warning("Not leaving: without this node, %s.", harm)
        return harm

    async def _lasting_lacks(self) -> tuple[int, int]:
        """How much the network lacks, but for what it lacks only until other leavers turn back."""
        ledger, deadline = self.program.ledger, time.monotonic() + LEAVE_SECONDS
        fewest = census(ledger.roster).shortfall
        while any(fewest) and time.monotonic() < deadline:
            ledger.hurry()
            await asyncio.sleep(ledger.roster.parameters.block_seconds / 2)
            fewest = min(fewest, census(ledger.roster).shortfall)
        return fewest

    async def until_left(self) -> None:
        await wait_until(lambda: has_left(self.program.ledger.roster, self.id), LEAVE_SECONDS)

    def renew_settings(self) -> bool:
        """Save any that the ledger has outdated. True if the node is to start again, to take them up."""
        return False

    def own_problems(self) -> Iterator[Problem]:
        if time.monotonic() < self._copy_shown_until:
            yield _COPY

    def details(self) -> list[str]:
        """Lists of who is missing or not ready name people by their operator."""
        return [f"Its operator is {self.folder.operator.id.hex()[:8]}.", *super().details()]

    def add_routes(self, app: web.Application) -> None:
        app.router.add_get("/", self._get_page, name=OWNERS_PAGE)

    def button(self) -> str:
        """The path that the page's button posts to, if it has one."""
        return ""

    def _look_for_copy(self, changes: Sequence[Change] | None) -> None:
        """Only the node's key can change its sealing key, so one that replaces ours is another process's.

        The first may be the last word of the process before this one. A copy that runs comes back with more.
        """
        ledger = self.program.ledger
        if ledger.height < self._height:
            self._shown_as_ours = False  # It fetches a lost store again, with the keys that it once had.
        self._height = ledger.height
        node = ledger.roster.nodes.get(self.id)
        if node and node.sealing_key:
            ours = self._holds(node.sealing_key)
            if self._shown_as_ours and not ours:
                if self._displaced_by not in (b"", node.sealing_key):
                    self._copy_shown_until = time.monotonic() + COPY_SHOWN_SECONDS
                self._displaced_by = node.sealing_key
            self._shown_as_ours = ours

    async def _get_page(self, request: web.Request) -> web.Response:
        await self.until_loaded()
        await self.fetch_verdicts()
        return page.render(self, self.button())
