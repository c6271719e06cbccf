"""Mends the slips in a model's JSON that have only one reading.

They are a number's leading zeros, a raw control character in a string, a comma before a closing bracket, and
a further key with no value. A mask that forbade them would make the model write another value. Valid JSON
passes unchanged.
"""

import json
import re

_SLIP = re.compile(
    r"""
      "(?P<text> (?:[^"\\]|\\.)*+ ) (?: (?P<closed>") | \\?\Z )
    # The zeros of 1,050 lead no number.
    | (?<![\w.]) (?<![eE][+-]) (?<!\d,) (?: (?P<zeros>0{1,64}\Z) | 0{1,64}(?=\d) )
    | , (?= \s{0,64} [\]}] )
    | , \s{0,64} " (?P<key> (?:[^"\\]|\\.){0,100}+ ) " \s{0,64} : (?=,)
    # What may yet become either of those.
    | (?P<comma> , \s{0,64} (?: " (?:[^"\\]|\\.){0,100}+ (?: \\ | " \s{0,64} :? )? )? \Z )
    | (?P<sign> [{}:] )
    """,
    re.ASCII | re.DOTALL | re.VERBOSE,
)
_CONTROL = re.compile(r"(\\.)|[\x00-\x1f]", re.DOTALL)


def mended(text: str) -> str:
    return Mender().feed(text, last=True)


class Mender:
    """The text doesn't depend on how it is cut into pieces."""

    def __init__(self) -> None:
        self._before = self._undecided = ""
        self._in_string = False
        self._string = list[str]()
        """The last one, in pieces."""
        self._keys = [set[str]()]
        """Those of each open object."""

    def feed(self, text: str, last: bool) -> str:
        """The text that is now certain."""
        before = '"' if self._in_string else self._before
        window, done, pieces = before + self._undecided + text, len(before), list[str]()
        start, end, self._in_string = 0 if self._in_string else done, len(window), False
        for found in _SLIP.finditer(window, start):
            if found["text"] is not None:
                escaped = _CONTROL.sub(lambda each: each[1] or json.dumps(each[0])[1:-1], found["text"])
                pieces += window[done : found.start("text")], escaped
                if found.start() >= len(before):
                    self._string.clear()
                self._string.append(found["text"])
                done, self._in_string = found.end("text"), not found["closed"]
                end = done if self._in_string else end
            elif found["sign"]:
                self._follow(found["sign"])
            elif found["zeros"] or found["comma"]:
                end = found.start()
            # A repeated key stays, and so fails the answer. Its second value may be the rest of the first.
            elif found["key"] not in self._keys[-1]:
                pieces.append(window[done : found.start()])
                done = found.end()
        end = len(window) if last else end
        self._before, self._undecided = window[max(0, end - 2) : end], window[end:]
        return "".join([*pieces, window[done:end]])

    def _follow(self, sign: str) -> None:
        if sign == ":":
            self._keys[-1].add("".join(self._string))
            self._string.clear()
        elif sign == "{":
            self._keys.append(set())
        elif len(self._keys) > 1:
            self._keys.pop()
