"""A relay's lane in a process of its own, so that no block holds up a query, and no query a vote.

The forwarder keeps a copy of the roster, and passes on followers' requests and the lane's connections.
Invariants:
1. Its lease is a moment that the replica has named, with the roster that it covers. So a replica that dies or
   hangs extends no lease, and doors stop delivering in time.
2. A replica that dies or hangs is replaced. That is a restart like any other, after which it must rejoin.
   The next starts only when the last is gone.
3. What waits for the replica is bounded. The ledger's protocol repeats whatever is dropped.
4. Until the next block, the forwarder repeats the replica's answer to a `Follow`, once for each link.
"""

import asyncio
import contextlib
import logging
import os
import socket
import subprocess
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import count
from typing import Any

import msgspec
from cachetools import LRUCache

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.consensus.feed import MAX_BACKLOG_BYTES, MAX_CACHED_PAGES
from hearthnet.ledger.consensus.replica import Continuity, Replica
from hearthnet.ledger.follow import checkpoints, disk
from hearthnet.ledger.follow.history import Reader
from hearthnet.ledger.follow.messages import MESSAGES, Follow
from hearthnet.ledger.records import Genesis, Verdict
from hearthnet.ledger.roster import CHANGES, IMAGE
from hearthnet.ledger.view import Watcher
from hearthnet.net.pipe import Pipe
from hearthnet.net.runtime import Link, Runtime
from hearthnet.net.shared_port import Handoff
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec
from hearthnet.node import child
from hearthnet.node.config import RelayConfig
from hearthnet.node.folder import Folder
from hearthnet.relay.lane import Guesses, Probed
from hearthnet.relay.ledger_worker import TOTALS, Job, Runtimes, Status

log = logging.getLogger(__name__)

PING_SECONDS = 1.0
# With this many pings unanswered the replica is behind, and followers' requests are dropped.
BEHIND_PINGS = 2
# After this many, with no other sign of life, it hangs if it was idle at each.
HUNG_PINGS = 15
# One that is at work gets far longer, since its successor would meet the same long step.
STUCK_PINGS = 600
# The wait after one that could not use its folder. Each start costs half a second of CPU.
RETRY_SECONDS = 5.0
# Thousands of followers' requests, or a few hundred of the largest transactions.
MAX_UNSENT_BYTES = 4 << 20
# The time that it gets to close its store. Killing it loses nothing that it has promised.
CLOSING_SECONDS = 2.0
# A larger page, with its request, always comes from the replica, which charges the link for it.
LARGEST_REPEATED_BYTES = 64 << 10
# Only a program that hands its process to the next sets this variable, so no restart or copied disk has it.
_CONTINUITY = "HEARTHNET_CONTINUITY"

_STATUS: Codec[Status] = Codec(Status)
_PAGE: Codec[list[Verdict] | None] = Codec(list[Verdict] | None)


