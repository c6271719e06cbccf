"""Where hosts' time goes when checked answers fill a small network: `full_jurors.py LOAD... --seeds 1 2 3`.

Simulated. Each line has a load's figures on one seed, and the last their means. Run it from the root.
"""

import argparse
import sys
from collections import defaultdict
from itertools import islice
from multiprocessing import Pool
from random import Random
from statistics import mean, median

sys.path.insert(0, ".")

from hearthnet.gateway.outcome import Options
from tests.gateway import rig
from tests.gateway.rig import tool_request
from tests.gateway.test_overload import SCARCE, documents, done, load, share_served, took

EAGER = "--eager" in sys.argv


def town(*shape, **settings):
    network = rig.town(*shape, **settings)
    if EAGER:
        colluder = max(network.hosts.values(), key=lambda each: each.engine.speed)
        colluder.engine.backend.read_seconds = lambda start, end: max(0, end - start) / 30_000
    return network


def reading(network):
    return {
        each: (each.engine.counters["model_prefill_seconds"], each.engine.counters["model_audit_seconds"])
        for each in network.hosts.values()
    }


def busy(network, before, seconds):
    """By speed, the percent of their time that hosts read prompts, and hearings."""
    shares = defaultdict(list)
    for host, now in reading(network).items():
        for kind, new, old in zip(("writes", "judges"), now, before[host], strict=True):
            shares[f"{host.engine.speed}_{kind}"].append(100 * (new - old) / seconds)
    return {name: mean(each) for name, each in sorted(shares.items())}


def timed(network, rate, seconds, requests, gateways=None):
    """A load's readings, and how busy hosts were after its first quarter."""
    before = {}
    network.gateway.runtime.call_later(seconds / 4, lambda: before.update(reading(network)))
    return load(network, rate, seconds, requests, gateways), busy(network, before, 0.75 * seconds)


def totals(network, readings):
    def count(name):
        return sum(each.auditor.counters[name] for each in network.gateways.values())

    # The fastest host is where a colluder would stand.
    fastest = max(network.hosts, key=lambda name: network.hosts[name].engine.speed)
    asked = [{step.host for step in each.query.trace.steps if step.host} for each in readings]
    served = took(list(filter(done, readings))) or [0]
    return {
        "sent": len(readings),
        "served": sum(map(done, readings)),
        "late": sum(not done(each) and each.endings[0].code != "overloaded" for each in readings),
        "median": median(served),
        "worst": served[-1],
        "asked": mean(map(len, asked)),
        "fast_asked": 100 * sum(fastest in each for each in asked) / len(asked),
        "fast_heard": 100 * network.hosts[fastest].engine.counters["model_audits"] / len(served),
        "hearings": count("audit_hearings") / max(1, count("audit_cases")),
    }


def steady(network, rate, seconds, requests):
    calls, shares = timed(network, rate, seconds, requests)
    network.finish(*calls)
    return totals(network, calls) | shares


def club(seed):
    """Two calls a second among six hosts."""
    network = town(seed, hosts=6, relays=7, gateways=2, profile="peak")
    return steady(network, 2, 60, documents(8000, 20, tool_request))


def mixed(seed, profile="peak"):
    """Nine tenths of the summed speed."""
    network = town(seed, hosts=10, relays=7, gateways=2, profile=profile)
    capacity = sum(host.engine.speed for host in network.hosts.values()) / (5 * 2020)
    return steady(network, 0.9 * capacity, 60, documents(8000, 20, tool_request))


def equal(seed):
    return mixed(seed, "mid")


def light(seed, scale=1):
    """One user's call a second, beside another's fifteen."""
    network = town(seed, hosts=8, relays=7, gateways=2, profile="peak", entry_rate=2000.0)
    heavy, user = network.gateways.values()
    requests = documents(1600 * scale, 20, tool_request)
    calls, shares = timed(network, 16 / scale, 40 * scale, requests, [user] + [heavy] * 15)
    network.finish(*calls)
    own = totals(network, calls[::16])
    figures = {"light_lost": 40 - own["served"], "light_median": own["median"], "light_worst": own["worst"]}
    return figures | totals(network, calls) | shares


