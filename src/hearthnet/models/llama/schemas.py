"""From a JSON schema to llguidance's rule for it.

Whatever a strict one's rule allows fits the schema, but for two things that no such grammar can see, and that
the gateway checks: a value that fits several options of a `oneOf`, and a key that is repeated.
"""

import json
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import count, islice
from math import inf, ulp
from sys import float_info
from typing import Any

from hearthnet.models.brackets import nesting
from hearthnet.models.fitting import follow, id_of, is_nullable, parts_of
from hearthnet.models.llama.ranges import BOUNDS, EXACT, Node, restate_range
from hearthnet.models.request import RequestError

MAX_NESTING = 100
# A space, or a new line with its indent. A model that is denied its layout takes junk tokens in its place,
# and with no bound a small one fills its context. This overrides a schema's own.
WHITESPACE = r"\x20|\x0A{1,2}[\x20\x09]{0,40}"
# Otherwise a model that has begun an escape such as \u00e9 can only finish it as a control character.
_ESCAPES = {"json_allow_general_unicode_escapes": True}
# References let a small schema be looked at again and again, so only this many fields are tried as a tag.
_MAX_FIELDS = 32
# In a pattern: an escape, a negated class and what it lists, or another class.
_CLASS = re.compile(r"\\.|\[\^((?:\\.|[^\]\\])++\])|\[(?:\\.|[^\]\\])*+\]?", re.DOTALL)
_OF_THE_ROOT = ("$id", "id", "$anchor", "$schema", "$defs", "definitions")
# llguidance gives every February 29 days. Before any two final zeros, a leap year ends in one of these.
_FOURS = "(0[48]|[2468][048]|[13579][26])"
_REAL_DATE = f"^([0-9]{{4}}-(0[13-9]|1|02-([01]|2[0-8]))|([0-9]{{2}}{_FOURS}|{_FOURS}00)-02-29)"
# It also allows a year 0 and a leap second in any minute, which few programs can read.
_REAL = {
    _REAL_DATE: ("date", "date-time"),
    "^0{0,3}[1-9]": ("date", "date-time"),
    "^([0-9-]{10}.)?[0-9]{2}:[0-9]{2}:[0-5]": ("time", "date-time"),
}
# A model that has no zone in mind would otherwise put it off with a fraction of a second that never ends.
_SHORT_FRACTION = r"^[0-9Tt:-]*(\.[0-9]{1,9})?([Zz]|[+-][0-9:]*)$"
# ISO 8601's durations, which clients mean. llguidance's have no sign or fraction, and may skip no unit.
_AMOUNT = r"[0-9]{1,15}(\.[0-9]{1,9})?"
_DURATION = (
    "^-?P(#Y)?(#M)?(#W)?(#D)?(T(#H)?(#M)?(#S)?)?$".replace("#", _AMOUNT),
    r"^[-0-9A-Z]*(\.[0-9]+)?[YMWDHS]$",
)


def ordered_rule(root: Node, strict: bool) -> str:
    """llguidance's own rule, in which an object's keys come in the order of their schema."""
    style = {"whitespace_pattern": WHITESPACE, "lenient": not strict, "coerce_one_of": True}
    return "%json " + json.dumps(root | {"x-guidance": style | _ESCAPES})


def read_schema(schema: str, param: str, strict: bool = True, **overrides: str) -> Node:
    """The schema as llguidance must be given it. Raises RequestError."""
    # Python's own limit depends on the caller's stack, so a juror could refuse what its host had answered.
    if nesting(schema) > MAX_NESTING:
        raise RequestError(f"A schema in '{param}' is nested over {MAX_NESTING} deep.", param)
    try:
        root: Node = json.loads(schema)
        for node in list(schemas_in(root)):
            _adapt(node, root, param, strict)
        if root | overrides != root:
            _detach_root(root)
        return root | overrides
    except (ValueError, TypeError) as error:
        raise RequestError(f"A schema in '{param}' is not a JSON object.", param) from error


def schemas_in(value: Any, skip: Callable[[Node], bool] = lambda node: False) -> Iterator[Node]:
    """The schema and all within it, but for those to `skip` and theirs."""
    if isinstance(value, dict):
        yield value
    for part in parts_of(value):
        if not (isinstance(part, dict) and skip(part)):
            yield from schemas_in(part, skip)


def kinds_of(node: Node) -> list[Any]:
    """The types that it names."""
    return kinds if isinstance(kinds := node.get("type", []), list) else [kinds]


