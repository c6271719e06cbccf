"""`hearthnet bench` with tool calls, on whole nodes in simulated time. It prints one line of JSON.

    python experiments/audits/held.py --traffic peak --tools 0.2 --age 7200 --seed 6100

Beside the bench's figures it says what hosts spent their time on, and with `--tail N`, what the last juror
of each of the N slowest calls was doing.
"""

import argparse
import asyncio
import gc
import json
import selectors
import sys
import time
from collections import Counter, defaultdict
from functools import cache, lru_cache, partial
from random import Random
from statistics import fmean

from hearthnet.cli import bench
from hearthnet.crypto import bls, signing
from hearthnet.lab.bench.ageing import replay
from hearthnet.lab.bench.player import Player
from hearthnet.lab.bench.records import Run
from hearthnet.lab.bench.report import report
from hearthnet.lab.bench.workload import Shard
from hearthnet.lab.delays import SLOW_RELAY_DELAY, link_delay
from hearthnet.lab.network import Network
from hearthnet.lab.peak import USERS_PER_HOST
from hearthnet.ledger.records import Parameters
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.sharing import LOT_ODDS, draws_lot
from hearthnet.models.standin import STANDIN, engine

QUICK = "--traffic peak-agents --tools 0.5 --hosts 5 --warmup 0 --seconds 2 --tail 1"
RELAYS = 30
# Users who drew the sharing lot have a gateway each, and the others share these.
SHARED_GATEWAYS = 40


class SimulatedLoop(asyncio.SelectorEventLoop):
    """Runs the world where another loop would sleep."""

    def __init__(self, world):
        selector = selectors.SelectSelector()
        selector.select = self._pass_time
        super().__init__(selector)
        self._world = world

    def time(self):
        return self._world.time

    def _pass_time(self, timeout):
        self._world.run_until(lambda: self._ready, 1.0 if timeout is None else timeout)
        return []


class Watch:
    """Notes what each engine reads, and why."""

    def __init__(self, world):
        self.spent, self.readers, self.hearings = Counter(), defaultdict(set), defaultdict(list)
        self.counting = lambda: False
        seen, admit, book = set(), Scheduler._admit, engine._Task._book

        def on_admit(scheduler, job, place):
            task, key = job.task, (scheduler, job.placement.salt)
            request = task._request
            later = any(message.role == "assistant" for message in request.messages)
            role = "writer" if job.answer and job.awaited else "ahead" if job.answer else "juror"
            step = "first" if not later else "kept" if key in seen and key[1] else "cold"
            task.why = f"{role}, {step}" if request.tools else f"{role}, plain"
            task.came, task.ended, task.took, task.size = world.time, world.time, 0.0, job.tokens
            seen.add(key)
            self.readers[request.seed].add(scheduler)
            if role == "juror":
                self.hearings[request.seed].append(task)
            admit(scheduler, job, place)

        def on_book(task, read):
            seconds = max(0, read - round(task._read)) / task._backend.speed
            task.took, task.ended = task.took + seconds, world.time
            self.spent[task.why] += seconds * self.counting()
            book(task, read)

        Scheduler._admit, engine._Task._book = on_admit, on_book


def build(args):
    """The network, and each user's gateway."""
    random, users = Random(args.seed), round(args.hosts * USERS_PER_HOST)
    drawn = [f"u{user}" for user in range(users) if random.random() < 1 / LOT_ODDS]
    # Fewer blocks and frames save CPU, and change no wait that is measured here.
    parameters = Parameters(audit_rate=0.025, entry_rate=10_000.0, block_seconds=4.0, tick_seconds=0.8)
    shared, relays = (2, 5) if "--quick" in sys.argv else (SHARED_GATEWAYS, RELAYS)
    count = shared + len(drawn)
    network = Network(args.seed, relays, args.hosts, count, profile=args.profile, parameters=parameters)
    delay = cache(lambda a, b: link_delay(random.random()) + SLOW_RELAY_DELAY * (a.ip == "10.1.0.1"))
    network.world.delay = delay
    gateways = list(network.start().gateways.values())
    for number, gateway in enumerate(gateways):
        while draws_lot(gateway.router.secret) != (number >= shared):
            gateway.router.secret = random.randbytes(32)
    own = dict(zip(drawn, gateways[shared:], strict=True))
    return network, lambda user: own.get(user) or gateways[int(user[1:]) % shared]


def brief(figures):
    waits = {name: list(figures[f"{name}_seconds"].values())[:3] for name in ("held_wait", "added_ttft")}
    return {"queries": figures["queries"], "failed": figures["failed"], "wrong": figures["wrong"], **waits}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    bench.add_workload(parser, parser.add_mutually_exclusive_group(required=True), hosts=48, warmup=70)
    bench.add_windows(parser)
    parser.add_argument("--profile", default="peak-ram")
    parser.add_argument("--silent", type=float, default=0.0, help="the share of jurors that never reply")
    parser.add_argument("--tail", type=int, default=0)
    parser.add_argument("--quick", action="store_true", help="only show that the script runs")
    args = parser.parse_args(QUICK.split() if "--quick" in sys.argv else None)

    gc.set_threshold(200_000, 50, 1000)
    # All nodes check the same signatures, which would be a third of the CPU.
    verify = lru_cache(4096)(bls.verify)
    bls.verify = lambda publics, *signed: verify(tuple(publics), *signed)
    signing.verify = lru_cache(4096)(signing.verify)

    network, gateway_of = build(args)
    world, watch = network.world, Watch(network.world)
    with asyncio.Runner(loop_factory=partial(SimulatedLoop, world)) as runner:
        past = runner.run(replay(bench.past(args)(Shard()), gateway_of))
    for host in Random(args.seed).sample(list(network.hosts.values()), round(args.silent * args.hosts)):
        host.juror.on_message = lambda payload, reply: lambda: None

    (turns, warmup), began, aged = bench.workload(args), world.time, time.process_time()
    watch.counting = lambda: 0 <= world.time - began - warmup < args.seconds
    player = Player(world.machine("load"), STANDIN, turns(Shard()), gateway_of, deadline=60)
    compare = player.compare
    player.compare = lambda request, *answer: compare(request, *answer) if request.tools else (True, True)
    player.start()
    while not player.done:
        world.run(1)

    figures = report(Run(warmup=warmup, records=player.records, past=past), args.window)
    held = [each for each in player.records if each.due >= warmup and each.held_wait >= 0]
    for call in sorted(held, key=lambda each: -each.held_wait)[: args.tail]:
        last = max(watch.hearings[call.seed], key=lambda task: task.ended)
        print(
            f"{call.held_wait:5.2f} s at {call.due:3.0f}: {last.why}, speed {last._backend.speed},",
            f"{last.size} tokens, read {last.took:.2f}, queued {last.ended - last.came - last.took:.2f},",
            f"{len(watch.readers[call.seed])} readers",
        )
    shares = {kind: round(each / args.hosts / args.seconds, 3) for kind, each in sorted(watch.spent.items())}
    parts = figures["by_group"] | figures["by_window"] or {"others": figures}
    more = {
        "readers": round(fmean([len(watch.readers[each.seed]) for each in held] or [0]), 2),
        "hosts_time": shares,
        "listed": len(network.gateway.ledger.roster.bulletin),
        "ageing_seconds": round(began),
        "cpu": [round(aged), round(time.process_time())],
    }
    print(json.dumps({name: brief(part) for name, part in parts.items()} | more))


if __name__ == "__main__":
    main()
