"""Other spellings of the values that a schema lists, for each of which llguidance allows only one.

A model that is denied the zero of 1.0 must go on to 1.5, if that is listed too.
"""

import re
from decimal import Decimal
from math import isfinite
from typing import Any

from hearthnet.models.llama.ranges import Edges, Node

# Each listed object opens all of its keys at once, and llguidance limits those.
_MOST_CONTAINERS = 16
# With no bound, a small model writes zeros until its limit.
_ZEROS = "0{0,9}"


def respelt(node: Node) -> list[Any]:
    """The listed values that need more spellings. Integers keep theirs, which their readers may demand."""
    listed = node.get("enum", [node.get("const")])
    if isinstance(listed, Edges):
        return []
    numbers = [each for each in listed if type(each) in (int, float) and isfinite(each)]
    kinds = node.get("type", "number" if float in map(type, numbers) else "")
    containers = [each for each in listed if isinstance(each, list | dict)]
    return numbers * ("number" in kinds) + containers * (len(containers) <= _MOST_CONTAINERS)


def number_pattern(number: float) -> str:
    """The number with any final zeros, and with or without an exponent."""
    size = abs(Decimal(repr(number))).normalize()
    options = [_with_zeros(size)]
    if power := size.adjusted():
        sign = "-" if power < 0 else r"\+?"
        options.append(f"{_with_zeros(size.scaleb(-power))}[eE]{sign}0{{0,2}}{abs(power)}")
    return f"{'-' * (number < 0)}({'|'.join(options)})"


def schema_of(value: list[Any] | Node) -> Node:
    """A schema that only this array or object fits, by a constant for each member."""
    if isinstance(value, list):
        items = [{"const": each} for each in value]  # Unlike `prefixItems`, it is read under every draft.
        return {"type": "array", "items": items, "minItems": len(value), "maxItems": len(value)}
    members = {key: {"const": each} for key, each in value.items()}
    return {"type": "object", "properties": members, "required": list(value), "additionalProperties": False}


def _with_zeros(size: Decimal) -> str:
    text = f"{size:f}"
    return re.escape(text) + (_ZEROS if "." in text else rf"(\.0{_ZEROS})?")
