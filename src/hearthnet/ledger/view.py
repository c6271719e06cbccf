"""The ledger as the rest of a node uses it, whether the node is a replica or a follower."""

from collections.abc import Callable, Sequence
from typing import Protocol

from hearthnet.ledger.records import Verdict
from hearthnet.ledger.roster import Change, Roster
from hearthnet.net.runtime import Link

Watcher = Callable[[Sequence[Change] | None], object]
"""Told of each advance, as soon as it is applied. None means that a snapshot replaced the whole roster."""


class Ledger(Protocol):
    roster: Roster

    @property
    def height(self) -> int: ...

    @property
    def time(self) -> int:
        """The ledger time of the newest applied head."""

    def leased(self) -> bool:
        """Whether the roster is provably under one lease old."""

    def hurry(self) -> None:
        """Look for a newer head now, because something suggests that the roster is behind."""

    def watch(self, watcher: Watcher) -> None:
        """Call `watcher` after each advance, even one without changes, and when a lease is gained."""

    def submit(self, transaction: bytes) -> None:
        """Offer an encoded transaction through several relays, and keep at it until it commits or ages."""

    def verdicts(self, after: int, done: Callable[[list[Verdict] | None], object]) -> None:
        """Give `done` a page of committed verdicts from `after` + 1, or None if they can't be had now."""


class WatchedLedger(Ledger, Protocol):
    """With what a node's owner is told of it."""

    @property
    def leaping(self) -> bool:
        """Whether a snapshot is coming in."""

    def forked_at(self) -> int | None:
        """A height at which two blocks are committed, if the node has been shown one."""

    def spare_seats(self) -> int | None:
        """How many more seats the committee can lose before the ledger halts. None if that isn't known."""


class RelayLedger(WatchedLedger, Protocol):
    """A replica, in this process or in another."""

    def on_message(self, link: Link, message: bytes) -> None: ...

    def link_down(self, link: Link) -> None: ...

    def counters(self) -> dict[str, float]: ...

    def find_member(self, node: bytes, done: Callable[[bool | None], object]) -> None:
        """Tell `done` whether it is a member and not dropped, listed or not. None if that can't be had now.

        The answer is never older than the roster that `done` sees.
        """

    def contacts(self) -> dict[bytes, str]:
        """While it catches up, the addresses of relays that may be newer than its roster."""

    def obstacle(self) -> str | None:
        """Why this relay can't vote, in words for its operator. None if it can."""
