"""Making a network private, and giving its gate a key.

Invariants:
- A key is made only after the vote has carried. So whoever was expelled before never learns its secret.
- Each founder may add one key for each vote, so one that withholds its secret can't close the network.
"""

from msgspec.structs import replace

from hearthnet.ledger.gate import Gate
from hearthnet.ledger.records import Standing
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.draft import Draft
from hearthnet.ledger.state.transactions import AddKey


def may_hold(roster: Roster, node_id: bytes | None) -> bool:
    """Whether a node may be told the secret. An expelled host is dropped, and an expelled relay unlisted."""
    node = roster.nodes.get(node_id or b"")
    return node is not None and node.member and node.standing is not Standing.DROPPED


def may_make(roster: Roster, node_id: bytes) -> bool:
    if not (roster.gate.since and may_hold(roster, node_id)):
        return False
    operator = roster.nodes[node_id].operator
    return operator in roster.founders.everyone and operator not in roster.gate.makers


def shut(draft: Draft) -> None:
    before = draft.roster.gate
    draft.emit(Gate(draft.time, earlier=before.keys if before.since else None))


def add_key(draft: Draft, signer: bytes, body: AddKey) -> None:
    gate = draft.roster.gate
    if (body.since, body.place) == (gate.since, len(gate.keys)) and may_make(draft.roster, signer):
        maker = draft.roster.nodes[signer].operator
        draft.emit(replace(gate, keys=(*gate.keys, body.key), makers=(*gate.makers, maker)))
