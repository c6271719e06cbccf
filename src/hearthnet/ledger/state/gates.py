"""Making a network private, and giving its gate a key.

Invariants:
- A key is made only after the vote has carried. So whoever was expelled before never learns its secret.
- Each founder may add one key for each vote, so one that withholds its secret can't close the network.
- A key that over half of the founders hold has reached an honest one, who tells everyone. It is then the only
  key, so no founder can mark its guests with another.
"""

from msgspec.structs import replace

from hearthnet.ledger.gate import Gate, KeyHeld
from hearthnet.ledger.records import Standing
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.draft import Draft
from hearthnet.ledger.state.transactions import AddKey


def may_hold(roster: Roster, node_id: bytes | None) -> bool:
    """Whether a node may be told the secret. An expelled host is dropped, and an expelled relay unlisted."""
    node = roster.nodes.get(node_id or b"")
    return node is not None and node.member and node.standing is not Standing.DROPPED


def may_offer(roster: Roster, node_id: bytes, key: bytes) -> bool:
    """Whether a node may add this key, or say that it holds it if the gate has it already."""
    gate = roster.gate
    # Guard: test_a_founder_cannot_mark_its_guests_with_a_late_key
    if gate.settled:
        return False
    if not (gate.since and may_hold(roster, node_id)):
        return False
    operator = roster.nodes[node_id].operator
    spoken = KeyHeld(operator, key) in gate.held if key in gate.keys else operator in gate.makers
    return operator in roster.founders.everyone and not spoken


def shut(draft: Draft) -> None:
    before = draft.roster.gate
    draft.emit(Gate(draft.time, earlier=before.keys if before.since else None))


def add_key(draft: Draft, signer: bytes, body: AddKey) -> None:
    gate, founders = draft.roster.gate, draft.roster.founders
    if body.since != gate.since or not may_offer(draft.roster, signer, body.key):
        return
    founder = draft.roster.nodes[signer].operator
    if body.key in gate.keys:
        draft.emit(KeyHeld(founder, body.key))
        holders = {each.founder for each in draft.roster.gate.held if each.key == body.key}
        if len(holders & founders.active) >= founders.threshold:
            maker = gate.makers[gate.keys.index(body.key)]
            draft.emit(Gate(gate.since, (body.key,), (maker,), gate.earlier, settled=True))
    elif body.place == len(gate.keys):
        draft.emit(replace(gate, keys=(*gate.keys, body.key), makers=(*gate.makers, founder)))
