"""Whom a relay asks for blocks. Relays stand in tiers below the seats, so that each feeds only a few.

The epoch's seed gives each its tier. Nothing rests on that but speed: blocks prove themselves, and a relay
whose feeder is late draws another, and then asks the seats.
"""

from itertools import islice

from hearthnet.crypto.hashing import digest, shuffled
from hearthnet.ledger.consensus.chain import Chain

# Each tier is this many times the one above. 3,000 relays then make two below 151 seats.
FAN_OUT = 4
# The chance that none of so many relays is of the first tier is 1 in 10^6 among 3,000.
MAX_DRAWS = 64


def tier(chain: Chain, relay: bytes) -> int:
    if relay in chain.seat_of:
        return 0
    seats = len(chain.seat_of)
    place = int.from_bytes(digest(b"tier", chain.roster.epoch.seed, relay)) % max(
        1, chain.relay_count - seats
    )
    level = 1
    while (place := place - seats * FAN_OUT**level) >= 0:
        level += 1
    return level


def feeds(chain: Chain, feeder: bytes, relay: bytes) -> bool:
    """Whether `feeder` is of the tier above. Seats feed each other."""
    return chain.is_relay(feeder) and tier(chain, feeder) == max(0, tier(chain, relay) - 1)


def draw(chain: Chain, relay: bytes, seed: bytes) -> bytes | None:
    """A feeder for a relay below the first tier."""
    roster = chain.roster
    drawn = (roster.numbered[number].id for number in islice(shuffled(seed, roster.relay_numbers), MAX_DRAWS))
    return next((each for each in drawn if feeds(chain, each, relay)), None)
