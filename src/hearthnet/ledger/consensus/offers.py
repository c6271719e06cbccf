"""What a relay offers the leaders of the next height: transactions, hosts' answers and a root of nonces."""

from collections.abc import Callable, Sequence
from itertools import islice

from hearthnet.ledger.consensus.answers import Answers
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.mempool import Outbox
from hearthnet.ledger.consensus.stamps import NonceDesk
from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.follow.messages import MESSAGES, Message, Offer, Submit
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
        self.forget()

    def forget(self) -> None:
        """Call this when the chain has moved."""
        self._made: list[bytes] = []
        self._leaders = LEADERS_OFFERED
        """How many of the height's leaders have had them."""

    def make_soon(self) -> None:
        if not self._next.is_set:
            self._next.set(max(OFFER_SECONDS, self._chain.relay_count / OFFERS_A_SECOND, self._slowness()))

    def make(self) -> None:
        self._next.cancel()
        chain = self._chain
        if listed := chain.is_relay(self._own):
            self._offer_answers()
        transactions, root = self.outbox.take_new(), self.desk.take_root(chain.relay_count)
        if not any(transactions) and not root:
            return
        submits = [Submit(transaction) for queue in transactions for transaction in queue]
        messages: Sequence[Message] = (
            [Offer(chain.head.height + 1, transactions, root)] if listed else submits
        )
        self._offer_to_leaders(list(map(MESSAGES.encode, messages)))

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
