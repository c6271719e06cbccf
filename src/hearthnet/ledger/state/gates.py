"""Making a network private, and giving its gate a key.

Invariants:
- A key is made only after the vote has carried. So no one expelled or dropped before learns its secret.
- Each founder may add one key for each vote, so one that withholds its secret can't close the network.
- A key is good only once relays with over a third of the seats hold its secret, and then no other is. One of
  them is honest, and tells everyone. So no founder can mark its guests with a key of their own.
- Whenever blocks commit, honest relays have that many seats online. So colluders can't hold a key up.
"""

from msgspec.structs import replace

from hearthnet.ledger.gate import Gate, KeyHeld
from hearthnet.ledger.records import Node, Role, Standing
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.draft import Draft
from hearthnet.ledger.state.transactions import AddKey


def may_hold(node: Node | None) -> bool:
    """Whether a node may be told the secret. An expelled host is dropped, and an expelled relay unlisted."""
    return node is not None and node.member and node.standing is not Standing.DROPPED and not node.barred


def may_offer(roster: Roster, node_id: bytes, key: bytes) -> bool:
    """Whether a node may add this key, or say that it holds it if it has been offered already."""
    gate = roster.gate
    # Guard: test_a_founder_cannot_mark_its_guests_with_a_late_key
    if gate.settled:
        return False
    if not (gate.since and may_hold(roster.nodes.get(node_id))):
        return False
    if key in gate.offered:
        return node_id in roster.epoch.votes()
    operator = roster.nodes[node_id].operator
    return operator in roster.founders.everyone and operator not in gate.makers


def shut(draft: Draft) -> None:
    # A jury drops only hosts, since unlisting a relay could halt a small ledger. Some founder must make the
    # key. Where all are barred, they could as well vote for a public network, so barring them gains nothing.
    founders = draft.roster.founders.everyone
    spared = founders if all(founder in draft.barred for founder in founders) else ()
    for node, _ in draft.census():
        barred = node.operator in draft.barred and node.operator not in spared
        if node.role is Role.RELAY and barred != node.barred:
            draft.relist(node.id, barred=barred)
    before = draft.roster.gate
    draft.emit(Gate(draft.time, earlier=before.keys if before.since else None))


def add_key(draft: Draft, signer: bytes, body: AddKey) -> None:
    gate, seats = draft.roster.gate, draft.roster.epoch.committee
    if body.since != gate.since or not may_offer(draft.roster, signer, body.key):
        return
    if body.key in gate.offered:
        # A relay that repeats itself is counted again, since the seats may have changed.
        holders = {signer, *(each.relay for each in gate.held if each.key == body.key)}
        if 3 * sum(seat.id in holders for seat in seats) > len(seats):
            maker = gate.makers[gate.offered.index(body.key)]
            draft.emit(Gate(gate.since, (body.key,), (maker,), gate.earlier, settled=True))
        elif (held := KeyHeld(signer, body.key)) not in gate.held:
            draft.emit(held)
    elif body.place == len(gate.offered):
        founder = draft.roster.nodes[signer].operator
        draft.emit(replace(gate, offered=(*gate.offered, body.key), makers=(*gate.makers, founder)))
