"""A door's watch over its hosts: it calls those that it has lost, and tells the rest if they are called.

A host with few doors is watched by all other relays too, which call it if they have lost all of those. For
any other juror, only the epoch's sentinels do that.
"""

from collections.abc import Callable, Mapping, Sequence

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.consensus.offers import OFFER_SECONDS
from hearthnet.ledger.consensus.pulse import MAX_SKEW_MS
from hearthnet.ledger.consensus.witnesses import WAIT_FOR_ALL_SECONDS
from hearthnet.ledger.records import Node, quorum_of
from hearthnet.ledger.roster import Called, Change, Listed, Rehoused, judging
from hearthnet.ledger.state.calls import CREDIBLE_DOORS, may_call, sentinels, sentinels_calls
from hearthnet.ledger.state.transactions import MAX_CALLED, Call, encode_transaction
from hearthnet.ledger.view import Ledger
from hearthnet.net.relay_links import LONGEST_REDIAL_SECONDS
from hearthnet.net.runtime import Link, Runtime
from hearthnet.net.wire import CALLED

LOOK_SECONDS = 1.0
# How long a host may take to learn of a new door.
ARRIVAL_SECONDS = 12.0
# A live host that loses its link dials again within a second.
REDIAL_SECONDS = 1.5
# How long it may take to dial a door that has restarted.
RETURN_SECONDS = LONGEST_REDIAL_SECONDS + 0.4

# After a power cut, the doors' calls are in the first block, which waits this long for a missing host.
assert RETURN_SECONDS + OFFER_SECONDS < WAIT_FOR_ALL_SECONDS


class Reporter:
    def __init__(
        self,
        runtime: Runtime,
        ledger: Ledger,
        key: SigningKey,
        links: Mapping[bytes, Sequence[Link]],
        dialling: Callable[[], float],
    ) -> None:
        """`links` holds each node's open links. `dialling` is the seconds that relays take to link up."""
        self._dialling = dialling
        self._runtime = runtime
        self._ledger = ledger
        self._key = key
        self._links = links
        self._hosts: dict[int, float] = {}
        """The hosts that it watches, and from when each is missed unless it has a link."""
        self._others: set[int] = set()
        """Those of them whose door this is not."""
        self._called: set[int] = set()
        """Those that have been called since the last block."""
        self._started = runtime.now()
        self._on_advance(None)
        ledger.watch(self._on_advance)
        runtime.call_later(RETURN_SECONDS % LOOK_SECONDS, self._look)

    def _watched(self, number: int) -> Node | None:
        roster = self._ledger.roster
        host, ours = roster.numbered.get(number), roster.nodes.get(self._key.id)
        return host if host and ours and may_call(roster, ours, host) else None

    def _ways_to(self, host: Node, turn: int | None = None) -> list[Link]:
        """Its link to the host, or else those to the host's doors. With a `turn`, only by that door."""
        doors = [door.id for door in self._ledger.roster.doors(host)]
        chosen = doors if turn is None else [doors[turn % len(doors)]]
        peers = [host.id] * (self._key.id in chosen) if self._key.id in doors else chosen
        return [links[-1] for links in map(self._links.get, peers) if links]

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        self._called.clear()
        numbers = list(self._ledger.roster.numbered) if changes is None else []
        for change in changes or ():
            match change:
                case Listed(Node(number=number)) | Rehoused(number) | Called(number):
                    numbers.append(number)
        for host in filter(None, map(self._watched, numbers)):
            is_door = self._ledger.roster.nodes[self._key.id].number in host.doors
            if host.number not in self._hosts or (is_door and host.number in self._others):
                self._hosts[host.number] = self._due(host, is_new=changes is not None)
            (self._others.discard if is_door else self._others.add)(host.number)
            self._tell(host)
        if changes is None:
            self._runtime.call_later(0, self._call_missed)

    def _due(self, host: Node, is_new: bool) -> float:
        """A door that restarts may have been about to call. It waits only if the others can do without it."""
        if is_new:
            return self._runtime.now() + ARRIVAL_SECONDS
        return self._started + RETURN_SECONDS * (len(host.doors) > CREDIBLE_DOORS)

    def _look(self) -> None:
        self._runtime.call_later(LOOK_SECONDS, self._look)
        now, turn = self._runtime.now(), int(self._runtime.wall() / LOOK_SECONDS)
        for number in list(self._hosts):
            if (host := self._watched(number)) is None:
                del self._hosts[number]
                self._others.discard(number)
            elif self._ways_to(host):
                self._hosts[number] = now + REDIAL_SECONDS
                self._tell(host)
                # A host that is paused or cut off closes no link, so its doors take turns to ask after it.
                for link in self._ways_to(host, turn):
                    link.expect()
            elif not host.sealing_key:
                self._hosts[number] = now + ARRIVAL_SECONDS
        self._call_missed()
        if self._key.id in sentinels(self._ledger.roster.epoch):
            self._stand_guard()

    def _stand_guard(self) -> None:
        """Ask after every relay. Call a juror that has no door left, and second the call of its last one."""
        roster, down = self._ledger.roster, set()
        fewest = roster.parameters.doors - 1
        if len(roster.relay_numbers) - fewest < quorum_of(len(roster.epoch.committee)):
            return  # The loss of so many halts the ledger.
        for relay in roster.relays():
            if links := self._links.get(relay.id):
                links[-1].expect()
            elif relay.id != self._key.id:
                down.add(relay.number)
        linked = self._runtime.now() >= self._started + RETURN_SECONDS + self._dialling()
        if linked and len(down) >= fewest and self._ledger.leased():
            stranded = (it for it in roster.hosts() if it.doors and len({*it.doors} - down) <= it.called)
            lost = [host.number for host in stranded if judging(host)][: sentinels_calls(roster)]
            self._call([number for number in lost if number not in self._called])

    def _call_missed(self) -> None:
        """A door that has restarted has no lease yet. After a longer halt, the ledger calls hosts itself."""
        ledger, now = self._ledger, self._runtime.now()
        due = (self._watched(number) for number, missed_from in self._hosts.items() if missed_from <= now)
        missed = (host for host in due if host and host.sealing_key and not self._ways_to(host))
        lost = [host.number for host in missed if host.number not in self._called]
        age = self._runtime.wall() - (ledger.time + MAX_SKEW_MS) / 1000
        if lost and (ledger.leased() or age < ledger.roster.parameters.lease_seconds):
            self._call(lost)

    def _tell(self, host: Node) -> None:
        """An idle host reads the ledger too seldom to answer in time."""
        if host.called and (links := self._links.get(host.id)):
            links[-1].send(bytes([CALLED]))

    def _call(self, hosts: Sequence[int]) -> None:
        ledger = self._ledger
        self._called.update(hosts)
        for start in range(0, len(hosts), MAX_CALLED):
            call = Call(ledger.time, tuple(hosts[start : start + MAX_CALLED]))
            ledger.submit(encode_transaction(ledger.roster.network, self._key, call))
