"""The inside of a relay's ledger process: the lane, with the store and the links to other ledgers.

Invariants:
1. No vote waits for the forwarder. Followers' requests come through it, take `Turns`, and get a slice of
   the process's time.
2. The process shares its forwarder's lock on the folder, so no other opens the store until both are gone.
3. It stands still while the forwarder is paused or hangs. A relay that carries nothing must not seem alive.
"""

import asyncio
import contextlib
import logging
import os
import select
import socket
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from hearthnet.ledger.consensus.feed import MAX_BACKLOG_BYTES
from hearthnet.ledger.consensus.replica import Continuity, Replica
from hearthnet.ledger.roster import Change
from hearthnet.net.pipe import SLICE_SECONDS, Pipe
from hearthnet.net.runtime import Link, PeerError, Runtime
from hearthnet.net.sockets import SocketRuntime
from hearthnet.net.store import Store
from hearthnet.net.subscriber import subscriber
from hearthnet.net.wire import Record, encode
from hearthnet.node import child, system
from hearthnet.node.config import RelayConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.node.garbage import collect_regularly
from hearthnet.node.logs import start_logging
from hearthnet.node.state import open_state
from hearthnet.relay.lane import Guesses, Lane
from hearthnet.relay.turns import Turns

log = logging.getLogger(__name__)

# A forwarder that is silent for this long hangs. A busy one may only be short of CPU, and gets longer.
HUNG_SECONDS, BUSY_SECONDS = 15.0, 120.0
# How often, at most, the forwarder is looked at for a pause.
LOOK_SECONDS = 0.02
# Links to take in one turn of the loop. Each costs a handshake, of under a millisecond.
LINKS_A_TURN = 8
TOTALS = ("child_cpu_seconds_total", "lane_sent_bytes_total", "lane_received_bytes_total")

Runtimes = Callable[[Folder], tuple[SocketRuntime, Runtime]]
"""Makes a process's sockets, and the runtime that its cores are given."""


def plain_runtimes(folder: Folder) -> tuple[SocketRuntime, Runtime]:
    sockets = SocketRuntime(asyncio.get_running_loop(), scope=folder.scope())
    return sockets, sockets


class Status(Record):
    """What the forwarder knows of the replica, besides its roster."""

    height: int = 0
    time: int = 0
    leased_until: float = 0.0
    """On the clock of `Runtime.now`, which both processes read."""
    obstacle: str | None = None
    spare_seats: int | None = None
    contacts: dict[bytes, str] = {}  # noqa: RUF012 (msgspec copies an empty default)
    totals: dict[str, float] = {}  # noqa: RUF012
    forked_at: int | None = None
    leaping: bool = False
    continuity: Continuity | None = None
    stranger: bool = False
    """Whether the book has no record of this relay as a member, listed or absent."""


@dataclass(eq=False)
class _Link:
    """Stands for a follower's link to the forwarder."""

    pipe: Pipe
    number: int
    peer: bytes | None
    address: str
    backlog: int = 0
    """As it was when the last message arrived."""
    received: int = 0
    trouble: str = ""
    request: bytes = b""
    """Its message that is being handled now."""

    def send(self, message: bytes) -> None:
        self.pipe.put("reply", self.number, message, self.request)

    def expect(self) -> None:
        """A replica watches no link."""

    def close(self) -> None:
        self.pipe.put("close_link", self.number)


@dataclass(frozen=True)
class Job:
    """All that the process is given."""

    path: Path
    config: RelayConfig
    """The forwarder's, which may have changes that are not saved yet."""
    runtimes: Runtimes
    replica_type: Callable[..., Replica]
    continuity: Continuity | None = None

    def run(self, calls: int, handoff: int) -> None:
        start_logging(self.config.log_level)
        system.explain_disk_faults()
        system.run(self._serve(socket.socket(fileno=calls), socket.socket(fileno=handoff)))

    async def _serve(self, calls: socket.socket, handoff: socket.socket) -> None:
        folder = Folder(self.path)
        folder.config = self.config
        pipe = Pipe(*await asyncio.open_unix_connection(sock=calls))
        try:
            sockets, runtime = self.runtimes(folder)
            collect_regularly(runtime.call_later)
            with open_state(folder, runtime) as store, contextlib.suppress(ConnectionError):
                await Worker(self, folder, sockets, runtime, store, pipe).serve(handoff)
        except SetupError as error:
            pipe.put("failed", str(error))
            pipe.writer.close()
            await pipe.writer.wait_closed()
        os._exit(0)  # Before any timer finds the store closed.


