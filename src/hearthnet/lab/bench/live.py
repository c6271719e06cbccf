"""A benchmark against running nodes, from one or several processes."""

import asyncio
import gc
import math
import multiprocessing
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator, MutableSequence, Sequence
from concurrent.futures import FIRST_EXCEPTION, ProcessPoolExecutor, as_completed, wait
from dataclasses import dataclass
from functools import cache
from itertools import count
from pathlib import Path
from typing import Any

import aiohttp
import uvloop
from msgspec.structs import replace

from hearthnet.lab import usage
from hearthnet.lab.bench.ageing import replay
from hearthnet.lab.bench.embedded import Embedded
from hearthnet.lab.bench.http import HttpGateway
from hearthnet.lab.bench.player import Player, Target
from hearthnet.lab.bench.records import Run
from hearthnet.lab.bench.workload import Shard, Turn
from hearthnet.lab.launch.watch import Watcher
from hearthnet.lab.sharing import share_checks
from hearthnet.ledger.records import Genesis
from hearthnet.ledger.state.book import genesis_image
from hearthnet.models.standin import STANDIN
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node.child import die_with_parent
from hearthnet.node.errors import SetupError
from hearthnet.node.files import read_text
from hearthnet.node.system import raise_file_limit

# Audits of the last answers are part of their cost.
SETTLE_SECONDS = 1.0
# The group of the users whose gateways have processes of their own, where the rest are embedded.
APART = "own_gateway"
_POLL_SECONDS = 0.1
_SAVE_SECONDS = 5.0


@dataclass(frozen=True)
class Load:
    turns: Callable[[Shard], Iterator[Turn]]
    warmup: float
    deadline: float | None = None
    start_at: float | Path | None = None
    """The Unix time at which every shard begins, or a file that will hold it."""
    urls: Sequence[str] = ()
    genesis: Genesis | None = None
    embedded: int = 0
    """How many gateways each process runs itself. Each of `urls` then has one of the busiest users."""
    link_delay: bool = False
    seconds: float = 0.0
    """For how long the full load is on after the warm-up, if that is known."""
    records: Path | None = None
    """A file to which the records are added as the load goes on."""
    past: Callable[[Shard], Iterator[Turn]] = lambda shard: iter(())


def run_load(load: Load, shard: Shard, processes: int, folder: Path | None) -> Run:
    """Play `shard`, and count what the test network in `folder` does meanwhile."""
    raise_file_limit()
    if load.genesis:
        genesis_image(load.genesis)  # It is cached, so the processes share one first roster.
    gc.freeze()
    watcher = Watcher(folder)
    context = multiprocessing.get_context("fork")
    times = context.RawArray("d", 1 + processes)
    with ProcessPoolExecutor(processes, context, _adopt, (times,)) as pool:
        shards = enumerate(shard.split(processes), 1)
        parts = [pool.submit(_play_in_process, load, part, number) for number, part in shards]
        try:
            while not all(times[1:]):
                for failed in wait(parts, _POLL_SECONDS).done:
                    failed.result()
            began = _start_time(load.start_at)
            if load.records:
                Run(warmup=load.warmup, records=[], began=began).write(load.records)
            times[0] = began
            time.sleep(max(0.0, times[0] - time.time()))
            watcher.sweep()
            start, end, used = began + load.warmup, began + load.warmup + load.seconds, []
            for at in (start, end) if load.seconds else ():
                wait(parts, max(0.0, at - time.time()), FIRST_EXCEPTION)
                used += watcher.sweep()
            run = Run.merged([part.result() for part in as_completed(parts)])
        except BaseException:
            for child in multiprocessing.active_children():
                child.terminate()
            raise
    time.sleep(SETTLE_SECONDS if folder else 0)
    used += watcher.sweep()
    work = Counter(run.work)
    work.update(usage.totals(used, 0, math.inf))
    run.work = dict(work) if folder or load.embedded else {}
    if run.work and load.seconds:
        queries = sum(start <= began + record.due < end for record in run.records)
        run.steady_work = usage.totals(used + run.usage, start, end) | {"queries": queries}
    run.reads = watcher.reads(time.time())
    if "machine.wait" in work:
        run.cpu_wait = {f"shard {shard.index}": round(work["machine.wait"] / (time.time() - began), 4)}
    return run


