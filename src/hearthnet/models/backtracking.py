"""The patterns that RE2 can't take, such as those that look ahead, for the `regex` library.

That backtracks, so only a clock bounds a match. A pattern is written out anew for it, part by part, since
its dialect has more than JSON Schema's, and gives `$`, digits, letters and spaces other meanings.

It looks at the clock only every so many instructions, and one can run through the whole text or build tables
for a long literal. So each character to match is put in an atomic group, which it joins with nothing.
"""

import re
from collections.abc import Callable
from contextlib import suppress

import regex

from hearthnet.models.schemas import Unsupported

# A match is paid for before it runs, so it is given each of these times in turn.
_SECONDS = (0.0001, 0.0004, 0.0016, 0.006, 0.025, 0.1)
_STEPS_A_SECOND = 1_000_000
# No clock stops its search for a place to start, which may try each member of a set at each character.
_TRIES_A_STEP = 1024
# It reads a pattern in Python.
_STEPS_A_CHARACTER = 10
# Even an empty group takes room, each time that a repeat writes it out.
_STEPS_A_GROUP = 4
_ESCAPE = r"\\(?:[pPux]\{[\w=^]++\}|k<\w++>|[pP]\w|x\w{2}|u\w{4}|U\w{8}|[0-9]{1,3}|.)"
# Flags for the whole pattern must come first. Later, they would stand between a group and its repeat.
_PART = re.compile(
    rf"{_ESCAPE}|(?P<set>\[\^?+(?:\\.|[^\]\\])*+\])|\{{(?P<least>[0-9]{{1,9}})(?:,[0-9]*+)?\}}"
    r"|\A\(\?[is]++|\((?:\?(?:[:=!>]|<[=!]|P?<\w++>|P=\w++|[-is]++:))?|.",
    re.DOTALL,
)
_IN_SET = re.compile(rf"{_ESCAPE}|\[", re.DOTALL)
# A set that never ends, or that has one of POSIX's classes, whose members differ among dialects.
_FOREIGN = re.compile(r"\[|\[.*\[:\^?\w++:\]", re.DOTALL)
_CODE = re.compile(r"\\[ux]\{([0-9a-fA-F]{1,8})\}")
# All that JSON Schema doesn't hold to be white space.
NO_SPACE = (
    r"\x00-\x08\x0e-\x1f!-\x9f\xa1-\u167f\u1681-\u1fff\u200b-\u2027\u202a-\u202e\u2030-\u205e"
    r"\u2060-\u2fff\u3001-\ufefe\uff00-" + "\U0010ffff"
)
_SETS = {
    r"\d": "0-9",
    r"\D": r"\x00-/:-\U0010ffff",
    r"\w": "0-9A-Z_a-z",
    r"\W": r"\x00-/:-@\[-\^`{-\U0010ffff",
    r"\s": r"\t-\r\ufeff\p{Z}",
    r"\S": NO_SPACE,
}
_RESPELT = {
    "$": r"\Z",
    "{": r"\{",
    r"\b": r"(?a:\b)",
    r"\B": r"(?a:\B)",
    "[]": "(?!)",
    "[^]": "(?s:.)",
} | {escape: f"[{members}]" for escape, members in _SETS.items()}


def compiled(pattern: str, look: Callable[[int], None]) -> regex.Pattern[str] | None:
    """None if it can't be read."""
    look(_STEPS_A_CHARACTER * len(pattern))
    parts: list[str] = []
    # A repeat's least count is written out. These are the sizes of the open groups, and of the last part.
    sizes, last = [0], 0
    for found in _PART.finditer(pattern):
        part = found[0]
        if _FOREIGN.fullmatch(part) or (part == "(" and pattern.startswith(("?", "*"), found.end())):
            return None
        spelt = _RESPELT.get(part) or (_set(part) if found["set"] else _escape(part))
        is_atom = not (found["least"] or part[0] in "()|^$*+?")
        parts.append(f"(?>{spelt})" if is_atom else spelt)
        if part.startswith("("):
            sizes.append(_STEPS_A_GROUP)
        elif part == ")" and len(sizes) > 1:
            last = sizes.pop()
        elif found["least"] or part == "+":
            last *= int(found["least"] or 1)
        else:
            last = len(part) + _STEPS_A_GROUP * is_atom
        sizes[-1] += 0 if part.startswith("(") else last
    look(sum(sizes) + _STEPS_A_CHARACTER * (sum(map(len, parts)) - len(pattern)))
    try:
        return regex.compile("".join(parts), regex.VERSION0, cache_pattern=False)
    except (regex.error, RecursionError, OverflowError, ValueError):
        return None
    finally:
        regex.purge()  # Patterns are part of a prompt.


def search(pattern: regex.Pattern[str], text: str, look: Callable[[int], None]) -> bool:
    """Raises Unsupported if it takes too long."""
    for seconds in _SECONDS:
        look(round(_STEPS_A_SECOND * seconds) + len(pattern.pattern) * len(text) // _TRIES_A_STEP)
        with suppress(TimeoutError, MemoryError):
            return bool(pattern.search(text, timeout=seconds))
    raise Unsupported("a pattern takes too long")


def _set(part: str) -> str:
    def member(found: re.Match[str]) -> str:
        return r"\[" if found[0] == "[" else _SETS.get(found[0]) or _escape(found[0])

    # A hyphen beside such a class is itself.
    inner = re.sub(
        r"(\\[dDwWsS])-|-(?=\\[dDwWsS])|(\\.)", lambda each: each[2] or rf"{each[1] or ''}\-", part
    )
    return "[" + _IN_SET.sub(member, inner[1:])


def _escape(part: str) -> str:
    if code := _CODE.fullmatch(part):
        return rf"\U{code[1]:0>8}"
    return rf"\g{part[2:]}" if part.startswith(r"\k<") else part
