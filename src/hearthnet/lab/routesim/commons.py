"""The simulator's doors and bulletin, with the real rules of each, and the colluders' misuse of them."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import partial
from random import Random
from statistics import fmean
from typing import Protocol

from hearthnet.lab.peak import COLLUDING
from hearthnet.lab.scripted import ScriptedLedger
from hearthnet.lab.world import Machine
from hearthnet.ledger.bulletin import Allowance, Listing, Wish
from hearthnet.ledger.records import Node
from hearthnet.ledger.state.slots import grant
from hearthnet.overlay.client.exchange import PATHS
from hearthnet.overlay.wire.cells import Crowding
from hearthnet.relay.core import HOUSEKEEPING_SECONDS
from hearthnet.relay.crowding import Crowds
from hearthnet.routing.hosts import Hosts
from hearthnet.routing.prompt import Prompt
from hearthnet.routing.slots import Slots, find

# From a host's request for a slot to the gateways, by way of the ledger.
LEDGER_SECONDS = 4.0
JUNK_SHARES = 10
# Junk that reaches more of a door's hosts than this share raises its limits.
SWAMPED_SHARE = 0.23
# Colluders weigh adding up to this many slots to a part.
FURTHER_SLOTS = 4


class HostView(Protocol):
    """What doors and the bulletin know of a simulated host."""

    node: Node
    colludes: bool
    cheat: frozenset[str]
    alive: bool


class NetworkView(Protocol):
    """What they know of its network."""

    model: str
    runtime: Machine
    random: Random
    cheat: frozenset[str]
    table: Hosts
    counts: Counter[str]

    @property
    def ledger(self) -> ScriptedLedger: ...

    @property
    def hosts(self) -> Sequence[HostView]: ...


class Doors:
    def __init__(self, network: NetworkView, count: int) -> None:
        self._network = network
        self.crowds = [Crowds(network.runtime.now) for _ in range(count)]
        self._colluders = range(round(COLLUDING * count) if "doors" in network.cheat else 0)
        network.runtime.call_later(HOUSEKEEPING_SECONDS, self._review)

    def refusals(self, host: HostView, tolerates: Crowding, shares: int) -> list[Crowding]:
        """What those of a request's doors say that turn it away. After one refusal, a third is asked."""
        said: list[Crowding] = []
        for asked, door in enumerate(self._network.random.sample(host.node.doors, PATHS)):
            if asked >= shares and len(said) != 1:
                break
            if door not in self._colluders:
                said += filter(None, [self.crowds[door].admit(host.node, tolerates)])
            elif tolerates < Crowding.SWAMPED and not host.colludes:
                said.append(Crowding.SWAMPED)
        return said

    def _review(self) -> None:
        network = self._network
        network.runtime.call_later(HOUSEKEEPING_SECONDS, self._review)
        guests: list[list[HostView]] = [[] for _ in self.crowds]
        for host in network.hosts:
            for door in host.node.doors if host.alive else ():
                guests[door].append(host)
        for crowds, hosts in zip(self.crowds, guests, strict=True):
            honest = [host for host in hosts if not host.colludes and "junk" in network.cheat]
            for host in honest[: int(SWAMPED_SHARE * len(hosts))]:
                for _ in range(JUNK_SHARES):
                    crowds.admit(host.node, Crowding.BUSY)
            crowds.review(host.node for host in hosts)


class Bulletin:
    def __init__(self, network: NetworkView) -> None:
        self._network = network
        self._allowances: defaultdict[HostView, Allowance] = defaultdict(Allowance)
        self._tokens: Counter[bytes] = Counter()
        self._demand: Counter[bytes] = Counter()
        if network.cheat & {"widen", "scatter"}:
            network.runtime.call_later(LEDGER_SECONDS, self._misuse)

    def note(self, prompt: Prompt) -> None:
        """Colluders are taken to know every listed text's length and demand."""
        for listing, end in find(self._network.ledger, self._network.model, prompt.families).matches[:1]:
            self._tokens[listing.tag] = end.tokens
            self._demand[listing.tag] += 1

    def ask(self, host: HostView, wish: Wish) -> None:
        if host.alive and "hoard" not in host.cheat:
            self._network.runtime.call_later(LEDGER_SECONDS, partial(self._commit, host, wish))

    def _commit(self, host: HostView, wish: Wish) -> bool:
        ledger = self._network.ledger
        if granted := grant(ledger.roster, host.node, self._allowances[host], wish, ledger.time):
            change, self._allowances[host] = granted
            self._network.counts["wishes_granted"] += 1
            ledger.advance([change])
        return bool(granted)

    def _misuse(self) -> None:
        network = self._network
        network.runtime.call_later(5 * LEDGER_SECONDS, self._misuse)
        colluders = [host for host in network.hosts if host.colludes]
        offers = map(self._offer, network.ledger.roster.bulletin.values())
        for gain, wish in sorted(offers, key=lambda offer: -offer[0]):
            if gain <= 0 or not any(self._commit(host, wish) for host in colluders):
                return

    def _offer(self, listing: Listing) -> tuple[float, Wish]:
        """The most that one added slot gains, and what to ask for that."""
        network, demand = self._network, self._demand[listing.tag]
        slots = Slots(network.table.pool(network.model), listing, network.ledger.time)
        width, wish = slots.width, partial(Wish, listing.tag, listing.text)
        if slots.everywhere:
            return 0.0, wish(0)
        if "scatter" in network.cheat:
            return demand * self._tokens[listing.tag] / width**3, wish(FURTHER_SLOTS)
        ours = [network.hosts[slots.slot(slot).number].colludes for slot in range(width + FURTHER_SLOTS)]
        gain, more = max(
            (demand * (fmean(ours[: width + more]) - fmean(ours[:width])) / more, more)
            for more in range(1, FURTHER_SLOTS + 1)
        )
        return gain, wish(more)
