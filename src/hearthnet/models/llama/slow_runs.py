"""The pre-tokenizers whose time grows with the square of a run of digits or blanks.

Characters are listed, since a juror must refuse just what a host does, whichever Unicode it knows.
"""

import re
from itertools import groupby
from unicodedata import ucd_3_2_0


def _may_be_numeral(character: str) -> bool:
    """Every Python has Unicode 3.2. One Gothic letter, and whatever was unassigned, may be a numeral now."""
    return ucd_3_2_0.category(character) in ("Nd", "Nl", "No", "Cn") or character == "\U00010341"


def _numeral() -> str:
    """A class of them all. Only the first two planes have any."""
    groups = groupby(map(chr, range(0x20000)), _may_be_numeral)
    ranges = ("".join(group) for is_numeral, group in groups if is_numeral)
    return "[" + "".join(f"{each[0]}-{each[-1]}" for each in ranges) + "]"


_BLANK = "[\t\v\f \x85\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000]"
# Their runs, and the length that takes 5 s.
_SLOW_RUNS = {
    b"superbpe": ("[0-9]+", 10_000),
    b"tekken-num3": (f"{_numeral()}+", 30_000),
    b"deepseek-llm": (f"(?<!{_BLANK}){_BLANK}++(?=[^\r\n!-/:-~])", 12_000),
    b"jais-2": (f"(?<!{_BLANK}){_BLANK}++(?![\r\n])", 130_000),
}


def takes_too_long(splitter: bytes, text: str) -> bool:
    if splitter not in _SLOW_RUNS:
        return False
    runs, longest = _SLOW_RUNS[splitter]
    return sum(len(run) ** 2 for run in re.findall(runs, text)) > longest**2
