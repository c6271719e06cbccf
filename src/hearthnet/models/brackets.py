"""The brackets of a JSON text, read without recursion and whether or not the text is whole."""

import re
from itertools import accumulate

# Matches strings too, to pass over the brackets in them.
_BRACKET = re.compile(r'"(?:[^"\\]|\\.)*+"?|([][{}])', re.DOTALL)
# Prose has brackets too, but seldom these.
_OPENING = re.compile(r'\A\s*[{[]|\{\s*"|\[\s*[{"]|[{[]\s*\Z')
_STEPS = {"[": 1, "{": 1, "]": -1, "}": -1}


def nesting(encoded: str) -> int:
    """How deep a JSON text is."""
    return max(accumulate(_STEPS[each] for each in _BRACKET.findall(encoded) if each), default=0)


def end_of(text: str, start: int) -> int:
    """Where the first object or array from `start` on ends, or 0 if it doesn't."""
    depth = 0
    for found in _BRACKET.finditer(text, start):
        if found[1] and not (depth := depth + _STEPS[found[1]]):
            return found.end()
    return 0


def ends_in_json(text: str) -> bool:
    """Whether an object or an array begins somewhere in `text`, and is still open at its end."""
    place = 0
    while opening := _OPENING.search(text, place):
        if not (place := end_of(text, opening.start())):
            return True
    return False
