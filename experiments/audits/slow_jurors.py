"""A tool call's wait for the slow jurors of its circle, under other rules for their cache and their order.

    python experiments/audits/slow_jurors.py --rules today long-pins+deadlines --seeds 1 2 --seconds 1500

It has the real scheduler and cache, and the peak's calls among 50 hosts. Only slow jurors are played. They do
nothing else, every shared text is listed, and none is replaced. So its waits are shorter than held.py's, but
it plays enough calls to tell rules apart.
"""

import argparse
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from random import Random
from statistics import fmean

from hearthnet.lab.bench.player import TOOL
from hearthnet.lab.bench.report import percentiles
from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import Shard
from hearthnet.lab.world import World
from hearthnet.ledger.thresholds import HELD_LEAD, drawn_evenly
from hearthnet.models import cache, reuse, scheduler
from hearthnet.models.engine import Answer, Finish, Token
from hearthnet.models.placement import Placement
from hearthnet.models.profiles import MID, PROFILES
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, engine

HOSTS, SLOW_HOSTS, WARMUP = 50, 15, 300
# What whole nodes pin as slots.
SLOT_TOKENS = 16_000
CALL = (Token(0, b"word"),) * 20
# A link each way.
TRIP_SECONDS = 0.17


def by_deadline(short):
    """Previews and hearings go by when the preview came, behind those with `short` seconds left."""

    def schedule(self):
        if self._reading:
            self._reading.left = self._left(self._reading)
        jobs = dict.fromkeys((*self._queue, *self._audits, *self._background))
        rank = lambda job: (job.left > short, came.get(job.placement.salt, 0))  # noqa: E731
        if (due := min(jobs, key=rank, default=None)) is not self._reading:
            self._switch(due)

    def read_ahead(self, request, placement):
        came[placement.salt] = self.runtime.now()
        ahead(self, request, placement)

    came, ahead = {}, scheduler.Scheduler.read_ahead
    scheduler.Scheduler._schedule, scheduler.Scheduler.read_ahead = schedule, read_ahead


class Jurors:
    def __init__(self, seed, rules):
        profile = PROFILES["slow-ram"]
        profile = replace(profile, saved_tokens=int(rules.get("memory", profile.saved_tokens)))
        self.world, self.rules, self.calls = World(seed), rules, []
        self.engines = [
            engine.StandinEngine(self.world.machine(f"10.0.0.{n}"), STANDIN, profile)
            for n in range(SLOW_HOSTS)
        ]
        self.counts, self.talks, self.read = defaultdict(Counter), {}, Counter()
        for each in self.engines:
            each.pin(b"slots", Request(STANDIN.name, (Message("system", "word" * SLOT_TOKENS),), 0), 1.0)

    def ask(self, turn):
        salt, lots = turn.conversation.encode(), Random(turn.conversation)
        hosts = [*lots.sample(self.engines, SLOW_HOSTS - HOSTS + drawn_evenly(HOSTS))]
        circle = lots.sample(hosts + [None] * (HOSTS - SLOW_HOSTS), HELD_LEAD + 1)
        said = tuple(Message(each.role, each.content) for each in turn.messages)
        if first := salt not in self.talks:
            shared = tuple(
                Message(m.role, m.content[:n]) for m, n in zip(said, turn.shared, strict=False) if n
            )
            self.talks[salt] = (), shared
        history, shared = self.talks[salt]
        self.talks[salt] = (*history, *said, Message("assistant", "word" * len(CALL))), shared
        request = Request(STANDIN.name, (*history, *said), 0, tools=(TOOL,), must_call=True)
        size = sum(len(each.content) for each in shared) // 4
        placement = Placement(salt, texts=(b"%d" % hash(shared),))
        new = sum(len(each.content) for each in said) // 4
        writing = new / MID.speed + len(CALL) / MID.stream_speed + TRIP_SECONDS * (not first)
        call = {"at": turn.at, "wait": TRIP_SECONDS, "floor": TRIP_SECONDS, "first": first, "text": 0.0}
        self.calls.append(call)
        for juror in filter(None, circle):
            entry = juror.cache.entry(prompt := juror.backend.tokenize(request), placement)
            tokens, held = len(prompt) // 4, juror.cache.quote(entry)[0]
            text, own = max(0, size - held), new - size * first
            parts = {"text": text, "new": own, "evicted": max(0, tokens - held - text - own)}
            self.read.update(parts if turn.at > WARMUP else {})
            if (floor := (tokens - held) / juror.speed - writing + TRIP_SECONDS) > call["floor"]:
                call |= {"floor": floor, "text": text / juror.speed}
            juror.read_ahead(request, placement)
            done = partial(self.on_finding, juror, call, turn.at + writing, placement, shared * first, size)
            answer, lane = Answer(CALL, 0, tokens, Finish.LENGTH), lots.randbytes(4)
            self.world.at(
                turn.at + writing, partial(juror.score, request, answer, done, placement, True, lane)
            )

    def on_finding(self, juror, call, summoned, placement, shared, size, grade):
        call["wait"] = max(call["wait"], self.world.time - summoned + TRIP_SECONDS)
        if shared:
            self.counts[juror][key := placement.texts[0]] += 1
            worth = self.counts[juror][key] * max(1, size) ** self.rules.get("long-pins", 0)
            juror.pin(key, Request(STANDIN.name, shared, 0, tools=(TOOL,)), -1 / worth, b"", placement.salt)


