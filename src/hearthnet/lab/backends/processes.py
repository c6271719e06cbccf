"""A scenario on the processes of a test network, which are loaded, watched and harmed from outside.

On several machines each runs the same scenario for its own nodes, and writes a file of its own.
"""

import asyncio
import contextlib
import os
import resource
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from itertools import product
from math import inf
from pathlib import Path

import aiohttp
import msgspec
import uvloop
from msgspec.structs import replace

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab import events
from hearthnet.lab.backends.recorder import Recorder
from hearthnet.lab.backends.traces import Search, enough_answers
from hearthnet.lab.bench.http import DatedResponse, HttpGateway
from hearthnet.lab.bench.player import Player
from hearthnet.lab.events import ID_DIGITS, Event, Writer
from hearthnet.lab.faults import DOWN, Condition, Director, Kind
from hearthnet.lab.history import HTTP_TOLERANCE
from hearthnet.lab.impaired import Impairments, impair
from hearthnet.lab.launch.children import spawn
from hearthnet.lab.launch.plan import Plan
from hearthnet.lab.launch.start import read_plan
from hearthnet.lab.launch.watch import Watcher
from hearthnet.lab.listing import ListedNode, read_listing
from hearthnet.lab.scenario import Scenario, marked_text
from hearthnet.lab.scenes import marked_loads
from hearthnet.lab.usage import family
from hearthnet.models.standin import STANDIN
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node.errors import SetupError
from hearthnet.node.files import read_key, write_key
from hearthnet.node.folder import Folder
from hearthnet.node.lock import Lock
from hearthnet.node.system import raise_file_limit

# Long enough that a log would cut it short.
_TEMPTING_BYTES = 12_000
# After the scenario, each gateway gets marked queries at this rate and for this long.
_TEMPTING_RATE, _TEMPTING_SECONDS = 10.0, 4.0
# A query's record is written this long after its end, since a reply can still go wrong after that.
_SETTLE_SECONDS = 1.0


def devnet_options(scenario: Scenario) -> list[str]:
    plan, parameters = scenario.plan(), msgspec.structs.asdict(scenario.parameters)
    return [
        *("--faultable", f"--seed={plan.seed}", f"--byzantine={plan.byzantine}"),
        *(f"--{role}s={size}" for role, size in plan.sizes.items()),
        *(f"--cheat={kind}={count}" for kind, count in plan.cheats.items()),
        *(f"--set={key}={value}" for key, value in parameters.items() if value is not None),
        *["--usurping"] * plan.usurping,
        *["--link-delay"] * plan.link_delay,
        *(f"--config={role}.log_level=debug" for role in plan.sizes),
    ]


def play(
    scenario: Scenario,
    network: AbstractContextManager[object],
    folder: Path,
    out: Path,
    start_at: float | None,
) -> None:
    """Play its loads and faults on the network in `folder`, and write the history to `out`.

    The network runs while `network` is entered. Its folders are searched afterwards.
    """
    if scenario.needs_the_world:
        raise SetupError(
            "only the simulated world can play this scenario's taps, aims or faults; leave out --dir"
        )
    raise_file_limit()
    with contextlib.ExitStack() as closing:
        with network:
            writer = closing.enter_context(contextlib.closing(Writer(out)))
            plan, nodes = read_plan(folder), read_listing(folder).nodes
            if scenario.faults and not plan.faultable:
                raise SetupError(f"the network in {folder} can't be harmed; start it with --faultable")
            with contextlib.closing(_Processes(plan, nodes, writer.write)) as stage:
                time.sleep(max(0.0, (start_at or 0) - time.time()))
                watcher = Watcher(folder)
                search, ended = uvloop.run(_play(scenario, plan, nodes, stage, watcher, writer.write))
                harmed = {node for fault in scenario.faults if fault.kind in DOWN for node in fault.nodes}
                writer.write(events.Searched("pages", len(nodes), tuple(search.pages(harmed))))
        for read in watcher.reads(ended):
            writer.write(read)
        writer.write(events.Closed(ended, tuple(search.folders())))


