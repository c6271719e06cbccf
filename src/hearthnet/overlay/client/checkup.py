"""Finds out whether the entries are why no host is heard, and if so which relays should take their place.

An entry is tested with lone shares for several operators' hosts, drawn by lot. A host acknowledges such a
share under its path's key, so no relay can claim to have carried one.

1. When several hosts in a row go unheard, or the only linked entry turns us away, the entries in use are
   tested. One reply ends the checkup.
2. If there is none, or no entry is linked at all, every candidate is linked, and all are tested at once. So
   they are if the entries have no new blocks, and another candidate has.
3. An entry loses its place only if it carried nothing while another carried half. So an outage of hosts or of
   our own link moves nothing, and nor do a few hosts and doors that choose whom they answer.
4. Entries that count as silent are tested again while they are linked. Else a gateway that is idle, or that
   refuses for want of the juror who rests to replace them, would never learn that they work.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from enum import Enum, auto
from functools import partial
from math import inf

from hearthnet.crypto.hashing import shuffled
from hearthnet.ledger.records import Node
from hearthnet.ledger.refusals import closure
from hearthnet.ledger.roster import serving
from hearthnet.net.relay_links import RelayLinks
from hearthnet.net.runtime import Link, Timer
from hearthnet.overlay.client.path import Path
from hearthnet.overlay.client.routes import Route, add_doors, draw_middle
from hearthnet.overlay.client.switchboard import Switchboard
from hearthnet.overlay.wire import cells, onion, shares
from hearthnet.overlay.wire.cells import Crowding, Fault

# The hosts that an entry is tested with. All of them collude once in 90,000 times.
TESTED_HOSTS = 6
TEST_SECONDS = 3.0
# How long no entry may be linked before others are dialled.
UNLINKED_SECONDS = 2.0
# The most from the first link to the test. By then a dead link has been found out, and any entry that is up
# redialled. With a lease, the test begins once every candidate has been heard, or has failed a later dial.
LINKING_SECONDS = 8.0
LOOK_SECONDS = 0.25
# How long the candidates have to bring a newer block and a lease: a dial, and a few blocks.
NEWS_SECONDS = 6.0
# Tests add to the relays' load. So their word that they are congested is believed for this long, and the rest
# after a checkup doubles for as long as no host is heard.
CONGESTED_SECONDS = 15.0
REST_SECONDS = (5.0, 80.0)
# How often a node that uses its standbys tries its own entries again.
RETURN_SECONDS = 120.0
# Entries that count as silent are tested this long after a host last went unheard, and then this often.
RETEST_SECONDS = (15.0, 60.0)
# How long another relay's answer shows that our own link works. By then a node without a lease has scouts.
ANSWERED_SECONDS = 60.0
OTHERS_ANSWER = "Other relays than its entries have just answered; try again shortly."


class _Cause(Enum):
    UNHEARD = auto()
    UNLINKED = auto()
    ON_STANDBYS = auto()
    STALE = auto()
    SUSPECTS = auto()


class _Since:
    """What has become of each relay's link since this was made."""

    def __init__(self, links: RelayLinks) -> None:
        self._links = links
        self._received = {link: link.received for link in links.open.values()}
        self._failures = dict(links.failing)

    def settled(self, relay: bytes) -> bool:
        """Whether it is known to be up or down. Its first failure may be that of an older dial."""
        if link := self._links.open.get(relay):
            return link.received > self._received.get(link, -1)
        return self._links.failing.get(relay, 0) >= self._failures.get(relay, 0) + 2


