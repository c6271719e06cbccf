"""Whether a JSON value fits a schema, found within a budget, since both may come from a stranger.

A model's mask allows far more than its schema does, so this check is what a user relies on.
"""

import json
import operator
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from decimal import Decimal
from enum import IntEnum
from fractions import Fraction
from typing import Any, NoReturn

from hearthnet.models.formats import FORMATS, has_format
from hearthnet.models.numbers import LongNumber, read_number
from hearthnet.models.patterns import Patterns
from hearthnet.models.schemas import (
    KINDS,
    MALFORMED,
    Node,
    References,
    Unsupported,
    is_nullable,
    items_of,
    kind_of,
    kinds_named,
    required_of,
    schemas_in,
)

# A reference to itself would go on for ever.
_MAX_DEPTH = 150
# A few characters of exponent could otherwise ask for an integer of any size.
_MAX_POWER = 1000
_SURROGATE = re.compile(r"\\u[dD][89a-fA-F]")

_LIMITS: dict[str, dict[str, Callable[[Any, Any], bool]]] = {
    "object": {"minProperties": operator.ge, "maxProperties": operator.le},
    "array": {"minItems": operator.ge, "maxItems": operator.le},
    "string": {"minLength": operator.ge, "maxLength": operator.le},
    "number": {
        "minimum": operator.ge,
        "maximum": operator.le,
        "exclusiveMinimum": operator.gt,
        "exclusiveMaximum": operator.lt,
    },
}
# The keywords that are not checked, by the type that they speak of.
_UNCHECKED = {
    "": ("if", "$dynamicRef", "$recursiveRef"),
    "object": ("dependencies", "dependentRequired", "dependentSchemas"),
    "array": ("contains", "unevaluatedItems"),
}
# What each checked keyword must hold, by the type that it speaks of.
_SCHEMA, _NUMBER = (dict, bool), (int, float)
_FORMS: dict[str, dict[str, type | tuple[type, ...]]] = {
    "": {"enum": list, "allOf": list, "anyOf": list, "oneOf": list, "not": _SCHEMA},
    "object": {"required": list, "additionalProperties": _SCHEMA, "propertyNames": _SCHEMA},
    "array": {"items": (*_SCHEMA, list), "prefixItems": list},
    "number": {"multipleOf": _NUMBER},
}
_COMBINING = "$ref", "allOf", "anyOf", "oneOf", "not"
_OTHERS = {
    "object": (*_FORMS["object"], "properties", "patternProperties", "unevaluatedProperties"),
    "array": ("uniqueItems", "items", "prefixItems"),
    "string": ("format", "pattern"),
    "number": ("multipleOf",),
}
# All the keywords that bear on a value of each type, the cheap ones first.
_KEYWORDS = {
    kind: (
        *("type", "const", "enum", *_LIMITS.get(kind, ()), *_UNCHECKED[""], *_UNCHECKED.get(kind, ())),
        *(*_COMBINING, *_OTHERS.get(kind, ())),
    )
    for kind in KINDS.values()
}


class Fit(IntEnum):
    """From worst to best."""

    NO = 0
    PERHAPS = 1
    """It fits but for a part of the schema that is malformed, or that `uncheckable` would name."""
    YES = 2


def read_value(text: str) -> Any:
    """Raises ValueError unless it is JSON that all readers agree on, so also if a key is repeated."""
    try:
        value = json.loads(text, object_pairs_hook=_object, parse_float=_number, parse_constant=_refuse)
        if _SURROGATE.search(text):
            json.dumps(value, ensure_ascii=False).encode()  # One without its other half is no text.
        return value
    except (RecursionError, ArithmeticError) as error:
        raise ValueError from error


def uncheckable(root: Node, look: Callable[[int], None]) -> str:
    """A keyword of the schema that no value could be shown to fit, or nothing.

    What `look` has no steps for is left to the check of each answer, which fails closed.
    """
    references = References(root, look)
    faults: dict[str, Callable[[Node], object]] = {
        "type": lambda node: not kinds_named(node),
        "$ref": lambda node: references.target(node) is None,
        "format": lambda node: node["format"] not in FORMATS and "string" in kinds_named(node),
        "properties": lambda node: not all(isinstance(each, _SCHEMA) for each in node["properties"].values()),
        "unevaluatedProperties": bool,
    } | {keyword: bool for keywords in _UNCHECKED.values() for keyword in keywords}
    for node in schemas_in(root):
        for keyword in filter(faults.__contains__, node):
            try:
                if faults[keyword](node):
                    return keyword
            except Unsupported:
                continue
            except MALFORMED:
                return keyword
        if keyword := next(_malformed(node), ""):
            return keyword
    return ""