async def _play(
    scenario: Scenario,
    plan: Plan,
    nodes: Sequence[ListedNode],
    stage: "_Processes",
    watcher: Watcher,
    write: Callable[[Event], object],
) -> tuple[Search, float]:
    """Gives the search for what the queries left behind, and the Unix time of the end."""
    runtime = SocketRuntime(asyncio.get_running_loop())
    # Setting the machine's clock is one of the faults, and must not move the record's.
    offset = time.time() - runtime.now()

    def clock() -> float:
        return round(runtime.now() + offset, 3)

    names = [node.name for node in nodes]
    machine = next(place.machine for place in plan.places() if place.name == names[0].partition(".")[0])
    # Every machine plays each fault, and the first writes it down.
    director = Director(stage, names, clock, write if machine == 0 else lambda fault: None)
    # A connection that is used again may have died with a node long ago, which would fail a sound query.
    connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=1.0)
    async with aiohttp.ClientSession(
        connector=connector, timeout=aiohttp.ClientTimeout(), response_class=DatedResponse
    ) as session:
        gateways = {node.name: HttpGateway(session, node.url) for node in nodes if node.role == "gateway"}
        player = Player(runtime, STANDIN, scenario.turns(list(gateways)), gateways.__getitem__)
        recorder, began = Recorder(session, clock, write), clock()
        write(events.Planned(1, plan, machine))
        write(events.Opened(began, tuple(names), HTTP_TOLERANCE))
        player.start()

        async def harm() -> None:
            for at, cue in director.cues(scenario.faults):
                await asyncio.sleep(began + at - clock())
                cue()

        async def write_queries() -> None:
            while player.records or not player.done or clock() < began + scenario.seconds:
                ended, player.records = player.records, []
                await asyncio.sleep(_SETTLE_SECONDS)
                for record in ended:
                    write(events.Asked(replace(record, due=began + record.due)))

        watching = asyncio.create_task(recorder.watch(nodes, watcher))
        await asyncio.gather(harm(), write_queries())
        if watching.done():
            watching.result()
        watching.cancel()
        await asyncio.gather(*map(recorder.read_verdicts, nodes))
        ended = clock()
        marked = replace(
            scenario, loads=marked_loads(_TEMPTING_RATE, 1), traffic="", seconds=_TEMPTING_SECONDS
        )
        tempter = Player(runtime, STANDIN, marked.turns(list(gateways)), gateways.__getitem__)
        tempter.start()
        await asyncio.gather(*(_tempt(session, node) for node in nodes if node.role == "gateway"))
        while not tempter.done:
            await asyncio.sleep(0.1)
    write(enough_answers(len(tempter.samples), len(tempter.records)))
    return Search(nodes, player.samples + tempter.samples), ended


async def _tempt(session: aiohttp.ClientSession, gateway: ListedNode) -> None:
    """Errors are where text usually escapes, so these requests are bad in a field that holds the mark."""
    text = marked_text("long", _TEMPTING_BYTES)
    messages = [{"role": "user", "content": text}]
    body = {"model": STANDIN.name, "messages": messages, "max_tokens": 8}
    headers = {"Hearthnet-Audit": "always", "Hearthnet-Deadline": "15"}
    for field, value in product(("model", "temperature", "messages", "tools", "stop"), (text[:40], text)):
        url, changed = f"{gateway.url}/v1/chat/completions", body | {field: value}
        # A gateway that is down shows in the search of its pages.
        with contextlib.suppress(aiohttp.ClientError):
            async with session.post(url, json=changed, headers=headers) as reply:
                await reply.read()


