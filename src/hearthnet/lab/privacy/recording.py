"""All that each node of a simulated network receives, sends, decrypts, stores and dials.

The recording also follows every share from gateway to host, by the bytes alone. That gives the checks the
truth about which views belong to one query, without trusting the gateway's own account.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import combinations
from typing import NamedTuple

from hearthnet.crypto.sealing import SealingKeys
from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.network import Network
from hearthnet.lab.world import Machine
from hearthnet.net.runtime import Link, LinkHandler, PeerError
from hearthnet.net.store import Batch
from hearthnet.net.wire import PATHS, Codec
from hearthnet.overlay.wire import cells, shares
from hearthnet.overlay.wire.onion import Onion, Passage, Share

_PASSAGE: Codec[Passage] = Codec(Passage)
_ONION: Codec[Onion] = Codec(Onion)
_SHARE: Codec[Share] = Codec(Share)


class Message(NamedTuple):
    time: float
    """When it arrived."""
    sender: str
    receiver: str
    data: bytes


Hop = list[Message]
"""The cells of one circuit, both ways. The first opens it."""


@dataclass
class Path:
    to_entry: Hop
    to_middle: Hop
    to_door: Hop
    """Empty if the middle is the door."""
    to_host: Hop
    passage: Passage
    onion: Onion
    share: Share

    @property
    def entry(self) -> str:
        return self.to_entry[0].receiver

    @property
    def middle(self) -> str:
        return self.to_middle[0].receiver

    @property
    def door(self) -> str:
        return self.to_host[0].sender


@dataclass
class Delivery:
    """A request that a host could rebuild. Nodes are named by their IP addresses."""

    gateway: str
    host: str
    paths: list[Path]
    payload: bytes


class Recording:
    """Starts the network. Read the derived properties only once the run is over."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self.messages: list[Message] = []
        self.stored: dict[str, list[bytes]] = defaultdict(list)
        self.opened: dict[str, dict[bytes, bytes]] = defaultdict(dict)
        """Each sealed box that a node opened, and what it found."""
        self.dialled: dict[str, set[str]] = defaultdict(set)
        network.world.tap = self._tap
        self.gateways: list[str] = []
        self.relays: list[str] = []
        self.hosts: list[str] = []
        for machine in network.machines.values():
            self.watch_machine(machine)
        network.start()
        for node_id in network.machines:
            self.watch_node(node_id)

    def watch_node(self, node_id: bytes) -> None:
        """Call this for each node that starts later too, or starts again."""
        network, ip = self.network, self.ip(node_id)
        node = network.relays.get(node_id) or network.hosts.get(node_id)
        role = self.gateways if not node else self.relays if node_id in network.relays else self.hosts
        if ip not in role:
            role.append(ip)
        if node:
            self._watch_keys(ip, node.keys)

    def ip(self, node_id: bytes) -> str:
        return self.network.machines[node_id].ip

    @cached_property
    def views(self) -> dict[str, list[bytes]]:
        """Every byte string that each node has held, or could rebuild from the shares that it has held."""
        views = {
            machine.ip: [*self.stored[machine.ip], *self.opened[machine.ip].values()]
            for machine in self.network.machines.values()
        }
        for message in self.messages:
            views[message.sender].append(message.data)
            views[message.receiver].append(message.data)
        for ip, boxes in self.opened.items():
            by_tag = defaultdict(list)
            for share in filter(None, map(_as_share, boxes.values())):
                by_tag[share.tag].append(share)
            views[ip] += filter(None, map(_rebuilt, by_tag.values()))
        return views

    @cached_property
    def hops(self) -> list[Hop]:
        circuits: dict[tuple[bytes, frozenset[str]], Hop] = defaultdict(list)
        for message in self.messages:
            if message.data[0] == PATHS:
                name = cells.split(message.data)[1]
                circuits[name, frozenset((message.sender, message.receiver))].append(message)
        return list(circuits.values())

    @cached_property
    def deliveries(self) -> list[Delivery]:
        calls: dict[tuple[str, str, bytes], list[Path]] = defaultdict(list)
        for path in self._paths():
            calls[path.to_entry[0].sender, path.to_host[0].receiver, path.share.tag].append(path)
        return [
            Delivery(gateway, host, paths, payload)
            for (gateway, host, _), paths in calls.items()
            if (payload := _rebuilt([path.share for path in paths]))
        ]

    def _paths(self) -> Iterator[Path]:
        by_opening = {hop[0].data[cells.HEAD_BYTES :]: hop for hop in self.hops}
        for first in self.hops:
            kind, _, body = cells.split(first[0].data)
            onion = body[cells.ONION_AT :]
            ours = kind == cells.OPEN and first[0].sender in self.gateways
            if not ours or onion not in by_opening:
                continue
            second = by_opening[onion]
            if not (outer := self.opened[second[0].receiver].get(onion)):
                continue
            passage = _PASSAGE.decode(outer)
            if peeled := self.opened[self.ip(passage.door)].get(passage.onion):
                sealed = (layer := _ONION.decode(peeled)).sealed
                last = by_opening.get(sealed)
                if last and (share := _as_share(self.opened[last[0].receiver].get(sealed, b""))):
                    yield Path(first, second, by_opening.get(passage.onion, []), last, passage, layer, share)

    def _tap(self, machine: Machine, link: Link, data: bytes) -> None:
        self.messages.append(Message(machine.world.time, link.address, machine.ip, data))

    def watch_machine(self, machine: Machine) -> None:
        write, dial = machine.store.write, machine.dial

        def recorded_write(batch: Batch, durable: Callable[[], object] | None = None) -> None:
            self.stored[machine.ip] += [key + (value or b"") for key, value in batch.items()]
            write(batch, durable)

        def recorded_dial(address: str, relay: bytes, key: SigningKey | None, handler: LinkHandler) -> Link:
            self.dialled[machine.ip].add(address.rpartition(":")[0])
            return dial(address, relay, key, handler)

        vars(machine.store)["write"], vars(machine)["dial"] = recorded_write, recorded_dial

    def _watch_keys(self, ip: str, keys: SealingKeys) -> None:
        open_box = keys.open

        def recorded_open(purpose: bytes, box: bytes) -> bytes:
            plaintext = self.opened[ip][box] = open_box(purpose, box)
            return plaintext

        vars(keys)["open"] = recorded_open


def _as_share(plaintext: bytes) -> Share | None:
    try:
        return _SHARE.decode(plaintext)
    except PeerError:
        return None


def _rebuilt(held: list[Share]) -> bytes | None:
    for first, second in combinations([share for share in held if share.data], 2):
        if first.index != second.index:
            return shares.rebuild({first.index: first.data, second.index: second.data})
    return None