def simulate(rule, seed, seconds):
    rules = {name: float(value or 1) for name, _, value in (each.partition("=") for each in rule.split("+"))}
    # These only save time.
    engine.advance, engine.rehearse = lambda state, data: 0, lambda request: None
    engine.encode_tokens = lambda tokens: b"word" * len(tokens)
    engine._Check._on_timer = lambda task: (engine._Task._on_timer(task), task._done(None))
    cache.PIN_SHARE = rules.get("pins", cache.PIN_SHARE)
    reuse.QUICK_BLOCK_SHARE = rules.get("no-trimming", reuse.QUICK_BLOCK_SHARE)
    if "deadlines" in rules:
        by_deadline(rules["deadlines"])
    jurors, traffic = Jurors(seed, rules), Traffic(SHAPES["peak"], HOSTS, seconds, WARMUP, seed, tools=0.2)
    for turn in traffic.turns(Shard()):
        if turn.tools:
            jurors.world.run(turn.at - jurors.world.time)
            jurors.ask(turn)
    jurors.world.run(60)
    busy = {name: tokens / 1000 / SLOW_HOSTS / seconds for name, tokens in jurors.read.items()}
    return [call for call in jurors.calls if call["at"] > WARMUP], busy


def line(runs):
    calls = sorted((call for calls, _ in runs for call in calls), key=lambda call: call["wait"])
    waits, slowest = percentiles(call["wait"] for call in calls), calls[-len(calls) // 100 :]
    over, floor = fmean(call["wait"] > 4 for call in calls), percentiles(call["floor"] for call in calls)
    means = (
        f"{name} {fmean(call[name] for call in slowest):.2f}" for name in ("first", "text", "floor", "wait")
    )
    busy = (f"{name} {fmean(each[name] for _, each in runs):.0%}" for name in runs[0][1])
    return (
        f"{len(calls)} calls, p90 {waits['p90']:.2f}, p99 {waits['p99']:.2f}, p99.9 {waits['p999']:.1f},"
        f" over 4 s {over:.2%}, floor {floor['p99']:.2f} | slowest: {', '.join(means)}"
        f" | reads: {', '.join(busy)}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rules", nargs="+", default=["today"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--quick", action="store_const", dest="seconds", const=10)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs, max_tasks_per_child=1) as pool:
        runs = [
            [pool.submit(simulate, rule, seed, args.seconds) for seed in args.seeds] for rule in args.rules
        ]
        for rule, seeds in zip(args.rules, runs, strict=True):
            print(f"{rule}: {line([run.result() for run in seeds])}", flush=True)


if __name__ == "__main__":
    main()
