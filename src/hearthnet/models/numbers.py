"""JSON whose numbers keep their digits, where a float would not say exactly the same."""

import json
from contextlib import suppress
from decimal import Decimal
from hashlib import sha256
from typing import Any

# A float holds any number of this many characters, short of its range.
_SHORT = 15


class LongNumber(float):
    """The nearest float, and the number as it was written."""

    text: str

    def __str__(self) -> str:
        return self.text


def read_number(text: str) -> float:
    number = float(text)
    if len(text) <= _SHORT and "e" not in text.lower():
        return number
    with suppress(ArithmeticError):
        if Decimal(repr(number)) == Decimal(text):
            return number
    long = LongNumber(number)
    long.text = text
    return long


def dump(value: Any, **options: Any) -> str:
    """As `json.dumps`, which has no way to write a number's own text."""
    mark = sha256(json.dumps(value).encode()).hexdigest()  # No text holds its own hash.

    def marked(part: Any) -> Any:
        if isinstance(part, dict):
            return {key: marked(each) for key, each in part.items()}
        if isinstance(part, list):
            return list(map(marked, part))
        return f"{mark}{part.text}{mark}" if isinstance(part, LongNumber) else part

    return json.dumps(marked(value), **options).replace(f'"{mark}', "").replace(f'{mark}"', "")
