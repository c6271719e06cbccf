"""A client's entries: the only relays that see both its address and the timing of its queries.

They are the first on the roster in an order that only the client's secret decides, or the first of those that
the user named. `choice` says how many. Holding on to an entry against a newcomer that ranks higher would
favour relays that never leave, as colluders don't.

The first three that work are linked. No single host or door can bring in another: an entry is passed over
only when its own link fails or is slow, when it turns us away, or when its paths have failed across more
doors than any one host has.

If no host is heard at all, or no entry is linked, a `Checkup` tests the entries, and as many standbys, which
are next in the same order. Those that carry nothing go last. The standbys are used only while none of the
entries works, or as a `detour` for a conversation that none may carry. That can also be an old entry of the
conversation's own. No further relay is ever used.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from math import inf

from hearthnet.ledger.records import Node, Role
from hearthnet.ledger.roster import Change, Departed, EpochSet, Listed
from hearthnet.ledger.thresholds import MAX_ENTRIES
from hearthnet.ledger.view import Ledger
from hearthnet.net.relay_links import RelayLinks
from hearthnet.net.runtime import Link, LinkHandler, Runtime, uniform
from hearthnet.overlay.client.choice import (
    affordable,
    can_spare,
    has_reader,
    is_needed,
    most_entries,
    one_each,
    rank,
    unreachable,
)
from hearthnet.overlay.client.health import MAX_SCORE, Health, Outcome
from hearthnet.overlay.client.named import NamedEntries
from hearthnet.overlay.client.recent import Recent
from hearthnet.overlay.wire.cells import LAST_TICKET, Fault
from hearthnet.overlay.wire.shares import THRESHOLD

KEPT = MAX_ENTRIES
LINKED = 3
# Whoever can block the user's connections can bring in this many more. A third of the relays can be down
# while the ledger runs, and then one user in 530,000 has lost entries and standbys alike.
STANDBYS = 6
# So many operators' hosts must go unheard in a row before the entries are in doubt. One alone could have us
# call on its relay, or change our doors, when it liked.
UNHEARD_OPERATORS = 3
# An entry is passed over at this score, which is four refusals with no success between.
PASSED_OVER_SCORE = 3.25
# It is also passed over when its paths through so many doors have failed in a row. One host has five, and
# needs two hours to get two more.
FAILED_DOORS = 7
# An entry this much slower than the fastest would delay every query.
SLOW_SECONDS = 0.3
# New prompts carry a ticket, drawn this often, and an overloaded entry admits only the lowest. So all entries
# refuse the same prompts, and one that has refused need not be asked again until the next draw.
TICKET_SECONDS = 4.0
# A detour stays linked for this long after it was last needed.
DETOUR_SECONDS = 120.0


class Entries:
    def __init__(
        self,
        runtime: Runtime,
        ledger: Ledger,
        health: Health,
        secret: bytes,
        named: NamedEntries | None,
        handler: LinkHandler,
        in_use: Callable[[Link], bool],
        recent: Recent | None,
    ) -> None:
        """If any relays are `named`, no others are ever used.

        A host's client keeps no `recent` operators. It has no prompts of its own, so its entries bar no one.
        """
        self.relay_links = RelayLinks(runtime, None, handler)
        self.kept: list[bytes] = []
        """In the secret order, but for those that have been sent to the back."""
        self.barred: frozenset[bytes] = frozenset()
        """The operators who read nothing: those of the entries, and of any relay that has lately been one."""
        self.candidates: list[bytes] = []
        """Its own entries, and then the standbys."""
        self.on_standbys = False
        self.unheard: set[bytes] = set()
        """The operators whose hosts went unheard since any was heard."""
        self._runtime = runtime
        self._ledger = ledger
        self._health = health
        self._secret = secret
        self.named = named
        self._in_use = in_use
        self._recent = recent
        self.round_trips: dict[bytes, float] = {}
        self._ticket, self._ticket_ends = 0, -inf
        self.refusals: dict[bytes, Fault] = {}
        """The entries that have refused the current ticket."""
        self._failed_doors: dict[bytes, set[bytes]] = {}
        """For each entry, since it last carried a reply."""
        self._order: list[Node] = []
        """The first relays in the secret order, one for each operator."""
        self._relaying: frozenset[bytes] = frozenset()
        """The operators of all relays, when that order was made."""
        self._own: list[Node] = []
        self._carried: set[bytes] = set()
        """The recent carriers of this run."""
        self._entering: set[bytes] = set()
        """The operators of the entries, and of those that are due to be."""
        self._judged: dict[bytes, bool] = {}
        """What `leave_usable` has worked out since the last change."""
        self._sent_back = recent.silent() if recent else set()
        self._linking_all = False
        self._standbys: list[Node] = []
        self._detours: dict[bytes, float] = {}
        """Until when each is wanted."""
        self._reorder()
        ledger.watch(self._on_advance)

    def usable(self) -> list[tuple[Node, Link]]:
        """The linked entries, in order of preference."""
        return self._links_to(sorted(self.kept, key=self._passed_over))[:LINKED]

    @property
    def linked(self) -> bool:
        nodes, links = self._ledger.roster.nodes, self.relay_links.open
        return any(relay in links and relay in nodes for relay in self.kept)

    @property
    def operators(self) -> set[bytes]:
        """Those of its own entries, and of no standby."""
        return {relay.operator for relay in self._own}

    @property
    def width(self) -> int:
        """How many entries are in use at a time. The other relays are left to be middles and doors."""
        return min(LINKED, most_entries(len(self._relaying)))

    def hides_hosts(self) -> bool:
        """Whether middles keep every host from the entries. If not, no text may decide a prompt's host.

        They do once a host has two doors besides the entries, which takes five operators' relays. With fewer,
        an entry must stand in for a door that fails.
        """
        doors = min(self._ledger.roster.parameters.doors, len(self._relaying) - 1)
        return doors - self.width >= THRESHOLD

    @property
    def in_doubt(self) -> bool:
        return len(self.unheard) >= UNHEARD_OPERATORS

    @property
    def has_others(self) -> bool:
        """Whether there are candidates besides those that it usually links to."""
        return len(self.candidates) > min(LINKED, len(self._own))

    @property
    def trouble(self) -> str:
        """While no entry is linked: the cause, as a sentence for the user, if one is known."""
        if not self.named or self.linked or self.relay_links.trouble:
            return self.relay_links.trouble
        fault = "answers" if self.kept else "is on this node's roster"
        remedy = "" if self.named.addresses else " If they are listed by now, --join with a fresh join file."
        return f"None of the relays in the setting `entries` {fault}, and no other will be used.{remedy}"

    def may_need(self, operator: bytes) -> bool:
        """Whether only one entry is linked, and this operator's standby would be the first to replace it."""
        return any(each.operator == operator for each in self._standbys[:1]) and len(self.usable()) == 1

    def stands_by(self, operator: bytes) -> bool:
        return any(each.operator == operator for each in self._standbys)

    def spare_standbys(self) -> set[bytes]:
        """The operators of the first standbys, as many as held answers can do without."""
        spare: set[bytes] = set()
        for relay in self._standbys:
            if can_spare(self._ledger.roster, relay.operator, self.barred | spare):
                spare.add(relay.operator)
        return spare

    def detour(self, carriers: Set[bytes], may_enter: Callable[[Node], bool]) -> list[tuple[Node, Link]]:
        """One relay for a conversation that no entry in use may carry, once it is linked.

        Those of its own `carriers` come first. Like any entry's, its operator then reads nothing, so none is
        taken whom other conversations need.
        """
        for relay in self._ways_round(carriers, may_enter):
            self._detours[relay] = self._runtime.now() + DETOUR_SECONDS
            self.relink()
            if relay not in self.relay_links.failing:
                return self._links_to([relay])
        return []

    def has_detour(self, carriers: Set[bytes], may_enter: Callable[[Node], bool]) -> bool:
        """Whether `detour` has a relay that is not known to fail."""
        failing = {*self.relay_links.failing, *self._sent_back, *self.refusals}
        relays = self._ways_round(carriers, may_enter)
        return any(relay not in failing and not self._passed_over(relay) for relay in relays)

    def _ways_round(self, carriers: Set[bytes], may_enter: Callable[[Node], bool]) -> Iterator[bytes]:
        roster = self._ledger.roster
        old = sorted((relay for relay in self._permitted if relay.operator in carriers), key=self._rank)
        in_use = {entry.id for entry, _ in self.usable()}
        relays = (each for each in (*old, *self._own, *self._standbys) if each.id in roster.nodes)
        for relay in sorted(
            relays, key=lambda each: each.id in self._sent_back or self._passed_over(each.id)
        ):
            if relay.id not in in_use and may_enter(relay) and can_spare(roster, relay.operator, self.barred):
                yield relay.id

    def may_have_read(self, relay: Node) -> bool:
        """Whether its operator has lately read a prompt of ours, or is a standby's, and so usually does."""
        # Guard: test_without_its_register_a_gateway_lets_no_recent_reader_carry_an_unknown_turn
        if self._recent and relay.operator in self._recent.readers.operators():
            return True
        standby = relay.id not in (each.id for each in self._own)
        return standby and self.runs_host(relay.operator)

    def runs_host(self, operator: bytes) -> bool:
        return any(host.operator == operator for host in self._ledger.roster.hosts())

    def has_lately_carried(self, operator: bytes) -> bool:
        return self._recent is not None and operator in self._recent.carriers.operators()

    def keeps(self, relay: Node) -> bool:
        """Whether this relay's operator runs one of the entries."""
        return any(each.operator == relay.operator and each.id in self.kept for each in self._order)

    def carried(self, entry: Node) -> None:
        if self._recent:
            self._recent.carriers.note(entry.operator)
            self._carried.add(entry.operator)
            if entry.operator not in self.barred:  # It is a detour.
                self.barred |= {entry.operator}
                self._judged = {}

    def read(self, node: Node) -> None:
        """Any operator with a relay is noted, since the next start may name other entries."""
        if self._recent and node.operator in self._relaying:
            self._recent.readers.note(node.operator)

    def leave_usable(self, host: Node) -> bool:
        """Whether this host may read our prompts, and a voter of its jury may too."""
        if host.id not in self._judged:
            roster, barred = self._ledger.roster, self.barred
            self._judged[host.id] = host.operator not in barred and has_reader(roster, host, barred)
        return self._judged[host.id]

    def measured(self, entry: bytes, round_trip: float) -> None:
        """The round trip of a new link, which nobody beyond the entry can sway."""
        if entry not in self.kept:
            return
        known = self.round_trips | {entry: round_trip}
        known = {relay: seconds for relay, seconds in known.items() if relay in self.relay_links.open}
        limit = min(known.values()) + SLOW_SECONDS
        self.round_trips = {relay: seconds for relay, seconds in known.items() if seconds <= limit}
        for slow in known.keys() - self.round_trips.keys():
            self.failed(slow, MAX_SCORE)

    def ticket(self) -> int:
        now = self._runtime.now()
        if now >= self._ticket_ends:
            self._ticket = 1 + int(uniform(self._runtime) * LAST_TICKET)
            self._ticket_ends = now + TICKET_SECONDS * (0.5 + uniform(self._runtime))
            self.refusals.clear()
        return self._ticket

    def failed(self, entry: bytes, weight: float) -> None:
        self._health.report(entry, Outcome.FAILURE, weight)
        if self._passed_over(entry):
            self.relink()

    def path_failed(self, entry: bytes, door: bytes) -> None:
        """Nothing came through these two from a host that was heard another way."""
        doors = self._failed_doors.setdefault(entry, set())
        doors.add(door)
        if len(doors) >= FAILED_DOORS:
            doors.clear()
            self.failed(entry, MAX_SCORE)

    def path_worked(self, entry: bytes) -> None:
        self._failed_doors.pop(entry, None)
        self._health.report(entry, Outcome.SUCCESS)

    def link_all(self, wanted: bool) -> None:
        """While that is wanted, every candidate is linked. Only those `kept` ever carry a prompt."""
        self._linking_all = wanted
        self.relink()

    def candidate_links(self) -> list[tuple[Node, Link]]:
        return self._links_to(self.candidates)

    def prefer(self, carried: Set[bytes]) -> None:
        """All candidates were tested at once, and only these `carried` a reply."""
        self.on_standbys = carried.isdisjoint(relay.id for relay in self._own)
        self._sent_back = set(self.candidates) - carried
        if self._recent:
            self._recent.note_silent(self._sent_back)
        self._choose()

    def relink(self) -> None:
        """Want the first entries that work, the failing ones before them, and any that are still needed."""
        nodes, relay_links = self._ledger.roster.nodes, self.relay_links
        wanted: dict[bytes, str] = {}
        working = 0
        for relay in self.kept:
            if working < LINKED and relay in nodes:
                wanted[relay] = nodes[relay].address
                working += relay not in relay_links.failing and not self._passed_over(relay)
        self._detours = {
            relay: until for relay, until in self._detours.items() if until > self._runtime.now()
        }
        wanted |= {relay: nodes[relay].address for relay in self._detours if relay in nodes}
        if self._linking_all:
            wanted |= {relay: nodes[relay].address for relay in self.candidates if relay in nodes}
        # Guard: test_named_entries_that_expired_are_used_again_once_they_are_back
        if self.named and not working:
            wanted = self.named.addresses | wanted
        dialling = any(relay not in relay_links.open and relay not in relay_links.failing for relay in wanted)
        for relay, link in relay_links.open.items():
            if relay not in wanted and (dialling or self._in_use(link)):
                wanted[relay] = nodes[relay].address if relay in nodes else ""
        relay_links.want(wanted)

    def _links_to(self, relays: Iterable[bytes]) -> list[tuple[Node, Link]]:
        nodes, links = self._ledger.roster.nodes, self.relay_links.open
        return [(nodes[relay], links[relay]) for relay in relays if relay in links and relay in nodes]

    def _passed_over(self, relay: bytes) -> bool:
        return self._health.score(relay) >= PASSED_OVER_SCORE

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        if changes != ():
            self._judged = {}
            if len(self._relaying) < KEPT + STANDBYS:  # Only among a few does one operator's bar matter.
                self._bar()
        if changes is None or any(map(self._reorders, changes)):
            self._reorder()
        elif any(isinstance(change, EpochSet) for change in changes):
            self._choose()
        elif self._detours or len(self.relay_links.open) > LINKED:
            self.relink()

    def _reorders(self, change: Change) -> bool:
        # A short order may lack relays that count towards how many entries are kept.
        few = len(self._order) < KEPT + STANDBYS
        if isinstance(change, Departed):
            return few or any(relay.id not in self._ledger.roster.nodes for relay in self._order)
        if isinstance(change, Listed) and change.node.role is Role.RELAY:
            new = change.node.operator not in self._relaying
            return few or new or self._rank(change.node) <= self._rank(self._order[-1])
        return False

    def _rank(self, relay: Node) -> bytes:
        return rank(self._secret, relay.id)

    def _reorder(self) -> None:
        self._relaying = frozenset(relay.operator for relay in self._ledger.roster.relays())
        self._order = one_each(sorted(self._permitted, key=self._rank))[: KEPT + STANDBYS]
        self._choose()

    @property
    def _permitted(self) -> Sequence[Node]:
        relays = self._ledger.roster.relays()
        # Guard: test_a_gateway_with_named_entries_contacts_no_other_relay
        if self.named:
            return self.named.among(relays)
        return relays

    def _choose(self) -> None:
        most = most_entries(len(self._relaying)) if self._recent else KEPT
        due = self._affordable(self._order[:most], ())
        # One whose operator has lately read is barred from now on, and is a standby until its hour is over.
        readers = self._recent.readers.operators() if self._recent else set()
        carriers = self._recent.carriers.operators() if self._recent else set()
        # Guard: test_a_reader_becomes_no_entry_beside_one_that_works_until_its_hour_is_over
        # Without it: unread = self._order[:most]
        unread = [relay for relay in self._order[:most] if relay.operator not in readers]
        # Guard: test_a_reader_that_gives_up_a_host_does_not_take_the_place_of_the_only_entry
        # Without it: former = []
        former = [relay for relay in unread if relay.operator in carriers]
        kept = self._own = own = [relay for relay in due if relay in unread] or former or due
        standbys = [relay for relay in self._order if relay not in own][: None if self.named else len(due)]
        self.candidates = [relay.id for relay in (*own, *standbys)]
        self._standbys = standbys
        self.on_standbys &= bool(standbys)
        if self.on_standbys:
            kept = [*own, *self._affordable(self._working_first(standbys), due)]
        kept = self._working_first(kept)[:KEPT]
        self.kept = [relay.id for relay in kept]
        self._entering = {relay.operator for relay in (*due, *kept)}
        self._bar()
        self.relink()

    def _bar(self) -> None:
        """Recent carriers stay barred, but for those of an earlier run whom new prompts' held answers need.

        One of this run could make itself needed, by adding hosts, and then read the user's next prompt.
        """
        self._judged = {}
        if not self._recent:
            return
        roster, carriers = self._ledger.roster, self._recent.carriers.operators()
        self._carried &= carriers
        # Guard: test_an_entry_that_is_left_out_reads_nothing_for_an_hour
        # Without it: barred = self._entering | set(unreachable(self._relaying))
        barred = self._entering | self._carried | set(unreachable(self._relaying))
        for operator in sorted(carriers - barred):
            if not is_needed(roster, operator, barred):
                barred.add(operator)
        self.barred = frozenset(barred)

    def _affordable(self, relays: list[Node], besides: Iterable[Node]) -> list[Node]:
        if not self._recent:
            return relays
        return affordable(self._ledger.roster, relays, {relay.operator for relay in besides})

    def _working_first(self, relays: list[Node]) -> list[Node]:
        return sorted(relays, key=lambda relay: relay.id in self._sent_back)
