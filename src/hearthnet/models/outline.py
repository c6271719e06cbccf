"""The parts of a prompt that users may share in a host's cache, found without a tokenizer.

They are the tools, each leading system message, and the body of a long first message. A part is named by
the hash of all the text up to its end. So it is shared whole or not at all, and a guess at one field of it
can't be tested by itself.

A text is listed under a tag. That is a min-hash, which one changed field in a long text seldom changes, so
a template's variants compete for one entry of the bulletin.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from hashlib import sha256
from heapq import nsmallest
from itertools import pairwise, takewhile
from typing import NamedTuple
from zlib import crc32

from msgspec.structs import replace

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.bulletin import TAG_BYTES, TEXT_BYTES
from hearthnet.models.passages import every_passage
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
# A longer text would not fit one frame, or most hosts' room for pins.
MAX_TEXT_BYTES = 256 << 10
# A body is placed by its start: the most of these numbers of steps that it has. They are far apart, so that
# prompts with one document and different questions agree, and documents with one preamble mostly don't.
PLACING_STEPS = (1, 4, 64)
# A shingle is the 16 bytes after a break, in any script.
_SHINGLE = re.compile(rb'[ \n,"\x80-\x87](?=(.{16}))', re.DOTALL)
# For placing, it is hashed with its place, to within this many bytes: shifted texts share nothing in a cache.
PLACE_BYTES = 64
# Only the end of a longer text is used: each kilobyte takes a twentieth of a millisecond.
MAX_SHINGLED_BYTES = 4096
# A blocked part is known by this much of either end. A listed body has no less.
EDGE_BYTES = MIN_BODY_BYTES
# Amid other tools, blocked ones are known by a run: the most of these numbers of them that there are.
RUN_TOOLS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32)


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

    @property
    def name(self) -> bytes:
        """That of the text before it, in the bulletin."""
        return self.key[:TEXT_BYTES]

    def key_under(self, tag: bytes) -> bytes:
        """The text's key, which can't be worked out from its `name`. It also names the text's pin."""
        # Guard: test_what_the_bulletin_shows_gets_a_stranger_no_part_of_a_text
        # Without it: return tag + self.name
        return tag + digest(b"text's key", self.key)[:TEXT_BYTES]

    def cut(self, request: Request) -> Request:
        """A request whose tokens agree with this one's up to the mark. It has only what `key` covers."""
        following = request.messages[self.messages] if self.offset else Message("user", "")
        text = following.content.encode()[: self.offset].decode()
        messages = (
            *(replace(each, thought="") for each in request.messages[: self.messages]),
            Message(following.role, text + "\0", (), following.name),
        )
        tools, schema = request.tools, request.schema
        return Request(request.model, messages, 0, tools=tools, schema=schema, thinking=request.thinking)


