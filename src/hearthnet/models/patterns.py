"""Whether a text matches a schema's pattern. It uses RE2, since Python's own engine can take any time."""

import re
from collections.abc import Callable
from math import inf
from typing import Any, NamedTuple

import re2

from hearthnet.models.schemas import Unsupported

# RE2's memory for one pattern, and the steps that compiling that much is worth.
_PATTERN_BYTES = 1 << 20
_PATTERN_STEPS = 20_000
# What it costs RE2 to read a class such as \p{L}, or to fold a range's cases. No program need show it.
_CLASS_STEPS = 200
_FOLDING_STEPS = 1000
# RE2 writes a counted repeat out, and takes none longer than this.
_MAX_COUNT = 1000
# At worst, RE2 tries each of a pattern's instructions at each character. This many tries are a step.
_TRIES_A_STEP = 256
# An escape. RE2 has another spelling for a character's code, and for the start of a script's name.
_ESCAPE = re.compile(r"\\(?:u([0-9a-fA-F]{4}|\{[0-9a-fA-F]+\})|([pP]\{)(?:Script|sc)=|.)", re.DOTALL)
# An escape, a class, or a counted repeat with its bounds.
_COUNTED = re.compile(
    r"\\[xpP]\{\w*\}|\\.|\[\^?\]?(?:\[:\^?\w+:\]|\\.|[^\]\\])*+|\{([0-9]{1,9})(,[0-9]{0,9})?\}", re.DOTALL
)
# A class, or else literal text or another escape.
_CLASSES = re.compile(
    r"(\\[pP]\{\^?\w*\}|\\[pP]\w|\\[sS]|\[\^?+\]?+(?:\[:\^?\w+:\]|\\.|[^\]\\])*+\]?)|\\Q.*?(?:\\E|\Z)|\\.",
    re.DOTALL,
)
# How RE2 refuses a pattern that it can read.
_TOO_LARGE, _TOO_MANY = "pattern too large", "invalid repetition size"
# An escape, a class, a count, a group's opening or a character. Then those of them that match no character.
_PART = re.compile(r"\\x\w\w|\\u\w{4}|\\.|\[(?:\\.|[^\]\\])*+\]?|\{[0-9]++,?[0-9]*+\}|\(\?:|.", re.DOTALL)
_NO_ATOM = re.compile(r"[()|*+?^$]|\(\?:|\{.+\}")
# Flags, rarer escapes and classes, and a first anchor that may be left out.
_UNPLAIN = re.compile(r"\(\?[^:]|\\[^\W_dDsSwWnrtxu]|\\[ux]\{|\[:|\[\^?\]|^\^[*?{]")
_ASCII = "".join(map(chr, range(128)))
_FOLDS = re.compile(r"\(\?[a-zA-Z]*i")
_CASE_FLAG, _ANY_CASE = re.compile(r"\(\?[-a-zA-Z]*i"), "(?i)"
# RE2 has room for this many of a class such as \p{L}, several times over.
_FEW = 4
# JSON Schema holds these to be white space, and RE2 doesn't.
_ODD_SPACE = re.compile("[\v\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000\ufeff]")
_SPACES = {
    r"\s": r"\v\p{Z}\x{feff}\s",
    r"\S": r"\x00-\x08\x0e-\x1f!-\x9f\xa1-\u167f\u1681-\u1fff\u200b-\u2027\u202a-\u202e\u2030-\u205e"
    r"\u2060-\u2fff\u3001-\ufefe\uff00-\x{10ffff}",
}


class _Pattern(NamedTuple):
    compiled: Any
    exact: float
    """The length up to which it matches just the texts that were meant. Beyond that, it may match more."""
    readable: bool = True


