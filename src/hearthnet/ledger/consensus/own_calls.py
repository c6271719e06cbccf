"""The calls that a relay has made as a door, or been shown. A late block must not leave them out.

A late block renews every lease though nothing has been heard of the hosts for long. Its leader could hide an
outage by leaving out the doors' calls. But seats are doors too, so each looks after its own. Those that were
paused have made none, so a door also shows every seat its calls while the block is awaited. Invariants:
- Any block is late for a call of its own that has waited as long, so a row of prompt ones hides no more.
- Others' calls are a reason to object only if they leave a model short of jurors. Colluders' alone can't, so
  they can't plant one.
- A member objects a few times a height at most, and sends every seat its calls when it does. So an honest
  leader who never got them costs one view.
"""

from collections.abc import Callable, Sequence

from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.mempool import Inbox, fitting
from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.follow.blocks import MAX_BLOCK_BYTES, Block
from hearthnet.ledger.follow.messages import MESSAGES, Offer
from hearthnet.ledger.roster import Awaited
from hearthnet.ledger.state.transactions import Call, decode_transaction, well_formed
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
        self._objections = self._shown = 0
        self._began = runtime.now()
        self._showing = Alarm(runtime, self._show)

    def note(self, data: bytes) -> None:
        """Call this for each transaction that the relay itself submits."""
        transaction, now = decode_transaction(data), self._runtime.now()
        if isinstance(transaction.body, Call) and transaction.signer == self._own:
            self._made.setdefault(data, now)
            self._showing.set(max(0, self._began + self._late_seconds - OFFER_SECONDS - now))

    def on_block(self) -> None:
        """A door calls again after each block, but those that were left out go on ageing."""
        now, book = self._runtime.now(), self._chain.book
        oldest = now - self._chain.roster.parameters.lease_seconds
        recent = ((call, made) for call, made in self._made.items() if made > oldest)
        self._made = {call: made for call, made in recent if book.priority(call) is not None}
        self._objections, self._shown, self._began = 0, len(self._made), now
        self._showing.cancel()

    def objects_to(self, block: Block, inbox: Inbox) -> bool:
        """After a halt the ledger calls hosts itself, and needs no door's calls."""
        gap = (block.head.date - self._chain.head.date) / 1000
        if gap > self._chain.roster.parameters.lease_seconds or self._objections >= MAX_OBJECTIONS:
            return False
        late = gap > self._late_seconds
        if own := self._left_out(block, OFFER_SECONDS if late else max(OFFER_SECONDS, self._late_seconds)):
            self._offer(own)
        elif not (late and self._hides_shortage(block, inbox)):
            return False
        self._objections += 1
        return True

    @property
    def _late_seconds(self) -> float:
        return LATE_INTERVALS * self._chain.roster.parameters.block_seconds

    def _show(self) -> None:
        if unshown := tuple(self._made)[self._shown :]:
            self._shown += len(unshown)
            self._offer(unshown)

    def _offer(self, calls: tuple[bytes, ...]) -> None:
        offer = MESSAGES.encode(Offer(self._chain.head.height + 1, (calls,), None))
        for relay in self._chain.seat_of:
            self._send(relay, offer)

    def _left_out(self, block: Block, seconds: float) -> tuple[bytes, ...]:
        """Those of its own that have waited so long, and would have had an effect."""
        body = block.body
        offered = (call for call, made in self._made.items() if made <= self._runtime.now() - seconds)
        if not (lacking := [call for call in offered if call not in body.transactions]):
            return ()
        plan = self._chain.book.plan(
            (*body.transactions, *lacking), block.head.time, body.leader, body.reveal
        )
        return tuple(call for call in lacking if call in plan.used)

    def _hides_shortage(self, block: Block, inbox: Inbox) -> bool:
        """Whether the calls that doors have shown would leave a model short, where the block doesn't."""
        body, time, roster = block.body, block.head.time, self._chain.roster
        # Guard: test_paused_seats_stand_up_for_all_of_a_doors_calls_however_many
        # Without it: shown = tuple(filter(_is_call, inbox.urgent()))[-16:]
        shown = fitting(filter(_is_call, inbox.urgent()), MAX_BLOCK_BYTES)
        if set(body.transactions).issuperset(shown):
            return False

        def short(transactions: Sequence[bytes], time: int) -> set[str]:
            changes = self._chain.book.plan(transactions, time, body.leader, body.reveal).changes
            return set(next((each for each in changes if isinstance(each, Awaited)), roster.awaited).models)

        # The calls are tried alone first, within the epoch, so that no colluder has a long block run again.
        epoch_end = roster.epoch.start + round(1000 * roster.parameters.epoch_seconds)
        if not short(shown, min(time, epoch_end - 1)):
            return False
        return bool(short((*body.transactions, *shown), time) - short(body.transactions, time))


def _is_call(data: bytes) -> bool:
    return (transaction := well_formed(data)) is not None and isinstance(transaction.body, Call)
