"""The memory and the sockets that a gateway's open requests take, and who waits or gives way for them.

A program here is a sender's requests of about one size, since no more is known before a body is read.

Invariants:
- A large body stays unread until there is room for it, and no program is let into over half of what others
  leave. So one that has nothing open finds room at once.
- What a request takes later, as for its answers, can't wait. Past `MAX_BYTES`, or the gateway's places, the
  newest request of the program that has most is refused. The oldest so gets its answer.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from aiohttp import web

from hearthnet.gateway.outcome import Failure
from hearthnet.gateway.refusals import GATEWAY_FULL, MEMORY_FULL, STOPPING, TOO_LARGE
from hearthnet.node.garbage import give_back

# With all else that a gateway keeps, and one large body being parsed, that is under a gigabyte.
MAX_BYTES = 448 << 20
# No large body is read beyond this. The rest is for answers, for small requests, and for a program beside one
# that has so many times as much.
ADMIT_BYTES, FAR_HEAVIER = 256 << 20, 8
# Once requests have taken this much, the system gets it back when they take an eighth of that.
FLOOD_BYTES = 64 << 20


class Refused(Exception):
    def __init__(self, failure: Failure) -> None:
        self.failure = failure


@dataclass(eq=False)
class _Program:
    name: tuple[str, int]
    size: int = 0
    holds: dict["Hold", None] = field(default_factory=dict)
    waiting: dict["Hold", int] = field(default_factory=dict)
    """Those that are yet to be read, with the bytes that each needs."""


class Room:
    def __init__(self, app: web.Application, places: int) -> None:
        self._places = places
        self._programs: dict[tuple[str, int], _Program] = {}
        self._waiting: dict[_Program, None] = {}
        self._size = self._count = 0
        self._flooded = False
        app.on_shutdown.append(self._on_stop)

    @asynccontextmanager
    async def hold(self, sender: str, size: int) -> AsyncIterator["Hold"]:
        """For a request whose body has up to `size` bytes. Raises Refused, wherever the request waits."""
        name = sender, size.bit_length() // 2
        program = self._programs.get(name) or self._programs.setdefault(name, _Program(name))
        hold = Hold(self, program)
        program.holds[hold], self._count = None, self._count + 1
        try:
            async with hold.interruption:
                if self._count > self._places:
                    most = max(self._programs.values(), key=lambda each: (len(each.holds), each is program))
                    next(reversed(most.holds)).refuse(GATEWAY_FULL)
                hold.check()
                yield hold
        except TimeoutError:
            hold.check()
            raise
        finally:
            self.release(hold)

    def queue(self, hold: "Hold", size: int) -> None:
        hold.program.waiting[hold], self._waiting[hold.program] = size, None
        self._admit()

    def count(self, hold: "Hold", more: int) -> None:
        if hold in hold.program.holds:
            hold.size += more
            hold.program.size += more
            self._size += more
            self._flooded |= self._size > FLOOD_BYTES
        while self._size > MAX_BYTES:
            most = max(self._programs.values(), key=lambda each: each.size)
            last = next(each for each in reversed(most.holds) if each.size)
            last.refuse(TOO_LARGE if last.size > MAX_BYTES - (MAX_BYTES >> 4) else MEMORY_FULL)
        if more < 0:
            self._admit()

    def release(self, hold: "Hold") -> None:
        if hold in (program := hold.program).holds:
            del program.holds[hold]
            program.waiting.pop(hold, None)
            program.size -= hold.size
            self._size -= hold.size
            self._count -= 1
            hold.on_refusal = None
            if not program.holds:
                del self._programs[program.name]
            self._admit()
            if self._flooded and self._size < FLOOD_BYTES // 8:
                self._flooded = False
                asyncio.get_running_loop().call_later(1, give_back)  # By then its queries have gone too.

    def _admit(self) -> None:
        if not self._waiting:
            return
        heaviest = max((each.size for each in self._programs.values()), default=0)
        for program in sorted(self._waiting, key=lambda each: each.size):
            while program.waiting:
                hold, size = next(iter(program.waiting.items()))
                if not self._fits(program.size, size, heaviest):
                    break
                del program.waiting[hold]
                self.count(hold, size)
                hold.admitted.set()
            else:
                del self._waiting[program]

    def _fits(self, own: int, size: int, heaviest: int) -> bool:
        if own + 2 * size <= ADMIT_BYTES - self._size:
            return True
        # Or one program's answers, which may grow past that, would shut all others out.
        return self._size + size <= MAX_BYTES and FAR_HEAVIER * (own + size) < heaviest

    async def _on_stop(self, app: web.Application) -> None:
        """The gateway waits only for queries, so each request that is not yet one is told of the stop."""
        for hold in [hold for program in self._programs.values() for hold in program.holds]:
            # Guard: test_a_request_that_awaits_the_bans_is_told_that_the_gateway_stops
            if not hold.on_refusal:
                hold.refuse(STOPPING)


class Hold:
    """One request's part of the room."""

    def __init__(self, room: Room, program: _Program) -> None:
        self.program, self.size = program, 0
        self.admitted, self.interruption = asyncio.Event(), asyncio.timeout(None)
        self.on_refusal: Callable[[Failure], object] | None = None
        """Once it is set, that is called, and nothing is raised. Call `check` just before setting it."""
        self._room = room
        self._failure: Failure | None = None

    async def reserve(self, size: int, seconds: float) -> None:
        """Wait for so many bytes, for at most `seconds`."""
        self._room.queue(self, size)
        if not self.admitted.is_set():
            patience = asyncio.get_running_loop().call_later(seconds, self.refuse, MEMORY_FULL)
            try:
                await self.admitted.wait()
            finally:
                patience.cancel()

    def add(self, size: int) -> None:
        """It takes so many bytes more, or fewer. That may refuse this request, or another."""
        self._room.count(self, size)

    def check(self) -> None:
        if self._failure:
            raise Refused(self._failure)

    def refuse(self, failure: Failure) -> None:
        if self._failure:
            return
        self._failure, tell = failure, self.on_refusal
        self._room.release(self)
        if tell:
            tell(failure)
        else:
            self.interruption.reschedule(0)