class Family(NamedTuple):
    """The texts of a prompt that would be listed under one tag."""

    tag: bytes
    ends: tuple[Mark, ...]
    shared: int = 1
    """How many of them the prompt may help to list. The others reach into its tail."""

    def end(self, name: bytes) -> Mark | None:
        return next((mark for mark in self.ends if mark.name == name), None)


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
    kind: bytes = b""
    """The model and the choice of thinking. Texts that differ in these never compete for a tag."""

    @classmethod
    def of(cls, request: Request) -> "Outline":
        # Templates put the schema and the choice of thinking before the messages.
        text = bytearray(encode((request.model, request.tools, request.schema, request.thinking)))
        state = sha256(text)
        head = [Mark(state.digest(), len(text), 0)] if request.tools else []
        parts = head[:] if len(encode(request.tools)) >= MIN_PART_BYTES else []
        system = list(takewhile(lambda message: message.role == "system", request.messages))
        for number, message in enumerate(system, 1):
            state.update(piece := message.lasting)
            text += piece
            head.append(Mark(state.digest(), len(text), number))
            if len(message.content.encode()) >= MIN_PART_BYTES:
                parts.append(head[-1])
        del head[MAX_HEAD_PARTS - 1 : -1], parts[MAX_HEAD_PARTS - 1 : -1]
        steps, body = [], 0
        for first in request.messages[len(system) : len(system) + 1]:
            state.update(encode((first.role, first.name)))
            content, start = first.content.encode(), 0
            for step in range(STEP_BYTES, min(len(content), MAX_TEXT_BYTES - len(text)) + 1, STEP_BYTES):
                end = step
                # A text ends with a whole character.
                while end < len(content) and content[end] & 0xC0 == 0x80:
                    end += 1
                state.update(content[start:end])
                start = end
                if end >= MIN_BODY_BYTES:
                    steps.append(Mark(state.digest(), len(text) + end, len(system), end))
                    body += end <= len(content) - TAIL_BYTES
            text += content
        parts = [part for part in parts if part.end <= MAX_TEXT_BYTES]
        kind = encode((request.model, request.thinking))
        return cls(bytes(text), tuple(head), tuple(parts), tuple(steps), body, kind)

    def end(self, name: bytes) -> Mark | None:
        """That of the text with this name, if the prompt begins with it."""
        return Family(b"", (*self.parts, *self.steps)).end(name)

    @cached_property
    def heads(self) -> tuple[Family, ...]:
        """All its parts, and the first alone: a user's own notes often follow an application's text."""
        ends = dict.fromkeys((*self.parts[-1:], *self.parts[:1]))
        return tuple(Family(self._tag(end), (end,)) for end in ends if end.tokens >= MIN_SHARED_TOKENS)

    @property
    def families(self) -> tuple[Family, ...]:
        """The two longest, or fewer. The longer comes first."""
        head = self.parts[-1].end if self.parts else 0
        # A body that is short beside the system prompt is more likely the user's own than a document.
        if not self.body or 3 * head > 2 * self.steps[self.body - 1].end:
            return self.heads
        first = max(n for n in PLACING_STEPS if n <= self.body) - 1
        # A short head has few shingles, so a field in it would often be the least.
        tag = self._tag(self.steps[first], (0, head) if head >= MIN_BODY_BYTES else (0,))
        return Family(tag, self.steps[first:], self.body - first), *self.heads[:1]

    def _tag(self, end: Mark, starts: tuple[int, ...] = (0,)) -> bytes:
        shingles = [_least_shingle(self.text[a:b]) for a, b in pairwise((*starts, end.end))]
        return sha256(encode((self.kind, end.messages, end.offset // STEP_BYTES, shingles))).digest()[
            :TAG_BYTES
        ]


def listing_tags(request: Request) -> set[bytes]:
    """Those under which it lists texts, with any choice of thinking."""
    outlines = _with_any_thinking(request)
    return {family.tag for each in outlines for family in (*each.families, *each.heads)}


def blocking_tags(text: Request) -> frozenset[bytes]:
    """A block of any of these covers a text that `Mark.cut` has made.

    0.5.0 blocked only a text's own tag, so that counts with any choice of thinking. The listing tags of its
    parts don't: each is one shingle, which unrelated tools or messages may share.
    """
    *system, first = text.messages
    messages = *system, replace(first, content=first.content + " " * TAIL_BYTES)
    outlines = _with_any_thinking(replace(text, messages=messages))
    own = {family.tag for each in outlines for family in each.families[:1]}
    return part_tags(text) | every_passage(encode(text)) | own.union(*_tool_runs(text))


def run_tags(request: Request) -> list[bytes]:
    """That of the longest run of its tools, if any. A text has it too if it has those tools in a row."""
    return [max(sizes, key=sizes.__getitem__) for sizes in _tool_runs(request) if sizes][-1:]


def _tool_runs(request: Request) -> Iterator[dict[bytes, int]]:
    """For each of `RUN_TOOLS`, the tags and sizes of all such runs that are long enough to be a part."""
    tools = list(map(encode, request.tools))
    hashes = [sha256(tool).digest() for tool in tools]
    for count in RUN_TOOLS:
        runs = (slice(at, at + count) for at in range(len(tools) - count + 1))
        long = ((run, size) for run in runs if (size := sum(map(len, tools[run]))) >= MIN_PART_BYTES)
        yield {digest(b"run's tag", b"".join(hashes[run]))[:TAG_BYTES]: size for run, size in long}


def _with_any_thinking(request: Request) -> list[Outline]:
    return [Outline.of(replace(request, thinking=choice)) for choice in (None, False, True)]


def part_tags(request: Request) -> frozenset[bytes]:
    """Min-hashes of both ends of its tools and of each message, which nothing else in the request changes.

    So a block of these follows a part into any text that has it.
    """
    hashes = [each for message in request.messages for each in _edge_hashes(message.content.encode())]
    # A short tool is mostly what every schema has, so the words of the tool at that end count too.
    outer = *request.tools[:1], *request.tools[-1:]
    for shingles, tool in zip(_edge_hashes(encode(request.tools)), outer, strict=False):
        hashes.append(shingles + _two_least(f"{tool.name} {tool.description}".encode()[:EDGE_BYTES]))
    return frozenset(digest(b"part's tag", *shingles)[:TAG_BYTES] for shingles in hashes)


def _edge_hashes(part: bytes) -> list[list[bytes]]:
    if len(part) < MIN_PART_BYTES:
        return []
    return [_two_least(part[:EDGE_BYTES]), _two_least(part[-EDGE_BYTES:])]


def _two_least(text: bytes) -> list[bytes]:
    """Of its shingles. Unrelated texts often have one in common."""
    return nsmallest(2, set(_SHINGLE.findall(text)), key=lambda each: (crc32(each), each)) or [text]


def _least_shingle(text: bytes) -> bytes:
    """A min-hash. A changed field changes it with a chance of about the field's share of the text's end."""
    shingles = _SHINGLE.finditer(text, max(0, len(text) - MAX_SHINGLED_BYTES))
    least = min(((crc32(each[1], each.start() // PLACE_BYTES), each[1]) for each in shingles), default=None)
    return encode(least) if least else text
