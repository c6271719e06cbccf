"""What gateways and hosts share when a process holds many, so that a large network fits on few machines."""

import asyncio
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from functools import lru_cache, partial

from hearthnet.gateway.core import Gateway
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.committee import BLS
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.records import Genesis, Node
from hearthnet.ledger.roster import Change, Listed, Rekeyed
from hearthnet.ledger.view import Ledger
from hearthnet.net.runtime import Link, PeerError, Runtime
from hearthnet.net.store import Batch, MemoryStore, Store
from hearthnet.net.stretches import Stretches

# Sharing sways what nodes cost, so networks that fit anyway do without it.
LARGE_ROSTER = 10_000
# Nothing joins a queue that has stood for this long. Late replies bring requests that would keep it full.
LONGEST_QUEUE_SECONDS = 2.5

_newest: dict[int, Node] = {}
_followers: dict[bytes, Follower] = {}


class LightStore(MemoryStore):
    """It forgets the saved roster, which only a restart reads and which would double the node's memory."""

    def write(self, batch: Batch, durable: Callable[[], object] | None = None) -> None:
        super().write({key: value for key, value in batch.items() if key != disk.CHECKPOINT}, durable)


def hosts_follower(runtime: Runtime, genesis: Genesis, store: Store) -> Follower:
    """In a large network, the hosts of one process have one follower, which uses all of their links.

    Applying every join costs a host a hundredth of a core, and a test machine has a hundred hosts a core.
    """
    if not isinstance(store, LightStore) or len(genesis.founders) < LARGE_ROSTER:
        return Follower(runtime, genesis, store)
    if (network := genesis.network()) not in _followers:
        _followers[network] = Follower(runtime, genesis, store)
    return _followers[network]


def share_records(ledger: Ledger, least: int = LARGE_ROSTER) -> None:
    """Once the node has made a roster's immutable record, swap it for an equal one that the process holds."""
    roster = ledger.roster

    def swap(changes: Sequence[Change] | None) -> None:
        for number in list(roster.numbered) if changes is None else _changed(changes):
            if own := roster.numbered.get(number):
                if (known := _newest.get(number)) and known == own:
                    roster.nodes[own.id] = roster.numbered[number] = known
                else:
                    _newest[number] = own

    if len(roster.nodes) >= least:
        ledger.watch(swap)


def share_checks() -> None:
    """The process's followers check each certificate once between them, and not all in the same second."""
    remembered = lru_cache(BLS.verify)
    Follower.scheme = replace(BLS, verify=lambda keys, *signed: remembered(tuple(keys), *signed))


class Turns:
    """A hundred idle gateways get a block at once. On machines of their own they would hold up no query."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._stretches = Stretches(loop, time.monotonic)
        self._empty_at = 0.0

    def add(self, gateway: Gateway) -> None:
        hear = gateway.ledger.on_message

        def step(link: Link, message: bytes) -> bool:
            try:
                hear(link, message)
            except PeerError:
                link.close()
            return False

        def on_message(link: Link, message: bytes) -> None:
            if not self._stretches.waiting:
                self._empty_at = time.monotonic()
            if gateway.unfinished or time.monotonic() > self._empty_at + LONGEST_QUEUE_SECONDS:
                hear(link, message)
            else:
                self._stretches.add(partial(step, link, message))

        gateway.ledger.on_message = on_message  # type: ignore[method-assign]


def _changed(changes: Sequence[Change]) -> Iterable[int]:
    for change in changes:
        if isinstance(change, Rekeyed):
            yield change.number
        elif isinstance(change, Listed):
            yield change.node.number
