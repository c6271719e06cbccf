"""Asks the ledger for more slots, when this host gets more of a shared part's first turns than a slot should.

Only new conversations that drew the sharing lot count. A gateway claims that too seldom to fill a slot by
itself, so the public bulletin lists no part that only one user sends.
"""

from collections.abc import Callable

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.bulletin import SLOT_BURST, charge, tag_of
from hearthnet.ledger.state.transactions import Widen, encode_transaction
from hearthnet.ledger.view import Ledger
from hearthnet.models.engine import KEEP_SECONDS
from hearthnet.models.outline import Outline
from hearthnet.models.placement import Placement
from hearthnet.models.request import Request
from hearthnet.models.sharing import CLAIM_SECONDS, opens
from hearthnet.net.bucket import Bucket
from hearthnet.net.expiring import ExpiringCache
from hearthnet.net.runtime import Runtime

# The drawn first turns a second that a slot is meant to get, and the excess that is worth another slot.
SLOT_RATE = 1 / CLAIM_SECONDS
EXCESS_TURNS = 2
MAX_REMEMBERED = 1024
# Requests are gathered for this long, and the ledger takes one transaction of a host's for each head.
GATHER_SECONDS = 0.5


class Demand:
    def __init__(self, runtime: Runtime, widen: Callable[[bytes], object]) -> None:
        """`widen` is given the placing key of a part that needs one more slot."""
        self._now = runtime.now
        self._widen = widen
        self._allowances = ExpiringCache[bytes, Bucket](runtime, MAX_REMEMBERED, KEEP_SECONDS)
        self._salts = ExpiringCache[bytes, None](runtime, MAX_REMEMBERED, KEEP_SECONDS)

    def count(self, request: Request, placement: Placement) -> None:
        # Guard: test_the_bulletin_names_no_part_that_only_undrawn_users_send
        if not placement.drawn or placement.private or placement.salt in self._salts:
            return
        if not opens(request) or not (key := Outline.of(request).key):
            return
        self._salts[placement.salt], now = None, self._now()
        allowance = self._allowances.pop(key, None) or Bucket(SLOT_RATE, EXCESS_TURNS, now)
        if allowance.take(1, now):
            self._allowances[key] = allowance
        else:
            self._widen(key)


class SlotRequests:
    """Gathers a host's requests for slots into `Widen` transactions."""

    def __init__(self, runtime: Runtime, ledger: Ledger, key: SigningKey) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._key = key
        self._tags: list[bytes] = []
        self._signed_at = self._paid = 0

    def add(self, key: bytes) -> None:
        """The allowance is kept here too, so that nothing is sent that the ledger would skip."""
        host = self._ledger.roster.nodes.get(self._key.id)
        paid = charge(self._paid, self._ledger.time)
        if host and host.member and paid and len(self._tags) < SLOT_BURST:
            if not self._tags:
                self._runtime.call_later(GATHER_SECONDS, self._submit)
            self._paid = paid
            self._tags.append(tag_of(key))

    def _submit(self) -> None:
        ledger = self._ledger
        if ledger.time <= self._signed_at:
            ledger.hurry()
            self._runtime.call_later(GATHER_SECONDS, self._submit)
            return
        self._signed_at, tags, self._tags = ledger.time, tuple(self._tags), []
        ledger.submit(encode_transaction(ledger.roster.network, self._key, Widen(ledger.time, tags)))
