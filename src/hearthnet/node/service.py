"""A running node as its owner meets it: what it says of itself, progress in the log, and stopping."""

import asyncio
import contextlib
import logging
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import Any, Protocol

from aiohttp import web
from msgspec import to_builtins
from msgspec.structs import replace

from hearthnet import RELEASE
from hearthnet.ledger import readiness
from hearthnet.ledger.roster import Change
from hearthnet.ledger.view import WatchedLedger
from hearthnet.net.runtime import Runtime
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node.condition import Cause, Contact, Problem, assess, forked, moment
from hearthnet.node.folder import Folder, network_name
from hearthnet.node.losses import losses, night_lines
from hearthnet.node.needs import census, margin
from hearthnet.node.upgrading import Upgrading
from hearthnet.node.verdicts import OwnVerdicts
from hearthnet.overlay.client.choice import Plan

log = logging.getLogger(__name__)

# How often the condition is looked at, with a lease and without. No event marks a lease running out.
LOOK_SECONDS = 10.0
TROUBLED_LOOK_SECONDS = 2.0
# How long a start may take before the log tells of what holds it up.
_USUAL_START_SECONDS = 5.0
# How long a page or a command waits for old verdicts. The next one goes on from there.
_FETCH_SECONDS = 3.0
_VERDICTS_SHOWN = 5


class Program(Protocol):
    @property
    def runtime(self) -> Runtime: ...

    @property
    def ledger(self) -> WatchedLedger: ...

    @property
    def ready(self) -> bool: ...

    def counters(self) -> dict[str, float]: ...


