"""What owners are told about founders' trees and their seats."""

import math
from collections import Counter

from hearthnet.ledger import seating
from hearthnet.ledger.records import quorum_of
from hearthnet.ledger.roster import Roster


def tree_notices(roster: Roster) -> list[str]:
    """Which trees have a third of the committee and why, and what the limit on trees costs."""
    holders, seats = seating.settled(roster)
    relays, rule = Counter(relay.tree for relay in roster.relays()), seating.Rule.of(roster)
    voted = {tree: exemption for tree, exemption in roster.exemptions.items() if exemption.until is None}
    lasting, notices, unexcused = seating.allowances(relays, rule._replace(exemptions=voted)), [], []
    for tree, held in seating.trees_with_a_third(holders, seats).items():
        has = f"Founder {tree.hex()[:8]}, with its guests, has {held} of {seats} seats"
        until = roster.exemptions[tree].until if tree in roster.exemptions else None
        if tree in voted:
            notices.append(f"{has}, enough to halt or fork the ledger. The founders voted to allow that.")
        elif until and lasting[tree] < held:
            hours = math.ceil((until - roster.epoch.number) * roster.parameters.epoch_seconds / 3600)
            notices.append(
                f"{has}, enough to halt or fork the ledger. In about {hours} hours it is cut to as few as "
                f"{lasting[tree]}, unless the founders vote: hearthnet network exempt {tree.hex()}"
            )
        else:
            alone = ", enough to commit blocks alone" if held >= quorum_of(seats) else ""
            unexcused.append(f"{tree.hex()[:8]} ({held} of {seats}{alone})")
    cure = "The founders who brought in the fewest relays can change that by inviting more."
    if unexcused:
        notices.append(
            f"A third of the seats can halt or fork the ledger, and these founders have so many, with their "
            f"guests: {', '.join(unexcused)}. The other relays are too few for a safe committee. {cure}"
        )
    if (room := sum(seating.allowances(relays, rule).values())) < min(rule.size, relays.total()):
        notices.append(
            f"Only {room} of {relays.total()} relays can have seats, or one founder's would have too many."
            + ("" if unexcused else f" {cure}")
        )
    return notices
