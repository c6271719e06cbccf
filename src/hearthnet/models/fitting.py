"""Whether a JSON value fits a schema, found within a budget, since both may come from a stranger.

Each check gives True, False, or None if it can't be made.
"""

import operator
import re
from collections.abc import Callable, Iterable, Iterator
from fractions import Fraction
from typing import Any

import re2

# A reference to itself would go on for ever.
_MAX_DEPTH = 150
# RE2's memory for one pattern, and the steps that compiling that much is worth.
_PATTERN_BYTES = 1 << 20
_PATTERN_STEPS = 20_000
# At worst, RE2 tries each of a pattern's instructions at each character. This many tries are a step.
_TRIES_A_STEP = 256
# JSON Schema holds these to be white space, and RE2 doesn't.
_ODD_SPACE = re.compile(r"[^\S \t\n\f\r]|\ufeff")

_TYPES = {dict: "object", list: "array", str: "string", bool: "boolean", type(None): "null"}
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
_UNCHECKED = {
    "": ("if", "$dynamicRef"),
    "object": ("propertyNames", "dependencies", "dependentRequired", "dependentSchemas"),
    "array": ("contains", "unevaluatedItems"),
}
# How each format's values begin, which is enough to tell the options of a union apart.
_SHAPES = {
    "date": r"\d{4}-\d\d-\d\d$",
    "date-time": r"\d{4}-\d\d-\d\d.\d\d:",
    "time": r"\d\d:\d\d",
    "duration": r"P",
    "email": r"(?s:.)*@",
    "uri": r"[^:]+:",
    "ipv4": r"[\d.]{7,15}$",
    "ipv6": r"[\da-fA-F]*:",
    "uuid": r"[\da-fA-F-]{36}$",
}


class Unsupported(Exception):
    """A schema can't be followed."""


def resolve(root: Any, reference: str, look: Callable[[int], None], into_lists: bool = True) -> Any:
    look(len(reference))
    base, *path = reference.split("/")
    if base != "#":
        raise Unsupported("it refers to another document")
    for name in path:
        key = name.replace("~1", "/").replace("~0", "~")
        root = root[int(key) if into_lists and isinstance(root, list) else key]
    return root


def fits(value: Any, schema: Any, look: Callable[[int], None]) -> bool | None:
    """`look` is told of all steps. It ends the check by raising, and `Unsupported` then gives None."""
    try:
        return _Checker(schema, look).fits(value, schema, 0)
    except (Unsupported, ValueError, TypeError, LookupError, AttributeError, ArithmeticError, RecursionError):
        return None
    finally:
        re2.purge()  # Patterns are part of a prompt.


