"""Whether a model's jurors have room for another conversation, by the word of a few who are drawn by lot.

A light user's gateway has no cases of its own to tell it. Nor can its host: fast ones have room long after
the others, who are asked as often, have fallen behind. It takes most of a poll, and each is drawn anew, so
colluders can only delay a few conversations by a second.

Jurors feel a conversation only seconds after it begins. So while most polls are full, a clear one admits only
a quota, and not every gateway's whole queue.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import inf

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
# A full poll halves the next one's quota, down to one, and any other gap doubles it. From `FREE_QUOTA` on it
# limits nothing. So it takes three full polls in a row, which colluders get once in 50,000 by day.
FREE_QUOTA, MOST_QUOTA = 8, 32


@dataclass
class _Room:
    """What the polls about one length of prompt have shown."""

    polled: float = -inf
    full_until: float = -inf
    quota: float = MOST_QUOTA
    taken: set[object] = field(default_factory=set)
    """A mark for each conversation that has gone to a host since the last poll, and was not turned away."""


def _poll(model: str, tokens: int) -> Poll:
    return Poll(model, max(LEAST_TOKENS, 1 << tokens.bit_length()))


class Polls:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._rooms = defaultdict[Poll, _Room](_Room)

    def has_room(self, model: str, tokens: int) -> bool:
        """By the last poll, so nothing waits for one. If that is old, another begins."""
        room, now = self._rooms[poll := _poll(model, tokens)], self._client.runtime.now()
        if now >= room.polled + GAP_SECONDS:
            gaps = int(min(MOST_QUOTA, max(1, (now - room.polled) / GAP_SECONDS)))
            room.polled, room.taken, room.quota = now, set(), min(MOST_QUOTA, room.quota * 2**gaps)
            self._begin(poll)
        return now >= room.full_until and (len(room.taken) < room.quota or room.quota >= FREE_QUOTA)

    def is_full(self, model: str, tokens: int) -> bool:
        return self._client.runtime.now() < self._rooms[_poll(model, tokens)].full_until

    def take_room(self, model: str, tokens: int) -> Callable[[], None]:
        """Returns a function that gives it back."""
        room, mark = self._rooms[_poll(model, tokens)], object()
        if self._client.runtime.now() < room.polled + GAP_SECONDS:  # With trusted jurors no poll clears them.
            room.taken.add(mark)
        return partial(room.taken.discard, mark)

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
            room = self._rooms[poll]
            room.full_until = self._client.runtime.now() + full * STANDING_SECONDS
            if full:
                room.quota = max(1, room.quota / 2) / 2  # The next poll doubles it.
