"""Sending a host or juror only what it lacks of a conversation. This is only compression: what is signed and
judged is the whole request. The conversation's secret salt names the history, so no stranger can test a
guess. A listed text's length would name it to an entry, so it is sent as its key, or else padded.
"""

from collections.abc import Callable, Sequence
from itertools import takewhile

from msgspec.structs import replace

from hearthnet.crypto.hashing import digest
from hearthnet.models.engine import KEEP_SECONDS, Token
from hearthnet.models.outline import MAX_TEXT_BYTES, Mark
from hearthnet.models.request import MAX_REQUEST_BYTES, Message, Request
from hearthnet.net.expiring import ExpiringCache
from hearthnet.net.runtime import Runtime
from hearthnet.net.wire import encode
from hearthnet.overlay.wire.messages import Omitted
from hearthnet.overlay.wire.transcript import Terms

MAX_HELD_BYTES = 32 << 20
MAX_REMEMBERED_MESSAGES = 200_000
# What a message takes in memory beyond its text.
_MESSAGE_BYTES = 200
# Most listed texts fit the first of these.
PADDED_TEXT_BYTES = (16 << 10, 64 << 10, MAX_TEXT_BYTES)


def _with_answer(request: Request, tokens: Sequence[Token]) -> tuple[Message, ...]:
    """How the next turn most likely begins."""
    text = b"".join([token.text for token in tokens]).decode(errors="replace")
    return (*request.messages, Message("assistant", text))


def _check(encoded: bytes) -> bytes:
    return digest(b"whole request", encoded)[:16]


def padding(end: Mark, room: int) -> bytes:
    """What goes with a listed text that is sent whole, in a message that can grow by so much `room`."""
    size = next(size for size in PADDED_TEXT_BYTES if size >= min(end.end, MAX_TEXT_BYTES))
    return bytes(max(0, min(size - end.end, room)))


class SentHistories:
    """What a gateway believes that hosts and jurors hold. It keeps hashes, and no text."""

    def __init__(self, runtime: Runtime) -> None:
        self._hashes = ExpiringCache[bytes, list[int]](runtime, MAX_REMEMBERED_MESSAGES, KEEP_SECONDS, len)

    def note(self, terms: Terms, salt: bytes, tokens: Sequence[Token]) -> None:
        request = terms.request
        if salt:
            self._hashes[salt] = list(map(hash, (request.tools, *_with_answer(request, tokens))))

    def abridge(
        self, terms: Terms, salt: bytes, listed: tuple[bytes, Mark] | None = None
    ) -> tuple[Terms, Omitted | None]:
        """`listed` is the tag and the end of a text that the host holds."""
        request, key, offset, size = terms.request, None, 0, 0
        count, same_tools = 0, False
        if known := self._hashes.get(salt):
            pairs = zip(known[1:], request.messages, strict=False)
            count = len(list(takewhile(lambda pair: pair[0] == hash(pair[1]), pairs)))
            same_tools = known[0] == hash(request.tools)
        # A branch may share less with its history than with its listed text.
        if listed and not (same_tools and (count, 0) >= (listed[1].messages, listed[1].offset)):
            tag, end = listed
            key, size = end.key_under(tag), end.end
            count, offset, same_tools = end.messages, end.offset, True
        elif not known:
            return terms, None
        first, *others = request.messages[count:] or (Message("user", ""),)
        first = replace(first, content=first.content.encode()[offset:].decode())
        rest = replace(request, messages=(first, *others), tools=() if same_tools else request.tools)
        check, whole = _check(encode(request)), count == len(request.messages)
        return replace(terms, request=rest), Omitted(count, same_tools, check, whole, key, offset, size)


class HeldHistories:
    """The conversations that a host has lately answered or declined, or heard as a juror. In memory only."""

    def __init__(self, runtime: Runtime) -> None:
        self._held = ExpiringCache[bytes, tuple[Request, int]](
            runtime, MAX_HELD_BYTES, KEEP_SECONDS, lambda held: held[1]
        )

    def note(self, terms: Terms, salt: bytes, tokens: Sequence[Token]) -> None:
        request = replace(terms.request, messages=_with_answer(terms.request, tokens))
        size = len(encode(request)) + _MESSAGE_BYTES * len(request.messages)
        if salt and size <= MAX_HELD_BYTES // 8:
            self._held[salt] = (request, size)

    def restore(
        self,
        terms: Terms,
        salt: bytes,
        omitted: Omitted | None,
        copy: Callable[[bytes], Request | None] = lambda key: None,
    ) -> Terms | None:
        """None if we don't hold what the sender left out. `copy` gives a key's listed text."""
        if not omitted:
            return terms
        held, _ = self._held.get(salt, (None, 0))
        if not (before := copy(omitted.listed) if omitted.listed else held):
            return None
        rest, messages = terms.request, before.messages[: omitted.messages]
        if not omitted.all_messages:
            first, *others = rest.messages
            start = before.messages[-1].content.encode()[: omitted.offset].decode(errors="ignore")
            messages += (replace(first, content=start + first.content), *others)
        request = replace(rest, messages=messages, tools=before.tools if omitted.tools else rest.tools)
        encoded = encode(request)
        if not messages or len(encoded) > MAX_REQUEST_BYTES or _check(encoded) != omitted.check:
            return None
        return replace(terms, request=request)
