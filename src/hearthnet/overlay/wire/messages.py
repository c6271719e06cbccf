"""What a gateway and a host say to each other inside the layers."""

from enum import IntEnum
from typing import Annotated, ClassVar

from msgspec import Meta

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.bulletin import TAG_BYTES, Tag, TextKey
from hearthnet.models.engine import Finish, Token
from hearthnet.models.placement import Placement
from hearthnet.models.request import MAX_ANSWER_TOKENS
from hearthnet.net.wire import Codec, Id, Record, Seconds
from hearthnet.overlay.wire.transcript import Terms

MAX_TEXT = 300
MAX_WAIT = 1e6
# A first token that takes longer is preceded by an empty frame, so that the gateway knows it was heard.
ANNOUNCE_SECONDS = 0.2
# A host's reply on the path of a share that no second has joined. No other reply begins with this byte.
LONE_SHARE = b"\0"

Tokens = Annotated[int, Meta(ge=0, lt=2**32)]
ShortText = Annotated[str, Meta(max_length=MAX_TEXT)]


class Omitted(Record):
    """What a request leaves out, because the host holds it under the salt, or as a listed text."""

    messages: Tokens
    tools: bool
    check: Annotated[bytes, Meta(max_length=16)]
    """A digest of the whole request."""
    all_messages: bool = False
    """Whether the one message that is sent only stands in, since a request can't have none."""
    listed: TextKey | None = None
    offset: Tokens = 0
    """The bytes of the next message with which that text ends."""
    size: Tokens = 0
    """All of that text's bytes."""


class Generate(Record, tag=1):
    terms: Terms
    given: Annotated[tuple[Token, ...], Meta(max_length=MAX_ANSWER_TOKENS)]
    """The signed tokens of earlier attempts, to be checked and continued."""
    patience: Seconds
    """How long the first token is worth waiting for."""
    deadline: Seconds
    placement: Placement
    ids_only: bool = False
    """Whether the sender has the model's vocabulary, so that frames may leave out the tokens' text."""
    omitted: Omitted | None = None
    padding: bytes = b""
    """Hides the length of a listed text that had to be sent."""


class Ask(Record, tag=2):
    """A message for the host as a juror. It gets an empty frame at once, and one reply later."""

    ANSWER: ClassVar[bytes] = b"\1"
    """Goes before the reply, which may itself be empty."""

    body: bytes


class Fetch(Record, tag=3):
    """Asks for a page of the host's vocabulary, and is answered as an `Ask` is."""

    page: Tokens


class Copy(Record, tag=4):
    """A host asks for a listed text, and is answered as an `Ask` is."""

    tag: Tag
    proof: Id
    """That the asker has the text's key. It gives the holder no key, and is of no use at another."""

    @classmethod
    def of(cls, key: bytes, holder: bytes) -> "Copy":
        return cls(key[:TAG_BYTES], digest(b"copy", key, holder))


class Facts(Record):
    prompt_tokens: Tokens
    cached_tokens: Tokens
    wait: Seconds


class Frame(Record, tag=1):
    start: Tokens
    """The place of `tokens` in the answer. They run from where this path's last frame ended."""
    tokens: bytes
    """As `Packing` has them."""
    finish: Finish | None
    signature: Annotated[bytes, Meta(max_length=64)]
    """On the transcript to the end of `tokens`. Empty until there is a token or an ending."""
    facts: Facts | None
    """In a path's frames up to its first token, and in the answer's last."""
    ticks: Annotated[int, Meta(ge=1, lt=2**16)]
    """The most until the next frame."""
    marked: bool = False
    """As `Answer.marked`. The signature covers it."""


class Reason(IntEnum):
    BUSY = 1
    REFUSED = 2
    """The request can't be honoured."""
    REJECTED = 3
    """The given tokens are wrong."""
    FORGOTTEN = 4
    """The host doesn't hold what the request left out."""
    DOUBTED = 5
    """The given tokens look wrong, but a crafted request can make honest ones look so."""


class Declined(Record, tag=2):
    reason: Reason
    wait: Seconds = 0.0
    reading: Seconds = 0.0
    """The part of the wait that the prompt itself would take."""
    tokens: Tokens = 0
    """The prompt's true length."""
    code: ShortText = ""
    param: ShortText = ""


class Preparing(Record, tag=3):
    """The host is still at work on the request's tokens or grammar, and can't yet say if it will answer."""


REQUESTS: Codec[Generate | Ask | Fetch | Copy] = Codec(Generate | Ask | Fetch | Copy)
REPLIES: Codec[Frame | Declined | Preparing] = Codec(Frame | Declined | Preparing)
