"""A gateway's memory of its conversations: which host holds each, and under what salt.

A salt tells a host that two requests are one user's. So a request gets an earlier one's salt only if their
text says as much:
- It is the next turn: it has the earlier prompt, and that prompt's answer.
- It is an agent's next step, whatever that has rewritten: it has the earlier prompt's last message, the call
  that answered it, and then a result. No other conversation has had those two.
- It is a branch: the two have a long beginning in common, beyond what other users are likely to send too.
- Or its user has chosen `own`, and the two have a system prompt or tools in common that no host pins for it.
"""

from collections.abc import Callable, Iterable
from math import inf
from typing import NamedTuple

from hearthnet.models.outline import BYTES_PER_TOKEN, Mark
from hearthnet.net.expiring import ExpiringCache
from hearthnet.net.runtime import Runtime
from hearthnet.routing.prompt import Prompt

# Enough for the live conversations of a very heavy user. Each entry takes about 300 bytes, and has no text.
MAX_EXCHANGES = 8192
MAX_BEGINNINGS = 65_536
CONVERSATION_SECONDS = 3600.0
# A shorter text may well be another conversation's too, and costs little to read again.
MIN_OWN_TOKENS = 256
# A system message that is a branch of another, as when it has a clock, is the user's own text for this long.
CHANGING_SECONDS = 60.0


class Home(NamedTuple):
    salt: bytes
    host: bytes
    tokens: int
    """How much of the prompt that host should hold."""
    pending: bool = False
    """Whether it may still be reading that, for a request that has yet to be answered."""
    day: int | None = None
    """That of the conversation's first request. A branch is another conversation, and has none."""


class _Sent(NamedTuple):
    salt: bytes
    host: bytes
    pending: bool


class Conversations:
    def __init__(self, runtime: Runtime, popular: Callable[[bytes], bool] = lambda tag: False) -> None:
        """`popular` says whether many users send the family of texts that has this tag."""
        self._now = runtime.now
        self._popular = popular
        self._exchanges = ExpiringCache[bytes, tuple[Home, bool]](
            runtime, MAX_EXCHANGES, CONVERSATION_SECONDS
        )
        """With each home, whether the exchange is too short to tell one conversation from another."""
        self._steps = ExpiringCache[tuple[bytes, str], Home | None](
            runtime, MAX_EXCHANGES, CONVERSATION_SECONDS
        )
        """By tail and choice of cache. None for one that several conversations have had."""
        self._beginnings = ExpiringCache[bytes, _Sent](runtime, MAX_BEGINNINGS, CONVERSATION_SECONDS)
        self._public_from = ExpiringCache[bytes, float](runtime, MAX_BEGINNINGS, CONVERSATION_SECONDS)
        """For each mark of a head that was sent, when it began to count as an application's text."""

    def find(self, prompt: Prompt, pinned: int = 0) -> Home | None:
        """`pinned` is how many of its tokens the prompt would find at a slot."""
        _, turn = self._exchanges.first(prompt.exchanges) or (b"", None)
        homes = filter(None, (turn and turn[0], self._branch(prompt, pinned)))
        home = max(homes, key=lambda home: home.tokens, default=None) or self._last_step(prompt)
        return home and home._replace(tokens=min(home.tokens, prompt.tokens))

    def first_day(self, prompt: Prompt) -> int | None:
        """That of the conversation whose next turn or step this is. Another would void its cache."""
        _, turn = self._exchanges.first(prompt.exchanges) or (b"", None)
        home = turn[0] if turn else self._last_step(prompt)
        return home.day if home else None

    def sent(self, prompt: Prompt, salt: bytes, host: bytes, pending: bool = True) -> None:
        """Note a prompt that is on its way to a host, so that the rest of its batch follows it."""
        exchanges = iter(prompt.exchanges)
        while found := self._exchanges.first(exchanges):
            exchange, (_, short) = found
            # Guard: test_conversations_with_the_same_greeting_and_answer_share_no_salt
            if short:
                del self._exchanges[exchange]
        public_from = self._now()
        if (nearest := self._nearest(prompt)) and nearest[0].salt == salt:
            public_from += CHANGING_SECONDS
            pending &= nearest[0].pending or nearest[0].host != host
        for mark in prompt.head:
            self._public_from[mark.key] = self._public_from.get(mark.key, public_from)
        self._beginnings.set_all(prompt.beginnings, _Sent(salt, host, pending))

    def remember(self, prompt: Prompt, answer: str, salt: bytes, host: bytes, day: int | None = None) -> None:
        self.sent(prompt, salt, host, pending=False)
        home = Home(salt, host, prompt.tokens + len(answer.encode()) // BYTES_PER_TOKEN, day=day)
        own = prompt.tokens - self._common(prompt, prompt.head)
        self._exchanges[prompt.exchange(answer)] = home, own < MIN_OWN_TOKENS
        before = self._steps.get(step := (prompt.tail(answer), prompt.cache), home)
        # Guard: test_agents_that_take_the_same_steps_share_no_salt
        # Without it: self._steps[step] = home
        self._steps[step] = home if before and before.salt == salt else None

    def _last_step(self, prompt: Prompt) -> Home | None:
        if not (prompt.after_call and (home := self._steps.get((prompt.tails[0], prompt.cache)))):
            return None
        nearest = self._nearest(prompt)
        return home._replace(tokens=nearest[1] if nearest and nearest[0].salt == home.salt else 0)

    def _nearest(self, prompt: Prompt) -> tuple[_Sent, int] | None:
        """The latest request of those that have the longest beginning in common with this, and its tokens."""
        if not (found := self._beginnings.first(prompt.beginnings)):
            return None
        digest, sent = found
        return sent, prompt.beginnings[digest]

    def _branch(self, prompt: Prompt, pinned: int) -> Home | None:
        if not (nearest := self._nearest(prompt)):
            return None
        sent, tokens = nearest
        public = (mark for mark in prompt.head if self._public_from.get(mark.key, inf) <= self._now())
        head = prompt.head[-1].tokens if prompt.head and prompt.cache == "own" else 0
        own = min(tokens, head) - max(pinned, prompt.schema)
        if max(own, tokens - self._common(prompt, public)) < MIN_OWN_TOKENS:
            return None
        return Home(sent.salt, sent.host, tokens, sent.pending)

    def _common(self, prompt: Prompt, public: Iterable[Mark]) -> int:
        """The leading tokens that others are likely to send too: a popular part, or an application's own."""
        popular = (family.ends[-1].tokens for family in prompt.families if self._popular(family.tag))
        return max([prompt.schema, *popular, *(mark.tokens for mark in public)])
