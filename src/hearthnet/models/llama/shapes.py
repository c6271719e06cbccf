"""The shape of the values that a schema allows: their types, their keys, and what their strings are made of.

A model that is denied its next token writes another value, which may fit and be wrong. So a shape leaves out
bounds, lengths, counts and patterns, and most of what formats say. The gateway checks those.
See journal/masks.md.

Invariants:
- Each value that fits a schema has its shape. What is malformed, or not simple to follow, is left out.
- A shape depends on its schema alone, and the work is bounded by the schema's size.
"""

import json
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from hearthnet.models.schemas import (
    KINDS,
    MALFORMED,
    Budget,
    Node,
    References,
    Unsupported,
    is_nullable,
    items_of,
    kind_of,
    kinds_named,
    required_of,
)

# llguidance lets 2,000 rules be open at one place. An object opens one for each key, and a few more.
_MOST_OPEN, _OPEN_BESIDE_KEYS = 1000, 8
# References and unions can lead on for ever, and unions that apply together multiply.
_MOST_LINKS, _MOST_COMBINED = 32, 64
# llguidance compiles by recursion, and references can nest all of a schema's objects and arrays in one line.
_MOST_CONTAINERS = 256
_NULL = {"type": "null"}

# The formats whose punctuation is masked. Their digits are not, so that 30 February never becomes the 28th.
LAYOUTS = ("date", "time", "date-time")

# Schemas that a value must all fit. Their unions and references are followed already.
_Option = tuple[Node, ...]


@dataclass(eq=False)
class Shape:
    """With no arguments, that of any value."""

    kinds: frozenset[str] = frozenset(KINDS.values())
    """The types of which it allows every value."""
    strings: list[str] = field(default_factory=list)
    layouts: list[str] = field(default_factory=list)
    """Those of `LAYOUTS` that it allows beside the listed strings."""
    objects: list["Members"] = field(default_factory=list)
    items: "Shape | None" = None
    """That of all items, if it allows only some arrays."""


@dataclass
class Members:
    """An object's."""

    listed: dict[str, Shape]
    required: int
    """So many of those come first in `listed`."""
    others: Shape | None
    """That of the values of all other keys, if there may be any."""


def shape_of(root: Node, budget: Budget, kind: str = "") -> Shape:
    """That of all values, or of those of one `kind`. Parts that the budget doesn't reach allow any value."""
    whole = Shape(frozenset([kind])) if kind else Shape()
    _Reader(root, budget).read(whole, [root, {"type": kind}] if kind else [root])
    return whole


