"""Rules of eviction, on hosts that have every shared text pinned already.

    python experiments/routing/eviction.py TRAFFIC PROFILE SEEDS RULE...

A rule is `today`, or changes joined by commas: a function below, or a constant as NAME=VALUE. Routing is
simple: a text has two slots or more, by its use, and a query that would wait long asks one other slot.
"""

import sys
from collections import Counter
from math import ceil
from multiprocessing import Pool
from random import Random
from statistics import mean

from hearthnet.gateway.outcome import AuditState, Completion
from hearthnet.lab.bench.records import Run
from hearthnet.lab.bench.report import report
from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import Shard
from hearthnet.lab.peak import host_profile
from hearthnet.lab.routesim.network import _WordlessEngine
from hearthnet.lab.routesim.simulation import _TrustingPlayer
from hearthnet.lab.world import World
from hearthnet.models import cache, reuse
from hearthnet.models.engine import Busy
from hearthnet.models.placement import Placement
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN

QUICK = "--quick" in sys.argv
HOSTS, WARMUP, SECONDS = (4, 5, 5) if QUICK else (40, 120, 240)
TRIP_SECONDS, PATIENCE_SECONDS, NAME_BYTES = 0.14, 0.6, 32


def oldest_first():
    cache.harm = lambda *given: 1


def power(exponent):
    """Waits count as this power of their length. 0.4.0 had 3."""

    def harm(entry, speed, step):
        lost = (entry.blocks - max(entry.reach, entry.floor)) * reuse.BLOCK_TOKENS / speed
        return min(0.13 + lost, max(0.6, entry.blocks * reuse.BLOCK_TOKENS / speed / 2)) ** (exponent - 1)

    cache.harm = harm


def hazard():
    """The true rate of returns, which is low just after an answer, in place of their chance over the wait."""
    rate = reuse.Returns.rate

    def true_rate(returns, idle):
        idle, pause = max(idle, returns.pause), returns.pause
        return rate(returns, idle) * (pause + idle) * idle / (pause**2 + idle**2)

    reuse.Returns.rate = true_rate


def endless():
    cache.Cache.__len__ = lambda self: 0


class Network:
    def __init__(self, turns, profile, seed):
        self.world, self.random = World(seed), Random(seed)
        self.runtime = self.world.machine("simulator")
        self.hosts = [_WordlessEngine(self.runtime, STANDIN, host_profile(profile, n)) for n in range(HOSTS)]
        self.slots, self.homes = {}, {}
        uses, load = Counter(filter(None, map(shared_text, turns))), Counter()
        for text, count in uses.most_common():
            width = max(2, ceil(2 * HOSTS * count / uses.total()))
            self.slots[name(text)] = sorted(self.hosts, key=load.__getitem__)[:width]
            for host in self.slots[name(text)]:
                load[host] += count / width
                host.pin(name(text), Request(STANDIN.name, text, 1), count)

    def ask(self, request, options, listener):
        first = next(n for n, message in enumerate(request.messages) if message.role == "user")
        opening = request.messages[: first + 1]
        text = next((each for each in map(name, (opening, opening[:1])) if each in self.slots), b"")
        slots = self.random.sample(self.slots.get(text, self.hosts), 2)
        salt, home = self.homes.get(opening) or (self.random.randbytes(16), slots[0])
        hosts, placement = [home, slots[slots[0] is home]], Placement(salt, texts=(text,))
        self._try(request, listener, placement, opening, hosts, {})

    def _try(self, request, listener, placement, opening, hosts, waits):
        def wake():
            words = "word" * len(stream.take())
            self.runtime.call_later(TRIP_SECONDS, lambda: listener.on_text(words))
            if stream.finish:
                counts = stream.prompt_tokens, stream.cached_tokens, request.max_tokens
                ending = Completion(stream.finish, (b"",), *counts, AuditState.NOT_DRAWN)
                self.runtime.call_later(TRIP_SECONDS + 1e-6, lambda: listener.on_complete(ending))

        host, patience = (hosts[0], PATIENCE_SECONDS) if hosts else (min(waits, key=waits.get), 1e6)
        try:
            stream = host.generate(request, (), patience, wake, placement)
            self.homes[opening] = placement.salt, host
        except Busy as busy:
            again = request, listener, placement, opening, hosts[1:], waits | {host: busy.wait}
            self.runtime.call_later(TRIP_SECONDS, lambda: self._try(*again))


def shared_text(turn):
    parts = zip(turn.messages, turn.shared, strict=False)
    return tuple(Message(said.role, said.content[:length]) for said, length in parts if length)


def name(messages):
    return messages[-1].content[:NAME_BYTES].encode()


def run(shape, profile, seed, rule):
    for change in set(rule.split(",")) - {"today"}:
        word, _, value = change.partition("=")
        given = [float(value)] if value else []
        setattr(reuse, word, *given) if word.isupper() else globals()[word](*given)
    turns = list(Traffic(SHAPES[shape], HOSTS, SECONDS, WARMUP, seed, 1.0).turns(Shard()))
    network = Network(turns, profile, seed)
    player = _TrustingPlayer(network.runtime, STANDIN, iter(turns), lambda user: network)
    player.start()
    network.world.run_until(lambda: player.done, 1e4)
    figures = report(Run(warmup=WARMUP, records=player.records))
    added, copying = (
        figures["added_ttft_seconds"],
        sum(h.counters["model_copy_seconds"] for h in network.hosts),
    )
    return added["p50"], added["p99"], figures["cache_hits"]["share"], copying / len(turns)


def main():
    shape, profile, seeds, *rules = ("peak", "peak-ram", "1", "today") if QUICK else sys.argv[1:]
    for rule in rules:
        with Pool(4, maxtasksperchild=1) as pool:
            runs = pool.starmap(run, [(shape, profile, int(seed), rule) for seed in seeds.split(",")], 1)
        line = "median {:.3f}, p99 {:.2f}, hits {:.3f}, copying {:.3f}".format(
            *map(mean, zip(*runs, strict=True))
        )
        print(f"{rule}: {line}; each p99:", *(f"{each[1]:.2f}" for each in runs), flush=True)


if __name__ == "__main__":
    main()
