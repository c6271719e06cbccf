"""The sharing lot: whose prompts may change anything that another user can find.

A stranger who knows a template can test any number of guesses at its one unknown field, against whatever a
user's prompt leaves behind. So for each part only one gateway in `LOT_ODDS` leaves anything: it alone puts
the part in a shared cache, keeps it there, and counts towards the bulletin. The others only read.

Nothing checks a claim of the lot, and nothing needs to. A false one exposes only its own prompt.
"""

from math import inf
from typing import Literal

from hearthnet.crypto.hashing import digest
from hearthnet.models.request import Request
from hearthnet.net.expiring import ExpiringCache
from hearthnet.net.runtime import Runtime

Caching = Literal["shared", "private", "own", "public"]
"""What a user lets a prompt find in hosts' caches, beyond its own conversation: listed texts, nothing, also
their own system prompt and tools, or listed texts with those declared to be among them."""

# A drawn user's field can be found. That is to be well under the 15% of prompts that colluders read anyway.
LOT_ODDS = 16
# A gateway opens one conversation in this long with its lot for a part. No host takes so few for a crowd.
CLAIM_SECONDS = 100.0
MAX_CLAIMS = 8192


def draws_lot(secret: bytes, name: bytes) -> bool:
    """A gateway's draw. It never changes, or a user who keeps sending a part would share it in the end."""
    return bool(name) and int.from_bytes(digest(b"sharing lot", secret, name)) % LOT_ODDS == 0


def draws_lots(secret: bytes, names: tuple[bytes, ...]) -> bool:
    """Whether a gateway wins all of a prompt's lots."""
    return bool(names) and all(draws_lot(secret, name) for name in names)


def opens(request: Request) -> bool:
    """Whether it is a first turn, which hosts count as demand for its part."""
    return all(message.role != "assistant" for message in request.messages)


class Claims:
    """A gateway's use of its lots. Its repeats go as if undrawn, so one user alone never looks like many."""

    def __init__(self, runtime: Runtime, secret: bytes) -> None:
        self._now = runtime.now
        self._secret = secret
        self._rest_until = -inf
        self._claimed = ExpiringCache[bytes, None](runtime, MAX_CLAIMS, CLAIM_SECONDS)

    def rest(self) -> None:
        """Call this after a restart. Claims are never stored, so any of them may still be running."""
        self._rest_until = self._now() + CLAIM_SECONDS

    def claim(self, names: tuple[bytes, ...], demand: bytes) -> bool:
        """Whether a request goes as drawn. `demand` is the key that hosts would count it under, if any."""
        if not draws_lots(self._secret, names) or demand in self._claimed:
            return False
        if demand:
            # Forgetting a claim early would let its repeats count.
            if len(self._claimed) >= MAX_CLAIMS or self._now() < self._rest_until:
                return False
            self._claimed[demand] = None
        return True
