"""Keeping members' trees, and their exemptions, on the roster. A tree is a founder with all it brought in.

Invariants:
- A member belongs to the first founder on the way from its own operator up through its inviters.
- Only the founders' vote for a new founder moves a member to another tree. An expelled founder's tree stays.
"""

from collections.abc import Iterable

from hearthnet.ledger import seating
from hearthnet.ledger.founders import Exemption
from hearthnet.ledger.records import Node, quorum_of
from hearthnet.ledger.roster import Exempted
from hearthnet.ledger.state.draft import Draft

# The time that an upgraded network's founders have to vote for an exemption.
GRACE_SECONDS = 7 * 86_400


def inherited(draft: Draft, member: Node) -> bytes:
    """What a member's `founder` should be."""
    node = member
    while not (founder := draft.roster.founders.owner_of(node.operator)):
        node = draft.known(draft.accounts[node.id].inviter)
    return b"" if founder == member.operator else founder


def publish(draft: Draft) -> None:
    """Bring every member's record up to date, on the roster or off it."""
    for node, _ in draft.census():
        if node.member and (founder := inherited(draft, node)) != node.founder:
            draft.relist(node.id, founder=founder)


def set_exempt(draft: Draft, tree: bytes, exempt: bool) -> None:
    others = [each for each in draft.roster.exemptions.values() if each.tree != tree]
    _restate(draft, [*others, Exemption(tree)] if exempt else others)


def grant_grace(draft: Draft) -> None:
    """Let each tree that has a third of the seats keep so many for a week, but gain no quorum by that."""
    until, seats = draft.epoch + 1 + draft.epochs_in(GRACE_SECONDS), len(draft.roster.epoch.committee)
    large = seating.trees_with_a_third(seating.seat_holders(draft.roster), seats)
    _restate(draft, (Exemption(tree, held, until, held >= quorum_of(seats)) for tree, held in large.items()))


def end_grace(draft: Draft, epoch: int) -> None:
    """Before that epoch's committee is drawn."""
    _restate(draft, (each for each in draft.roster.exemptions.values() if each.until != epoch))


def _restate(draft: Draft, exemptions: Iterable[Exemption]) -> None:
    ordered = tuple(sorted(exemptions, key=lambda each: each.tree))
    if ordered != tuple(draft.roster.exemptions.values()):
        draft.emit(Exempted(ordered))
