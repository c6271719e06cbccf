"""Which queries of a run missed their caches, and which were slowest: journal/where-the-time-goes.md.

    tail.py RECORDS --since 150 --until 330

A query's kind is its turn, whether a later one stayed at its last host, and how the host that answered stood
to its listed text. Seconds are added ones.
"""

import argparse
from collections import Counter, defaultdict
from functools import partial
from math import ceil, inf
from pathlib import Path
from statistics import fmean, quantiles

from hearthnet.lab.bench.phases import phases_of
from hearthnet.lab.bench.player import Player
from hearthnet.lab.bench.records import COMPLETE, Run
from hearthnet.lab.bench.report import percentiles, samples_of
from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import Shard
from hearthnet.lab.cheats import witnessed_host
from hearthnet.lab.history import History
from hearthnet.lab.network import Network
from hearthnet.lab.stock import Pin, Stock
from hearthnet.lab.witness import Read, short_id
from hearthnet.models.standin import STANDIN


def queries(run, since, until):
    """Each answered one, with its kind and its host's note."""
    served = {(row.seed, row.host): row for read in run.reads for row in read.served}
    homes = {}
    for sample in samples_of(run):
        record = sample.record
        if record.outcome != COMPLETE:
            continue
        conversation = record.follows or record.seed
        home, homes[conversation] = homes.get(conversation), record.hosts[-1]
        if since <= record.due < until and (note := served.get((record.seed, short_id(record.hosts[0])))):
            turn = "first" if not record.follows else "moved" if home and home != record.hosts[0] else "home"
            yield f"{turn}, {Pin(note.pin).name.lower()}", sample, note


def row(*cells):
    print("|", " | ".join(f"{each:.2f}" if isinstance(each, float) else str(each) for each in cells), "|")


def kinds(found):
    prompt = sum(sample.record.prompt_tokens for _, sample, _ in found)
    edge, groups = percentiles(sample.added for _, sample, _ in found)["p99"], defaultdict(list)
    for kind, sample, _ in found:
        groups[kind].append(sample)
    row("Kind", "% of queries", "Points of hits lost", "p50", "p99", "% of the slowest hundredth")
    for kind, those in sorted(groups.items()):
        lost = sum(max(0, each.holdable - each.record.cached_tokens) for each in those)
        added, slow = percentiles(each.added for each in those), sum(each.added > edge for each in those)
        shares = 100 * len(those) / len(found), 100 * lost / prompt
        row(kind, *shares, added["p50"], added["p99"], 10_000 * slow / len(found))


def phases(found):
    timed = [phases_of(s.record, s.holdable, note) for _, s, note in found if s.record.first_asked >= 0]
    timed.sort(key=lambda each: sum(each.values()))
    bands = [
        timed[int(a * len(timed)) : ceil(b * len(timed))] for a, b in ((0.45, 0.55), (0, 0.9), (0.99, 1))
    ]
    longest = Counter(max(each, key=each.get) for each in bands[-1])
    row("Phase", "Typical", "Mean to p90", "Slowest 1%", "Its longest, %", "Own p99", "p99 without it")
    for name in timed[0]:
        means = [f"{fmean(each[name] for each in band):.3f}" for band in bands]
        own, rest = (each[name] for each in timed), (sum(each.values()) - each[name] for each in timed)
        share = round(100 * longest[name] / len(bands[-1]))
        row(name, *means, share, percentiles(own)["p99"], percentiles(rest)["p99"])


def stocks(run, since, until):
    rows = [each for read in run.reads if since <= read.at - run.began < until for each in read.stocks]
    row("A host's", "p10", "p50", "p90", "Mean")
    for name in Stock._fields[1:]:
        values = [getattr(each, name) for each in rows if each.evicted or name != "evicted_ms"]
        if len(values) > 1:
            row(name, *map(round, (*quantiles(values, n=10)[::4], fmean(values))))


def simulated():
    notes = bytearray()
    network = Network(
        1, 8, 8, 1, build_host=lambda _: partial(witnessed_host, notes.extend, None, ())
    ).start()
    turns = Traffic(SHAPES["unshared"], 8, 30, 0, 1, load=0.5).turns(Shard())
    player = Player(network.world.machine("load"), STANDIN, turns, lambda user: network.gateway)
    player.start()
    network.world.run_until(lambda: player.done, 120)
    return Run(warmup=0, records=player.records, reads=[Read.of(0, bytes(notes))])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("records", type=Path, nargs="?")
    parser.add_argument("--quick", action="store_true", help="use a small simulated network's records")
    parser.add_argument("--since", type=float, default=0)
    parser.add_argument("--until", type=float, default=inf)
    args = parser.parse_args()
    run = simulated() if args.quick else History.read(args.records).run
    found = list(queries(run, args.since, args.until))
    print(len(found), "queries", percentiles(sample.added for _, sample, _ in found))
    kinds(found)
    phases(found)
    stocks(run, args.since, args.until)
