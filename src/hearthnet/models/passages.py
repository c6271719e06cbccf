"""Finds a blocked message inside any longer text, by the tag of one long passage of it.

A passage begins where a window has its lowest rank, so what stands around the message doesn't move it. This
is winnowing (Schleimer, Wilkerson and Aiken, 2003). A host cuts its text into windows at fixed places, and
a vote covers a window at every offset, which takes about four tags.
"""

from itertools import accumulate
from struct import unpack_from

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.bulletin import TAG_BYTES

# A passage is this many windows long. Shorter ones would be stock sentences, which unrelated texts share.
PASSAGE_WINDOWS = 6
WINDOW_BYTES = tuple(64 << doublings for doublings in range(9))
# A repetitive message needs a tag for each repeat in a window. Beyond this many, a shorter window is taken.
FEW_TAGS = 12
# Without it, common bytes such as a line's end would rank lowest, and often tie.
_SHUFFLE = bytes(sorted(range(256), key=lambda byte: digest(b"byte's rank", bytes([byte]))))


def passage_tags(message: bytes) -> set[bytes]:
    """A text with the whole message has one of these. They are of the longest passage that needs few."""
    tags = set[bytes]()
    for size in reversed(WINDOW_BYTES):
        span = (2 + PASSAGE_WINDOWS) * size
        if stretches := [message[at : at + span] for at in range(0, len(message) - span + 1, size)]:
            # Padding or a refrain is likelier to be in unrelated texts too.
            tags = _opening_tags(max(stretches, key=lambda each: len(set(_ranks(each)))), size)
            if len(tags) <= FEW_TAGS:
                break
    return tags


def _opening_tags(stretch: bytes, size: int) -> set[bytes]:
    places = [(rank, place) for place, rank in enumerate(_ranks(stretch[: 3 * size]))]
    # A window at any offset is an end of the first, and a beginning of the second.
    ends = list(accumulate(reversed(places[:size]), min))
    beginnings = accumulate(places[size - 1 : 2 * size - 1], min)
    return {_tag(stretch, start, size) for _, start in set(map(min, reversed(ends), beginnings))}


def every_passage(text: bytes) -> set[bytes]:
    """The tags of its passages of each length: at most one for every 32 bytes."""
    tags, ranks, size = set[bytes](), _ranks(text), WINDOW_BYTES[0]
    least = [(rank := min(ranks[at : at + size]), ranks.index(rank, at)) for at in range(0, len(text), size)]
    for size in WINDOW_BYTES:
        tags.update(_tag(text, start, size) for _, start in least)
        least = list(map(min, least[::2], least[1::2]))
    return tags


def _ranks(text: bytes) -> list[int]:
    """For each place, a number that the eight bytes from there give."""
    ranks, shuffled = [0] * len(text), text.translate(_SHUFFLE) + bytes(7)
    for first in range(min(8, len(text))):
        ranks[first::8] = unpack_from(f">{len(range(first, len(text), 8))}Q", shuffled, first)
    return ranks


def _tag(text: bytes, start: int, size: int) -> bytes:
    return digest(b"passage's tag", text[start : start + PASSAGE_WINDOWS * size])[:TAG_BYTES]