class Patterns:
    """It compiles each pattern once. `look` is told of all steps."""

    def __init__(self, look: Callable[[int], None]) -> None:
        self._look = look
        self._read: dict[str, _Pattern] = {}

    def can_read(self, pattern: str) -> bool:
        """RE2 reads no look ahead or behind, no reference to a group, and not every dialect's escapes."""
        return self._pattern(pattern).readable

    def match(self, pattern: str, text: str) -> bool | None:
        """None if RE2 can't read the pattern. Raises Unsupported if it can't decide for this text."""
        self._look(1 + len(pattern) // 4 + len(text) // 16)
        if not self.can_read(pattern):
            return None
        if _ODD_SPACE.search(text):
            pattern = _CLASSES.sub(_with_odd_spaces, pattern)
        if (found := self._search(pattern, text)) is None:
            found = self._search(self._narrowed(pattern, text), text)
        if found is None:
            raise Unsupported("a pattern is too large")
        return found

    def alphabet(self, pattern: str) -> str:
        """All of ASCII that a matching text can have. Nothing, unless the pattern plainly spans the text."""
        self._look(len(pattern))
        parts, atoms, depth = _PART.findall(pattern), set[str](), 0
        if parts[:1] != ["^"] or parts[-1] != "$" or _UNPLAIN.search(pattern):
            return ""
        for part in parts:
            depth += part.startswith("(") - (part == ")")
            if part == "|" and not depth:
                return ""
            if not _NO_ATOM.fullmatch(part):
                atoms.add(part)
        if r"\s" in pattern.lower():
            atoms.add(r"\v")  # The only odd space in ASCII.
        compiled = self._compiled("|".join(sorted(atoms))).compiled
        return "".join(compiled.findall(_ASCII)) if compiled else ""

    def _search(self, pattern: str, text: str) -> bool | None:
        """None if that leaves a doubt."""
        compiled, exact, _ = self._pattern(pattern)
        if not compiled:
            return None
        self._look(compiled.programsize * len(text) // _TRIES_A_STEP)
        if not compiled.search(text):
            return False
        return True if len(text) <= exact else None

    def _narrowed(self, pattern: str, text: str) -> str:
        """The pattern with only this text's characters in its classes, which is far smaller to write out."""
        # A class is narrowed by itself, so case must be ignored in all of the pattern or in none.
        if _CASE_FLAG.search(pattern.removeprefix(_ANY_CASE)):
            return pattern
        letters = "".join(sorted(set(text)))
        flag = _ANY_CASE if pattern.startswith(_ANY_CASE) else ""

        def narrowed(found: re.Match[str]) -> str:
            if not (found[1] and (members := self._pattern(flag + found[1]).compiled)):
                return found[0]
            self._look(len(letters))
            if len(matched := members.findall(letters)) == len(letters):
                return "(?s:.)"  # Other texts will have the same, and need no compiling.
            listed = "".join(f"\\x{{{ord(each):x}}}" for each in matched)
            return f"[{listed}]" if listed else r"[^\x00-\x{10ffff}]"

        return _CLASSES.sub(narrowed, pattern)

    def _pattern(self, pattern: str) -> _Pattern:
        """One that is too large for RE2 with its repeats written out has them left open."""
        if pattern not in self._read:
            found = self._compiled(pattern)
            if not found.compiled:
                wider, exact = _with_open_counts(pattern)
                found = self._compiled(wider)._replace(exact=exact) if wider != pattern else found
            self._read[pattern] = found
        return self._read[pattern]

    def _compiled(self, pattern: str) -> _Pattern:
        """Its `compiled` is None if RE2 can't."""
        self._look(_steps_to_read(pattern))
        options = re2.Options()
        options.max_mem, options.never_capture, options.log_errors = _PATTERN_BYTES, True, False
        try:
            compiled = re2.compile(_ESCAPE.sub(_spelt_for_re2, pattern), options)
        except re2.error as error:
            self._look(_PATTERN_STEPS if _TOO_LARGE in str(error) else 0)
            return _Pattern(None, inf, readable=_TOO_LARGE in str(error) or _TOO_MANY in str(error))
        finally:
            re2.purge()  # Patterns are part of a prompt.
        self._look(compiled.programsize // 4)
        return _Pattern(compiled, inf)


def _with_odd_spaces(found: re.Match[str]) -> str:
    if not found[1]:
        return found[0]
    members = _ESCAPE.sub(lambda escape: _SPACES.get(escape[0], escape[0]), found[1])
    return f"[{members}]" if found[1] in _SPACES else members


def _steps_to_read(pattern: str) -> int:
    classes = pattern.lower().count("\\p")
    folded = classes + pattern.count("-") if _FOLDS.search(pattern) else 0
    repeats = sum(min(int(count), _MAX_COUNT) for count in re.findall(r"[{,]([0-9]{1,9})", pattern))
    return len(pattern) + _CLASS_STEPS * classes + _FOLDING_STEPS * folded + repeats


def _with_open_counts(pattern: str) -> tuple[str, float]:
    """A pattern that matches all that this one does, and the length up to which it matches nothing else."""
    exact = inf

    def opened(found: re.Match[str]) -> str:
        nonlocal exact
        if not found[1]:
            return found[0]
        least, most = int(found[1]), float((found[2] or found[1]).lstrip(",") or inf)
        if most <= _FEW:
            return found[0]
        # A count that RE2 refuses only for its upper end keeps its lower one.
        kept = least if least <= _MAX_COUNT < most < inf else min(least, _FEW)
        exact = min(exact, most if kept == least else -1)
        return f"{{{kept},}}"

    return _COUNTED.sub(opened, pattern), exact


def _spelt_for_re2(escape: re.Match[str]) -> str:
    code, script = escape.groups()
    return f"\\x{{{code.strip('{}')}}}" if code else f"\\{script}" if script else escape[0]