class LedgerProcess:
    """A `LedgerLane` and its `RelayLedger`. The replica calls the methods that begin with `_on_`."""

    def __init__(
        self,
        folder: Folder,
        runtimes: Runtimes,
        replica_type: Callable[..., Replica],
        runtime: Runtime,
        genesis: Genesis,
        store: Store,
        key: SigningKey,
        listen: str,
        probed: Probed,
    ) -> None:
        """The caller must close `store` before the loop next turns. It is then the process's own."""
        assert isinstance(folder.config, RelayConfig)
        disk.claim(store, genesis.network())
        head, self.roster = checkpoints.load(genesis, store)
        self.ledger = self
        self.pid = 0
        self.loaded = False
        """Whether the replica has read its store. Until then the roster is only the checkpoint's."""
        continuity = msgspec.json.decode(os.environ.pop(_CONTINUITY, "null"), type=Continuity | None)
        self._job = Job(folder.path, folder.config, runtimes, replica_type, continuity)
        self._lock = folder.lock
        self._runtime = runtime
        self._on_probed = probed
        self._guesses: Guesses = {}
        self._status = Status(head.height, head.time)
        self._watchers: list[Watcher] = []
        self._serials = count()
        self._numbers: dict[Link, int] = {}
        self._links: dict[int, Link] = {}
        self._readers: dict[int, Callable[[Any], object]] = {}
        self._pages: LRUCache[bytes, bytes] = LRUCache(MAX_CACHED_PAGES)
        """By request. Most followers ask the same, and are answered without waking the replica."""
        self._repeated_to: set[Link] = set()
        self._pipe: Pipe | None = None
        self._handoff: Handoff | None = None
        self._process: subprocess.Popen[bytes] | None = None
        self._unanswered = self._silent = self._idle = 0
        self.failure = ""
        """Why the last one could not start."""
        self._former_totals: Counter[str] = Counter()
        self._tasks = [asyncio.create_task(self._keep_running()), asyncio.create_task(self._keep_watch())]

    @property
    def height(self) -> int:
        return self._status.height

    @property
    def time(self) -> int:
        return self._status.time

    @property
    def leaping(self) -> bool:
        return self._status.leaping

    @property
    def stranger(self) -> bool:
        return self._status.stranger

    def counters(self) -> dict[str, float]:
        totals = {name: self._former_totals[name] + self._status.totals.get(name, 0) for name in TOTALS}
        return totals | {"ledger_process_id": self.pid}

    def leased(self) -> bool:
        return self._runtime.now() < self._status.leased_until

    def obstacle(self) -> str | None:
        if self.failure:
            return f"Its ledger process can't start, so it can't vote: {self.failure}. It keeps trying."
        if (self.loaded and not self._pipe) or self._silent > 2 * BEHIND_PINGS:
            return "Its ledger process doesn't answer, so it can't vote. It starts another by itself."
        return self._status.obstacle

    def spare_seats(self) -> int | None:
        return self._status.spare_seats

    def forked_at(self) -> int | None:
        return self._status.forked_at

    def contacts(self) -> dict[bytes, str]:
        return self._status.contacts

    def legacy(self) -> dict[str, str]:
        return {_CONTINUITY: msgspec.json.encode(self._status.continuity).decode()}

    def hurry(self) -> None:
        """A replica always takes every block as it comes."""

    def watch(self, watcher: Watcher) -> None:
        self._watchers.append(watcher)

    def submit(self, transaction: bytes) -> None:
        self._call("submit", transaction)

    def verdicts(self, after: int, done: Reader) -> None:
        self._ask("verdicts", after, done)

    def find_member(self, node: bytes, done: Callable[[bool | None], object]) -> None:
        self._ask("find_member", node, done)

    def on_message(self, link: Link, message: bytes) -> None:
        if message in self._pages and link not in self._repeated_to and link.backlog <= MAX_BACKLOG_BYTES:
            self._repeated_to.add(link)
            link.send(self._pages[message])
            return
        if not self._pipe or self._pipe.unsent > MAX_UNSENT_BYTES or self._unanswered >= BEHIND_PINGS:
            return
        if (number := self._numbers.get(link)) is None:
            number = self._numbers[link] = next(self._serials)
            self._links[number] = link
        self._call("request", number, link.peer, link.address, link.backlog, message)

    def link_down(self, link: Link) -> None:
        self._repeated_to.discard(link)
        if (number := self._numbers.pop(link, None)) is not None:
            del self._links[number]
            self._call("link_down", number)

    def suggest(self, guesses: Guesses) -> None:
        self._guesses = guesses

    def probe(self, count: int) -> None:
        if self._unanswered < BEHIND_PINGS:
            self._call("probe", count)

    def adopt(self, connection: socket.socket) -> None:
        if self._handoff:
            self._handoff.put(connection)
        else:
            connection.close()

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._hang_up()
        if self._process:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._process.wait(CLOSING_SECONDS)
            self._process.kill()
            self._process.wait()

    async def _keep_watch(self) -> None:
        while True:
            await asyncio.sleep(PING_SECONDS)
            self._unanswered += 1
            self._silent += 1
            self._idle += self._silent > 1 and child.is_idle(self.pid)
            self._call("ping", self._guesses)
            if self._pipe and self._process and (self._idle >= HUNG_PINGS or self._silent >= STUCK_PINGS):
                log.warning("The ledger process hangs.")
                self._process.kill()

    async def _keep_running(self) -> None:
        while True:
            try:
                async for name, *arguments in (await self._start()).calls():
                    self._silent = self._idle = 0
                    getattr(self, f"_on_{name}")(*arguments)
                if not self.failure:
                    log.warning("The ledger process has ended. Starting another.")
            except Exception:
                log.exception("The ledger process failed. Starting another.")
            self._hang_up()
            while self._process and self._process.poll() is None:
                self._process.kill()
                await asyncio.sleep(PING_SECONDS / 20)
            await asyncio.sleep(RETRY_SECONDS if self.failure else PING_SECONDS / 2)

    async def _start(self) -> Pipe:
        self._lock.take()
        assert self._lock.descriptor is not None
        (calls, far_calls), (handoff, far_handoff) = socket.socketpair(), socket.socketpair()
        with far_calls, far_handoff:
            self._handoff = Handoff(handoff)
            self._pipe = Pipe(*await asyncio.open_unix_connection(sock=calls))
            far = far_calls.fileno(), far_handoff.fileno()
            self._process = child.start(partial(self._job.run, *far), (*far, self._lock.descriptor))
        self._job = replace(self._job, continuity=None)  # The next would be a restart like any other.
        self.pid, self._unanswered, self._idle = self._process.pid, 0, 0
        self._silent %= STUCK_PINGS
        return self._pipe

    def _hang_up(self) -> None:
        if self._handoff:
            self._handoff.close()
        if self._pipe:
            self._pipe.writer.transport.abort()
        self._pipe = self._handoff = None
        self._former_totals.update(self._status.totals)
        self._status = Status(self.height, self.time, self._status.leased_until)
        for ticket in list(self._readers):
            self._readers.pop(ticket)(None)

    def _call(self, *call: object) -> None:
        if self._pipe:
            self._pipe.put(*call)

    def _ask(self, name: str, question: object, done: Callable[[Any], object]) -> None:
        if self._pipe:
            self._readers[ticket := next(self._serials)] = done
            self._call(name, ticket, question)
        else:
            self._runtime.call_later(0, partial(done, None))

    def _on_failed(self, cause: str) -> None:
        if cause != self.failure:
            log.error("%s", cause)
        self.failure = cause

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
        self.loaded, self.failure = True, ""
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

    def _on_verdicts(self, ticket: int, page: bytes) -> None:
        self._readers.pop(ticket)(_PAGE.decode(page))

    def _on_found_member(self, ticket: int, member: bool) -> None:
        self._readers.pop(ticket)(member)
