"""What a gateway remembers of its queries is in caches with limits. experiments/memory.py weighs those."""

import gc
import math
from types import FunctionType, ModuleType

from cachetools import Cache

from hearthnet.gateway.outcome import Options
from hearthnet.lab.bench.workload import prose
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN
from hearthnet.net.expiring import ExpiringCache
from tests.gateway.rig import TOOL, town

BATCH = 200


def is_bounded(thing):
    limit = thing._capacity if isinstance(thing, ExpiringCache) else math.inf
    return (thing.maxsize if isinstance(thing, Cache) else limit) < math.inf


def is_simulated(thing):
    return type(thing).__module__.startswith("hearthnet.lab.")


def references(gateway):
    """All that it holds outside such caches. The simulator's machines and streams lead to other nodes."""
    count, seen, left = 0, set(), [gateway]
    while left:
        thing = left.pop()
        count += 1
        if (
            id(thing) in seen
            or isinstance(thing, type | ModuleType)
            or is_simulated(thing)
            or is_bounded(thing)
        ):
            continue
        seen.add(id(thing))
        left += (thing.__closure__ or ()) if isinstance(thing, FunctionType) else gc.get_referents(thing)
    return count


def ask_new_prompts(network, batch):
    for n in range(batch * BATCH, (batch + 1) * BATCH):
        messages = Message("system", prose(f"system {n}", 300)), Message("user", prose(f"question {n}", 300))
        asked = Request(STANDIN.name, messages[n % 2 :], n, max_tokens=4, tools=(TOOL,) * (n % 20 == 0))
        reading = network.ask(asked, Options(client=f"program {n}"))
        network.world.run(0.05)
        if n % 10 == 1:
            reading.query.cancel()
    network.world.run(30)
    assert network.gateway.counters()["completed_total"] >= 0.9 * BATCH * (batch + 1)


def test_new_prompts_leave_nothing_outside_caches_with_limits():
    network = town(profile="instant", audit_rate=0.025)
    ask_new_prompts(network, batch=0)
    before = references(network.gateway)
    ask_new_prompts(network, batch=1)
    assert references(network.gateway) - before < BATCH / 2
