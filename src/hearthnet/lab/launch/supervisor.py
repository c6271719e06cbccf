"""Runs one machine's share of a plan in the foreground, and stops all of it on a signal."""

import gc
import json
import logging
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from hearthnet.lab.events import Planned
from hearthnet.lab.launch import nodes, staging
from hearthnet.lab.launch.children import Children
from hearthnet.lab.launch.churn import Churn, Inviters
from hearthnet.lab.launch.plan import Place, Plan
from hearthnet.lab.launch.watch import Watcher
from hearthnet.lab.listing import BYZANTINE, FILE_NAME, ListedNode, Listing, causes
from hearthnet.ledger.state.book import genesis_image
from hearthnet.node.condition import Cause
from hearthnet.node.errors import SetupError
from hearthnet.node.files import write_json
from hearthnet.node.folder import Folder, read_genesis
from hearthnet.node.system import LEAVE_SIGNAL, STOP_SIGNALS

log = logging.getLogger(__name__)

_OWN_LOG = "testbed.log"
_POLL_SECONDS = 0.1
_REMINDER_SECONDS = 20.0


@dataclass
class _Process:
    places: list[Place]
    nodes: list[ListedNode]
    alive: bool = True
    departure: str | None = None
    """How churn is removing it: "leave" or "kill"."""