class _Checker:
    def __init__(self, root: Any, look: Callable[[int], None]) -> None:
        self._root = root
        self._look = look
        self._patterns: dict[str, Any] = {}

    def fits(self, value: Any, schema: Any, depth: int) -> bool | None:
        self._look(1)
        if isinstance(schema, bool):
            return schema
        return _all(self._checks(value, schema, depth + 1)) if depth < _MAX_DEPTH else None

    def _checks(self, value: Any, schema: Any, depth: int) -> Iterator[bool | None]:
        kind = _TYPES.get(type(value), "number")
        if "type" in schema:
            names = schema["type"] if isinstance(schema["type"], list) else [schema["type"]]
            self._look(len(names))
            yield kind in names or (kind == "number" and "integer" in names and value == int(value))
        if "const" in schema:
            yield self._key(value) == self._key(schema["const"])
        if "enum" in schema:
            yield self._key(value) in map(self._key, schema["enum"])
        for keyword, holds in _LIMITS.get(kind, {}).items():
            bound = schema.get(keyword, False)
            if bound is True:  # In draft 4 this makes the plain bound exclusive.
                bound = schema[keyword.removeprefix("exclusive").lower()]
            if bound is not False:
                yield holds(value if kind == "number" else len(value), bound)
        if any(keyword in schema for keyword in (*_UNCHECKED[""], *_UNCHECKED.get(kind, ()))):
            yield None
        yield from self._combinations(value, schema, depth)
        if kind == "number" and "multipleOf" in schema:
            yield Fraction(str(value)) % Fraction(str(abs(schema["multipleOf"]))) == 0
        if kind == "string":
            yield from self._text(value, schema)
        if kind == "object":
            yield from self._members(value, schema, depth)
        if kind == "array":
            yield from self._items(value, schema, depth)

    def _combinations(self, value: Any, schema: Any, depth: int) -> Iterator[bool | None]:
        def each(keyword: str) -> Iterator[bool | None]:
            return (self.fits(value, option, depth) for option in schema.get(keyword, ()))

        if "$ref" in schema:
            yield self.fits(value, resolve(self._root, schema["$ref"], self._look), depth)
        yield from each("allOf")
        if "anyOf" in schema:
            yield _not(_all(map(_not, each("anyOf"))))
        if "oneOf" in schema:
            found = list(each("oneOf"))
            yield None if None in found and found.count(True) < 2 else found.count(True) == 1
        if "not" in schema:
            yield _not(self.fits(value, schema["not"], depth))

    def _members(self, value: dict[str, Any], schema: Any, depth: int) -> Iterator[bool | None]:
        self._look(len(required := schema.get("required", ())))
        yield all(name in value for name in required)
        named, patterns = schema.get("properties", {}), schema.get("patternProperties", {})
        if "unevaluatedProperties" in schema:
            yield all(name in named for name in value) or None
        for name, member in value.items():
            matches = [self._matches(pattern, name) for pattern in patterns]
            inner = [named[name]] if name in named else []
            inner += [each for each, match in zip(patterns.values(), matches, strict=True) if match]
            if None in matches:
                yield None
            elif not inner:
                inner = [schema.get("additionalProperties", True)]
            yield from (self.fits(member, each, depth) for each in inner)

    def _items(self, value: list[Any], schema: Any, depth: int) -> Iterator[bool | None]:
        if schema.get("uniqueItems"):
            yield len(set(map(self._key, value))) == len(value)
        first, others = schema.get("prefixItems", ()), schema.get("items", True)
        for place, item in enumerate(value):
            yield self.fits(item, first[place] if place < len(first) else others, depth)

    def _text(self, value: str, schema: Any) -> Iterator[bool | None]:
        if shape := _SHAPES.get(schema.get("format")):
            self._look(len(value) // 64)
            yield bool(re.match(shape, value))
        if "pattern" in schema:
            yield self._matches(schema["pattern"], value)

    def _matches(self, pattern: str, text: str) -> bool | None:
        """Python's own engine can take any time."""
        self._look(1 + (len(pattern) + len(text)) // 16)
        if pattern not in self._patterns:
            self._patterns[pattern] = compiled = _compile(pattern)
            self._look(compiled.programsize // 4 if compiled else _PATTERN_STEPS)
        compiled = self._patterns[pattern]
        if not compiled or ("\\s" in pattern.lower() and _ODD_SPACE.search(text)):
            return None
        self._look(compiled.programsize * len(text) // _TRIES_A_STEP)
        return compiled.search(text) is not None

    def _key(self, value: Any) -> object:
        """Equal for values that JSON Schema holds equal: 1 and 1.0, but not 1 and true."""
        self._look(1)
        if isinstance(value, dict):
            return frozenset((name, self._key(member)) for name, member in value.items())
        if isinstance(value, list):
            return tuple(map(self._key, value))
        return (bool, value) if isinstance(value, bool) else value


def _compile(pattern: str) -> Any:
    options = re2.Options()
    options.max_mem, options.never_capture, options.log_errors = _PATTERN_BYTES, True, False
    try:
        return re2.compile(pattern, options)
    except re2.error:
        return None


def _all(checks: Iterable[bool | None]) -> bool | None:
    result: bool | None = True
    for check in checks:
        if check is False:
            return False
        result = result and check
    return result


def _not(check: bool | None) -> bool | None:
    return None if check is None else not check