class _Processes:
    def __init__(self, plan: Plan, nodes: Sequence[ListedNode], write: Callable[[Event], object]) -> None:
        self._write = write
        self._nodes = {node.name: node for node in nodes}
        self._relays = {place.name: plan.address(place) for place in plan.places() if place.role == "relay"}
        self._impairments = dict.fromkeys(self._nodes, Impairments())
        # A pid can come to mean a stranger's process, so a descriptor says whether the node still has it.
        pids = {node.name: Lock(Path(node.dir)).holder() for node in nodes}
        self._running = {name: (pid, os.pidfd_open(pid)) for name, pid in pids.items() if pid}
        self._stopping: dict[str, None] = {}
        self._paused: dict[str, bool] = {}
        self._children: list[subprocess.Popen[bytes]] = []

    def aim(self, node: str) -> str:
        return node

    def stop(self, node: str, politely: bool) -> bool:
        if node not in self._running:
            return False
        _, process = self._running[node]
        if politely:
            self._stopping[node] = None
            self._signal(node, signal.SIGTERM)
            return False
        killed = not _has_ended(process, 0)
        self._signal(node, signal.SIGKILL)
        if node in self._stopping:
            _has_ended(process, None)
        self._stopping.pop(node, None)
        os.close(self._running.pop(node)[1])
        return killed

    def copy_disk(self, node: str) -> None:
        """Keep what a crash at that moment would leave."""
        folder = Path(self._nodes[node].dir)
        shutil.rmtree(folder / "old-state", ignore_errors=True)
        with self._frozen(node):
            shutil.copytree(folder / "state", folder / "old-state")

    def alter(self, node: str, kind: Kind) -> None:
        folder = Folder(Path(self._nodes[node].dir))
        shutil.rmtree(folder.path / "state", ignore_errors=True)
        if kind == "old_disk":
            shutil.copytree(folder.path / "old-state", folder.path / "state")
        if kind == "new_key":
            key = SigningKey(read_key(folder.key_path).derive(b"next key"))
            write_key(folder.key_path, key)
            self._write(events.Named(node, key.id.hex()[:ID_DIGITS]))

    def start(self, node: str) -> None:
        if node not in self._running:
            child = spawn(self._nodes[node].command, Path(self._nodes[node].dir) / "log")
            self._children.append(child)
            self._running[node] = (child.pid, os.pidfd_open(child.pid))

    def set(self, node: str, condition: Condition) -> None:
        self._paused[node] = condition.paused
        self._signal(node, signal.SIGSTOP if condition.paused else signal.SIGCONT)
        # Every write to a file fails, as on a full disk, and no privilege is needed to arrange it.
        room = 0 if condition.full_disk else resource.RLIM_INFINITY
        for pid in family(self._running[node][0]):
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (room, resource.RLIM_INFINITY))
        rate = condition.rate if condition.rate < inf else None
        self._impair(node, skew=condition.skew, rate=rate, queue=condition.queue)

    def connect(self, reaches: Callable[[str, str], bool]) -> None:
        for node in self._nodes:
            mute = frozenset(address for relay, address in self._relays.items() if not reaches(node, relay))
            deaf = frozenset(address for relay, address in self._relays.items() if not reaches(relay, node))
            self._impair(node, mute=mute, deaf=deaf)

    def close(self) -> None:
        for node, (_, process) in self._running.items():
            with contextlib.suppress(SetupError):
                self._signal(node, signal.SIGCONT)
            os.close(process)
        for child in self._children:
            child.kill()
            child.wait()

    def _impair(self, node: str, **changes: object) -> None:
        if (changed := replace(self._impairments[node], **changes)) != self._impairments[node]:
            self._impairments[node] = changed
            impair(Path(self._nodes[node].dir), changed)

    def _signal(self, node: str, number: signal.Signals) -> None:
        """Only a polite stop is left for the node to pass on to its children."""
        pid, process = self._running[node]
        if not _has_ended(process, 0):
            for each in [pid] if number is signal.SIGTERM else family(pid):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(each, number)
        elif node not in self._stopping:
            raise SetupError(f"{node} died by itself; the log in its folder says why")

    @contextlib.contextmanager
    def _frozen(self, node: str) -> Iterator[None]:
        moving = node in self._running and not self._paused.get(node)
        if moving:
            self._signal(node, signal.SIGSTOP)
            time.sleep(0.02)  # The signal takes effect a moment after it is sent.
        yield
        if moving:
            self._signal(node, signal.SIGCONT)


def _has_ended(process: int, seconds: float | None) -> bool:
    """Waits for at most `seconds`."""
    poll = select.poll()
    poll.register(process, select.POLLIN)
    return bool(poll.poll(None if seconds is None else 1000 * seconds))
