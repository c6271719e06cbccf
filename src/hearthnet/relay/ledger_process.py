"""A relay's replica in a process of its own, so that no block, snapshot or pairing holds up a query.

The forwarder keeps the links and the store, and a copy of the roster. Invariants:
1. Its lease is a moment that the replica has named, with the roster that it covers. So a replica that dies or
   hangs extends no lease, and doors stop delivering in time.
2. A replica that dies or hangs is replaced. That is a restart like any other, after which it must rejoin.
3. What waits for the replica is bounded. The ledger's protocol repeats whatever is dropped.
4. Until the next block, the forwarder repeats the replica's answer to a `Follow`, once for each link.
"""

import asyncio
import contextlib
import gc
import logging
import os
import signal
import socket
from collections.abc import Callable
from functools import partial
from itertools import count
from typing import NoReturn

from cachetools import LRUCache

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.consensus.feed import MAX_BACKLOG_BYTES, MAX_CACHED_PAGES
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow import checkpoints, disk
from hearthnet.ledger.follow.history import Reader
from hearthnet.ledger.follow.messages import MESSAGES, Follow
from hearthnet.ledger.records import Genesis, Verdict
from hearthnet.ledger.roster import CHANGES, IMAGE
from hearthnet.ledger.view import Watcher
from hearthnet.net.pipe import Pipe
from hearthnet.net.runtime import Link, Runtime
from hearthnet.net.store import Batch, Store
from hearthnet.net.wire import Codec
from hearthnet.relay.ledger_worker import Send, Status, Worker

log = logging.getLogger(__name__)

PING_SECONDS = 1.0
# With this many pings unanswered the replica is behind, and hears only from relays.
BEHIND_PINGS = 2
# With this many, and no other sign of life, it hangs. Its longest honest step is a leap, of a few seconds.
HUNG_PINGS = 15
# Two full blocks from each of a dozen leaders, and every relay's offers.
MAX_UNSENT_BYTES = 16 << 20
# Short of CPU, a first token matters more than a block, which has a whole lease to spare. This leaves the
# replica a third of the forwarder's weight, so that it is slowed and never starved.
NICENESS = 5
# A larger page, with its request, always comes from the replica, which charges the link for it.
LARGEST_REPEATED_BYTES = 64 << 10

_STATUS: Codec[Status] = Codec(Status)
_PAGE: Codec[list[Verdict] | None] = Codec(list[Verdict] | None)