class _Reader:
    """It reads from the outside in, with no recursion, whose limit would depend on the caller's stack."""

    def __init__(self, root: Node, budget: Budget) -> None:
        self._spend = budget.spend
        self._references = References(root, budget.spend)
        self._shapes: dict[object, Shape] = {}
        self._spelt: set[str] = set()
        self._waiting: list[tuple[Shape, Sequence[Sequence[Any]], bool]] = []
        self._crowded = False
        """Whether the shape being read lies in a union of objects."""
        self._room = _MOST_OPEN
        """For all the objects within such unions, since any of them may be open together."""

    def read(self, whole: Shape, schemas: Sequence[Any]) -> None:
        self._waiting.append((whole, [schemas], False))
        containers = 0
        with suppress(Unsupported):
            for shape, choices, crowded in self._waiting:
                self._crowded = crowded
                with suppress(*MALFORMED):
                    self._fill(shape, [option for each in choices for option in self._all_of(each, 0)])
                if (containers := containers + bool(shape.objects or shape.items)) >= _MOST_CONTAINERS:
                    return

    def _inner(self, *choices: Sequence[Any]) -> Shape:
        """The shape of what fits all the schemas of any choice. It allows any value until its turn comes."""
        self._spend(sum(map(len, choices)))
        key = self._crowded, *(tuple(id(each) for each in choice if each is not True) for choice in choices)
        if key not in self._shapes:
            self._shapes[key] = Shape()
            self._waiting.append((self._shapes[key], choices, self._crowded))
        return self._shapes[key]

    def _all_of(self, schemas: Iterable[Any], links: int) -> list[_Option]:
        return self._combined(self._options(each, links) for each in schemas)

    def _options(self, schema: Any, links: int) -> list[_Option]:
        """A value that fits the schema fits one of these."""
        self._spend(1)
        if not isinstance(schema, dict) or links > _MOST_LINKS:
            return [] if schema is False else [()]
        parts = [self._references.target(schema)] if "$ref" in schema else []
        factors: list[list[_Option]] = [
            [(schema,)],
            self._all_of([*parts, *schema.get("allOf", ())], links + 1),
        ]
        for union in (schema[keyword] for keyword in ("anyOf", "oneOf") if keyword in schema):
            factors.append([option for each in union for option in self._options(each, links + 1)])
        return self._combined(factors) + [(_NULL,)] * is_nullable(schema)

    def _combined(self, unions: Iterable[list[_Option]]) -> list[_Option]:
        """Each way to choose an option from every union, but for unions that would make those too many."""
        options: list[_Option] = [()]
        for union in unions:
            if len(options) * len(union) <= max(_MOST_COMBINED, len(options), len(union)):
                self._spend((len(union) * _size(options) + len(options) * _size(union)) // 8)
                options = [one + other for one in options for other in union]
        return options

    def _fill(self, shape: Shape, options: list[_Option]) -> None:
        """It changes the shape only at its end, so one that it breaks off still allows any value."""
        kinds, strings, layouts = set[str](), list[str](), list[str]()
        objects, items = list[_Option](), list[list[Any]]()
        for option in options:
            self._spend(sum(map(_width, option)))
            own, listed = self._scalars(option)
            formats = [each["format"] for each in option if each.get("format") in LAYOUTS]
            if "string" in own and formats:
                own.remove("string")
                layouts.append(formats[0])
            kinds |= own - {"object", "array"}
            strings += listed
            objects += [option] * ("object" in own)
            items += _item_choices(option) if "array" in own else []
        if not (kinds or strings or layouts or objects or items):
            return  # Nothing fits, and a grammar that allowed nothing would break.
        self._crowded |= len(objects) > 1
        members = self._objects(objects)
        if objects and not members:
            kinds.add("object")
        shape.items = self._inner(*items) if items else None
        shape.kinds, shape.objects = frozenset(kinds), members
        if "string" not in kinds:
            shape.strings, shape.layouts = _once(strings), _once(layouts)

    def _scalars(self, option: _Option) -> tuple[set[str], list[str]]:
        """The types that it allows, which lack "string" if it lists those, and the strings that it lists."""
        kinds, strings = set(KINDS.values()), None
        for schema in option:
            self._spend(1 + len(schema.get("type", ())) // 8)
            kinds &= {"number" if each == "integer" else each for each in kinds_named(schema)}
            if (listed := [schema["const"]] if "const" in schema else schema.get("enum")) is not None:
                own = [each for each in listed if isinstance(each, str)]
                self._spend(len(listed))
                self._spell(own)
                kinds &= set(map(kind_of, listed))
                strings = own if strings is None else list(filter(set(own).__contains__, strings))
        if strings is None or "string" not in kinds:
            return kinds, []
        return kinds - {"string"}, strings

    def _objects(self, options: list[_Option]) -> list[Members]:
        """None if they have too many keys for llguidance."""
        keys = list(map(self._keys, options))
        width = sum(len(each) + _OPEN_BESIDE_KEYS for each in keys)
        if width > (self._room if self._crowded else _MOST_OPEN):
            return []
        self._room -= width * self._crowded
        return list(map(self._members, options, keys))

    def _keys(self, option: _Option) -> dict[str, bool]:
        """Whether each is required, those first."""
        required = dict.fromkeys((key for each in option for key in required_of(each)), True)
        listed = [key for each in option for key in each.get("properties", ())]
        keys = required | {key: False for key in listed if key not in required}
        self._spell(keys)
        return keys

    def _spell(self, texts: Iterable[str]) -> None:
        """Pay for each text's rule once, and more for rare characters. Raises TypeError if one is no text."""
        new = set(texts) - self._spelt
        self._spend(len(json.dumps("".join(new))))
        self._spelt |= new

    def _members(self, option: _Option, keys: dict[str, bool]) -> Members:
        # A key that matches a pattern is no additional one, so beside patterns any key may have any value.
        others = ["patternProperties" in each or each.get("additionalProperties", True) for each in option]
        listed = {}
        for key, required in keys.items():
            owners = [
                each.get("properties", {}).get(key, rest) for each, rest in zip(option, others, strict=True)
            ]
            self._spend(len(owners))
            if required or _may_hold(owners):
                listed[key] = self._inner(owners)
        return Members(listed, sum(keys.values()), self._inner(others) if _may_hold(others) else None)


def _width(schema: Node) -> int:
    """How many keys and places it lists. A reference may have them read many times over."""
    return len(schema.get("required", ())) + len(schema.get("properties", ())) + len(items_of(schema)[0])


def _once(texts: list[str]) -> list[str]:
    return list(dict.fromkeys(texts))


def _size(options: list[_Option]) -> int:
    return sum(map(len, options))


def _may_hold(schemas: list[Any]) -> bool:
    return all(each is not False for each in schemas)


def _item_choices(option: _Option) -> Iterator[list[Any]]:
    """Each item fits all the schemas of one of these. A tuple's items are allowed in any of its places."""
    layouts = list(map(items_of, option))
    yield [others for _, others in layouts]
    yield from ([each] for first, _ in layouts for each in first)
