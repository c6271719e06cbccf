"""What a relay offers the leaders of the next height: transactions, hosts' answers and a root of nonces.

A relay may get every block too late for its offers to be in the next, even if it has a seat. So once a block
lacks what it offered first, it offers to the leader of the height after next too.
"""

from collections.abc import Callable
from itertools import islice

from hearthnet.ledger.consensus.answers import Answers
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.mempool import Outbox
from hearthnet.ledger.consensus.stamps import NonceDesk
from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.follow.blocks import Effects
from hearthnet.ledger.follow.messages import MESSAGES, Offer, Submit
from hearthnet.net.runtime import Runtime

# What arrives within this long is offered together. Seven such offers fit between two blocks.
OFFER_SECONDS = 0.25
# A larger network waits longer, so that a leader gets no more offers than this in a second.
OFFERS_A_SECOND = 4000
# Later leaders have the offers too, so silent ones delay nothing but their own views.
LEADERS_OFFERED = 3


class Offers:
    def __init__(
        self,
        runtime: Runtime,
        chain: Chain,
        answers: Answers,
        own: bytes,
        send: Callable[[bytes, bytes], object],
        slowness: Callable[[], float],
    ) -> None:
        self._chain = chain
        self._answers = answers
        self._own = own
        self._send = send
        self._slowness = slowness
        self.outbox = Outbox(chain.book.priority, chain.relay_count)
        self.desk = NonceDesk()
        self._next = Alarm(runtime, self.make)
        self._first_root: bytes | None = None
        """That of the height's first offer, until a block has it."""
        self._first_transactions: list[bytes] = []
        """One from each queue of that offer."""
        self._late = False
        self.forget()

    def forget(self) -> None:
        """Call this when the chain has moved."""
        self._made: list[bytes] = []
        self._leaders = LEADERS_OFFERED
        """How many of the height's leaders have had them."""

    def on_block(self, effects: Effects) -> None:
        self.outbox.on_block(self._chain.head.height, self._chain.capacity.roomy, self._chain.relay_count)
        if self._first_root and self._first_root in effects.roots:
            self._first_root = None

    def begin_height(self) -> None:
        waiting = (self._chain.book.priority(each) is not None for each in self._first_transactions)
        self._late = bool(self._first_root) or any(waiting)
        transactions, self._first_root = self.make()
        self._first_transactions = [queue[0] for queue in transactions if queue]

    def make_soon(self) -> None:
        if not self._next.is_set:
            self._next.set(max(OFFER_SECONDS, self._chain.relay_count / OFFERS_A_SECOND, self._slowness()))

    def make(self) -> tuple[tuple[tuple[bytes, ...], ...], bytes | None]:
        """Offer what is new, and return that."""
        self._next.cancel()
        chain = self._chain
        if listed := chain.is_relay(self._own):
            self._offer_answers()
        transactions, root = self.outbox.take_new(), self.desk.take_root(chain.relay_count)
        if not listed:
            self._offer_to_leaders(
                [MESSAGES.encode(Submit(each)) for queue in transactions for each in queue]
            )
        elif any(transactions) or root:
            self._offer_to_leaders([MESSAGES.encode(Offer(chain.head.height + 1, transactions, root))])
            if self._late:
                early = MESSAGES.encode(Offer(chain.head.height + 2, transactions, root))
                self._send(chain.seats[next(chain.leaders(ahead=2))].id, early)
        return transactions, root

    def widen(self) -> None:
        """The block is late, so the first leaders may have failed."""
        self._leaders += 1
        self._send_to_seats(self._made, self._leaders - 1, self._leaders)

    def _offer_answers(self) -> None:
        to_leaders, to_all = (
            [MESSAGES.encode(Offer(self._chain.head.height + 1, ((), answers), None))] if answers else []
            for answers in self._answers.take_new()
        )
        self._offer_to_leaders(to_leaders)
        self._send_to_seats(to_all, self._leaders, len(self._chain.seats))

    def _offer_to_leaders(self, offers: list[bytes]) -> None:
        self._made += offers
        self._send_to_seats(offers, 0, self._leaders)

    def _send_to_seats(self, offers: list[bytes], first: int, stop: int) -> None:
        for seat in islice(self._chain.leaders(), first, stop) if offers else ():
            for offer in offers:
                self._send(self._chain.seats[seat].id, offer)
