"""The parts of a prompt that users may share in a host's cache, found without a tokenizer.

They are the tools, each leading system message, and the body of a long first message. A part is named by
the hash of all the text up to its end. So it is shared whole or not at all, and a guess at one field of it
can't be tested by itself.

A prompt is placed, and its lots are drawn, by min-hashes, which one changed field in a long text seldom
changes. So the bulletin says nothing of a field, and the time in a prompt seldom brings a new draw.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from hashlib import sha256
from itertools import count, pairwise, takewhile
from zlib import crc32

from msgspec.structs import replace

from hearthnet.models.request import Message, Request
from hearthnet.net.wire import encode

BYTES_PER_TOKEN = 4
# A first message's last bytes are never shared: the question, or a form's entries, usually stand there.
TAIL_BYTES = 1024
# A shorter body costs less to read again than to find.
MIN_BODY_BYTES = 1024
# A body ends at a multiple of this, so that few places need be tried to find another user's.
STEP_BYTES = 512
# Shorter tools or system messages are more likely a user's own notes than an application's text.
MIN_PART_BYTES = 256
# The most parts before the first message that are shared. Hostile prompts may have thousands.
MAX_HEAD_PARTS = 4
# A shorter shared part costs less to read again than to find.
MIN_SHARED_TOKENS = 128
# A body is placed by its start: the most of these numbers of steps that it has. They are far apart, so that
# prompts with one document and different questions agree, and documents with one preamble mostly don't.
PLACING_STEPS = (1, 4, 64)
# A shingle is the 16 bytes after a break, in any script.
_SHINGLE = re.compile(rb'[ \n,"\x80-\x87](?=(.{16}))', re.DOTALL)
# For placing, it is hashed with its place, to within this many bytes: shifted texts share nothing in a cache.
PLACE_BYTES = 64
# Only the end of a longer text is used: each kilobyte takes a twentieth of a millisecond.
MAX_SHINGLED_BYTES = 4096


@dataclass(frozen=True, slots=True)
class Mark:
    """The end of a part: after `messages` whole messages, and `offset` bytes of the next."""

    key: bytes
    end: int
    """Its place in the outline's text."""
    messages: int
    offset: int = 0

    @property
    def tokens(self) -> int:
        """An estimate of the tokens before it."""
        return self.end // BYTES_PER_TOKEN

    def cut(self, request: Request) -> Request:
        """A request whose tokens agree with this one's up to the mark, and no further."""
        following = request.messages[self.messages] if self.offset else Message("user", "")
        text = following.content.encode()[: self.offset].decode(errors="ignore")
        return replace(
            request, messages=(*request.messages[: self.messages], replace(following, content=text + "\0"))
        )


@dataclass(frozen=True)
class Outline:
    text: bytes = b""
    """The tools, the system messages and the first message."""
    head: tuple[Mark, ...] = ()
    """The ends of the tools and of the system messages."""
    parts: tuple[Mark, ...] = ()
    """The ends of those that are long enough to share."""
    steps: tuple[Mark, ...] = ()
    """Each place in the first message at which some user's body may end."""
    body: int = 0
    """How many of `steps` lie in this prompt's own body."""
    preceded: bytes = b""
    """The text of the first part by itself, if a schema, short tools or a short message come before it."""

    @classmethod
    def of(cls, request: Request) -> "Outline":
        # Templates put the schema and the choice of thinking before the messages.
        text = bytearray(encode((request.model, request.tools, request.schema, request.thinking)))
        state = sha256(text)
        head = [Mark(state.digest(), len(text), 0)] if request.tools else []
        parts = head[:] if len(encode(request.tools)) >= MIN_PART_BYTES else []
        own = encode(request.tools) if parts else b""
        system = list(takewhile(lambda message: message.role == "system", request.messages))
        for number, message in enumerate(system, 1):
            state.update(piece := encode(message))
            text += piece
            head.append(Mark(state.digest(), len(text), number))
            if len(message.content.encode()) >= MIN_PART_BYTES:
                parts.append(head[-1])
                own = own or piece
        del head[MAX_HEAD_PARTS - 1 : -1], parts[MAX_HEAD_PARTS - 1 : -1]
        steps, body = [], 0
        for first in request.messages[len(system) : len(system) + 1]:
            state.update(encode((first.role, first.name)))
            content = first.content.encode()
            for end in range(STEP_BYTES, len(content) + 1, STEP_BYTES):
                state.update(content[end - STEP_BYTES : end])
                if end >= MIN_BODY_BYTES:
                    steps.append(Mark(state.digest(), len(text) + end, len(system), end))
                    body += end <= len(content) - TAIL_BYTES
            text += content
            own = own or content[:MIN_BODY_BYTES]
        preceded = own if request.schema or head[:1] != parts[:1] else b""
        return cls(bytes(text), tuple(head), tuple(parts), tuple(steps), body, preceded)

    @property
    def marks(self) -> tuple[Mark, ...]:
        """The ends of the parts that this prompt shares."""
        return (*self.parts, self.steps[self.body - 1]) if self.body else self.parts

    @property
    def placed(self) -> Mark | None:
        """The end of the text that places the prompt, if it shares enough to be placed."""
        marks = self.marks
        if not marks or marks[-1].tokens < MIN_SHARED_TOKENS:
            return None
        # A body that is short beside the system prompt is more likely the user's own than a document.
        if self.parts and 3 * self.parts[-1].end > 2 * marks[-1].end:
            return self.parts[-1]
        return self.steps[max(n for n in PLACING_STEPS if n <= self.body) - 1]

    @cached_property
    def key(self) -> bytes:
        """The placing key, or nothing."""
        if not (placed := self.placed):
            return b""
        head = self.parts[-1].end if self.parts else 0
        # A short head has few shingles, so a field in it would often be the least.
        pieces = (0, head, placed.end) if head >= MIN_BODY_BYTES else (0, placed.end)
        return sha256(b"".join(_least_shingle(self.text[a:b], _place) for a, b in pairwise(pieces))).digest()

    @property
    def lots(self) -> tuple[bytes, ...]:
        """What a gateway must draw the lot for. They are the same whatever follows the prompt's first part.

        A part has a lot apart from what precedes it. With one lot, whichever of the two varied would bring
        new draws for the other.
        """
        if not self.placed:
            return ()
        texts = self.text[: (self.head or self.steps)[0].end], self.preceded
        return tuple(sha256(_least_shingle(text, _repeats())).digest() for text in texts if text)


def _least_shingle(text: bytes, seed: Callable[[re.Match[bytes]], int]) -> bytes:
    """A min-hash. A changed field changes it with a chance of about the field's share of the text's end.

    `seed` tells equal shingles apart, so that a text which repeats itself has as many as any other.
    """
    shingles = _SHINGLE.finditer(text, max(0, len(text) - MAX_SHINGLED_BYTES))
    least = min(((crc32(found[1], seed(found)), found[1]) for found in shingles), default=None)
    return encode(least) if least else text


def _place(shingle: re.Match[bytes]) -> int:
    return shingle.start() // PLACE_BYTES


def _repeats() -> Callable[[re.Match[bytes]], int]:
    """Numbers each shingle's repeats. By place, a field whose length changes would bring a new draw."""
    counters: defaultdict[bytes, Iterator[int]] = defaultdict(count)
    return lambda shingle: next(counters[shingle[1]])
