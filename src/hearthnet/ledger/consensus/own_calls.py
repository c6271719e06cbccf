"""The calls that a relay has made as a door. A late block must not leave them out.

A late block renews every lease though nothing has been heard of the hosts for long. Its leader could hide an
outage by leaving out the doors' calls. But seats are doors too, so each looks after its own. Invariants:
- No one else can give a member a reason to object, since only its own calls count.
- It objects a few times a height at most, and sends every seat the calls when it does. So an honest leader
  who never got them costs one view.
"""

from collections.abc import Callable

from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow.blocks import Block
from hearthnet.ledger.follow.messages import MESSAGES, Offer
from hearthnet.ledger.state.transactions import Call, decode_transaction
from hearthnet.net.runtime import Runtime

# A block is late after this many intervals. One that comes sooner delays the calls only by its own wait.
LATE_INTERVALS = 3
# How long a call may take to reach the leaders.
OFFER_SECONDS = 2.0
# Colluders with 15% of the seats lead one view more than this at 1 height in 2,000.
MAX_OBJECTIONS = 3


class OwnCalls:
    def __init__(
        self, runtime: Runtime, chain: Chain, own: bytes, send: Callable[[bytes, bytes], object]
    ) -> None:
        self._runtime = runtime
        self._chain = chain
        self._own = own
        self._send = send
        self._made: dict[bytes, float] = {}
        self._objections = 0

    def note(self, data: bytes) -> None:
        """Call this for each transaction that the relay itself submits."""
        transaction = decode_transaction(data)
        if isinstance(transaction.body, Call) and transaction.signer == self._own:
            self._made.setdefault(data, self._runtime.now())

    def on_block(self) -> None:
        """A door calls again after each block."""
        self._made, self._objections = {}, 0

    def objects_to(self, block: Block) -> bool:
        if self._objections >= MAX_OBJECTIONS or not (calls := self._left_out(block)):
            return False
        self._objections += 1
        offer = MESSAGES.encode(Offer(block.head.height, (calls,), None))
        for seat in self._chain.seats:
            self._send(seat.id, offer)
        return True

    def _left_out(self, block: Block) -> tuple[bytes, ...]:
        """Those that would have had an effect. After a halt the ledger calls hosts itself, and needs none."""
        chain, body, parameters = self._chain, block.body, self._chain.roster.parameters
        gap = (block.head.date - chain.head.date) / 1000
        if not LATE_INTERVALS * parameters.block_seconds < gap <= parameters.lease_seconds:
            return ()
        offered = (call for call, made in self._made.items() if made <= self._runtime.now() - OFFER_SECONDS)
        if not (lacking := [call for call in offered if call not in body.transactions]):
            return ()
        plan = chain.book.plan((*body.transactions, *lacking), block.head.time, body.leader, body.reveal)
        return tuple(call for call in lacking if call in plan.used)
