"""A PDF's letters: which of them make a word, and where their ink says more than their codes."""

import unicodedata
from dataclasses import dataclass
from itertools import pairwise

from hearthnet.gateway.api.pdf_fonts import UNKNOWN
from hearthnet.gateway.api.pdf_ink import Box
from hearthnet.gateway.api.pdf_lines import is_backwards

# These are in font sizes. The least gap between words, and that where PDFium has found one or the
# letters before it touch.
_SPACE, _NARROW = 0.2, 0.11
# A font may have digits of its own whose feet are raised above the first, or heads lowered under the second.
_RAISED, _LOWERED = 0.2, 0.36
FOUND, TYPED = 1, 2


@dataclass(slots=True)
class Letter:
    text: str
    ink: Box
    along: float
    end: float
    base: float
    """These three are measured along and across its own line."""
    size: float
    turn: int
    """In degrees."""
    gap: int
    """Whether a space was `TYPED` before it, or `FOUND` by PDFium."""
    look: frozenset[str] = frozenset()
    """As a word's."""
    hidden: bool = False


def correct(letters: list[Letter]) -> None:
    """Wherever an upright letter's ink is not where its code would have it, the ink counts."""
    recent = ""  # The last letters, with ^ and _ for those that were raised and lowered here.
    for letter in letters:
        if letter.turn or letter.hidden:
            continue
        text, size = letter.text, letter.size
        head, foot = (letter.base - letter.ink.top) / size, (letter.base - letter.ink.bottom) / size
        if foot > _RAISED and text.isascii() and text.isalnum():
            letter.base, letter.size, text = letter.base - 0.35 * size, 0.65 * size, "^"
        elif head < (0.55 if recent.endswith(("^/", "/_")) else _LOWERED) and text in "0123456789":
            letter.base, letter.size, text = letter.base + 0.15 * size, 0.65 * size, "_"
        elif foot > 2.5 * _RAISED and unicodedata.category(text[0]) == "Lo":
            letter.text = UNKNOWN  # It is an accent, which the file takes for its whole syllable.
        elif text == "m" and head < 0.65 and -0.35 < foot < -0.12 - 1 / size:
            letter.text = UNKNOWN  # With a tail it is a mu, in a font whose name doesn't tell.
        recent = recent if text == recent[-1:] == "_" else recent[-1:] + text
    # Chinese and Japanese may run downwards, with each letter upright.
    wide = [each for each in letters if each.text > "\u2e80" and not each.turn]
    steps = ((a, b) for a, b in pairwise(wide) if abs(a.along - b.along) < a.size / 2)
    down = {id(each): each for a, b in steps if 0.5 < (b.base - a.base) / a.size < 1.5 for each in (a, b)}
    for each in down.values() if 2 * len(down) > len(wide) else ():
        each.along, each.end, each.base, each.turn = each.base - each.size, each.base, -each.along, 90


def kind(text: str) -> object:
    """It is the same for all of a number, or of a word in a script that has spaces."""
    return 1 if text in "0123456789.," else 2 if text.isalpha() and text < "\u0e00" else object()


def follows(word: list[Letter], letter: Letter) -> bool:
    """Whether it goes on with that word. A turned or hidden line is one word, with its spaces."""
    last = word[-1]
    size, whole = last.size, bool(last.turn) or last.hidden
    gap, level = (
        (letter.along - last.end) / min(size, letter.size),
        abs(letter.base - last.base) <= 0.1 * size,
    )
    # PDFium also finds spaces beside powers and between clusters. But an f may hang over a true one.
    if letter.gap == FOUND and gap < (
        -0.05 if level and not last.turn and max(last.text, letter.text) < "\u0900" else _NARROW
    ):
        letter.gap = 0
    if last.hidden != letter.hidden or last.turn != letter.turn or abs(letter.size - size) > 0.05 * size:
        return False
    # A root's sign has a bar and an index of its own.
    if not level or ("√" in (last.text, letter.text) and not whole):
        return False
    if gap < 0 and letter.along < last.along + 0.4 * (last.end - last.along) and letter.ink != last.ink:
        accented = any(unicodedata.category(each.text[-1]) in ("Mn", "Sk", "Lm") for each in (last, letter))
        return (accented or is_backwards(letter.text)) and letter.end > last.along - 2 * _SPACE * size
    tight = not last.turn and (
        last.along - word[-2].end < 0.03 * size if len(word) > 1 else last.text.isdigit()
    )
    if letter.gap or gap > (_NARROW if tight else _SPACE):
        letter.gap = letter.gap or FOUND
        letter.text = " " * (whole and gap < 1) + letter.text
        return whole and gap < 1
    return True