def _start_time(given: float | Path | None) -> float:
    if isinstance(given, Path):
        print(f"Ready. Write the Unix time of the start to {given}.", file=sys.stderr, flush=True)
        while not (given.exists() and (text := read_text(given).strip())):
            time.sleep(_POLL_SECONDS)
        try:
            given = float(text)
        except ValueError as error:
            raise SetupError(f"{given} must hold a Unix time, such as 1800000000") from error
    if given and not 0 < given - time.time() < math.inf:
        raise SetupError(
            f"the load was ready {time.time() - given:.0f} s after --start-at; give a later time"
        )
    return given or time.time() + 2 * _POLL_SECONDS


# Shared by all the processes: when to start, and then when each became ready. Zero means not yet.
_times: MutableSequence[float]


def _adopt(times: Any) -> None:
    global _times
    _times = times
    die_with_parent(signal.SIGKILL)


def _play_in_process(load: Load, shard: Shard, number: int) -> Run:
    return uvloop.run(_play(load, shard, number))


async def _play(load: Load, shard: Shard, number: int) -> Run:
    runtime = SocketRuntime(asyncio.get_running_loop())
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(total=None)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        gateways: Sequence[Target] = [HttpGateway(session, url) for url in load.urls]
        embedded = Embedded()
        apart: dict[str, Target] = {}
        if load.genesis and load.embedded:
            if own_gateways := gateways[number - 1 :: len(_times) - 1]:
                busiest = Counter(turn.gateway or turn.user for turn in load.turns(shard)).most_common()
                apart = dict(zip(dict(busiest), own_gateways, strict=False))
                share_checks()
            await embedded.start(load.genesis, load.embedded, load.link_delay)
            gateways = embedded.gateways
        places = count(shard.index * len(gateways) // shard.count)
        place_of = cache(lambda user: next(places) % len(gateways))

        def gateway_of(user: str) -> Target:
            return apart.get(user) or gateways[place_of(user)]

        def grouped(turn: Turn) -> Turn:
            return replace(turn, group=turn.group or APART) if (turn.gateway or turn.user) in apart else turn

        # Only an embedded gateway can tell which of its prompts could list a text, so those take all.
        past = await replay(load.past(shard), lambda user: gateways[place_of(user)], shard)
        player = await asyncio.to_thread(
            Player, runtime, STANDIN, map(grouped, load.turns(shard)), gateway_of, load.deadline
        )
        player.number_of = lambda user: place_of(user) * shard.count + shard.index
        # A full collection of many gateways' rosters would pause them all for seconds.
        gc.freeze()
        watching = asyncio.create_task(embedded.watch(lambda: player.check_seconds))
        _times[number] = time.time()
        while not _times[0]:
            await asyncio.sleep(_POLL_SECONDS)
        delay = _times[0] - time.time()
        player.start(delay)
        await asyncio.sleep(delay)
        began = time.process_time()
        run = Run(
            warmup=load.warmup,
            records=player.records,
            began=_times[0],
            past=past,
            usage=embedded.usage,
            sending=embedded.sending,
        )
        await _see_through(player, run, load.records)
        used = time.process_time() - began
        watching.cancel()
    own = player.check_seconds if load.embedded else used
    run.work = {"load.cpu": own} | ({"gateway.cpu": used - own} if load.embedded else {})
    return run


async def _see_through(player: Player, run: Run, path: Path | None) -> None:
    """Wait for the last query, and meanwhile append to `path` whatever `run` gains."""
    saved, due = dict.fromkeys(("records", "usage", "sending"), 0), time.monotonic() + _SAVE_SECONDS
    while not player.done:
        # Counted before the pause, since a reply can still go wrong just after its end.
        settled = {name: len(getattr(run, name)) for name in saved}
        await asyncio.sleep(_POLL_SECONDS)
        if path and time.monotonic() > due:
            news = {name: getattr(run, name)[saved[name] : settled[name]] for name in saved}
            await asyncio.to_thread(replace(run, **news).append, path)
            saved, due = settled, time.monotonic() + _SAVE_SECONDS
