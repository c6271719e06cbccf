"""Rules for a JSON schema that let an object's keys come in any order, each listed one at most once.

llguidance's own rule allows only the schema's order, so a model that writes one key loses every optional key
that is listed before it. Here objects, and the arrays, unions and references that lead to them, are written
out. So are the spellings of strings and numbers that it lacks. Every other value is still left to llguidance.
See journal/keys-in-any-order.md.

Invariants:
- The same values fit as under llguidance's rule.
- The rules depend on the schema alone, and the work is bounded by its size.
"""

import json
from collections.abc import Iterator, Sequence
from contextlib import suppress
from hashlib import sha256
from math import inf
from typing import Any, NamedTuple
from urllib.parse import unquote

import msgspec

from hearthnet.models.fitting import Fit, fit, follow, id_of
from hearthnet.models.llama.constants import number_pattern, respelt, schema_of
from hearthnet.models.llama.containers import (
    MAX_KEYS,
    ArrayShape,
    ObjectShape,
    array_rule,
    counted_rules,
    each_once,
    once_written,
)
from hearthnet.models.llama.exponents import with_exponents
from hearthnet.models.llama.ranges import BOUNDS, Node
from hearthnet.models.llama.schemas import WHITESPACE, kinds_of, ordered_rule, read_schema, schemas_in

# llguidance lets 2,000 rules be open at one place. A union opens each of its objects' keys, and a few more.
_MOST_OPEN, _OPEN_BESIDE_KEYS = 1800, 8
# Each schema is read once for every level that it lies within. All of that may take this many readings.
_READINGS = 32
# The steps of `fit` that checking listed values, and matching listed keys to key patterns, may take.
_PATTERN_STEPS = 20_000
_SCALARS = ("null", "boolean", "number", "string")
_OF_OBJECTS = {"properties", "required", "additionalProperties", "patternProperties"}
_OF_OBJECTS |= {"minProperties", "maxProperties"}
_OF_ARRAYS = {"items", "prefixItems", "additionalItems", "minItems", "maxItems"}
_OF_SCALARS = {"minLength", "maxLength", "pattern", "format", "multipleOf", *BOUNDS}
_COMBINING = ("$ref", "allOf", "anyOf", "oneOf")
_LISTING = {"const", "enum"}
# A schema that joins one of these with another schema's keywords is left to llguidance.
_UNJOINED = {*_LISTING, "patternProperties", "prefixItems", "additionalItems"}
# llguidance refuses these in a strict schema, and ignores them in any other.
_UNENFORCED = {"not", "if", "then", "else", "uniqueItems", "contains", "minContains", "maxContains"}
_UNENFORCED |= {"propertyNames", "dependencies", "dependentRequired", "dependentSchemas"}
_UNENFORCED |= {"unevaluatedItems", "unevaluatedProperties", "$dynamicRef", "$recursiveRef"}
_ENFORCED = {"type", *_OF_OBJECTS, *_OF_ARRAYS, *_OF_SCALARS, *_COMBINING, *_LISTING}
# A character beyond U+FFFF is escaped as two surrogates, and neither may stand alone.
_CODE = r"[0-9a-ce-f][0-9a-f]{3}|d[0-7][0-9a-f]{2}|d[89ab][0-9a-f]{2}\\(?-i:u)d[c-f][0-9a-f]{2}"
_TERMINALS = (
    f"GAP: /{WHITESPACE}/",
    rf'CHARACTER: /[^"\\\x00-\x1f\x7f]|\\["\\\/bfnrt]|\\u(?i:{_CODE})/',
    r'STRING: "\"" CHARACTER* "\""',
    'comma: GAP? "," GAP?',
    'colon: GAP? ":" GAP?',
)


class Rule(NamedTuple):
    body: str
    definitions: Sequence[str] = ()
    """The lines that it refers to. Two rules define one name only by the same line."""

    @property
    def alone(self) -> str:
        """A grammar of nothing else."""
        return "\n".join([f"start: {self.body}", *self.definitions])


