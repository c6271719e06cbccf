"""How often colluding relays learn a user's host, by how middles are chosen: journal/the-middle-relay.md.

This is a model, and runs no node. Two of a host's five doors are taken to name it. Timing always succeeds.
"""

import sys
from random import Random

RELAYS, COLLUDERS, TURNS, CONVERSATIONS = 300, 45, 4, 20


def learned(lot, entries, kept, middles):
    """Whether they learn one conversation's host: by the bytes of a path, and by timing across paths."""
    doors, by_bytes, by_timing = lot.sample(range(RELAYS), 5), set(), set()
    for turn in range(TURNS):
        paths = lot.sample(range(3), 3 if turn else 2)
        drawn = {"none": entries, "sticky": kept, "fresh": lot.sample(range(RELAYS), 3)}[middles]
        watched = any(entries[path] < COLLUDERS for path in paths)
        for path, door in zip(paths, lot.sample(doors, 3), strict=False):
            if max(entries[path], drawn[path]) < COLLUDERS:
                by_bytes.add(door)
            if watched and min(drawn[path], door) < COLLUDERS:
                by_timing.add(door)
    return [len(seen) > 1 or min(seen, default=RELAYS) < COLLUDERS for seen in (by_bytes, by_timing)]


def main(users):
    for middles in ("none", "sticky", "fresh"):
        lot, lives = Random(1), []
        for _ in range(users):
            entries, kept = (lot.sample(range(RELAYS), 3) for _ in range(2))
            lives.append([learned(lot, entries, kept, middles) for _ in range(CONVERSATIONS)])
        for way, name in enumerate(("bytes", "timing")):
            counts = [sum(each[way] for each in life) for life in lives]
            once, often = (sum(count >= least for count in counts) / users for least in (1, 5))
            share = sum(counts) / users / CONVERSATIONS
            print(
                f"{middles:7} by {name:7} {share:.1%} of conversations; users: 1+ {once:.1%}, 5+ {often:.1%}"
            )


if __name__ == "__main__":
    main(20 if "--quick" in sys.argv else 10_000)