def relief(network, rate, calm, requests):
    users = Random(1).choices(list(network.gateways.values()), k=60 * rate)
    during, shares = timed(network, rate, 60, requests, users)
    queued = sum(each.counters()["queued_queries"] for each in network.gateways.values())
    load(network, calm, 15, requests)
    network.finish(*(after := load(network, calm, 15, requests)), *during)
    later = {"lost_after": len(after) - sum(map(done, after)), "median_after": median(took(after))}
    return later | {"queued": queued} | totals(network, during) | shares


def prompts(seed):
    """15 to 30 s after a minute's overload by twenty light users."""
    network = town(seed, hosts=6, relays=7, gateways=20, entry_rate=10_000.0)
    return relief(network, 12, 1.8, documents(16_000, 10))


def calls(seed):
    """The same with tool calls, and thirty users."""
    network = town(seed, hosts=10, relays=7, gateways=30, entry_rate=10_000.0)
    return relief(network, 14, 1.2, documents(12_000, 100, tool_request))


def calm(seed):
    """The load that follows those calls, with no overload before it."""
    network = town(seed, hosts=10, relays=7, gateways=30, entry_rate=10_000.0)
    return steady(network, 1.2, 90, documents(12_000, 100, tool_request))


def light_long(seed):
    """As `light`, with prompts five times as long, at a fifth of the rate."""
    return light(seed, 5)


def fivefold(seed, times=5):
    """`test_overload`'s calls, at five times what six equal hosts can check."""
    network = town(seed, hosts=6, relays=7, gateways=2, entry_rate=200.0)
    capacity, shape = SCARCE["jurors"]
    load(network, capacity / 2, 15, requests := documents(*shape))
    start = network.world.time + 15
    over, shares = timed(network, capacity * times, 60, requests)
    delivered = sum(bool(each.endings) and done(each) and start < each.ended for each in over)
    network.finish(*over)
    service = sum(share_served(each, start, start + 45) for each in over if done(each))
    return {"delivered": delivered, "service": service} | totals(network, over) | shares


def twofold(seed):
    return fivefold(seed, 2)


def audited(seed):
    """A batch among five hosts, with every answer audited."""
    network = town(seed, hosts=5, relays=6, profile="peak", audit_rate=1.0, entry_rate=2000.0)
    gateway, before, only_slow, seconds = network.gateway, reading(network), 0, 0
    batch = [network.ask(each, Options(deadline=600)) for each in islice(documents(8000, 100), 144)]
    while gateway.unfinished:
        network.world.run(1)
        hosts, seconds = list(gateway.ledger.roster.hosts()), seconds + 1
        in_use = {host.speed for host in hosts if gateway.auditor.usable(host)}
        only_slow += (
            in_use == {min(host.speed for host in hosts)} and gateway.counters()["queued_queries"] > 0
        )
    shares = busy(network, before, seconds)
    while gateway.auditor.open_cases:
        network.world.run(1)
        seconds += 1
    return {"only_slow": only_slow, "all_audited": seconds} | totals(network, batch) | shares


def show(label, figures):
    print(label, *(f"{name}={round(value, 2):g}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("loads", nargs="*", default=["club"])
    parser.add_argument("--quick", action="store_true", help="one seed")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 7))
    parser.add_argument("--eager", action="store_true", help="one host reads 30,000 tokens a second")
    options = parser.parse_args()
    options.seeds = options.seeds[: 1 if options.quick else None]
    with Pool(min(6, len(options.seeds))) as pool:
        for name in options.loads:
            runs = pool.map(globals()[name], options.seeds, 1)
            for seed, figures in zip(options.seeds, runs, strict=True):
                show(f"{name} {seed}", figures)
            show(f"{name} MEAN", {key: mean(each[key] for each in runs) for key in runs[0]})