def unreadable_pattern(root: Node, look: Callable[[int], None]) -> str | None:
    """A pattern of the schema that no text could be checked against. What `look` has no steps for is left."""
    patterns = Patterns(look)
    with suppress(Unsupported):
        for node in schemas_in(root):
            keys = node.get("patternProperties")
            for pattern in node.get("pattern"), *(keys if isinstance(keys, dict) else ()):
                if isinstance(pattern, str) and not patterns.can_read(pattern):
                    return pattern
    return None


def _malformed(schema: Node) -> Iterator[str]:
    """A keyword for a type that the schema doesn't allow is never read, such as a string's `required`."""
    for kind in "", *sorted(kinds_named(schema)):
        kind = "number" if kind == "integer" else kind
        for keyword, form in (_FORMS.get(kind, {}) | dict.fromkeys(_LIMITS.get(kind, ()), _NUMBER)).items():
            if keyword in schema and not isinstance(schema[keyword], form):
                yield keyword


def fit(value: Any, schema: Any, look: Callable[[int], None], timed: bool = True) -> Fit | None:
    return Checker(schema, look, timed=timed).check(value)


class Checker:
    """It reads one schema once, for any number of values.

    `look` is told of all steps, and may end a check by raising `Unsupported`. With `overlaps`, a value may
    fit several options of a `oneOf`, which a loose tool's schema often has in place of an `anyOf`.
    `timed` is as for `Patterns`.
    """

    def __init__(
        self, root: Any, look: Callable[[int], None], overlaps: bool = False, timed: bool = True
    ) -> None:
        self._root = root
        self._look = look
        self._overlaps = overlaps
        self._patterns = Patterns(look, timed)
        self._references = References(root, look)
        self._listed: dict[int, set[object]] = {}
        """By the id of a schema, the values of its `enum`."""
        self._known: dict[tuple[int, int], Fit] = {}
        """By the ids of a value and a schema. Nested unions would multiply the work."""
        self._has_nullables = False
        """Whether it has met OpenAPI's `nullable`, whose writers put it on each option of a `oneOf`."""

    def check(self, value: Any) -> Fit | None:
        """None if the check broke off."""
        try:
            return self._fit(value, self._root, 0)
        except (Unsupported, RecursionError):
            return None
        finally:
            self._known.clear()

    def _fit(self, value: Any, schema: Any, depth: int) -> Fit:
        self._look(1)
        if isinstance(schema, bool):
            return _all([schema])
        if depth >= _MAX_DEPTH:
            raise Unsupported("it is nested too deeply")
        if (pair := (id(value), id(schema))) not in self._known:
            self._known[pair] = _all(self._checks(value, schema, depth + 1))
        return self._known[pair]

    def _checks(self, value: Any, schema: Any, depth: int) -> Iterator[Fit]:
        """One for each keyword, so that a malformed one switches off no other."""
        if not isinstance(schema, dict):
            yield Fit.PERHAPS
        elif value is None and is_nullable(schema):
            self._has_nullables = True
        else:
            for keyword in filter(schema.__contains__, _KEYWORDS[kind_of(value)]):
                try:
                    yield _all(self._keyword(keyword, value, schema, depth))
                except MALFORMED:
                    yield Fit.PERHAPS

    def _keyword(self, keyword: str, value: Any, schema: Node, depth: int) -> Iterator[Fit | bool]:
        """Raises one of `MALFORMED` if the keyword is."""
        kind, given = kind_of(value), schema[keyword]
        if not isinstance(schema[keyword], _FORMS[""].get(keyword, object)) or keyword in _UNCHECKED[""]:
            yield Fit.PERHAPS
        elif keyword == "type":
            self._look(len(given) // 8)
            kinds = kinds_named(schema)
            yield kind in kinds or (kind == "number" and "integer" in kinds and _is_whole(value))
        elif keyword == "const":
            yield self._key(value) == self._key(given)
        elif keyword == "enum":
            if id(schema) not in self._listed:
                self._listed[id(schema)] = set(map(self._key, given))
            yield self._key(value) in self._listed[id(schema)]
        elif keyword in _COMBINING:
            yield from self._combination(keyword, value, schema, depth)
        elif holds := _LIMITS.get(kind, {}).get(keyword):
            if given is True:  # In draft 4 this makes the plain bound exclusive.
                given = schema[keyword.removeprefix("exclusive").lower()]
            yield given is False or holds(value if kind == "number" else len(value), given)
        elif keyword in _UNCHECKED.get(kind, ()):
            yield Fit.PERHAPS
        elif keyword == "multipleOf":
            yield self._exact(value) % self._exact(given) == 0
        elif keyword == "pattern":
            yield self._patterns.match(given, value)
        elif keyword == "format" and given in FORMATS:
            self._look(4 + len(value) // 8)
            yield has_format(value, given)
        elif kind == "object":
            yield from self._members(keyword, value, schema, depth)
        elif kind == "array":
            yield from self._items(keyword, value, schema, depth)

    def _combination(self, keyword: str, value: Any, schema: Node, depth: int) -> Iterator[Fit | bool]:
        def each() -> Iterator[Fit]:
            return (self._fit(value, option, depth) for option in schema[keyword])

        if keyword == "$ref":
            yield self._fit(value, self._references.target(schema), depth)
        elif keyword == "allOf":
            yield from each()
        elif keyword == "anyOf":
            yield Fit.YES if Fit.YES in each() else max(each(), default=Fit.NO)
        elif keyword == "oneOf":
            found = list(filter(None, each()))
            if len(found) > 1 and not (value is None and self._has_nullables):
                yield Fit.NO if found.count(Fit.YES) > 1 and not self._overlaps else Fit.PERHAPS
            yield max(found, default=Fit.NO)
        else:
            inner = self._fit(value, schema["not"], depth)
            yield {Fit.NO: Fit.YES, Fit.YES: Fit.NO}.get(inner, inner)

    def _members(self, keyword: str, value: Node, schema: Node, depth: int) -> Iterator[Fit | bool]:
        given, named = schema[keyword], schema.get("properties") or {}
        if keyword == "required":
            self._look(len(required := required_of(schema)))
            yield all(name in value for name in required if isinstance(name, str))
            yield all(isinstance(name, str) for name in required) or Fit.PERHAPS
            return
        self._look(len(value) // 8)
        for name, member in value.items():
            if keyword == "propertyNames":
                yield self._fit(name, given, depth)
            elif keyword == "properties" and name in given.keys():  # noqa: SIM118 - It may be no object.
                yield self._fit(member, given[name], depth)
            elif keyword == "patternProperties":
                owners = (each for pattern, each in given.items() if self._patterns.match(pattern, name))
                yield from (self._fit(member, owner, depth) for owner in owners)
            elif keyword == "unevaluatedProperties":
                yield name in named or Fit.PERHAPS
            elif keyword == "additionalProperties" and name not in named:
                patterns = schema.get("patternProperties") or ()
                yield any(self._patterns.match(each, name) for each in patterns) or self._fit(
                    member, given, depth
                )

    def _items(self, keyword: str, value: list[Any], schema: Node, depth: int) -> Iterator[Fit | bool]:
        if keyword == "uniqueItems":
            yield not schema[keyword] or len(set(map(self._key, value))) == len(value)
        elif keyword == "items" or "items" not in schema:
            first, others = items_of(schema)
            if not isinstance(first, list):
                first = []
                yield Fit.PERHAPS
            for place, item in enumerate(value):
                yield self._fit(item, first[place] if place < len(first) else others, depth)

    def _exact(self, number: float) -> Fraction:
        """As it was written, which a float only comes near."""
        text = number.text if isinstance(number, LongNumber) else repr(number)
        self._look(10 + len(text) // 5)
        return Fraction(text)

    def _key(self, value: Any) -> object:
        """Equal for values that JSON Schema holds equal: 1 and 1.0, but not 1 and true."""
        self._look(1)
        if isinstance(value, dict):
            return frozenset((name, self._key(member)) for name, member in value.items())
        if isinstance(value, list):
            return tuple(map(self._key, value))
        return (bool, value) if isinstance(value, bool) else value


def _object(members: list[tuple[str, Any]]) -> Node:
    if len(found := dict(members)) < len(members):
        raise ValueError
    return found


def _number(text: str) -> float:
    """A whole number is exact, however it is spelt."""
    if not isinstance(number := read_number(text), LongNumber):
        return number
    if abs((exact := Decimal(text)).adjusted()) > _MAX_POWER or len(text) > _MAX_POWER:
        raise ValueError
    return int(exact) if exact == exact.to_integral_value() else number


def _refuse(constant: str) -> NoReturn:
    """Python would read NaN and Infinity."""
    raise ValueError


def _is_whole(number: float) -> bool:
    return not isinstance(number, LongNumber) and number == int(number)


def _all(checks: Iterable[Fit | bool]) -> Fit:
    worst = Fit.YES
    for check in checks:
        if not check:
            return Fit.NO
        worst = min(worst, check) if isinstance(check, Fit) else worst
    return worst
