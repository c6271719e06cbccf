"""Whether a text matches a schema's pattern. It uses RE2 where it can, since that never backtracks."""

import re
from collections.abc import Callable
from typing import Any

import re2
import regex

from hearthnet.models import backtracking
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
_SURROGATES = re.compile(r"\\u(d[89ab][0-9a-f]{2})\\u(d[c-f][0-9a-f]{2})|\\.", re.DOTALL | re.IGNORECASE)
# A class, or else literal text or another escape.
_CLASSES = re.compile(
    r"(\\[pP]\{\^?\w*\}|\\[pP]\w|\\[sS]|\[\^?+\]?+(?:\[:\^?\w+:\]|\\.|[^\]\\])*+\]?)|\\Q.*?(?:\\E|\Z)|\\.",
    re.DOTALL,
)
_FOLDS = re.compile(r"\(\?[a-zA-Z]*i")
# JSON Schema holds these to be white space, and RE2 doesn't.
_ODD_SPACE = re.compile("[\v\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000\ufeff]")
_SPACES = {r"\s": r"\v\p{Z}\x{feff}\s", r"\S": backtracking.NO_SPACE}


class Patterns:
    """It compiles each pattern once. `look` is told of all steps.

    Unless it may be `timed`, it takes only what RE2 can, and so gives the same on every machine.
    """

    def __init__(self, look: Callable[[int], None], timed: bool = True) -> None:
        self._look = look
        self._timed = timed
        self._read: dict[str, Any] = {}

    def can_read(self, pattern: str) -> bool:
        return self._compiled(pattern) is not None

    def match(self, pattern: str, text: str) -> bool:
        """Raises Unsupported if it can't decide."""
        self._look(1 + len(pattern) // 4 + len(text) // 16)
        compiled = self._compiled(pattern)
        if compiled and not isinstance(compiled, regex.Pattern) and _ODD_SPACE.search(text):
            compiled = self._compiled(_CLASSES.sub(_with_odd_spaces, pattern))
        if not compiled:
            raise Unsupported("a pattern can't be read")
        if isinstance(compiled, regex.Pattern):
            return backtracking.search(compiled, text, self._look)
        self._look(compiled.programsize * len(text) // _TRIES_A_STEP)
        return bool(compiled.search(text))

    def _compiled(self, pattern: str) -> Any:
        """By whichever library can, or None."""
        if pattern not in self._read:
            whole = _SURROGATES.sub(_joined, pattern)
            found = self._by_re2(whole)
            self._read[pattern] = found or (backtracking.compiled(whole, self._look) if self._timed else None)
        return self._read[pattern]

    def _by_re2(self, pattern: str) -> Any:
        self._look(_steps_to_read(pattern))
        options = re2.Options()
        options.max_mem, options.never_capture, options.log_errors = _PATTERN_BYTES, True, False
        try:
            compiled = re2.compile(_ESCAPE.sub(_spelt_for_re2, pattern), options)
        except (re2.error, UnicodeError) as error:
            self._look(_PATTERN_STEPS if "pattern too large" in str(error) else 0)
            return None
        finally:
            re2.purge()  # Patterns are part of a prompt.
        self._look(compiled.programsize // 4)
        return compiled


def _joined(escape: re.Match[str]) -> str:
    """JavaScript spells a character beyond U+FFFF as two surrogates."""
    if not escape[1]:
        return escape[0]
    return f"\\u{{{ord(bytes.fromhex(escape[1] + escape[2]).decode('utf-16-be')):x}}}"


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


def _spelt_for_re2(escape: re.Match[str]) -> str:
    code, script = escape.groups()
    return f"\\x{{{code.strip('{}')}}}" if code else f"\\{script}" if script else escape[0]
