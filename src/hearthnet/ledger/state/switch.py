"""The switch to the release that the founders have voted for. It is an epoch's last block.

Those who aren't ready go as if they had left. So the draw that follows, and every later one, seats no relay
that can't vote, and no jury probes a host that can't answer. They join again once they run that release.

Ready relays may have died since they last renewed, which only the seats know. So a leader can put the switch
off by an epoch, by naming one of them as gone. Seats vote for no switch that would leave them no quorum.
"""

from collections.abc import Iterable, Set

from hearthnet.ledger import readiness
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Change, Roster, Upgrade
from hearthnet.ledger.state import membership, votes
from hearthnet.ledger.state.draft import Draft
from hearthnet.ledger.state.transactions import FRESH_MS, Prepared

# Each change of a node's word reaches every gateway.
PREPARED_GAP_MS = 15_000


def hear(draft: Draft, signer: bytes, body: Prepared) -> None:
    node = draft.roster.nodes.get(signer)
    if node is None or body.release == node.prepared or body.release not in ("", draft.roster.upgrade.voted):
        return
    earliest = max(draft.accounts[signer].prepared + PREPARED_GAP_MS, draft.registers.time - FRESH_MS)
    if earliest <= body.time <= draft.registers.time:
        draft.amend(signer, prepared=body.time)
        draft.relist(signer, prepared=body.release)


def if_ready(draft: Draft, gone: Set[bytes]) -> list[Node]:
    """Call this just before an epoch's turn. It returns those of `gone` for which it waits."""
    roster, frozen = draft.roster, set(draft.registers.frozen_relays)
    if not roster.upgrade.voted:
        return []

    def counts(node: Node) -> bool:
        """One that has missed this epoch's renewal may have stopped since it gave its word."""
        return readiness.is_ready(roster, node) and draft.accounts[node.id].seen == draft.epoch

    needed = readiness.needed(roster)
    # Only the frozen relays are candidates in this draw.
    relays = sum(counts(relay) and relay.number in frozen for relay in draft.relays())
    if relays < needed.relays or sum(map(counts, readiness.ready_members(roster))) < needed.members:
        return []
    if silent := [relay for relay in draft.relays() if counts(relay) and relay.id in gone]:
        return silent
    # Guard: test_a_late_relay_is_listed_and_seated_again
    # Without it: pass
    membership.unlist_relays(draft, [relay for relay in draft.relays() if not counts(relay)])
    hosts = (host for host, _ in draft.hosts() if host.sealing_key)
    membership.withdraw(draft, [host for host in hosts if not readiness.is_ready(roster, host)])
    draft.emit(Upgrade(running=roster.upgrade.voted))
    votes.drop_upgrades(draft)
    return []


def is_switch(roster: Roster, changes: Iterable[Change]) -> bool:
    """Whether the block after this roster, with these changes, is the last of a release."""
    return any(isinstance(each, Upgrade) and each.running != roster.upgrade.running for each in changes)