class Supervisor:
    def __init__(self, root: Path, plan: Plan, machine: int, watch: Path | None) -> None:
        self._root = root
        self._watch_path = watch
        self._plan = plan
        self._machine = machine
        self._children = Children()
        self._processes: list[_Process] = []
        self._stopping = False

    def run(self) -> None:
        for number in STOP_SIGNALS:
            signal.signal(number, self._on_signal)
        try:
            self._start_all()
            self._wait_until_ready()
            self._watch()
        finally:
            (self._root / FILE_NAME).unlink(missing_ok=True)
            self._children.stop_all()

    def _on_signal(self, number: int, frame: object) -> None:
        self._stopping = True

    def _start_all(self) -> None:
        groups = [list(map(self._newest, group)) for group in self._plan.processes(self._machine)]
        for place in (place for group in groups for place in group):
            nodes.write_folder(self._root, self._plan, place)
        # Both are cached, so every child shares the one genesis, and the first roster if it has no later one.
        genesis = read_genesis(self._root / nodes.GENESIS)
        if not all(Folder(self._root / group[0].name).checkpoint_path.exists() for group in groups):
            genesis_image(genesis)
        # A child's collector would otherwise write to every object that it inherited, and so copy it.
        gc.freeze()
        if self._watch_path:
            planned = [
                node for group in groups for node in nodes.listed(self._root, self._plan, group, pid=0)
            ]
            watcher, first = Watcher(self._root, planned), Planned(1, self._plan, self._machine)
            self._children.fork(partial(watcher.record, self._watch_path, first), self._root / _OWN_LOG)
        began, starting, delay = time.monotonic(), staging.Starting(), partial(staging.delay, self._plan)
        for group in sorted(groups, key=lambda group: delay(group[0])):
            self._wait(
                partial(starting.allows, began + delay(group[0])), lambda: "the nodes that are starting"
            )
            if not self._stopping:
                self._processes.append(self._start(group))
                starting.add(self._processes[-1].nodes)

    def _nodes(self) -> tuple[ListedNode, ...]:
        return tuple(node for each in self._processes for node in each.nodes)

    def _reap(self) -> Iterator[tuple[_Process, int, float]]:
        """Each process of nodes that has ended, with its exit code and its CPU seconds."""
        for pid, code, cpu_seconds in self._children.reap():
            for process in self._processes:
                if process.alive and process.nodes[0].pid == pid:
                    process.alive = False
                    yield process, code, cpu_seconds
                    break
            else:
                if code and not self._stopping:
                    log.warning("A part of the test bed has failed; see %s.", self._root / _OWN_LOG)

    def _newest(self, place: Place) -> Place:
        """Whoever held the place when the network last ran."""
        while (self._root / place.successor().name).exists():
            place = place.successor()
        return place

    def _start(self, places: list[Place]) -> _Process:
        paths = [self._root / place.name for place in places]
        pid = self._children.fork(partial(nodes.run, paths), paths[0] / "log")
        return _Process(places, nodes.listed(self._root, self._plan, places, pid))

    def _wait_until_ready(self) -> None:
        waiting = [node for node in self._nodes() if node.cheat != BYZANTINE]

        def all_settled() -> bool:
            while waiting and not self._stopping and _settled(waiting[-1]):
                waiting.pop()
            return not waiting

        self._wait(
            all_settled, lambda: f"{waiting[-1].dir}, with {len(waiting) - 1} more to ask; see its log"
        )

    def _wait(self, done: Callable[[], bool], what: Callable[[], str]) -> None:
        """While the network starts, when no node may end."""
        reminder = time.monotonic() + _REMINDER_SECONDS
        while not (self._stopping or done()):
            for process, code, _ in self._reap():
                path = Path(process.nodes[0].dir) / "log"
                last = path.read_text(errors="replace").splitlines()[-1:] if path.exists() else []
                if not self._stopping:
                    raise SetupError(f"{path.parent.name} exited with {code}; see {path}: {''.join(last)}")
            if time.monotonic() > reminder:
                log.info("Still waiting for %s.", what())
                reminder += _REMINDER_SECONDS
            time.sleep(_POLL_SECONDS)

    def _watch(self) -> None:
        if self._stopping:
            return
        listing = self._publish()
        log.info("%d nodes are ready and listed in %s.", len(listing.nodes), self._root / FILE_NAME)
        for gateway in listing.with_role("gateway")[:1]:
            log.info("Base URL %s/v1, model %s, any API key. Ctrl-C stops it.", gateway.url, listing.model)
        movable = [each for each in self._processes if each.places[0].role != "gateway"]
        churn = Churn(self._plan, self._machine, len(movable), time.monotonic())
        inviters = Inviters(read_genesis(self._root / nodes.GENESIS))
        while not self._stopping:
            for index, graceful in churn.due(time.monotonic()):
                self._remove(movable[index], graceful)
            for process, code, cpu_seconds in self._reap():
                if process.departure:
                    self._replace(process, inviters, cpu_seconds)
                elif not self._stopping:
                    log.info("%s exited with %d.", process.places[0].name, code)
            time.sleep(_POLL_SECONDS)

    def _remove(self, process: _Process, graceful: bool) -> None:
        if process.alive and not process.departure:
            process.departure = "leave" if graceful else "kill"
            self._children.send(process.nodes[0].pid, LEAVE_SIGNAL if graceful else signal.SIGKILL)
            self._record(process.departure, process)

    def _replace(self, process: _Process, inviters: Inviters, cpu_seconds: float) -> None:
        self._record("exit", process, cpu_seconds=cpu_seconds)
        members = [place for each in self._processes if not each.departure for place in each.places]
        successors = [place.successor() for place in process.places]
        for place in successors:
            nodes.write_folder(self._root, self._plan, place, inviters.invite(place, members))
        started = self._start(successors)
        process.places, process.nodes = started.places, started.nodes
        process.alive, process.departure = True, None
        self._record("join", process)
        self._publish()

    def _record(self, event: str, process: _Process, **more: float) -> None:
        line = {"time": time.time(), "event": event, "role": process.places[0].role, **more}
        line |= {"ids": [node.id for node in process.nodes], "cheats": [n.cheat for n in process.nodes]}
        with (self._root / "churn.jsonl").open("a") as file:
            print(json.dumps(line), file=file)

    def _publish(self) -> Listing:
        listing = Listing(model=self._plan.models[0].name, nodes=self._nodes())
        write_json(self._root / FILE_NAME, listing, durable=False)
        return listing


def _settled(node: ListedNode) -> bool:
    """In a resumed network, a node that a verdict or a decree has removed will not become ready."""
    status = node.says()
    removed = any(cause in causes(status) for cause in (Cause.DROPPED, Cause.SHUT_OUT))
    return status.get("ready") or removed or status.get("standing") in ("suspended", "dropped")
