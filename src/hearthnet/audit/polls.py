"""Whether a model's jurors have room for another conversation, by the word of a few who are drawn by lot.

A light user's gateway has no cases of its own to tell it. Nor can its host: fast ones have room long after
the others, who are asked as often, have fallen behind. It takes most of a poll, and each is drawn anew, so
colluders can only delay a few conversations by a second.
"""

from functools import partial

from hearthnet.audit.messages import FULL, PETITIONS, Poll
from hearthnet.ledger.jury import pool_of
from hearthnet.net.runtime import uniform
from hearthnet.overlay.client.core import Client, Unanswered
from hearthnet.overlay.client.exposure import Aside

POLLED = 5
# A poll is about prompts of up to a power of two of tokens, from this one on.
LEAST_TOKENS = 512
# The time between polls, while someone asks, and how long a result stands.
GAP_SECONDS = 1.5
STANDING_SECONDS = 2 * GAP_SECONDS


class Polls:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._began: dict[Poll, float] = {}
        self._full_until: dict[Poll, float] = {}

    def has_room(self, model: str, tokens: int) -> bool:
        """By the last poll, so nothing waits for one. If that is old, another begins."""
        poll, now = Poll(model, max(LEAST_TOKENS, 1 << tokens.bit_length())), self._client.runtime.now()
        if poll not in self._began or now >= self._began[poll] + GAP_SECONDS:
            self._began[poll] = now
            self._begin(poll)
        return now >= self._full_until.get(poll, now)

    def _begin(self, poll: Poll) -> None:
        client, replies = self._client, list[bool]()
        exposure = Aside(client.exposure())
        pool = list(filter(exposure.may_read, pool_of(client.ledger.roster, poll.model)))
        asked = [pool.pop(int(uniform(client.runtime) * len(pool))) for _ in pool[:POLLED]]
        for juror in asked:
            done = partial(self._on_reply, poll, len(asked), replies)
            client.ask_once(juror, PETITIONS.encode(poll), done, exposure)

    def _on_reply(self, poll: Poll, asked: int, replies: list[bool], reply: bytes | Unanswered) -> None:
        replies.append(full := reply == FULL)
        if replies.count(full) == asked // 2 + 1:
            self._full_until[poll] = self._client.runtime.now() + full * STANDING_SECONDS
