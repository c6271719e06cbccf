"""As blocks and epochs go by, relays gain only what their disks keep, and entries in caches of known size."""

import asyncio
import gc
import socket
import sys
import tracemalloc
from unittest.mock import patch

import pytest

from hearthnet.lab.ledgersim.cheap import CHEAP
from hearthnet.lab.network import Network
from hearthnet.ledger import jury
from hearthnet.ledger.follow.committee import BLS
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state import transactions
from hearthnet.net.pipe import Pipe
from hearthnet.node import system

CACHES = (transactions._verify, jury._first_places)
RELAYS, BLOCKS = 4, 200


def traced():
    # A `match` leaves a new "__match_args__" string in this cache, at a place that its address picks.
    sys._clear_type_cache()
    gc.collect()
    return tracemalloc.get_traced_memory()[0]


def measure(network):
    """The bytes that are neither on a disk nor in those caches, and what the caches would take when full."""
    full = 0
    for cache in CACHES:
        before, info = traced(), cache.cache_info()
        cache.cache_clear()
        if info.currsize:  # An empty cache frees nothing, and other threads' bytes must not be scaled up.
            full += (before - traced()) * info.maxsize // info.currsize
    tables = [table for each in network.machines.values() for table in (each.store.items, each.store.synced)]
    stored = {id(part): sys.getsizeof(part) for table in tables for part in (table, *table, *table.values())}
    size = sum(stored.values())
    del stored
    return traced() - size, full


def test_relays_gain_nothing_by_the_block_or_the_epoch():
    parameters = Parameters(epoch_seconds=20, snapshot_blocks=10)
    with patch.dict(vars(BLS), vars(CHEAP)):
        for cache in CACHES:
            cache.cache_clear()
        gc.collect()  # Or tuples that earlier tests freed are reused untraced, and their successors count.
        tracemalloc.start()
        try:
            network = Network(1, RELAYS, hosts=5, gateways=0, parameters=parameters).start()
            network.world.run(300)
            before, _ = measure(network)
            network.world.run(BLOCKS * parameters.block_seconds)
            after, caches = measure(network)
        finally:
            tracemalloc.stop()
    assert after - before < 16 * RELAYS * BLOCKS  # A relay that kept one number a block would gain 36 bytes.
    assert caches < 8 << 20


@pytest.mark.real
def test_a_short_call_from_the_ledger_process_takes_no_long_buffer():
    """Such buffers are freed, but leave holes in the C heap that `tracemalloc` doesn't count."""

    async def run():
        sender, receiver = [
            Pipe(*await asyncio.open_unix_connection(sock=end)) for end in socket.socketpair()
        ]
        sender.put("pong", b"status")
        sender.writer.close()
        tracemalloc.start()
        try:
            return [call async for call in receiver.calls()], tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()
            receiver.writer.close()

    calls, most = system.run(run())
    assert calls == [["pong", b"status"]] and most < 4096