class _String(msgspec.Struct, rename="camel"):
    min_length: int = 0
    max_length: int | None = None


class _TooIntricate(Exception):
    """The whole schema is left to llguidance."""


def any_order_rule(root: Node, strict: bool) -> Rule:
    try:
        return _Writer(root, strict).rule()
    except _TooIntricate:
        return Rule(ordered_rule(root, strict))


class _Writer:
    def __init__(self, root: Node, strict: bool) -> None:
        self._root, self._strict = root, strict
        self._draft = {"$schema": root["$schema"]} if "$schema" in root else {}
        text = json.dumps(root)
        self._digest = sha256(text.encode()).hexdigest()
        self._allowance = _READINGS * (len(text) + 100)
        self._room = _MOST_OPEN if any(map(_branches, schemas_in(root))) else inf
        self._steps = _PATTERN_STEPS
        self._names: set[str] = set()
        self._waiting: list[tuple[str, Any]] = []
        if '"$ref"' in text and any(id_of(node, root) for node in schemas_in(root) if node is not root):
            raise _TooIntricate  # Under another address, a reference means another schema.

    def rule(self) -> Rule:
        """It has no recursion, whose limit would depend on the caller's stack."""
        body, lines = self._name(self._root), list(_TERMINALS)
        for name, node in self._waiting:
            own: list[str] = []
            with suppress(ValueError, TypeError, LookupError, AttributeError):
                own = list(self._written_out(name, node))
            lines += own or [f"{name}: {self._left(node)}"]
        return Rule(body, lines)

    def _text(self, value: Any) -> str:
        self._allowance -= len(text := json.dumps(value))
        if self._allowance < 0:
            raise _TooIntricate
        return text

    def _essence(self, node: Any) -> Any:
        """Without the keywords that say nothing of a value."""
        if not isinstance(node, dict):
            return {} if node is True else node
        self._allowance -= len(node)
        return {
            keyword: inner
            for keyword, inner in node.items()
            if keyword in _ENFORCED or (self._strict and keyword in _UNENFORCED)
        }

    def _name(self, node: Any) -> str:
        """Equal schemas share a rule, even between tools."""
        text = self._text([node := self._essence(node), self._draft])
        meaning = f"{text} {self._strict} {self._digest if '$ref' in text else ''}"
        if (name := f"json{sha256(meaning.encode()).hexdigest()[:20]}") not in self._names:
            self._names.add(name)
            self._waiting.append((name, node))
        return name

    def _left(self, node: Any) -> str:
        """llguidance's rule for one part of the schema, with the definitions that it may refer to."""
        if not isinstance(node, dict):
            raise _TooIntricate
        if any("$ref" in each for each in schemas_in(node)):
            node = node | {key: self._root[key] for key in ("$defs", "definitions") if key in self._root}
            self._text(node)
            references = (str(each["$ref"]) for each in schemas_in(node) if "$ref" in each)
            if not all(each.startswith(("#/$defs/", "#/definitions/")) for each in references):
                raise _TooIntricate
        return ordered_rule(self._draft | node, self._strict)

    def _written_out(self, name: str, node: Node) -> Iterator[str]:
        """Raises ValueError or the like if the schema is malformed, or must be left to llguidance."""
        if ("const" in node) != ("enum" in node):
            yield from self._listed(name, node)
            return
        if node.keys() & (_LISTING | _UNENFORCED):
            raise ValueError
        if keyword := next((each for each in _COMBINING if each in node), None):
            yield f"{name}: {' | '.join(map(self._name, self._options(node, keyword)))}"
            return
        kinds = node.get("type", ["object", "array", *_SCALARS])
        if kinds == "object":
            yield from self._object(name, node)
        elif kinds == "array":
            yield f"{name}: {array_rule(self._array_shape(node), self._name)}"
        elif kinds == "string" and not node.keys() & {"pattern", "format"}:
            yield from _string(name, msgspec.convert(node, _String))
        elif kinds == "number" and "multipleOf" not in node and (terminal := _exponent_terminal(node)):
            yield from (f"{name.upper()}: {terminal}", f"{name}: {name.upper()} | {self._left(node)}")
        elif isinstance(kinds, list) and kinds:
            yield f"{name}: {' | '.join(self._name(_of_kind(node, kind)) for kind in kinds)}"
        else:
            raise ValueError

    def _listed(self, name: str, node: Node) -> Iterator[str]:
        rest = {keyword: inner for keyword, inner in node.items() if keyword not in ("const", "enum")}
        options, numbers = [self._left(node)], []
        for value in (each for each in respelt(node) if fit(each, rest, self._spend) is Fit.YES):
            if isinstance(value, dict | list):
                options.append(self._name(schema_of(value)))
            else:
                numbers.append(number_pattern(value))
        if numbers:
            yield f"{name.upper()}: /{'|'.join(numbers)}/"
            options.append(name.upper())
        yield f"{name}: {' | '.join(options)}"

    def _array_shape(self, node: Node) -> ArrayShape:
        """Before draft 2020, a tuple is a list in `items`, and `prefixItems` means nothing."""
        if "prefixItems" in node and "2020-12" not in self._draft.get("$schema", "2020-12"):
            raise ValueError
        if isinstance(node.get("items"), list) and "prefixItems" not in node:
            node = node | {"prefixItems": node["items"], "items": node.get("additionalItems", True)}
        return msgspec.convert(node, ArrayShape)

    def _options(self, node: Node, keyword: str) -> Iterator[Node]:
        """Schemas without this keyword, of which a value fits one if it fits `node`."""
        rest, value = {key: inner for key, inner in node.items() if key != keyword}, node[keyword]
        if keyword == "$ref":
            base, *path = unquote(value).split("/")
            if base != "#":
                raise _TooIntricate
            value = [follow(self._root, path)]
        if not (isinstance(value, list) and value):
            raise ValueError
        if keyword == "allOf":
            for each in value:
                self._text(rest := _both(rest, self._essence(each)))
            yield rest
        else:
            yield from (_both(rest, self._essence(each)) for each in value)

    def _object(self, name: str, node: Node) -> Iterator[str]:
        shape = msgspec.convert(node, ObjectShape)
        others, required = shape.additional_properties, dict.fromkeys(shape.required)
        listed = dict.fromkeys(required, others) | shape.properties
        keys = {key: json.dumps(json.dumps(key, ensure_ascii=False), ensure_ascii=False) for key in listed}
        possible = {key: each for key, each in listed.items() if key in required or not _is_empty(each)}
        if len(possible) > MAX_KEYS:
            raise ValueError
        self._room -= len(possible) + _OPEN_BESIDE_KEYS
        if self._room < 0:
            raise _TooIntricate
        members = [f"{keys[key]} colon {self._name(each)}" for key, each in possible.items()]
        complete, room = once_written(len(required)), f"%if bit_count_lt(_, {len(members)})"
        unlisted, pairs = "", []
        if shape.pattern_properties:
            yield f"{name}: {name}free | {self._left(node)}"
            yield from counted_rules(f"{name}free", shape, members, list(self._by_pattern(shape)))
            return
        if others is not False:
            taken = f" & ~({' | '.join(map(_spellings, keys.values()))})" if keys else ""
            yield f"{name.upper()}: STRING{taken}"
            # A repetition costs the same for any number of keys. The recursion below would end at 1,000.
            pair = f"{name.upper()} colon {self._name(others)}"
            unlisted, pairs = f"{pair} (comma {pair})*", [pair]
        if shape.min_properties or shape.max_properties is not None:
            yield from counted_rules(name, shape, members, pairs)
            return
        if not members:
            yield f'{name}: "{{" GAP? {unlisted and f"({unlisted} GAP?)?"} "}}"'
            return
        yield f'{name}: "{{" GAP? ' + (f"{name}next::0x0" if required else f'({name}next::0x0 | "}}")')
        yield f"{name}listed::_: {' | '.join(each_once(f'{name}more', members))}"
        yield f'{name}more::_: comma {name}next::_ {"" if unlisted else room} | GAP? "}}" {complete}'
        if unlisted:
            # They wait, or a model that has another word for a required key could make up keys without end.
            yield f"{name}next::_: {name}listed::_ | {unlisted} {name}rest::_ {complete}"
            yield f'{name}rest::_: comma {name}listed::_ {room} | GAP? "}}"'
        else:
            yield f"{name}next::_: {name}listed::_"

    def _by_pattern(self, shape: ObjectShape) -> Iterator[str]:
        """A pair for each key pattern. Only llguidance can tell the keys that match none."""
        listed = [*shape.required, *shape.properties]
        for pattern, value in shape.pattern_properties.items():
            key = {"type": "string", "pattern": pattern}
            # A listed key could otherwise pass for one of the pattern's, with a value that is not its own.
            if fit(listed, {"items": {"not": key}}, self._spend) is not Fit.YES:
                raise ValueError
            key = read_schema(json.dumps(key), "tools", self._strict)
            yield f"{self._name(key)} colon {self._name(value)}"

    def _spend(self, steps: int) -> None:
        self._steps -= steps
        if self._steps < 0:
            raise ValueError


