"""Under steady load and churn, a node holds no more as time goes by, outside caches that have a capacity."""

import gc
from collections import Counter, deque
from functools import reduce
from itertools import count, islice
from operator import and_
from types import FunctionType, ModuleType

from cachetools import Cache

from hearthnet.crypto.sealing import _Key
from hearthnet.gateway.outcome import Completion, Options
from hearthnet.lab.network import Network
from hearthnet.lab.world import Machine, World, _Pipe
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state import membership
from hearthnet.models import cache
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN
from hearthnet.models.standin.engine import Standin
from hearthnet.net.expiring import ExpiringCache
from hearthnet.net.store import MemoryStore
from hearthnet.overlay.client import sides
from hearthnet.overlay.server import inbox

CAPPED = (Cache, ExpiringCache, cache.Cache, Standin)
OUTSIDE = (type, ModuleType, World, Machine, _Pipe, MemoryStore)
EPOCH_SECONDS = 12


def kept(item, now):
    """Whether it is a finished call that is within the time for which a host keeps one."""
    finished = isinstance(item, inbox.Call) and item.finished and item.expires is not None
    return finished and -inbox._SWEEP_SECONDS <= item.expires - now <= inbox.KEEP_SECONDS


def holdings(node, marks):
    """How many items the node's collections hold, by the class and the attribute that lead to them.

    The marks of opened boxes follow recent traffic, so they are added to `marks`, to be judged by their age.
    """
    seen, waiting, items = set(), deque([(node, "")]), Counter()
    while waiting:
        item, owner = waiting.popleft()
        if id(item) in seen or isinstance(item, CAPPED + OUTSIDE) or getattr(item, "maxlen", None):
            continue
        seen.add(id(item))
        if kept(item, node.runtime.now()):
            items[owner] -= 1  # Its place among the calls.
            continue
        if isinstance(item, _Key):
            marks.update(item.opened)
            seen.add(id(item.opened))
        if isinstance(item, dict | set | list | tuple | deque):
            items[owner] += len(item)
        if isinstance(item, FunctionType):
            waiting += ((cell, owner) for cell in item.__closure__ or ())
        elif type(item).__module__.startswith("hearthnet") and hasattr(item, "__dict__"):
            kind = f"{type(node).__name__}: {type(item).__name__}"
            waiting += ((value, f"{kind}.{name}") for name, value in vars(item).items())
        else:
            waiting += ((each, owner) for each in gc.get_referents(item))
    return items


def test_nothing_grows_under_steady_load_and_churn(monkeypatch):
    # These limits would take days to reach.
    monkeypatch.setattr(sides, "REST_SECONDS", 2 * EPOCH_SECONDS)
    monkeypatch.setattr(sides, "GRID_SECONDS", 1)
    monkeypatch.setattr(membership, "MAX_ABSENT", 1)
    monkeypatch.setattr("hearthnet.net.store.MAX_RESIDENT_ROWS", 8)
    monkeypatch.setattr(inbox, "REMEMBERED_TAGS", 8)
    parameters = Parameters(audit_rate=0.3, committee_seats=4, epoch_seconds=EPOCH_SECONDS, snapshot_blocks=8)
    network = Network(1, relays=7, hosts=7, gateways=2, profile="fast", parameters=parameters).start()
    world, numbers, readings = network.world, count(), []
    roles = (network.gateways, network.relays, network.hosts)
    watched, restarted = [next(iter(role.values())) for role in roles], [list(role)[-1] for role in roles]

    ages = Counter()

    def epoch():
        guest = network.join()
        for node in restarted:
            network.restart(node)
        for number in islice(numbers, EPOCH_SECONDS):
            request = Request(STANDIN.name, (Message("user", f"{number} why " * 200),), number, 20)
            gateway = list(network.gateways.values())[number % 2]
            readings.append(network.ask(request, Options(audit_always=number % 5 == 0), gateway))
            if number % 7 == 0:
                world.at(world.time + number % 4 / 10, readings[-1].query.cancel)
            world.run(1)
        network.machines[guest].crash()
        marks = set()
        held = sum((holdings(node, marks) for node in watched), Counter())
        ages.update(marks)
        return held

    # The roster has its full size after 18 epochs, since it keeps the departed for a while.
    samples = [epoch() for _ in range(30)]
    # The least of six samples leaves out what was only under way. A leak of one item an epoch adds six.
    before, after = reduce(and_, samples[-12:-6]), reduce(and_, samples[-6:])
    assert {owner: gain for owner, gain in (after - before).items() if gain >= 6} == {}
    assert max(ages.values()) <= 4  # Epochs, of the 30, at whose end one mark was held.
    assert sum(isinstance(end, Completion) for each in readings for end in each.endings) > 0.8 * len(readings)
