"""The serving hosts of each model, kept so that choosing one costs the same in a network of any size.

Hosts stand on a ring, and weighted rendezvous hashing ranks them. Every gateway with the same roster ranks
them alike.
"""

from bisect import bisect_left, insort
from collections.abc import Iterator, Sequence
from math import log

from hearthnet.ledger.records import Node
from hearthnet.ledger.ring import Ring, discard, place, windows
from hearthnet.ledger.roster import Change, Departed, Judged, Listed, Rehoused, Rekeyed, offering
from hearthnet.ledger.view import Ledger

# The fast hosts are this share of all, and any others that claim this multiple of the median. So a boast of
# speed buys a place among them, and nothing more.
FAST_SHARE = 0.15
MAX_SPEED_RATIO = 2.5
# The uninvited hosts' share of first choices.
UNINVITED_SHARE = 0.1
# Members are taken to have room for this multiple of their natural share, and the rest is overflow.
MAX_MEMBER_BOOST = 3.0


class Pool:
    """The serving hosts of one model. Their keys and doors may be old: the roster has the current ones."""

    def __init__(self, hosts: Sequence[Node] = ()) -> None:
        self._ring = sorted(hosts, key=place)
        self._members = [host for host in self._ring if host.member]
        self._speeds = {kind: sorted(h.speed for h in hosts if h.member is kind) for kind in (True, False)}
        """The claims of members, and of the uninvited."""

    def __len__(self) -> int:
        return len(self._ring)

    def add(self, host: Node) -> None:
        insort(self._ring, host, key=place)
        if host.member:
            insort(self._members, host, key=place)
        insort(self._speeds[host.member], host.speed)

    def remove(self, host: Node) -> None:
        for ring in self._ring, self._members:
            discard(ring, host)
        speeds = self._speeds[host.member]
        del speeds[bisect_left(speeds, host.speed)]

    @property
    def members(self) -> Ring:
        return self._members

    @property
    def median_speed(self) -> int:
        """Prefill tokens a second. A minority of members that lies can't move it beyond the honest claims."""
        return self._speed(0.5)

    @property
    def fast_speed(self) -> int:
        return min(self._speed(1 - FAST_SHARE), round(MAX_SPEED_RATIO * self.median_speed))

    def speed(self, host: Node) -> int:
        """As much of its claim as is believed. Identities are free, so an uninvited host is never fast."""
        return max(1, min(host.speed, self.fast_speed if host.member else self.median_speed))

    def ranked(self, key: bytes) -> Iterator[Node]:
        """The hosts in the order that these 16 bytes give them."""
        uninvited, median, fast = self._uninvited_weight(), self.median_speed, self.fast_speed

        def weight(host: Node) -> float:
            # A fast host is chosen as a spare too, and its cache is no larger. So a boast of speed loses
            # first choices for the spares' places that it wins.
            return median / max(median, min(host.speed, fast)) if host.member else uninvited

        for window in windows(self._ring, key):
            window.sort(key=lambda drawn: -log(drawn[0] or 0.5) / weight(drawn[1]))
            yield from (host for _, host in window)

    def _speed(self, share: float) -> int:
        # Identities are free, so the uninvited could set any quantile that counted them.
        speeds = self._speeds[True] or self._speeds[False]
        return max(1, speeds[int(share * len(speeds))]) if speeds else 1

    def _uninvited_weight(self) -> float:
        members, others = len(self._speeds[True]), len(self._speeds[False])
        if not members or not others:
            return 1.0
        share = max(UNINVITED_SHARE, 1 - MAX_MEMBER_BOOST * members / len(self))
        return min(1.0, share / (1 - share) * members / others)


class Hosts:
    """A pool for each model, kept in step with the roster. Nothing is built until a pool is asked for."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._listed: dict[int, Node] | None = None
        self._pools: dict[str, Pool] = {}
        ledger.watch(self._on_advance)

    def pool(self, model: str) -> Pool:
        if self._listed is None:
            self._build()
        return self._pools.get(model) or Pool()

    def _build(self) -> None:
        self._listed = {node.number: node for node in self._ledger.roster.nodes.values() if offering(node)}
        by_model: dict[str, list[Node]] = {}
        for host in self._listed.values():
            by_model.setdefault(host.model, []).append(host)
        self._pools = {model: Pool(hosts) for model, hosts in by_model.items()}

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        if changes is None or self._listed is None:
            self._listed, self._pools = None, {}
            return
        for change in changes:
            match change:
                case Rehoused():
                    pass
                case Rekeyed() if change.sealing_key and change.number in self._listed:
                    pass
                case Listed(node):
                    self._refresh(self._listed, node.number)
                case Rekeyed(number) | Departed(number):
                    self._refresh(self._listed, number)
                case Judged(verdict) if host := self._ledger.roster.nodes.get(verdict.host):
                    self._refresh(self._listed, host.number)

    def _refresh(self, listed: dict[int, Node], number: int) -> None:
        if old := listed.pop(number, None):
            self._pools[old.model].remove(old)
        host = self._ledger.roster.numbered.get(number)
        if host and offering(host):
            listed[number] = host
            self._pools.setdefault(host.model, Pool()).add(host)
