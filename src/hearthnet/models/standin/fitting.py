"""Whether the stand-in's JSON fits its strict schema. Its writer looks at only some of the keywords at once.

Each check gives True, False, or None for a keyword that it doesn't know how to check. Only True will do.
"""

import operator
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import msgspec

from hearthnet.models.request import Request, RequestError, ToolCall
from hearthnet.models.standin.examples import Budget, Unsupported, resolve
from hearthnet.models.tool_calls import ToolCallParser

# The writer goes 16 deep, and constants 64. A reference to itself would go on for ever.
_MAX_DEPTH = 100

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
    "object": (
        *("patternProperties", "propertyNames"),
        *("dependencies", "dependentRequired", "dependentSchemas"),
    ),
    "array": ("contains", "unevaluatedItems"),
    "string": ("pattern",),
    "number": ("multipleOf",),
}


def check_fit(request: Request, answer: str) -> None:
    """Raise RequestError unless `answer`, which is a call or JSON, is known to fit what is strict."""
    schema, param = request.schema, "response_format"
    if answer.startswith("<"):
        call = ToolCallParser().feed(answer)[0]
        if not isinstance(call, ToolCall):
            return
        tool = next(tool for tool in request.tools if tool.name == call.name)
        schema, param, answer = tool.schema if tool.strict else "{}", "tools", call.arguments
    root = msgspec.json.decode(schema)
    try:
        fits = _Checker(root, Budget(request).take).fits(msgspec.json.decode(answer), root, 0)
    except (Unsupported, ValueError, TypeError, LookupError, AttributeError, RecursionError):
        fits = None
    if not fits:
        message = f"The stand-in model can't follow a schema in '{param}'. Simplify it, or use a real model."
        raise RequestError(message, param)


class _Checker:
    def __init__(self, root: Any, look: Callable[[int], None]) -> None:
        self._root = root
        self._look = look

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
            yield None if None in found else found.count(True) == 1
        if "not" in schema:
            yield _not(self.fits(value, schema["not"], depth))

    def _members(self, value: dict[str, Any], schema: Any, depth: int) -> Iterator[bool | None]:
        self._look(len(required := schema.get("required", ())))
        yield all(name in value for name in required)
        others = "patternProperties" in schema or schema.get("additionalProperties", True)
        if "unevaluatedProperties" in schema:
            yield all(name in schema.get("properties", ()) for name in value) or None
        for name, member in value.items():
            yield self.fits(member, schema.get("properties", {}).get(name, others), depth)

    def _items(self, value: list[Any], schema: Any, depth: int) -> Iterator[bool | None]:
        if schema.get("uniqueItems"):
            yield len(set(map(self._key, value))) == len(value)
        first, others = schema.get("prefixItems", ()), schema.get("items", True)
        for place, item in enumerate(value):
            yield self.fits(item, first[place] if place < len(first) else others, depth)

    def _key(self, value: Any) -> object:
        """Equal for values that JSON Schema holds equal: 1 and 1.0, but not 1 and true."""
        self._look(1)
        if isinstance(value, dict):
            return frozenset((name, self._key(member)) for name, member in value.items())
        if isinstance(value, list):
            return tuple(map(self._key, value))
        return (bool, value) if isinstance(value, bool) else value


def _all(checks: Iterable[bool | None]) -> bool | None:
    result: bool | None = True
    for check in checks:
        if check is False:
            return False
        result = result and check
    return result


def _not(check: bool | None) -> bool | None:
    return None if check is None else not check
