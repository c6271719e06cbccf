"""A digest of every message of seeded ledger stories, to show that a refactoring changes nothing.

Run it before and after, and compare the two outputs. See journal/one-state-for-a-seat.md.
"""

import hashlib
import logging
import sys
from unittest.mock import patch

from hearthnet.lab import catalog
from hearthnet.lab.ledgersim.cluster import Cluster

SEEDS = 1 if "--quick" in sys.argv else 12
# These two play the state machine alone, and send nothing.
STORIES = ["storm"] if "--quick" in sys.argv else sorted(catalog.LEDGER.keys() - {"life", "hosts"})


def history_of(story: str, seed: int) -> str:
    """Each message counts with its instant, its two ends and all its bytes."""
    running, count, carry = hashlib.sha256(), 0, Cluster.carry

    def record(cluster, sender, receiver, message):
        nonlocal count
        count += 1
        running.update(f"{cluster.world.time!r} {sender.name} {receiver.name}".encode() + message)
        carry(cluster, sender, receiver, message)

    with patch.object(Cluster, "carry", record):
        catalog.play(f"ledger-{story}", seed)
    return f"{count} messages, {running.hexdigest()[:16]}"


logging.disable(logging.WARNING)
for story in STORIES:
    for seed in range(SEEDS):
        print(story, seed, history_of(story, seed), flush=True)
