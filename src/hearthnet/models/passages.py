"""Finds a blocked message inside any longer text, by the tag of one long passage of it.

A passage begins where a window has its lowest rank, so what stands around the message doesn't move it. This
is winnowing (Schleimer, Wilkerson and Aiken, 2003). A host cuts its text into windows at fixed places, and
a vote covers a window at every offset, which takes about four tags.
"""

from collections import Counter
from itertools import accumulate
from struct import unpack_from

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.bulletin import TAG_BYTES

# A passage is this many windows long. Shorter ones would be stock sentences, which unrelated texts share.
PASSAGE_WINDOWS = 6
WINDOW_BYTES = tuple(64 << doublings for doublings in range(9))
# A message that opens by repeating itself could need more tags than a vote has room for.
MAX_TAGS = 12
# Without it, common bytes such as a line's end would rank lowest, and often tie.
_SHUFFLE = bytes(sorted(range(256), key=lambda byte: digest(b"byte's rank", bytes([byte]))))


def passage_tags(message: bytes) -> list[bytes]:
    """Those that a text with the whole message may have, the likeliest first."""
    if not (sizes := [size for size in WINDOW_BYTES if (2 + PASSAGE_WINDOWS) * size <= len(message)]):
        return []
    size = sizes[-1]
    places = [(rank, place) for place, rank in enumerate(_ranks(message[: 3 * size]))]
    # A window at any offset is an end of the first, and a beginning of the second.
    ends = list(accumulate(reversed(places[:size]), min))
    beginnings = accumulate(places[size - 1 : 2 * size - 1], min)
    offsets = Counter(min(pair) for pair in zip(reversed(ends), beginnings, strict=True))
    tags = Counter[bytes]()
    for (_, start), count in offsets.items():
        tags[_tag(message, start, size)] += count
    return [tag for tag, _ in tags.most_common(MAX_TAGS)]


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
