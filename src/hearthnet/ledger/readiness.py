"""How many relays and members must be ready for the release that the founders have voted for.

Invariants, where colluders are 15% of the peak:
- Feigning halts nothing. The next committee is drawn from ready relays alone, and those make a safe list. The
  ready members keep the network open without the colluders.
- Withholding blocks nothing. No threshold is above the number of honest nodes at the peak.
"""

from typing import NamedTuple

from hearthnet.ledger import seating
from hearthnet.ledger.records import Node
from hearthnet.ledger.refusals import least_present
from hearthnet.ledger.roster import Roster, judging
from hearthnet.ledger.thresholds import colluders_among


class Needed(NamedTuple):
    relays: int
    members: int


def needed(roster: Roster) -> Needed:
    rule, listed = seating.Rule.of(roster), len(roster.relay_numbers)
    safe = max(seating.shortest_list(rule.size, rule.colluders), seating.usual_list(roster))
    relays = min(listed, max(safe, seating.LEAST_SEATS, _most_of(listed)))
    least, colluders = least_present(roster), colluders_among(roster.highest)
    members = min(max(least + colluders, _most_of(roster.present)), roster.peak - colluders)
    return Needed(relays, max(least, members))


def is_ready(roster: Roster, node: Node) -> bool:
    return bool(node.sealing_key) and node.prepared == roster.upgrade.voted


def ready_members(roster: Roster) -> list[Node]:
    """Those of this epoch's jurors."""
    jurors = filter(None, map(roster.numbered.get, sorted(roster.pooled)))
    return [node for node in jurors if judging(node) and is_ready(roster, node)]


def tally(roster: Roster) -> str:
    relays, need = sum(is_ready(roster, relay) for relay in roster.relays()), needed(roster)
    return (
        f"Ready for release {roster.upgrade.voted}: {relays} of the {need.relays} relays and "
        f"{len(ready_members(roster))} of the {need.members} member hosts that it takes. "
        "The network switches at the end of the first epoch with enough."
    )


def _most_of(count: int) -> int:
    """Three quarters, so that those who switch can carry the load, and lose a few."""
    return -(-3 * count // 4)
