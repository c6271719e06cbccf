"""Simulated seconds to serve after a 1 s power cut of all nodes.

See journal/witnesses.md.
"""

import sys
from pathlib import Path
from statistics import median

from msgspec.structs import replace

from hearthnet.ledger.follow.messages import Present, RollCall

sys.path.insert(0, str(Path(__file__).parent.parent))
from tests.ledger.test_witnesses import Witnessed

SIZES = [(6, 0, 0, 0), (20, 0, 0, 0), (20, 4, 0, 0), (20, 3, 3, 0), (20, 0, 3, 6), (20, 0, 3, 13)]


def cut(seed: int, relays: int, absent: int, liars: int, running: int) -> float:
    """A host and `absent` relays never return. `liars` tell half of the seats that they kept `running`."""
    rig = Witnessed(relays, seed=seed).start().run(12 + 0.21 * seed)
    up, world = rig.relays[absent:], rig.world

    def lie(sender, receiver, message):
        if isinstance(message, RollCall) and sender in up[:liars] and receiver in up[::2]:
            return None
        deceived = isinstance(message, Present) and sender in up[:liars] and receiver in up[::2]
        return replace(message, rejoining=False) if deceived else message

    restarted = up[: len(up) - running]
    rig.stop(node for node in rig.nodes if node not in up[len(restarted) :]).run(1).meddle = lie
    began, height = world.time, rig.referee.height
    for node in (*restarted, *rig.hosts[1:]):
        world.at(began + 2 * world.random.random(), node.start)
    rig.run(2)
    assert world.run_until(lambda: rig.referee.height > height and up[-1].ledger.leased(), 120)
    return world.time - began


if __name__ == "__main__":
    quick = "--quick" in sys.argv
    for size in SIZES[: 1 if quick else None]:
        times = [cut(seed, *size) for seed in range(1 if quick else 10)]
        print(size, f"{median(times):.1f} s, worst {max(times):.1f}")
