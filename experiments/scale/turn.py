"""What following the ledger costs gateways that share a process, as the peak's do, across an epoch's turn.

    python experiments/scale/stage.py FOLDER --warm 530      the turn at block 600 gives all texts their seed
    python experiments/scale/turn.py FOLDER

It prints the process's CPU and its longest delay for every 10 s.
"""

import asyncio
import gc
import sys
import time
from contextlib import nullcontext
from pathlib import Path

import uvloop
from stage import small_stage

from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.core import Gateway
from hearthnet.lab.sharing import share_checks
from hearthnet.ledger.follow import checkpoints
from hearthnet.net.sockets import SocketRuntime
from hearthnet.net.store import MemoryStore
from hearthnet.node.folder import Folder


async def play(folder, count, stretches, seconds):
    share_checks()
    gateways = []
    for _ in range(count):
        runtime = SocketRuntime(asyncio.get_running_loop())
        store = MemoryStore(runtime)
        checkpoints.trust(folder.genesis, store, folder.checkpoint)
        gateways.append(Gateway(runtime, folder.genesis, store, SigningKey(runtime.random(32))))
        await asyncio.sleep(0.2)
    while not all(gateway.ready for gateway in gateways):
        await asyncio.sleep(0.5)
    for gateway in gateways:
        gateway.router.hosts.pool("standin")
    gc.freeze()
    for _ in range(stretches):
        began, used, longest = time.monotonic(), time.process_time(), 0.0
        while (now := time.monotonic()) < began + seconds:
            await asyncio.sleep(0.01)
            longest = max(longest, time.monotonic() - now - 0.01)
        each = 1000 * (time.process_time() - used) / count
        print(f"block {gateways[0].ledger.height}: {each:.1f} ms a gateway, {longest:.2f} s late", flush=True)


if __name__ == "__main__":
    quick = "--quick" in sys.argv
    with small_stage("127.77.0.250", 17796) if quick else nullcontext(Path(sys.argv[1])) as stage:
        uvloop.run(play(Folder(stage / "gateway"), *((2, 1, 1) if quick else (122, 24, 10))))