class LedgerProcess:
    """A `RelayLedger`. The replica calls the methods that begin with `_on_`."""

    def __init__(
        self,
        replica_type: Callable[..., Replica],
        runtime: Runtime,
        genesis: Genesis,
        store: Store,
        key: SigningKey,
        send: Send,
    ) -> None:
        disk.claim(store, genesis.network())
        head, self.roster = checkpoints.load(genesis, store)
        self.pid = 0
        self.loaded = False
        """Whether the replica has read its store. Until then the roster is only the checkpoint's."""
        self._build = lambda runtime, store, send: replica_type(runtime, genesis, store, key, send)
        self._runtime = runtime
        self._loop = asyncio.get_running_loop()
        self._store = store
        self._kept = {key: store.get(key) for key in disk.BESIDE_KEYS}
        self._on_send = send
        self._status = Status(head.height, head.time)
        self._watchers: list[Watcher] = []
        self._serials = count()
        self._numbers: dict[Link, int] = {}
        self._links: dict[int, Link] = {}
        self._readers: dict[int, Reader] = {}
        self._pages: LRUCache[bytes, bytes] = LRUCache(MAX_CACHED_PAGES)
        """By request. Most followers ask the same, and are answered without waking the replica."""
        self._repeated_to: set[Link] = set()
        self._pipe: Pipe | None = None
        self._unanswered = self._silent = 0
        self._former_cpu_seconds = 0.0
        store.watch_loss(self._on_store_lost)
        if signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:
            # A launcher left it so. The kernel would reap a dead child, and could give its id to another.
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        self._tick()

    @property
    def height(self) -> int:
        return self._status.height

    @property
    def time(self) -> int:
        return self._status.time

    @property
    def leaping(self) -> bool:
        return self._status.leaping

    def counters(self) -> dict[str, float]:
        return {
            "child_cpu_seconds_total": self._former_cpu_seconds + self._status.cpu_seconds,
            "ledger_process_id": self.pid,
        }

    def leased(self) -> bool:
        return self._runtime.now() < self._status.leased_until

    def obstacle(self) -> str | None:
        if not self._pipe or self._silent > 2 * BEHIND_PINGS:
            return "Its ledger process doesn't answer, so it can't vote. It starts another by itself."
        return self._status.obstacle

    def spare_seats(self) -> int | None:
        return self._status.spare_seats

    def forked_at(self) -> int | None:
        return self._status.forked_at

    def contacts(self) -> dict[bytes, str]:
        return self._status.contacts

    def hurry(self) -> None:
        """A replica always takes every block as it comes."""

    def watch(self, watcher: Watcher) -> None:
        self._watchers.append(watcher)

    def submit(self, transaction: bytes) -> None:
        self._call("submit", transaction)

    def verdicts(self, after: int, done: Reader) -> None:
        if self._pipe:
            self._readers[ticket := next(self._serials)] = done
            self._call("verdicts", ticket, after)
        else:
            self._runtime.call_later(0, partial(done, None))

    def on_message(self, link: Link, message: bytes) -> None:
        if message in self._pages and link not in self._repeated_to and link.backlog <= MAX_BACKLOG_BYTES:
            self._repeated_to.add(link)
            link.send(self._pages[message])
            return
        if not self._pipe or len(self._pipe.unsent) > MAX_UNSENT_BYTES:
            return
        if self._unanswered >= BEHIND_PINGS and not (link.peer and self.roster.is_relay(link.peer)):
            return
        if (number := self._numbers.get(link)) is None:
            number = self._numbers[link] = next(self._serials)
            self._links[number] = link
        self._call("message", number, link.peer, link.address, link.backlog, message)

    def link_down(self, link: Link) -> None:
        self._repeated_to.discard(link)
        if (number := self._numbers.pop(link, None)) is not None:
            del self._links[number]
            self._call("link_down", number, link.peer)

    def close(self) -> None:
        self._next_tick.cancel()
        self._stop()

    def _tick(self) -> None:
        self._next_tick = self._runtime.call_later(PING_SECONDS, self._tick)
        if self._silent >= HUNG_PINGS:
            self._stop("hangs")
        if not self._pipe:
            self._start()
        self._unanswered += 1
        self._silent += 1
        self._call("ping", self._runtime.wall() - self._runtime.now())

    def _start(self) -> None:
        """A fork shares the forwarder's code and memory, where a new program would need 40 MB of its own."""
        near, far = socket.socketpair()
        with far:
            try:
                self.pid = os.fork()
            except OSError:
                near.close()
                raise
            if not self.pid:
                self._become_worker(far)
        near.setblocking(False)
        self._pipe = Pipe(near)
        self._loop.add_reader(near, self._read, self._pipe)

    def _become_worker(self, connection: socket.socket) -> NoReturn:
        try:
            gc.freeze()  # The forwarder's objects must never be finalized here.
            os.nice(NICENESS)
            # A terminal signals both processes, and the forwarder needs its ledger until it has left.
            signal.set_wakeup_fd(-1)
            for number in (signal.SIGINT, signal.SIGHUP, signal.SIGTERM, signal.SIGUSR1):
                signal.signal(number, signal.SIG_IGN)
            own = os.dup2(connection.fileno(), 0)
            os.closerange(3, os.sysconf("SC_OPEN_MAX"))
            Worker(Pipe(socket.socket(fileno=own)), self._runtime.now, self._runtime.wall()).run(self._build)
        except ConnectionError:
            pass
        except Exception:
            log.exception("the ledger process was stopped by a bug")
        finally:
            os._exit(1)

    def _stop(self, trouble: str = "") -> None:
        if not (pipe := self._pipe):
            return
        if trouble:
            log.warning("The ledger process %s. Starting another.", trouble)
        self._loop.remove_reader(pipe.socket)
        self._loop.remove_writer(pipe.socket)
        pipe.socket.close()
        os.kill(self.pid, signal.SIGKILL)
        os.waitpid(self.pid, 0)
        self._pipe, self._unanswered, self._silent = None, 0, 0
        self._former_cpu_seconds += self._status.cpu_seconds
        self._status = Status(self.height, self.time, self._status.leased_until)
        for ticket in list(self._readers):
            self._readers.pop(ticket)(None)

    def _call(self, *call: object) -> None:
        if pipe := self._pipe:
            if not pipe.unsent:
                self._loop.call_soon(self._write, pipe)
            pipe.put(*call)

    def _write(self, pipe: Pipe, waited: bool = False) -> None:
        if pipe is not self._pipe:
            return
        with contextlib.suppress(OSError):  # It is full, or `_read` will find it closed.
            pipe.flush()
        if pipe.unsent and not waited:
            self._loop.add_writer(pipe.socket, self._write, pipe, True)
        elif waited and not pipe.unsent:
            self._loop.remove_writer(pipe.socket)

    def _read(self, pipe: Pipe) -> None:
        try:
            pipe.receive()
        except BlockingIOError:
            return
        except OSError:
            self._stop("has ended")
            return
        self._silent = 0
        while pipe.calls:
            name, *arguments = pipe.calls.popleft()
            getattr(self, f"_on_{name}")(*arguments)

    def _on_store_lost(self) -> None:
        self._store.write(self._kept)
        self._stop()

    def _on_pong(self, status: bytes) -> None:
        self._unanswered -= 1
        self._status = _STATUS.decode(status)

    def _on_advance(self, whole: bool, news: bytes, status: bytes) -> None:
        self._pages.clear()
        self._repeated_to.clear()
        changes = None if whole else CHANGES.decode(news)
        if changes is None:
            self.roster.restore(IMAGE.decode(news))
        else:
            self.roster.apply(changes)
        self._status = _STATUS.decode(status)
        self.loaded = True
        for watcher in self._watchers:
            watcher(changes)

    def _on_reply(self, number: int, message: bytes, request: bytes) -> None:
        small = len(request) + len(message) <= LARGEST_REPEATED_BYTES
        if request and small and isinstance(MESSAGES.decode(request), Follow):
            self._pages[request] = message
        if link := self._links.get(number):
            link.send(message)

    def _on_close_link(self, number: int) -> None:
        if link := self._links.get(number):
            link.close()

    def _on_scan(self, start: bytes, stop: bytes, limit: int) -> None:
        self._call("rows", self._store.scan(start, stop, limit))

    def _on_write(self, batch: Batch, confirm: bool) -> None:
        self._kept = {key: batch.get(key, value) for key, value in self._kept.items()}
        self._store.write(batch, partial(self._confirm, self._pipe) if confirm else None)

    def _on_set_aside(self, batch: Batch) -> None:
        self._store.set_aside(batch)

    def _confirm(self, pipe: Pipe | None) -> None:
        if pipe is self._pipe:
            self._call("durable")

    def _on_verdicts(self, ticket: int, page: bytes) -> None:
        self._readers.pop(ticket)(_PAGE.decode(page))
