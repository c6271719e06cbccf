"""Whole gateways inside a load's process. Each has its own key, runtime, links, follower and roster."""

import asyncio
import os
import time
from collections.abc import Callable

from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.core import Gateway
from hearthnet.lab.delays import DelayedRuntime
from hearthnet.lab.sharing import LightStore, Turns, share_records
from hearthnet.lab.usage import (
    SWEEPS_PER_THOROUGH,
    Meter,
    Sending,
    SendingMeter,
    Usage,
    process_share,
    until_next_sweep,
)
from hearthnet.ledger.records import Genesis
from hearthnet.models.standin import STANDIN
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node.errors import SetupError

READY_SECONDS = 600.0
# Those that start at once read this many roster entries in all, which takes about a second. More would
# keep each other waiting until their links timed out.
START_ENTRIES = 150_000
MAX_STARTING = 40
# A gateway that is not ready by then makes room for the next. If it never is, its queries are refused.
START_SECONDS = 30.0
_POLL_SECONDS = 0.1
_SENDING_SECONDS = 2.0


class Embedded:
    def __init__(self) -> None:
        self.gateways: list[Gateway] = []
        self.usage: list[Usage] = []
        self.sending: list[Sending] = []
        self._sockets: list[SocketRuntime] = []

    async def start(self, genesis: Genesis, number: int, link_delay: bool) -> None:
        starting: dict[Gateway, float] = {}
        together = min(MAX_STARTING, 1 + START_ENTRIES // len(genesis.founders))
        give_up, served = time.monotonic() + READY_SECONDS, False
        while starting or len(self.gateways) < number:
            now = time.monotonic()
            while len(starting) < together and len(self.gateways) < number:
                starting[self._add(genesis, link_delay)] = now
                # Those that start at one point of a block would check their heads together ever after.
                await asyncio.sleep(genesis.parameters.block_seconds / together)
            await asyncio.sleep(_POLL_SECONDS)
            for gateway, since in list(starting.items()):
                if gateway.ready or (served and now > since + START_SECONDS):
                    served = True
                    del starting[gateway]
                    # A gateway builds this once in its life. Built now, it is out of the collector's sight.
                    gateway.router.hosts.pool(STANDIN.name)
            if not served and now > give_up:
                raise SetupError("no embedded gateway became ready; check that the network serves")
        turns = Turns(asyncio.get_running_loop())
        for gateway in self.gateways:
            turns.add(gateway)

    def _add(self, genesis: Genesis, link_delay: bool) -> Gateway:
        self._sockets.append(sockets := SocketRuntime(asyncio.get_running_loop()))
        runtime = DelayedRuntime(sockets) if link_delay else sockets
        gateway = Gateway(runtime, genesis, LightStore(runtime), SigningKey(runtime.random(32)))
        share_records(gateway.ledger)
        self.gateways.append(gateway)
        return gateway

    async def watch(self, load_seconds: Callable[[], float]) -> None:
        """Until cancelled. `load_seconds` gives the CPU that the load itself has taken."""
        if self.gateways:
            await asyncio.gather(self._watch_use(load_seconds), self._watch_sending())

    async def _watch_sending(self) -> None:
        meter = SendingMeter()
        while True:
            nodes = {
                str(index): (gateway.ledger.height, gateway.counters()["attempts_total"])
                for index, gateway in enumerate(self.gateways)
            }
            self.sending.append(meter.take(time.time(), nodes))
            await asyncio.sleep(_SENDING_SECONDS)

    async def _watch_use(self, load_seconds: Callable[[], float]) -> None:
        meter, number, sweep = Meter("gateway"), len(self.gateways), 0
        while True:
            thorough = sweep % SWEEPS_PER_THOROUGH == 1
            share = await asyncio.to_thread(process_share, os.getpid(), number, thorough)
            share["cpu"] = (time.process_time() - load_seconds()) / number
            readings = {
                str(index): share | {"sent": sockets.bytes_sent, "received": sockets.bytes_received}
                for index, sockets in enumerate(self._sockets)
            }
            usage = meter.take(time.time(), readings)
            self.usage += [usage] if sweep else []  # The first holds all that starting cost.
            sweep += 1
            await asyncio.sleep(until_next_sweep())
