"""Rules for the objects and arrays of a schema, given those of their members.

A function raises ValueError for a shape that it can't write out.
"""

from collections.abc import Callable, Iterator, Sequence
from math import inf
from typing import Any

import msgspec

from hearthnet.models.llama.ranges import Node

# Each bit of a rule's parameter records one key as written, and llguidance counts this many.
MAX_KEYS = 63
# An object whose keys are counted has so many such bits. The rest hold the count, which stops at its most.
_MARKED, _COUNT, _MOST_COUNTED = 56, "[56:64]", 255
# Each item nests its rule once more, and llguidance reads about 30 levels.
_LONGEST_TUPLE = 24


class ObjectShape(msgspec.Struct, rename="camel"):
    properties: dict[str, Any] = {}
    required: list[str] = []
    additional_properties: Any = True
    pattern_properties: dict[str, Any] = {}
    min_properties: int = 0
    max_properties: int | None = None


class ArrayShape(msgspec.Struct, rename="camel"):
    items: Node | bool = True
    prefix_items: list[Any] = []
    min_items: int = 0
    max_items: int | None = None


def each_once(name: str, members: Sequence[str]) -> list[str]:
    """The options of a parametric rule: any member that is not yet written, and then the rule `name`."""
    return [f"{each} {name}::set_bit({bit}) %if bit_clear({bit})" for bit, each in enumerate(members)]


def once_written(count: int) -> str:
    """The condition that the first `count` of those members are written."""
    return f"%if is_ones([0:{count}])" if count else ""


def counted_rules(
    name: str, shape: ObjectShape, members: Sequence[str], unlisted: Sequence[str]
) -> Iterator[str]:
    """An object whose keys are counted, but for the required ones, which begin `members`."""
    required = len(set(shape.required))
    least, most = shape.min_properties - required, inf if unlisted else len(members) - required
    if shape.max_properties is not None:
        most = min(most, shape.max_properties - required)
    if (
        len(members) > _MARKED
        or max(least, not required) > min(most, _MOST_COUNTED)
        or _MOST_COUNTED < most < inf
    ):
        raise ValueError
    written = f"is_ones([0:{required}])" if required else "true"

    def under(added: int) -> str:
        return "true" if most == inf else f"lt({_COUNT}, {max(0, most - added)})"

    room = under(0)
    yield f'{name}: "{{" GAP? ' + (
        f"{name}next::0x0" if required or least > 0 else f'({name}next::0x0 | "}}")'
    )
    options = each_once(f"{name}more", members[:required])
    for bit, each in enumerate(members[required:], required):
        options.append(f"{each} {name}count::set_bit({bit}) %if and(bit_clear({bit}), {room})")
    options += [f"{each} {name}count::_ %if and({written}, {room})" for each in unlisted]
    yield f"{name}next::_: {' | '.join(options)}"
    # A rule that only added one would be optimized away with its effect, so the comma does that.
    for rule, added, state in ("more", 0, "_"), ("count", 1, f"incr({_COUNT})"):
        ending = f'GAP? "}}" %if and({written}, ge({_COUNT}, {max(0, least - added)}))'
        yield f"{name}{rule}::_: comma {name}next::{state} %if or(not({written}), {under(added)}) | {ending}"


def _tuple(shape: ArrayShape, name_of: Callable[[Any], str]) -> str:
    first, most = shape.prefix_items[: shape.max_items], shape.max_items
    if shape.items is False:
        most = len(first)
    if not 0 < len(first) <= _LONGEST_TUPLE or (most is not None and most < shape.min_items):
        raise ValueError
    rest = ""
    if most != len(first):
        counts = f"{max(0, shape.min_items - len(first))},{most - len(first) if most else ''}"
        rest = f"(comma {name_of(shape.items)}){{{counts}}}"
    for place in reversed(range(len(first))):
        item = f"{'comma' if place else ''} {name_of(first[place])} {rest}"
        rest = item if place < shape.min_items or not place else f"({item})?"
    return f'"[" GAP? ({rest} GAP?){"" if shape.min_items else "?"} "]"'


def array_rule(shape: ArrayShape, name_of: Callable[[Any], str]) -> str:
    if shape.prefix_items:
        return _tuple(shape, name_of)
    least, most = shape.min_items, shape.max_items
    if shape.items is False or least < 0 or (most is not None and most < max(least, 1)):
        raise ValueError
    item = name_of(shape.items)
    more = "" if most == 1 else f"(comma {item}){{{max(0, least - 1)},{most - 1 if most else ''}}}"
    return f'"[" GAP? ({item} {more} GAP?){"" if least else "?"} "]"'