class Checkup:
    def __init__(self, board: Switchboard) -> None:
        self._board = board
        self._runtime = board.runtime
        self._cause: _Cause | None = None
        """Of the checkup that is under way."""
        self._began = self._rested = self._others_at = -inf
        self._unheard_since, self._rest = inf, REST_SECONDS[0]
        self._unheard_at = -inf
        self._retested: set[Link] = set()
        self._retest_at = -inf
        self._in_vain = False
        self._next: Timer | None = None
        self._due = inf
        self._paths: dict[Path, None] = {}
        self._carried: Counter[bytes] = Counter()
        self._tested: Callable[[], object] | None = None

    @property
    def unanswered(self) -> bool:
        """Whether a host has gone unheard since any was heard. A test of the entries doesn't change that."""
        return self._unheard_since < inf

    @property
    def others_answer(self) -> bool:
        """Whether some relay answered when it last looked, lately, for want of an entry."""
        return self._runtime.now() < self._others_at + ANSWERED_SECONDS and not self._board.entries.linked

    @property
    def hopeful(self) -> bool:
        """Whether an entry is linked, or a standby may yet take its place. If so, scouts should wait."""
        entries = self._board.entries
        untried = entries.has_others and not entries.relay_links.failing.keys() >= set(entries.candidates)
        return entries.linked or self.others_answer or (untried and not self._in_vain)

    def heard(self) -> None:
        """Some host has been heard, so the entries work."""
        self._in_vain, self._others_at = False, -inf
        self._board.entries.unheard.clear()
        if self._cause is _Cause.UNHEARD:
            self._end()
        self._unheard_since, self._rest = inf, REST_SECONDS[0]

    def unheard(self, host: Node, congested: bool) -> None:
        """A request has left for `host`, and nothing came back from it."""
        if self._board.keyring.shut_out:
            return
        self._board.entries.unheard.add(host.operator)
        now = self._unheard_at = self._runtime.now()
        self._unheard_since = min(self._unheard_since, now)
        # Guard: test_retries_do_not_multiply_the_load_on_strained_doors_and_service_returns
        if congested and now < self._unheard_since + CONGESTED_SECONDS:
            return
        # Guard: test_a_host_or_two_cannot_have_the_entries_tested
        # Without it: if True:
        if self._board.entries.in_doubt:
            self._board.entries.doubt()
            self._test_entries()

    def refused(self) -> None:
        """One entry's word that it has no room may be a lie. It is tested if no other could say otherwise."""
        if len(self._board.entries.usable()) == 1:
            self._test_entries()

    def stale(self) -> None:
        """No block has come for long. The ledger may have halted, or the entries be cut off from it."""
        entries = self._board.entries
        if not self._cause and entries.has_others:
            self._begin(_Cause.STALE)
            entries.link_all(True)
            self._await_news(self._board.ledger.height)

    def link_lost(self) -> None:
        if not self._cause:
            self._plan()

    def advanced(self) -> None:
        """A block or a lease has come."""
        now, (quiet, period) = self._runtime.now(), RETEST_SECONDS
        if self._cause or now < self._unheard_at + quiet or not self._board.ledger.leased():
            return
        suspects = self._board.entries.suspects()
        if (links := {link for _, link in suspects}) and (now >= self._retest_at or links - self._retested):
            self._retested, self._retest_at = links, now + period
            self._begin(_Cause.SUSPECTS)
            self._test(suspects, self._on_retested)

    def path_spoke(self, path: Path, reply: bytes, *, last: bool) -> None:
        self._carried[path.entry.id] += 1
        self._path_ended(path)

    def path_quiet(self, path: Path) -> None:
        """Only the host's own word counts."""

    def path_failed(self, path: Path, fault: Fault | None) -> None:
        self._path_ended(path)

    def _test_entries(self) -> None:
        entries = self._board.entries
        if not self._cause and self._runtime.now() >= self._rested and entries.has_others and entries.linked:
            self._begin(_Cause.UNHEARD)
            self._test(entries.usable(), self._on_entries_tested)

    def _plan(self) -> None:
        entries = self._board.entries
        if entries.has_others and (entries.on_standbys or not entries.linked):
            delay = RETURN_SECONDS if entries.linked else UNLINKED_SECONDS
            due = max(self._runtime.now() + delay, self._rested)
            if due < self._due:
                self._then(due - self._runtime.now(), self._on_due)
                self._due = due

    def _on_due(self) -> None:
        entries, self._due = self._board.entries, inf
        # If no relay at all answered last time, a lease by other links must first show that some do.
        if self._in_vain and not entries.linked and not self._board.ledger.leased():
            self._plan()
        elif entries.on_standbys or not entries.linked:
            self._begin(_Cause.ON_STANDBYS if entries.linked else _Cause.UNLINKED)
            self._link_all()

    def _begin(self, cause: _Cause) -> None:
        self._cause, self._began, self._due = cause, self._runtime.now(), inf
        self._runtime.clock.watch(lambda: self._cause)

    def _on_entries_tested(self, hosts: int) -> None:
        # Guard: test_silent_hosts_have_no_further_relay_dialled_while_the_entries_reach_another
        if self._carried or not hosts:
            self._end()
        else:
            self._link_all()

    def _on_retested(self, hosts: int) -> None:
        for entry in self._carried:
            self._board.entries.carried(entry)
        self._end()

    def _await_news(self, height: int) -> None:
        ledger = self._board.ledger
        if ledger.height > height and ledger.leased():
            self._link_all()
        elif self._runtime.now() < self._began + NEWS_SECONDS:
            self._then(LOOK_SECONDS, partial(self._await_news, height))
        else:
            self._end()

    def _link_all(self) -> None:
        entries = self._board.entries
        entries.link_all(True)
        for link in entries.relay_links.open.values():
            link.expect()
        self._await_links(LINKING_SECONDS, None)

    def _await_links(self, seconds: float, since: _Since | None) -> None:
        """The `seconds` count only while some relay is linked, which shows that our own link is up."""
        entries = self._board.entries
        links = entries.candidate_links()
        self._in_vain = not links and self._runtime.now() > self._began + LINKING_SECONDS
        if self._in_vain or entries.linked:
            self._others_at = -inf
        elif links:
            self._others_at = self._runtime.now()
        # Guard: test_an_outage_of_our_own_link_brings_in_no_standby_and_costs_no_test
        if self._in_vain or (self._cause is _Cause.UNLINKED and entries.linked):
            self._end()
        elif not links:
            self._then(LOOK_SECONDS, partial(self._await_links, LINKING_SECONDS, None))
        elif seconds > 0 and not (since and self._can_test(since)):
            if not since:
                since = _Since(entries.relay_links)
                for _, link in links:
                    self._board.echo(link, lambda seconds: None)
            self._then(LOOK_SECONDS, partial(self._await_links, seconds - LOOK_SECONDS, since))
        else:
            self._test(links, self._on_all_tested)

    def _can_test(self, since: _Since) -> bool:
        return self._board.ledger.leased() and all(map(since.settled, self._board.entries.candidates))

    def _on_all_tested(self, hosts: int) -> None:
        board = self._board
        proven = any(2 * count >= hosts for count in self._carried.values())
        if proven and self._runtime.clock.woke < self._began:
            board.entries.prefer(set(self._carried))
        self._end()

    def _test(self, entries: Sequence[tuple[Node, Link]], done: Callable[[int], object]) -> None:
        """`done` is told how many hosts were asked."""
        board, random = self._board, self._runtime.random
        self._carried.clear()
        roster, by_operator = board.ledger.roster, dict[bytes, Node]()
        # Without a lease or a jury, whoever still answers may all collude.
        if board.ledger.leased() and not (closure(roster) or board.keyring.shut_out):
            for host in shuffled(random(32), list(roster.nodes.values())):
                if host.member and serving(host):
                    by_operator.setdefault(host.operator, host)
                if len(by_operator) == TESTED_HOSTS:
                    break
        hosts = list(by_operator.values())
        for entry, link in entries:
            for host in hosts:
                for route in self._route(entry, host):
                    path = Path(board, self, route, link)
                    if path.open(host, self._share, Crowding.SWAMPED, cells.BEGUN):
                        self._paths[path] = None
        self._tested = partial(done, len(hosts))
        self._then(TEST_SECONDS, self._tested)

    def _route(self, entry: Node, host: Node) -> list[Route]:
        """One, if there is any. It keeps off the other entries if it can, since they are in doubt too."""
        board, roster = self._board, self._board.ledger.roster

        def doubts(relay: Node) -> tuple[bool, ...]:
            failing = relay.id in board.entries.relay_links.failing
            return failing, board.is_slow(relay), board.entries.keeps(relay)

        middle = draw_middle(roster, self._runtime.random(32), {entry.operator}, doubts)
        doors = [door for door in shuffled(self._runtime.random(32), roster.doors(host)) if door.sealing_key]
        return add_doors([(entry, middle)], doors, set(), lambda route: doubts(route.door)) if middle else []

    def _path_ended(self, path: Path) -> None:
        """A test in which nothing was carried runs its time, in which a host may yet be heard."""
        self._hang_up(path)
        if self._tested and self._carried and not self._paths:
            self._then(0, self._tested)

    def _share(self, key: bytes) -> onion.Share:
        random = self._runtime.random
        data = random(shares.SMALLEST_PACKAGE // shares.THRESHOLD)
        return onion.Share(random(onion.KEY_BYTES), 0, key, bytes(4), 0, data)

    def _hang_up(self, path: Path) -> None:
        del self._paths[path]
        path.link.send(cells.CLOSE + path.circuit)
        self._board.forget(path.link, path.circuit)

    def _then(self, seconds: float, step: Callable[[], object]) -> None:
        if self._next:
            self._next.cancel()
        self._next = self._runtime.call_later(seconds, step)

    def _end(self) -> None:
        if self._next:
            self._next.cancel()
        for path in list(self._paths):
            self._hang_up(path)
        self._rested = self._runtime.now() + (
            self._rest if self._cause is _Cause.UNHEARD else REST_SECONDS[0]
        )
        if self._cause is _Cause.UNHEARD:
            self._rest = min(2 * self._rest, REST_SECONDS[1])
        self._cause = None
        self._board.entries.unheard.clear()
        self._board.entries.link_all(False)
        self._plan()