def _branches(node: Node) -> bool:
    """Whether it is a union of which several options may lead to objects."""
    unions = [node[keyword] for keyword in ("anyOf", "oneOf") if isinstance(node.get(keyword), list)]
    kinds = [each.get("type") for union in unions for each in union if isinstance(each, dict)]
    return sum(kind not in (*_SCALARS, "integer") for kind in kinds) > 1


def _is_empty(node: Any) -> bool:
    """Whether it says, in one of the usual ways, that nothing fits."""
    return node is False or (isinstance(node, dict) and (node.get("enum") == [] or node.get("not") == {}))


def _string(name: str, shape: _String) -> Iterator[str]:
    """llguidance's own strings lack the escape of a slash."""
    least, most = shape.min_length, "" if shape.max_length is None else shape.max_length
    yield rf'{name.upper()}: "\"" CHARACTER{{{least},{most}}} "\""'
    yield f"{name}: {name.upper()}"


def _spellings(literal: str) -> str:
    """A key's literal, with or without the escape of each slash."""
    return literal.replace("/", r'" "\\"? "/')


def _exponent_terminal(node: Node) -> str:
    limits = {keyword: node[keyword] for keyword in BOUNDS if keyword in node}
    are_numbers = all(type(limit) in (int, float) for limit in limits.values())
    return with_exponents(limits) if limits and are_numbers else ""


