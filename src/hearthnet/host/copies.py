"""Carries listed texts from host to host. The asker proves that it has the text's key, and is not named."""

from collections.abc import Callable

from cachetools import LRUCache, TTLCache

from hearthnet.ledger.records import Node
from hearthnet.models.request import Request
from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import Codec, encode
from hearthnet.overlay.client.core import Client, Unanswered
from hearthnet.overlay.client.question import Question
from hearthnet.overlay.wire.messages import Copy

TIMEOUT_SECONDS = 5.0
# A small request draws a long text, so each text gets this much of a volunteer's uplink.
BYTES_A_SECOND = 16 << 10
BURST_BYTES = 4 << 20
# All texts together get this many such rations.
RATIONS = 4
MAX_RATIONED = 4096
# While that runs short, the texts that were sent within this long get equal parts, and leave one over.
SHARING_SECONDS = 600

_TEXT: Codec[Request] = Codec(Request)


class Copies:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._rations: LRUCache[bytes, Bucket] = LRUCache(MAX_RATIONED)
        self._total = Bucket(RATIONS * BYTES_A_SECOND, RATIONS * BURST_BYTES, client.runtime.now())
        self._sharing: TTLCache[bytes, None] = TTLCache(MAX_RATIONED, SHARING_SECONDS, client.runtime.now)

    def fetch(self, host: Node, key: bytes, done: Callable[[Request | None], object]) -> None:
        def on_reply(reply: bytes | Unanswered) -> None:
            try:
                text = _TEXT.decode(reply) if isinstance(reply, bytes) else None
            except PeerError:
                text = None
            done(text)

        client, order = self._client, Copy.of(key, host.id)
        Question(client, host, encode(order), TIMEOUT_SECONDS, on_reply, client.exposure(), background=True)

    def answer(self, order: Copy, text: Request | None) -> bytes:
        """The text, or nothing."""
        if not text:
            return b""
        reply, now = encode(text), self._client.runtime.now()
        ration = self._rations.setdefault(order.tag, Bucket(BYTES_A_SECOND, BURST_BYTES, now))
        # Guard: test_one_who_asks_for_some_texts_again_and_again_keeps_no_other_text_from_anyone
        # Without it: if False:
        if self._total.wait(BURST_BYTES, now):
            ration.resize(BYTES_A_SECOND * min(1, RATIONS / (len(self._sharing) + 1)), len(reply))
        else:
            ration.resize(BYTES_A_SECOND, BURST_BYTES)
        if self._total.wait(len(reply), now) or not ration.take(len(reply), now):
            return b""
        self._total.take(len(reply), now)
        self._sharing[order.tag] = None
        return reply
