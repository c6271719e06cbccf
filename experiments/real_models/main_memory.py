"""What the cache in main memory costs: its copies' speed, and the pauses of a stream beside them.

    python experiments/real_models/main_memory.py [MODEL.json MODEL.gguf]

A CPU would take an hour to read 30,000 tokens of a large model, so one block's state is planted throughout.
"""

import sys
from contextlib import closing
from itertools import pairwise
from pathlib import Path
from statistics import median
from threading import Event
from time import monotonic, sleep
from unittest.mock import patch

import msgspec
import numpy as np

from hearthnet.ledger.records import Model
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.prefixes import BLOCK_TOKENS
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings

QUICK = "--quick" in sys.argv
LENGTHS = [256] if QUICK else [3008, 30_016]


def timed(llama, order, *arguments):
    began, done = monotonic(), Event()
    order(*arguments)
    llama._batcher._order(done.set)
    done.wait()
    return monotonic() - began


def plant(llama, first, blocks):
    """Fill sequence 1 with one block throughout. A copy lists its cells, each position first."""
    pool = llama._batcher._pool
    for start in range(0, blocks * BLOCK_TOKENS, BLOCK_TOKENS):
        first.state[16 : 16 + 12 * BLOCK_TOKENS].view(np.int32)[::3] = range(start, start + BLOCK_TOKENS)
        pool._copies[-1] = first._replace(start=start, end=start + BLOCK_TOKENS)
        timed(llama, llama.restore, 1, {0: -1})
    del pool._copies[-1]


def round_trip(llama, blocks):
    """The tokens a second of saving, and of restoring."""
    copies = {block: block for block in range(blocks)}
    saving = timed(llama, llama.save, 1, copies)
    timed(llama, llama.cut, 1, 0)
    restoring = timed(llama, llama.restore, 1, copies)
    assert llama._batcher._pool.length(1) == blocks * BLOCK_TOKENS
    timed(llama, llama.keep, frozenset())
    return f"{blocks * BLOCK_TOKENS / saving:,.0f} and {blocks * BLOCK_TOKENS / restoring:,.0f}"


def measure(llama, first, blocks):
    plant(llama, first, blocks)
    print(f"{blocks * BLOCK_TOKENS:,} tokens, saved and restored a second, at first into fresh memory:")
    print("  alone:", *(round_trip(llama, blocks) for _ in range(4)), sep="  ")
    request, steps = Request("", (Message("user", "Go on."),), 1, temperature=2), []
    stream = llama.write(request, llama.tokenize(request), (), lambda: None, lambda: None)
    see = stream.see
    with patch.object(stream, "see", lambda logits: (steps.append(monotonic()), see(logits))):
        llama.read(stream, 2, 0, 0)
        while len(steps) < 8 and not stream.over:
            sleep(0.01)
        print("  beside a stream:", *(round_trip(llama, blocks) for _ in range(3)), sep="  ")
        timed(llama, llama.cut, 2, 0)
    gaps = [1e3 * (later - earlier) for earlier, later in pairwise(steps)]
    print(f"  its step is {median(gaps[:7]):.0f} ms, and its longest gap was {max(gaps[6:]):.0f}", flush=True)
    timed(llama, llama.cut, 1, 0)


def main():
    model = BUILT_IN["smollm2-135m"]
    if paths := [Path(word) for word in sys.argv[1:] if word != "--quick"]:
        model = msgspec.json.decode(paths[0].read_bytes(), type=Model)
    settings = EngineSettings(streams=2, threads=1 if QUICK else 4, cache_tokens=max(LENGTHS))
    with closing(
        Llama(driver := Driver(), model, paths[1] if paths else find_weights(model), settings)
    ) as llama:
        pool, pool._saved_bytes = llama._batcher._pool, 1e12
        driver.answer(llama, [Request("", (Message("user", "word " * BLOCK_TOKENS),), 1, max_tokens=1)])
        timed(llama, llama.save, *driver._tasks[llama].values(), {0: -1})
        driver.forget()
        first = pool._copies.pop(-1)
        for tokens in LENGTHS:
            measure(llama, first, tokens // BLOCK_TOKENS)


if __name__ == "__main__":
    main()