class Worker(Lane):
    """The forwarder calls the methods that begin with `_on_`."""

    def __init__(
        self, job: Job, folder: Folder, sockets: SocketRuntime, runtime: Runtime, store: Store, pipe: Pipe
    ) -> None:
        self._id = folder.key.id
        self._sockets = sockets
        self._pipe = pipe
        self._links: dict[int, _Link] = {}
        self._turns: Turns[_Link] = Turns()
        self._arrived = asyncio.Event()
        self._called_at = self._looked_at = time.monotonic()
        probed = partial(pipe.put, "probed")
        super().__init__(
            job.replica_type, runtime, folder.genesis, store, folder.key, job.config.bind, probed
        )
        if job.continuity:
            self.ledger.carry_on(job.continuity)
        self.ledger.watch(self._tell)
        self._tell(None)

    async def serve(self, handoff: socket.socket) -> None:
        """Until the forwarder closes either socket."""
        handoff.setblocking(False)
        asyncio.get_running_loop().add_reader(handoff, self._take_links, handoff)
        self._pipe.writer.transport.set_write_buffer_limits(MAX_BACKLOG_BYTES)
        answering = asyncio.create_task(self._answer())
        try:
            async for name, *arguments in self._pipe.calls():
                self._called_at = time.monotonic()
                await self._step(getattr(self, f"_on_{name}"), *arguments)
        finally:
            answering.cancel()

    async def _answer(self) -> None:
        with contextlib.suppress(ConnectionError):
            while await self._arrived.wait():
                until = time.monotonic() + SLICE_SECONDS
                while self._turns and time.monotonic() < until:
                    await self._step(self._hear, *self._turns.take())
                if not self._turns:
                    self._arrived.clear()
                await asyncio.sleep(0)

    async def _step(self, step: Callable[..., object], *arguments: object) -> None:
        try:
            step(*arguments)
        except Exception:
            # A bug ends only its step, or one message that meets it could stop every member at once.
            log.exception("a step of the ledger was stopped by a bug")
        await self._pipe.writer.drain()

    def send(self, relay: bytes, message: bytes) -> None:
        self._keep_step()
        super().send(relay, message)

    def on_message(self, link: Link, message: bytes) -> None:
        self._keep_step()
        super().on_message(link, message)

    def _keep_step(self) -> None:
        """Hold up the whole process, so that the replica sees a pause like any other."""
        if (now := time.monotonic()) < self._looked_at + LOOK_SECONDS:
            return
        self._looked_at = now
        while child.is_paused(os.getppid()):
            time.sleep(LOOK_SECONDS)
        silence = now - self._called_at
        hangs = silence > BUSY_SECONDS or (silence > HUNG_SECONDS and not child.is_busy(os.getppid()))
        if hangs and not self._pipe.writer.is_closing():
            select.select([self._pipe.writer.get_extra_info("socket")], [], [])

    def _take_links(self, handoff: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):
            for _ in range(LINKS_A_TURN):
                data, descriptors, _, _ = socket.recv_fds(handoff, 1, 1)
                if not data:
                    self._pipe.writer.transport.abort()
                for descriptor in descriptors:
                    self._sockets.adopt(socket.socket(fileno=descriptor))

    def _on_ping(self, guesses: Guesses) -> None:
        self.suggest(guesses)
        self._pipe.put("pong", self._status())

    def _on_probe(self, count: int) -> None:
        self.probe(count)

    def _on_request(
        self, number: int, peer: bytes | None, address: str, backlog: int, message: bytes
    ) -> None:
        link = self._links.setdefault(number, _Link(self._pipe, number, peer, address))
        link.backlog = backlog
        # Identities are free, so those that are not listed share their address's turns.
        self._turns.add(peer if peer in self.ledger.roster.nodes else subscriber(address), link, message)
        self._arrived.set()

    def _hear(self, link: _Link, message: bytes) -> None:
        link.request = message
        try:
            self.ledger.on_message(link, message)
        except PeerError:
            link.close()
        finally:
            link.request = b""
            if link.number not in self._links:  # A command may hang up as soon as it has spoken.
                self.ledger.link_down(link)

    def _on_link_down(self, number: int) -> None:
        if link := self._links.pop(number, None):
            self.ledger.link_down(link)

    def _on_submit(self, transaction: bytes) -> None:
        self.ledger.submit(transaction)

    def _on_verdicts(self, ticket: int, after: int) -> None:
        self.ledger.verdicts(after, lambda page: self._pipe.put("verdicts", ticket, encode(page)))

    def _on_find_member(self, ticket: int, node: bytes) -> None:
        self.ledger.find_member(node, partial(self._pipe.put, "found_member", ticket))

    def _tell(self, changes: Sequence[Change] | None) -> None:
        """The lease travels with the changes that it covers."""
        self._keep_step()
        news: Any = self.ledger.roster.image() if changes is None else changes
        self._pipe.put("advance", changes is None, encode(news), self._status())

    def _status(self) -> bytes:
        replica = self.ledger
        totals = (time.process_time(), self._sockets.bytes_sent, self._sockets.bytes_received)
        return encode(
            Status(
                replica.height,
                replica.time,
                replica.leased_until(),
                replica.obstacle(),
                replica.spare_seats(),
                replica.contacts(),
                dict(zip(TOTALS, totals, strict=True)),
                replica.forked_at(),
                replica.leaping,
                replica.continuity(),
                not replica.chain.book.has_member(self._id),
            )
        )
