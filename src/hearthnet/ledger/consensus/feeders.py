"""Whom a relay asks for blocks. Relays stand in levels below the seats, so that each feeds only a few.

The epoch's seed gives each its level. Nothing rests on that but speed: blocks prove themselves, and a relay
whose feeder is late draws another, and then asks the seats.
"""

from itertools import islice

from hearthnet.crypto.hashing import digest, shuffled
from hearthnet.ledger.consensus.chain import Chain

# Each level is this many times the one above. 3,000 relays then make two below the seats.
FAN_OUT = 4
# The chance that none of so many relays is of the first level is 1 in 10^6 among 3,000.
MAX_DRAWS = 64


def level(chain: Chain, relay: bytes) -> int:
    if relay in chain.seat_of:
        return 0
    seats = len(chain.seat_of)
    place = int.from_bytes(digest(b"level", chain.roster.epoch.seed, relay)) % max(
        1, chain.relay_count - seats
    )
    depth = 1
    while (place := place - seats * FAN_OUT**depth) >= 0:
        depth += 1
    return depth


def feeds(chain: Chain, feeder: bytes, relay: bytes) -> bool:
    """Whether `feeder` is of the level above. Seats feed each other."""
    return chain.is_relay(feeder) and level(chain, feeder) == max(0, level(chain, relay) - 1)


def draw(chain: Chain, relay: bytes, seed: bytes) -> bytes | None:
    """A feeder for a relay below the first level."""
    roster = chain.roster
    drawn = (roster.numbered[number].id for number in islice(shuffled(seed, roster.relay_numbers), MAX_DRAWS))
    return next((each for each in drawn if feeds(chain, each, relay)), None)
