"""What the record of readers costs a gateway in memory."""

import gc
import sys
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.models.request import Message
from tests.gateway.rig import completed, request, town


def size_of(*roots, measure=sys.getsizeof):
    seen, left = {}, list(roots)
    while left:
        if id(each := left.pop()) not in seen and not isinstance(each, type):
            seen[id(each)] = measure(each)
            left += gc.get_referents(each)
    return sum(seen.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A week's rows are all kept as Python objects")
def test_a_week_of_40_000_new_prompts_takes_under_40_mb():
    network, lot = town(profile="instant"), Random(1)
    for _ in range(100):
        text = " ".join(lot.randbytes(3).hex() for _ in range(285))
        completed(network, network.ask(request(text, max_tokens=20)))
    register = network.gateway.client.register
    rows = (table._rows for table in (register._hashes, register._sides, register._samples))
    if (each := size_of(*rows, register._samples._records) / 100) > 10_000:
        pytest.fail(f"a prompt takes {each} bytes, and the mark excuses only 10,000")
    assert each * 40_000 < 40e6


@pytest.mark.parametrize("reloaded", [False, True])
def test_records_give_the_garbage_collector_few_objects_to_look_at(reloaded):
    network, lot = town(profile="instant"), Random(1)
    for _ in range(10):
        said = (Message(("user", "assistant")[turn % 2], lot.randbytes(40).hex()) for turn in range(101))
        completed(network, network.ask(replace(request(max_tokens=2), messages=tuple(said))))
    table = network.gateway.client.register._sides
    if reloaded:
        table._rows.clear()
        table._load()
    gc.collect()
    assert len(table._rows) > 1000
    assert size_of(table._rows, measure=gc.is_tracked) < 100