def _of_kind(node: Node, kind: str) -> Node:
    """What the schema says of the values of one type."""
    keywords = {"object": _OF_OBJECTS, "array": _OF_ARRAYS}.get(kind, _OF_SCALARS)
    return {key: inner for key, inner in node.items() if key in keywords} | {"type": kind}


def _common(first: list[Any], second: list[Any]) -> list[Any]:
    """The types that are in both lists, where an integer is a number too."""
    either = dict.fromkeys(first + second)
    first, second = (each + ["integer"] * ("number" in each) for each in (first, second))
    return [kind for kind in either if kind in first and kind in second]


def _both(first: Node, second: Node) -> Node:
    """One schema for the values that fit two. Raises ValueError if their keywords bear on each other."""
    both = first | second
    for one, other in (first, second), (second, first):
        if one.keys() & _UNJOINED and other.keys() - {"type"}:
            raise ValueError
        if "additionalProperties" in one and "properties" in other:
            raise ValueError
    for keyword in first.keys() & second.keys():
        one, other = first[keyword], second[keyword]
        if keyword == "required":
            both[keyword] = list(dict.fromkeys(one + other))
        elif keyword == "properties":
            both[keyword] = (
                one | other | {key: {"allOf": [one[key], other[key]]} for key in one if key in other}
            )
        elif keyword == "type" and (kinds := _common(kinds_of(first), kinds_of(second))):
            both[keyword] = kinds if len(kinds) > 1 else kinds[0]
        elif json.dumps(one) != json.dumps(other):
            raise ValueError
    return both
