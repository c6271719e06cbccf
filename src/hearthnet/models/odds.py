"""Logprobs as hosts sign them: the model's own, before any penalty, mask or temperature.

A surprise is minus a logprob, as the bits of a half-precision float. That keeps three digits even of a
token that is nearly certain, and every value up to `MAX_SURPRISE` is a true number, in rising order.
"""

from struct import Struct
from typing import Annotated

from msgspec import Meta

from hearthnet.net.wire import Record

MAX_SURPRISE = 0x7BFF
_HALF, _LARGEST_HALF = Struct(">e"), 65504.0

Surprise = Annotated[int, Meta(ge=0, le=MAX_SURPRISE)]
TokenId = Annotated[int, Meta(ge=0, lt=2**32)]
TokenText = Annotated[bytes, Meta(max_length=1024)]

# OpenAI's limit, and Ollama's.
MAX_TOP = 20


class Candidate(Record, gc=False):
    id: TokenId
    text: TokenText
    surprise: Surprise


class Odds(Record, gc=False):
    """Of one token of an answer."""

    surprise: Surprise
    top: Annotated[tuple[Candidate, ...], Meta(max_length=MAX_TOP)]
    """The likeliest tokens at its place, from the first down. It may be one of them."""


def to_surprise(logprob: float) -> int:
    return int.from_bytes(_HALF.pack(min(abs(logprob), _LARGEST_HALF)))


def to_logprob(surprise: int) -> float:
    return 0.0 - float(_HALF.unpack(surprise.to_bytes(2))[0])
