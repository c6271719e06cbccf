"""Carries listed texts from host to host."""

from collections.abc import Callable

from cachetools import LRUCache

from hearthnet.crypto.hashing import digest
from hearthnet.crypto.signing import SigningKey, verify
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import offering
from hearthnet.models.request import Request
from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import Codec, encode
from hearthnet.overlay.client.core import Client, Unanswered
from hearthnet.overlay.client.question import Question
from hearthnet.overlay.wire.messages import Copy

TIMEOUT_SECONDS = 5.0
# A small request draws a long text, so each member gets this much of a volunteer's uplink. Other hosts share
# one such ration, since their keys are free.
BYTES_A_SECOND = 4096
BURST_BYTES = 2 << 20
MAX_RATIONS = 4096

_TEXT: Codec[Request] = Codec(Request)


class Copies:
    def __init__(self, client: Client, key: SigningKey) -> None:
        self._client = client
        self._key = key
        self._rations: LRUCache[bytes, Bucket] = LRUCache(MAX_RATIONS)

    def fetch(self, host: Node, tag: bytes, done: Callable[[Request | None], object]) -> None:
        def on_reply(reply: bytes | Unanswered) -> None:
            try:
                text = _TEXT.decode(reply) if isinstance(reply, bytes) else None
            except PeerError:
                text = None
            done(text)

        client, order = self._client, Copy(tag, self._key.id, self._key.sign(self._statement(host.id, tag)))
        Question(client, host, encode(order), TIMEOUT_SECONDS, on_reply, client.exposure(), background=True)

    def answer(self, order: Copy, text: Request | None) -> bytes:
        """The text, or nothing."""
        asker, now = self._client.ledger.roster.nodes.get(order.asker), self._client.runtime.now()
        if not (text and asker and offering(asker)):
            return b""
        if not verify(asker.id, self._statement(self._key.id, order.tag), order.signature):
            return b""
        payer, reply = asker.id if asker.member else b"", encode(text)
        ration = self._rations.setdefault(payer, Bucket(BYTES_A_SECOND, BURST_BYTES, now))
        return reply if ration.take(len(reply), now) else b""

    def _statement(self, holder: bytes, tag: bytes) -> bytes:
        return digest(b"copy", self._client.ledger.roster.network, holder, tag)