class Service(ABC):
    all_well: str
    """What the node says of itself while nothing stops it."""

    def __init__(self, folder: Folder, program: Program) -> None:
        self.folder = folder
        self.program = program
        self.id = folder.key.id
        self.started = time.time()
        self.stopping = False
        self.sockets: SocketRuntime | None = None
        """What carries the node's links, if their bytes are to be among its metrics."""
        self.verdicts: OwnVerdicts | None = None
        self.upgrading: Upgrading | None = None
        """Set for a node that has a process to itself."""
        self._seen_since: dict[Cause, float] = {}
        self._linked, self._waiting_since = False, program.runtime.now()
        self._logged: set[str] | None = None

    @abstractmethod
    def links(self) -> tuple[bool, str]:
        """Whether it has a link to any relay, and what a failed dial has shown."""

    @abstractmethod
    def waiting(self) -> str:
        """Why the program is not ready, as far as the role can tell."""

    def known_member(self) -> bool:
        """Whether it knows that the ledger lists it with no invitation, which the roster can't show."""
        return False

    def own_problems(self) -> Iterator[Problem]:
        """Those that only the running process can know of."""
        return iter(())

    @abstractmethod
    async def stop(self, leave: bool) -> None:
        """Finish what is under way. With `leave`, also come off the roster."""

    @abstractmethod
    def add_routes(self, app: web.Application) -> None:
        """Those of the role's own, beside what every node has."""

    def close(self) -> None:  # noqa: B027
        """Free what the node holds, just before the process ends."""

    def legacy(self) -> dict[str, str]:
        """What the next release is told in its environment, when it takes over this process."""
        return {}

    async def attend(self) -> None:  # noqa: B027
        """Do what the role must do now and then, until cancelled."""

    def problems(self) -> list[Problem]:
        own = [*self.own_problems(), *(self.upgrading.problems() if self.upgrading else ())]
        if self.stopping:
            own.append(Problem(Cause.STOPPING, "Finishing its work, and taking no more."))
        if not self.program.ready:
            own.append(Problem(Cause.WAITING, self.waiting()))
        linked, trouble = self.links()
        ledger = self.program.ledger
        if height := ledger.forked_at():
            own.append(forked(height))
        leaping = linked and ledger.leaping
        if leaping or self._linked != linked:
            self._linked = linked
            self.wait_anew()
        # A process that was paused could not have heard a block.
        clock = self.program.runtime.clock
        contact = Contact(linked, trouble, clock.now() - max(self._waiting_since, clock.woke))
        verdict = self.verdicts.decisive if self.verdicts else None
        found = assess(self.folder, ledger, contact, self._spare_seats(), verdict, own, self.known_member())
        self._seen_since = {each.cause: self._seen_since.get(each.cause, time.time()) for each in found}
        return [replace(each, since=each.since or self._seen_since[each.cause]) for each in found]

    def wait_anew(self) -> None:
        """Count the wait for a link, or for a block, from now."""
        self._waiting_since = self.program.runtime.now()

    def condition(self) -> dict[str, Any]:
        """As /health, /status and the gateway's page give it."""
        problems = self.problems()
        return {
            "ready": not any(each.stops(self.folder.config.role) for each in problems),
            "progress": problems[0].text if problems else self.all_well,
            "problems": to_builtins(problems),
        }

    async def until_loaded(self) -> None:  # noqa: B027
        """Wait until the ledger shows what its store holds."""

    async def fetch_verdicts(self) -> None:
        if self.verdicts and self.program.ledger.leased():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.verdicts.fetch(), _FETCH_SECONDS)

    def details(self) -> list[str]:
        """The figures that the owner is shown below the problems, in sentences."""
        ledger = self.program.ledger
        own = self.verdicts.newest(_VERDICTS_SHOWN) if self.verdicts else []
        lines = [f"Verdict {each.seq}, {moment(each.time / 1000)}. {each.reason}" for each in own]
        leased, roster = ledger.leased(), ledger.roster
        block = f"block {ledger.height}, of {moment(ledger.time / 1000)}" if ledger.height else "no block"
        if not leased:
            return [*lines, f"The network's figures are unknown. The newest that it has seen is {block}."]
        votes = roster.epoch.votes()
        held = votes[self.id]
        count = {0: "none", 1: "one"}.get(held, held)
        seat = f", of which this relay has {count}" if self.folder.config.role == "relay" else ""
        committee = f"The committee has {votes.total()} seats{seat}. {margin(self._spare_seats())}"
        founder = self.folder.config.role != "gateway" and roster.founders.operator_of(
            self.folder.operator.id
        )
        return [
            *lines,
            f"The network in epoch {roster.epoch.number}, at {block}:",
            committee,
            *([readiness.tally(roster)] if roster.upgrade.voted else []),
            *census(roster).lines(),
            *losses(roster, self._spare_seats(), self.plan()).lines(),
            *(night_lines(roster) if founder else ()),
        ]

    def may_dial(self, relay: bytes) -> bool:
        """Whether a gateway's record has this relay on the side of the address."""
        return False

    def plan(self) -> Plan | None:
        """Who may see a gateway's address, and so may not read its prompts."""
        return None

    def _spare_seats(self) -> int | None:
        return self.program.ledger.spare_seats() if self.program.ledger.leased() else None

    def following(self) -> bool:
        return self.program.ledger.leased()

    def at_rest(self) -> bool:
        return False

    def greeting(self) -> str:
        config = self.folder.config
        password = ", where the password is its api_key" if config.api_key else ""
        return (
            f"This is {config.role} {self.id.hex()}\nin {network_name(self.folder.genesis)}.\n"
            f"Settings: {self.folder.config_path}\nStatus:   http://{config.http}/{password}\n"
        )

    def status(self) -> dict[str, Any]:
        ledger = self.program.ledger
        votes = ledger.roster.epoch.votes()
        status = self.condition() | {
            "id": self.id.hex(),
            "role": self.folder.config.role,
            "release": RELEASE,
            "height": ledger.height,
            "committee": [relay.hex() for relay in votes],
            "repeated_seats": {relay.hex(): seats for relay, seats in votes.items() if seats > 1},
            "verdicts": ledger.roster.verdict_count,
            "verdict_chain": ledger.roster.verdict_chain.hex(),
            "epoch": ledger.roster.epoch.number,
            "ledger_time": ledger.time / 1000,
            "leased": ledger.leased(),
            "spare_seats": self._spare_seats(),
        }
        upgrade = ledger.roster.upgrade
        if release := upgrade.voted or upgrade.running:
            ready = not upgrade.voted or bool(self.upgrading and self.upgrading.prepared == release)
            status["upgrade"] = {"release": release, "switched": not upgrade.voted, "ready": ready}
        return status

    def figures(self) -> dict[str, float]:
        ledger = self.program.ledger
        figures = self.program.counters() | {
            "ledger_height": ledger.height,
            "ledger_time_seconds": ledger.time / 1000,
            "ledger_leased": ledger.leased(),
            "roster_nodes": len(ledger.roster.nodes),
        }
        if (spare := self._spare_seats()) is not None:
            figures["ledger_spare_seats"] = spare
        if self.sockets:
            figures["link_sent_bytes_total"] = self.sockets.bytes_sent
            figures["link_received_bytes_total"] = self.sockets.bytes_received
        return figures

    async def report_progress(self) -> None:
        """Greet the owner, and then date and log each change of the condition until cancelled."""
        self.program.ledger.watch(self._on_block)
        if log.isEnabledFor(logging.INFO):
            with suppress(OSError):  # The log's disk may be full for now.
                print(self.greeting(), flush=True)
            await wait_until(lambda: self.program.ready, _USUAL_START_SECONDS)
            self._logged = set()
            self.report()
        while True:
            await asyncio.sleep(LOOK_SECONDS if self.following() else TROUBLED_LOOK_SECONDS)
            if self._seen_since or not (self.following() and self.links()[0]):
                self.report()

    def _on_block(self, changes: Sequence[Change] | None) -> None:
        if self._linked:
            self.wait_anew()
        self.report()

    def report(self) -> None:
        """Log what is new. A warning says first that the node does its part, if nothing stops it."""
        problems = self.problems()
        works = "" if any(each.stops(self.folder.config.role) for each in problems) else self.all_well
        lines = [f"{works} {each.text} {each.remedy} {each.command}".strip() for each in problems]
        if self._logged is not None:
            for line in lines or [self.all_well]:
                if line not in self._logged:
                    log.info("%s", line)
            self._logged = set(lines or [self.all_well])


async def wait_until(condition: Callable[[], bool], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.05)
    return True
