"""Sending a host or juror only what it lacks of a conversation. This is only compression: what is signed and
judged is the whole request. The conversation's secret salt names the history, so no stranger can test a
guess. A listed text's length would name it to an entry, so it is sent as its key, or else padded.
"""

from collections.abc import Callable, Sequence
from itertools import takewhile
from operator import eq
from typing import Generic, NamedTuple, TypeVar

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

T = TypeVar("T")

MAX_HELD_BYTES = 32 << 20
# Conversations that begin with one private text share a salt. A host tries each until the digest fits.
MAX_BRANCHES = 8
MAX_REMEMBERED_MESSAGES = 200_000
# What a message takes in memory beyond its text.
_MESSAGE_BYTES = 200
# Most listed texts fit the first of these.
PADDED_TEXT_BYTES = (16 << 10, 64 << 10, MAX_TEXT_BYTES)


def _with_answer(request: Request, tokens: Sequence[Token]) -> Request:
    """How the next turn most likely begins."""
    text = b"".join([token.text for token in tokens]).decode(errors="replace")
    return replace(request, messages=(*request.messages, Message("assistant", text)))


def _hashes(request: Request) -> list[int]:
    return list(map(hash, (request.tools, *request.messages)))


def _in_common(ours: list[int], theirs: list[int]) -> tuple[int, bool]:
    """How many leading messages two requests share, and whether they have the same tools."""
    same_tools, *same = map(eq, ours, theirs)
    return len(list(takewhile(bool, same))), same_tools


def _check(encoded: bytes) -> bytes:
    return digest(b"whole request", encoded)[:16]


def padding(end: Mark, room: int) -> bytes:
    """What goes with a listed text that is sent whole, in a message that can grow by so much `room`."""
    size = next(size for size in PADDED_TEXT_BYTES if size >= min(end.end, MAX_TEXT_BYTES))
    return bytes(max(0, min(size - end.end, room)))


class _Branch(NamedTuple, Generic[T]):
    number: int
    """A later one has a higher."""
    hashes: list[int]
    """Of its tools, and then of each message."""
    kept: T


class _Branches(ExpiringCache[tuple[bytes, int], _Branch[T]]):
    """The latest turn of each conversation under a salt. Each expires by itself."""

    def __init__(self, runtime: Runtime, capacity: int, size: Callable[[_Branch[T]], int]) -> None:
        super().__init__(runtime, capacity, KEEP_SECONDS, size)
        self._number = 0

    def of(self, salt: bytes) -> list[_Branch[T]]:
        """The latest first."""
        return sorted(filter(None, self._places(salt)), reverse=True)

    def put(self, salt: bytes, request: Request, kept: T) -> None:
        """It takes the place of a turn whose prompt it begins with, or else a free one, or the oldest."""
        hashes = _hashes(request)

        def worth(old: _Branch[T] | None) -> int:
            if not old:
                return 0
            return -1 if old.hashes[:-1] == hashes[: len(old.hashes) - 1] else old.number

        worths = list(map(worth, self._places(salt)))
        self._number += 1
        self[salt, worths.index(min(worths))] = _Branch(self._number, hashes, kept)

    def _places(self, salt: bytes) -> list[_Branch[T] | None]:
        return [self.get((salt, place)) for place in range(MAX_BRANCHES)]


class SentHistories:
    """What a gateway believes that hosts and jurors hold. It keeps hashes, and no text."""

    def __init__(self, runtime: Runtime) -> None:
        self._sent = _Branches[None](runtime, MAX_REMEMBERED_MESSAGES, lambda branch: len(branch.hashes))

    def note(self, terms: Terms, salt: bytes, tokens: Sequence[Token]) -> None:
        if salt:
            self._sent.put(salt, _with_answer(terms.request, tokens), None)

    def abridge(
        self, terms: Terms, salt: bytes, listed: tuple[bytes, Mark] | None = None
    ) -> tuple[Terms, Omitted | None]:
        """`listed` is the tag and the end of a text that the host holds."""
        request, key, offset, size = terms.request, None, 0, 0
        known, hashes = self._sent.of(salt), _hashes(request)
        count, same_tools = max((_in_common(each.hashes, hashes) for each in known), default=(0, False))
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
        self._held = _Branches[tuple[Request, int]](runtime, MAX_HELD_BYTES, lambda branch: branch.kept[1])

    def note(self, terms: Terms, salt: bytes, tokens: Sequence[Token]) -> None:
        request = _with_answer(terms.request, tokens)
        size = len(encode(request)) + _MESSAGE_BYTES * len(request.messages)
        if salt and size <= MAX_HELD_BYTES // 8:
            self._held.put(salt, request, (request, size))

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
        held = [copy(omitted.listed)] if omitted.listed else [each.kept[0] for each in self._held.of(salt)]
        tries = (_completed(terms.request, omitted, before) for before in held if before)
        return next((replace(terms, request=request) for request in tries if request), None)


def _completed(rest: Request, omitted: Omitted, before: Request) -> Request | None:
    """The whole request, if `before` has what was left out."""
    messages = before.messages[: omitted.messages]
    if not omitted.all_messages:
        first, *others = rest.messages
        start = before.messages[-1].content.encode()[: omitted.offset].decode(errors="ignore")
        messages += (replace(first, content=start + first.content), *others)
    request = replace(rest, messages=messages, tools=before.tools if omitted.tools else rest.tools)
    encoded = encode(request)
    fits = messages and len(encoded) <= MAX_REQUEST_BYTES and _check(encoded) == omitted.check
    return request if fits else None
