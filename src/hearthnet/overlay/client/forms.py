"""What is left of a short text after an edit or two, which may spoil nearly all of its pieces.

Each form that is filed is at least two thirds of its text, so a later text that has one is an edit of it.
"""

import re
from collections.abc import Iterator
from itertools import accumulate, combinations, pairwise, product
from math import ceil

# A longer text has enough pieces.
SHORT_BYTES = 240
# A text is cut into so many parts, and its ends are so many of those.
PARTS, END_PARTS = 12, 8
# Its words are cut into so many groups, of which any two may be edited.
GROUPS = 12
# Each of those two edits may add or remove so many words.
SHIFTS = range(-2, 3)

# In scripts that have no spaces, each letter is a word.
_WORD = re.compile(r"[^\s\u0e00-\u0eff\u2e80-\u9fff]+|\S")


def forms_of(text: str, room: bool) -> tuple[list[bytes], list[bytes]]:
    """Its own forms, and all that it would share with a text that it is an edit of.

    Its own are nine for one edit, and up to 66 more for two if there is `room` to file them.
    """
    data = text.encode()
    size, longest = ceil(len(data) / PARTS), SHORT_BYTES // PARTS
    sizes = range(ceil(size * 3 / 4), min(len(data) // END_PARTS, longest) + 1)
    if not sizes:
        return [], []
    words = [f"{word} ".encode() for word in _WORD.findall(text)]
    own = list(_ends(data, size)) if size in sizes else []
    if own and room:
        least = sum(map(len, words)) * END_PARTS / PARTS
        own += (form for form in _without_two(words, 0, 0) if len(form) >= least)
    shared = [form for each in sizes for form in _ends(data, each)]
    shared += (form for shifts in product(SHIFTS, SHIFTS) for form in _without_two(words, *shifts))
    return own, list(dict.fromkeys(shared))


def _ends(data: bytes, size: int) -> Iterator[bytes]:
    """They are taken from its two ends in every proportion, so that one edit spares some."""
    kept = size * END_PARTS
    return (data[:head] + data[len(data) - kept + head :] for head in range(0, kept + 1, size))


def _without_two(words: list[bytes], first: int, second: int) -> Iterator[bytes]:
    """All but two groups of an earlier text, if those have since gained so many words."""
    data, starts = b"".join(words), [0, *accumulate(map(len, words))]
    earlier = max(0, len(words) - first - second)
    groups = pairwise(sorted({earlier * number // GROUPS for number in range(GROUPS + 1)}))
    for (head, start), (stop, tail) in combinations(groups, 2):
        start, stop, tail = start + first, stop + first, tail + first + second
        if head <= start and stop <= tail:
            yield data[: starts[head]] + data[starts[start] : starts[stop]] + data[starts[tail] :]