def _detach_root(root: Node) -> None:
    """Point references to the whole schema at a copy, so that narrowing the root doesn't narrow them."""
    address, _, fragment = id_of(root, root).partition("#")
    endings = "", "#", f"#{root.get('$anchor', fragment)}"
    names = [start + ending for start in ("", address, address.rpartition("/")[2]) for ending in endings]
    # Under another address, "#" is another schema.
    nodes = schemas_in(root, lambda node: bool(id_of(node, root).partition("#")[0]))
    if not (references := [node for node in nodes if node.get("$ref") in names]):
        return
    definitions = root.setdefault("$defs", {})
    name = next(name for number in count() if (name := f"root{number}") not in definitions)
    for node in references:
        node["$ref"] = f"#/$defs/{name}"
    definitions[name] = {keyword: inner for keyword, inner in root.items() if keyword not in _OF_THE_ROOT}


def _adapt(node: Node, root: Node, param: str, strict: bool) -> None:
    """Rewrite what llguidance would get wrong in one schema."""
    if is_nullable(node):
        _admit_null(node)
    for keyword in "const", "enum":
        if _is_rounded(node.get(keyword), (int, float) if node.get("type") == "integer" else (int,)):
            if strict:
                raise RequestError(f"A constant in '{param}' is over 2^53. Give it as a string.", param)
            del node[keyword]
    if strict:
        node |= _inner_bounds(node, param)
        if isinstance(pattern := node.get("pattern"), str):
            node["pattern"] = _CLASS.sub(_without_a_control, pattern)
        if "oneOf" in node:
            _require_tag(node["oneOf"], root)
        if patterns := [
            {"pattern": each} for each, formats in _REAL.items() if node.get("format") in formats
        ]:
            node["allOf"] = [*node.get("allOf", ()), *patterns]
    if node.get("format") in ("time", "date-time"):
        node["allOf"] = [*node.get("allOf", ()), {"pattern": _SHORT_FRACTION}]
    if node.get("format") == "duration":
        del node["format"]
        node["allOf"] = [*node.get("allOf", ()), *({"pattern": each} for each in _DURATION)]
    restate_range(node)


def _admit_null(node: Node) -> None:
    """Each keyword is widened where it stands, since references may lead through it."""
    if "const" in node and "enum" not in node:
        node["enum"] = [node.pop("const")]
    if "$ref" in node and "anyOf" not in node:
        node["anyOf"] = [{"$ref": node.pop("$ref")}]
    if "type" in node:
        node["type"] = kinds_of(node)
    nulls = {"type": "null", "enum": None, "anyOf": {"type": "null"}, "oneOf": {"type": "null"}}
    for keyword, null in nulls.items():
        if isinstance(options := node.get(keyword), list) and null not in options:
            options.append(null)
    for part in parts_of(node.get("allOf", [])):
        part["nullable"] = True


def _without_a_control(found: re.Match[str]) -> str:
    """llguidance lets quotes and backslashes into a class that has all control characters."""
    if not (listed := found[1]):
        return found[0]
    # Two hyphens that no longer come first would subtract one class from another.
    return r"[^\x01-\x01" + ("\\" + listed if listed.startswith("-") else listed)


def _is_rounded(value: Any, kinds: tuple[type, ...]) -> bool:
    """Whether it holds an integer that llguidance would change."""
    if isinstance(value, list | dict):
        return any(
            _is_rounded(each, kinds) for each in (value.values() if isinstance(value, dict) else value)
        )
    return type(value) in kinds and bool(abs(value) > EXACT)


def _inner_bounds(node: Node, param: str) -> Node:
    """Bounds that would be rounded, moved inwards by more than that, and than printing them would."""
    moved, low, high = {}, -inf, inf
    for keyword, sign in BOUNDS.items():
        if isinstance(bound := node.get(keyword), int | float):
            if EXACT < abs(bound) < float_info.max:
                moved[keyword] = bound = float(bound) + sign * 2 * ulp(bound)
            low, high = (max(low, bound), high) if sign > 0 else (low, min(high, bound))
    if moved and low > high:
        raise RequestError(f"Bounds in '{param}' are over 2^53, and too close together. Use a string.", param)
    return moved


def _require_tag(options: list[Node], root: Node) -> None:
    """A tag with a default is optional, and an object without it might fit several options of a `oneOf`.

    It is required in the definition, since a keyword beside a recursive reference can't be compiled.
    """
    with suppress(LookupError, TypeError, ValueError, AttributeError):
        targets = [_target(option, root) for option in options]
        objects = [target for target in targets if "object" in kinds_of(target)]
        if len(objects) > 1 and (tag := _tag(objects)) is not None:
            for target in objects:
                if tag not in islice(required := target.get("required", ()), _MAX_FIELDS):
                    target["required"] = list(dict.fromkeys([tag, *required]))


def _target(option: Node, root: Node) -> Any:
    """A schema that every value of the option fits."""
    if "$ref" not in option or "type" in option:
        return option
    base, *path = option["$ref"].split("/")
    return follow(root, path) if base == "#" else option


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
