"""What followers and replicas share: asking for what comes next, the lease, verdicts and watchers.

Nothing depends on one relay. Every request has a short patience and then goes to another, and replies
prove themselves, so a relay that is silent or sends old heads costs about a second.
"""

from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Mapping, Sequence
from statistics import median_low

from msgspec.structs import replace

from hearthnet import RELEASE
from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.follow.blocks import Head, Manifest, Proof
from hearthnet.ledger.follow.committee import BLS, Committee, Scheme
from hearthnet.ledger.follow.history import History, Reader
from hearthnet.ledger.follow.leap import LEAP_PATIENCE_SECONDS, Leap
from hearthnet.ledger.follow.lease import Lease
from hearthnet.ledger.follow.messages import (
    PATIENCE_SECONDS,
    Branch,
    Follow,
    Handovers,
    Parts,
    Request,
    Verdicts,
    WantHandovers,
)
from hearthnet.ledger.records import Genesis, quorum_of
from hearthnet.ledger.roster import Change, Judged, Roster
from hearthnet.ledger.view import Watcher
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store
from hearthnet.releases import is_later

# The median of this many relays' words, so that one liar neither raises an alarm nor hides one.
SPARE_REPORTS = 3
# Their word comes with blocks. After this many requests for the next, it is too old to reassure anyone.
OVERDUE_MISSES = 4


class Tracker(ABC):
    """Implements most of `view.Ledger`."""

    scheme: Scheme = BLS
    release = RELEASE
    whole: bool
    """Whether this node executes blocks."""
    head: Head
    committee: Committee
    """The committee that decides the height after `head`."""

    def __init__(self, runtime: Runtime, genesis: Genesis, store: Store, roster: Roster) -> None:
        self.roster = roster
        self._runtime = runtime
        self._genesis = genesis
        self._store = store
        self._lease = Lease(runtime, genesis.parameters)
        self._history = History(runtime, store, roster, self._ask_anyone, self.leased)
        self._watchers: list[Watcher] = []
        self._leap: Leap | None = None
        self._rival: Branch | None = None
        """A committed head that our chain contradicts. The node holds no lease while it knows of one."""
        self._misses = 0
        """Requests since the last useful reply."""
        self._next_poll = Alarm(runtime, self._poll)
        self._spares: deque[int] = deque(maxlen=SPARE_REPORTS)
        store.watch_loss(self._start_over)

    @property
    def height(self) -> int:
        return self.head.height

    @property
    def time(self) -> int:
        return self.head.time

    @property
    def superseded(self) -> bool:
        """Whether the network has switched to a later release. This one then adds nothing to the ledger."""
        return is_later(self.roster.upgrade.running, self.release)

    def leased(self) -> bool:
        return self._lease.held()

    @property
    def leaping(self) -> bool:
        """Whether a snapshot is coming in. It gives no new head until it is whole."""
        return self._leap is not None and self._misses < OVERDUE_MISSES

    @property
    def is_proven(self) -> bool:
        """Whether the roster's bans may be shown. See `History`."""
        return self._history.is_proven

    def spare_seats(self) -> int | None:
        """How many more seats the committee can lose before the ledger halts. None if that isn't known."""
        if not self._spares:
            return 0 if quorum_of(seats := len(self.roster.epoch.committee)) == seats else None
        spare = median_low(self._spares)
        return None if spare > 0 and self._misses >= OVERDUE_MISSES else spare

    def forked_at(self) -> int | None:
        """A height at which two blocks are committed, if the node has been shown one."""
        return self._rival.head.height if self._rival else None

    def watch(self, watcher: Watcher) -> None:
        self._watchers.append(watcher)

    def verdicts(self, after: int, done: Reader) -> None:
        self.hurry()
        self._history.read(after, done)

    @abstractmethod
    def hurry(self) -> None: ...

    @abstractmethod
    def _ask_anyone(self, request: Request) -> None:
        """Send `request` to a relay, and the next one to another."""

    @abstractmethod
    def _follow(self) -> None:
        """Ask for what comes after `head`."""

    @abstractmethod
    def _install(self, manifest: Manifest, parts: Mapping[bytes, bytes]) -> None:
        """Replace the state with a verified snapshot."""

    @abstractmethod
    def _start_over(self) -> None:
        """Go on without what the store held."""

    def _keep_handover(self, head: Head, proof: Proof, successor: Committee) -> None:  # noqa: B027
        """Shown each hand-over that a leap verifies."""

    def _set_rival(self, rival: Branch | None) -> None:
        self._rival, self._lease.void = rival, rival is not None

    def _marked(self, request: Request, recovering: bool) -> Request:
        """A stopped branch is given only to a node that has stopped too, or is to restart it."""
        wanted = recovering or self._rival is not None
        return replace(request, forked=wanted) if isinstance(request, Follow | WantHandovers) else request

    def _poll(self) -> None:
        self._misses += 1
        leap = self._leap
        # One relay can start a leap that no other will finish, so a leap never stops the following for long.
        if not leap or self._misses > 1 or self._lease.held():
            self._follow()
        if not leap:
            self._next_poll.set(self._until_next_block() + PATIENCE_SECONDS)
            return
        self._ask_for(leap)
        if self._misses > 1 and leap.manifest:
            self._ask_anyone(WantHandovers(leap.trusted))  # Relays may have dropped the snapshot we aim at.
        self._next_poll.set(LEAP_PATIENCE_SECONDS)

    def _ask_for(self, leap: Leap) -> None:
        self._ask_anyone(leap.request())

    def _until_next_block(self) -> float:
        return max(0.0, self.roster.parameters.block_seconds - self._lease.age())

    def _on_catch_up(self, reply: Handovers | Parts | Verdicts, sender: bytes | None) -> None:
        if isinstance(reply, Verdicts):
            self._history.on_verdicts(reply)
            return
        leap = self._leap or Leap(self.height, self.committee, self.whole)
        if isinstance(reply, Parts):
            progress = leap.on_parts(reply)
        elif reply.checkpoint and reply.checkpoint.manifest.head.height <= self.height:
            return
        else:
            progress = leap.on_handovers(reply, self._keep_handover, sender)
        if not progress:
            return
        if self._misses > 1:
            leap.guide = sender
        self._leap, self._misses = leap, 0
        if leap.manifest and leap.finished:
            self._leap = None
            if leap.manifest.head.height > self.height:
                self._install(leap.manifest, leap.parts)
        self._poll()

    def _record(self, changes: Sequence[Change]) -> None:
        """Store the verdicts among committed `changes`, which the roster has yet to apply."""
        if verdicts := [change.verdict for change in changes if isinstance(change, Judged)]:
            self._history.record(self.roster.verdict_chain, verdicts)

    def _advanced(self) -> None:
        if self._leap and self._leap.overtaken_by(self.height):
            self._leap = None
        self._misses = 0

    def _tell_watchers(self, changes: Sequence[Change] | None) -> None:
        if self.leased():
            assert self._rival is None, "a lease on one of two branches"
            self._history.accept()
        for watcher in self._watchers:
            watcher(changes)
