"""From a JSON schema to llguidance's rule for it. Whatever a strict one's rule allows fits the schema."""

import json
from collections.abc import Iterator
from itertools import combinations, islice
from math import inf, ulp
from sys import float_info
from typing import Any

from hearthnet.models.brackets import nesting
from hearthnet.models.request import RequestError

MAX_NESTING = 100
# Free whitespace would let a small model fill its context with it. These override a schema's own.
_STYLE = {"whitespace_flexible": False, "item_separator": ", ", "key_separator": ": "}
# llguidance keeps numbers as floats, which hold every integer up to this one.
_EXACT = 2**53
_BOUNDS = {"minimum": 1, "exclusiveMinimum": 1, "maximum": -1, "exclusiveMaximum": -1}
# References let a small schema be looked at again and again, so only this many fields are tried as a tag.
_MAX_FIELDS = 32
# Options are compared in pairs, so a union with more is told apart only by a tag.
_MAX_OPTIONS = 16
_TYPES = {dict: "object", list: "array", str: "string", bool: "boolean", type(None): "null"}
_BY_NAME = ("properties", "patternProperties", "$defs", "definitions")
_VALUES = ("const", "enum", "default", "examples")
# llguidance gives every February 29 days. Before any two final zeros, a leap year ends in one of these.
_FOURS = "(0[48]|[2468][048]|[13579][26])"
_REAL_DATE = f"^([0-9]{{4}}-(0[13-9]|1|02-([01]|2[0-8]))|([0-9]{{2}}{_FOURS}|{_FOURS}00)-02-29)"

Node = dict[str, Any]


def json_rule(schema: str, param: str, strict: bool = True, **defaults: str) -> str:
    # Python's own limit depends on the caller's stack, so a juror could refuse what its host had answered.
    if nesting(schema) > MAX_NESTING:
        raise RequestError(f"A schema in '{param}' is nested over {MAX_NESTING} deep.", param)
    try:
        root = json.loads(schema)
        for node in list(_schemas_in(root)):
            _adapt(node, root, param, strict)
        style = {"x-guidance": _STYLE | {"lenient": not strict, "coerce_one_of": not strict}}
        return "%json " + json.dumps(defaults | root | style)
    except (ValueError, TypeError) as error:
        raise RequestError(f"A schema in '{param}' is not a JSON object.", param) from error


def _schemas_in(value: object) -> Iterator[Node]:
    """The schema and all within it. Constants are none, whatever keys they have."""
    if isinstance(value, dict):
        yield value
        for keyword, inner in value.items():
            if keyword in _BY_NAME and isinstance(inner, dict):
                yield from _schemas_in(list(inner.values()))
            elif keyword not in _VALUES:
                yield from _schemas_in(inner)
    elif isinstance(value, list):
        for inner in value:
            yield from _schemas_in(inner)


def _adapt(node: Node, root: Node, param: str, strict: bool) -> None:
    """Rewrite what llguidance would get wrong in one schema."""
    for keyword in "const", "enum":
        if _is_rounded(node.get(keyword)):
            if strict:
                raise RequestError(f"A constant in '{param}' is over 2^53. Give it as a string.", param)
            del node[keyword]
    if strict:
        node |= _inner_bounds(node, param)
        if "oneOf" in node and "anyOf" not in node:
            _separate(node, root)
        if node.get("format") in ("date", "date-time"):
            node["allOf"] = [*node.get("allOf", ()), {"pattern": _REAL_DATE}]


def _is_rounded(value: object) -> bool:
    """Whether it holds an integer that llguidance would change."""
    if isinstance(value, list | dict):
        return any(map(_is_rounded, value.values() if isinstance(value, dict) else value))
    return isinstance(value, int) and abs(value) > _EXACT


def _inner_bounds(node: Node, param: str) -> Node:
    """Bounds that would be rounded, moved inwards by more than that, and than printing them would."""
    moved, low, high = {}, -inf, inf
    for keyword, sign in _BOUNDS.items():
        if isinstance(bound := node.get(keyword), int | float):
            if _EXACT < abs(bound) < float_info.max:
                moved[keyword] = bound = float(bound) + sign * 2 * ulp(bound)
            low, high = (max(low, bound), high) if sign > 0 else (low, min(high, bound))
    if moved and low > high:
        raise RequestError(f"Bounds in '{param}' are over 2^53, and too close together. Use a string.", param)
    return moved


def _separate(union: Node, root: Node) -> None:
    """Make a `oneOf` an `anyOf`, if its options differ in type, constants, fields or a tag.

    llguidance refuses any other whose options it can't tell apart, and it follows no reference to try.
    """
    try:
        targets = [_target(option, root) for option in union["oneOf"]]
        objects = [target for target in targets if target.get("type") == "object"]
        tag = _tag(objects) if len(objects) > 1 else None
        # Tagged objects need only be told from the other options, and all have one type.
        others = [target for target in targets if tag is None or target.get("type") != "object"]
        others += [] if tag is None else [{"type": "object"}]
        if len(others) > _MAX_OPTIONS or not all(_apart(*pair) for pair in combinations(others, 2)):
            return
        for target in objects if tag is not None else ():
            # A tag with a default is optional, and a value without it might fit several options.
            if tag not in islice(required := target.get("required", ()), _MAX_FIELDS):
                target["required"] = list(dict.fromkeys([tag, *required]))
    except (LookupError, TypeError, AttributeError):
        return
    union["anyOf"] = union.pop("oneOf")


def _target(option: Node, root: Node) -> Node:
    """A schema that every value of the option fits."""
    if "$ref" not in option or "type" in option:
        return option
    base, *path = option["$ref"].split("/")
    if base != "#":
        raise LookupError
    for name in path:
        root = root[name.replace("~1", "/").replace("~0", "~")]
    return root


def _apart(one: Node, other: Node) -> bool:
    """Whether it is certain that no value fits both."""
    if not (shared := _types(one) & _types(other)):
        return True
    if (ours := _constants(one)) and (theirs := _constants(other)):
        return not any(value in theirs for value in ours)
    return shared == {"object"} and (_forbids(one, other) or _forbids(other, one))


def _constants(schema: Node) -> list[Any]:
    """All that it allows, if those are few."""
    values: list[Any] = [schema["const"]] if "const" in schema else schema.get("enum", [])
    return values if len(values) <= _MAX_FIELDS else []


def _types(schema: Node) -> set[str]:
    if values := _constants(schema):
        return {_TYPES.get(type(value), "number") for value in values}
    every = [*_TYPES.values(), "number"]
    names = schema.get("type", every)
    names = [names] if isinstance(names, str) else names if len(names) <= len(every) else every
    return {name.replace("integer", "number") for name in names}


def _forbids(one: Node, other: Node) -> bool:
    """Whether `one` forbids a field that `other` requires."""
    closed = one.get("additionalProperties") is False and "patternProperties" not in one
    required = islice(other.get("required", ()), _MAX_FIELDS)
    return closed and any(name not in one.get("properties", ()) for name in required)


def _tag(objects: list[Node]) -> str | None:
    """A field that has another constant in each."""
    for name in islice(objects[0].get("properties", ()), _MAX_FIELDS):
        fields = [each.get("properties", {}).get(name, {}) for each in objects]
        values = [
            each.get("const", each["enum"][0] if len(each.get("enum", ())) == 1 else None) for each in fields
        ]
        if all(isinstance(value, str | int) for value in values) and len(set(values)) == len(values):
            return str(name)
    return None
