"""Whether a JSON value fits a schema, found within a budget, since both may come from a stranger."""

import operator
import re
from collections.abc import Callable, Iterable, Iterator
from enum import IntEnum
from fractions import Fraction
from math import inf
from typing import Any, NamedTuple
from urllib.parse import unquote, urljoin

import re2

# A reference to itself would go on for ever.
_MAX_DEPTH = 150
# RE2's memory for one pattern, and the steps that compiling that much is worth.
_PATTERN_BYTES = 1 << 20
_PATTERN_STEPS = 20_000
# What it costs RE2 to read a class such as \p{L}, or to fold a range's cases. No program need show it.
_CLASS_STEPS = 200
_FOLDING_STEPS = 1000
# RE2 writes a counted repeat out, and takes none longer than this.
_MAX_COUNT = 1000
_TOO_MANY = r",(?!1000\})[0-9]{4,}\}"
# At worst, RE2 tries each of a pattern's instructions at each character. This many tries are a step.
_TRIES_A_STEP = 256
_FOREIGN = re.compile(r"\\(?:u([0-9a-fA-F]{4})|.)|\{([0-9]+)" + _TOO_MANY, re.DOTALL)
# An escape, a class, or a counted repeat with its bounds.
_COUNTED = re.compile(
    r"\\[xpP]\{\w*\}|\\.|\[\^?\]?(?:\[:\^?\w+:\]|\\.|[^\]\\])*+|\{([0-9]{1,9})(,[0-9]{0,9})?\}", re.DOTALL
)
# A class, or else literal text or another escape.
_CLASSES = re.compile(
    r"(\\[pP]\{\^?\w*\}|\\[pP]\w|\[\^?+\]?+(?:\[:\^?\w+:\]|\\.|[^\]\\])*+\]?)|\\Q.*?(?:\\E|\Z)|\\.", re.DOTALL
)
_FOLDS = re.compile(r"\(\?[a-zA-Z]*i")
_CASE_FLAG, _ANY_CASE = re.compile(r"\(\?[-a-zA-Z]*i"), "(?i)"
# RE2 has room for this many of a class such as \p{L}, several times over.
_FEW = 4
# JSON Schema holds these to be white space, and RE2 doesn't.
_ODD_SPACE = re.compile(r"[^\S \t\n\f\r]|\ufeff")

# The keywords that hold schemas by name, and those that hold values.
_BY_NAME = ("properties", "patternProperties", "$defs", "definitions")
_VALUES = ("const", "enum", "default", "examples")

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
    "duration": r"-?P",
    "email": r"(?s:.)*@",
    "hostname": r"[^:@/ ]+$",
    "uri": r"[A-Za-z][A-Za-z0-9+.-]*:",
    "ipv4": r"[\d.]{7,15}$",
    "ipv6": r"[\da-fA-F]*:",
    "uuid": r"[\da-fA-F-]{36}$",
}


class Fit(IntEnum):
    """From worst to best."""

    NO = 0
    DOUBTFUL = 1
    """Several options of a `oneOf` may fit, or a member breaks a schema that may be its own."""
    PERHAPS = 2
    """Some keyword could not be checked."""
    YES = 3


class Unsupported(Exception):
    """A schema can't be followed."""


class _Pattern(NamedTuple):
    compiled: Any
    exact: float
    """The length up to which it matches just the texts that were meant. Beyond that, it may match more."""


def follow(node: Any, path: Iterable[str]) -> Any:
    """What lies at the end of a JSON pointer's steps."""
    for name in path:
        key = name.replace("~1", "/").replace("~0", "~")
        node = node[int(key) if isinstance(node, list) else key]
    return node


def parts_of(schema: dict[str, Any] | list[Any]) -> list[Any]:
    """The schemas, and lists of them, just within this one. Constants are none, whatever keys they have."""
    if isinstance(schema, dict):
        schema = [
            list(inner.values()) if keyword in _BY_NAME and isinstance(inner, dict) else inner
            for keyword, inner in schema.items()
            if keyword not in _VALUES
        ]
    return [each for each in schema if isinstance(each, dict | list)]


def id_of(schema: dict[str, Any], root: dict[str, Any]) -> str:
    """The address or anchor that a schema gives itself, by the rules of its root's draft."""
    draft = str(root.get("$schema"))[:40]
    name = schema.get("id" if "draft-04" in draft else "$id")
    return name if isinstance(name, str) and not ("$ref" in schema and "draft-0" in draft) else ""


def is_nullable(schema: dict[str, Any]) -> bool:
    """OpenAPI's word for a schema that null fits too. OpenAI's JavaScript client writes it."""
    return schema.get("nullable") is True


def fit(value: Any, schema: Any, look: Callable[[int], None]) -> Fit | None:
    return Checker(schema, look).check(value)


class Checker:
    """It reads one schema once, for any number of values.

    `look` is told of all steps, and may end a check by raising `Unsupported`.
    """

    def __init__(self, root: Any, look: Callable[[int], None]) -> None:
        self._root = root
        self._look = look
        self._patterns: dict[str, _Pattern] = {}
        self._named: dict[tuple[str, str], Any] = {}
        """Each schema that has a name, by its document's URI and its anchor."""
        self._documents: dict[int, str] = {}
        """By the id of a schema with a reference, the URI of the document that it stands in."""
        self._known: dict[tuple[int, int, bool], Fit] = {}
        """By the ids of a value and a schema, and `_settling`. Nested unions would multiply the work."""
        self._settling = False
        """Whether the options of a `oneOf` are being told apart, which is worth settling each doubt."""
        self._has_nullables = False
        """Whether it has met OpenAPI's `nullable`, whose writers put it on each option of a `oneOf`."""

    def check(self, value: Any) -> Fit | None:
        """None if the check broke off."""
        try:
            return self._fit(value, self._root, 0)
        except (
            Unsupported,
            ValueError,
            TypeError,
            LookupError,
            AttributeError,
            ArithmeticError,
            RecursionError,
        ):
            return None
        finally:
            self._known.clear()
            self._settling = False
            re2.purge()  # Patterns are part of a prompt.

    def _fit(self, value: Any, schema: Any, depth: int) -> Fit:
        self._look(1)
        if isinstance(schema, bool):
            return _all([schema])
        if depth >= _MAX_DEPTH:
            raise Unsupported("it is nested too deeply")
        if (pair := (id(value), id(schema), self._settling)) not in self._known:
            self._known[pair] = _all(self._checks(value, schema, depth + 1))
        return self._known[pair]

    def _checks(self, value: Any, schema: Any, depth: int) -> Iterator[Fit | bool]:
        if value is None and is_nullable(schema):
            self._has_nullables = True
            return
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
            yield Fit.PERHAPS
        yield from self._combinations(value, schema, depth)
        if kind == "number" and "multipleOf" in schema:
            yield self._exact(value) % self._exact(schema["multipleOf"]) == 0
        if kind == "string":
            yield from self._text(value, schema)
        if kind == "object":
            yield from self._members(value, schema, depth)
        if kind == "array":
            yield from self._items(value, schema, depth)

    def _combinations(self, value: Any, schema: Any, depth: int) -> Iterator[Fit | bool]:
        def each(keyword: str) -> Iterator[Fit]:
            return (self._fit(value, option, depth) for option in schema.get(keyword, ()))

        if "$ref" in schema:
            yield self._fit(value, self._target(schema), depth)
        yield from each("allOf")
        if "anyOf" in schema:
            yield Fit.YES if Fit.YES in each("anyOf") else max(each("anyOf"), default=Fit.NO)
        if "oneOf" in schema:
            found = list(filter(None, each("oneOf")))
            if len(found) > 1 >= found.count(Fit.YES) and not self._settling:
                self._settling = True
                found = list(filter(None, each("oneOf")))
                self._settling = False
            if len(found) > 1 and not (value is None and self._has_nullables):
                yield Fit.NO if found.count(Fit.YES) > 1 else Fit.DOUBTFUL
            yield max(found, default=Fit.NO)
        if "not" in schema:
            inner = self._fit(value, schema["not"], depth)
            yield {Fit.NO: Fit.YES, Fit.YES: Fit.NO}.get(inner, inner)

    def _target(self, schema: Any) -> Any:
        if not self._named:
            self._index()
        self._look(len(schema["$ref"]))
        document, fragment = self._locate(self._documents[id(schema)], schema["$ref"])
        anchor, *path = fragment.split("/")
        return follow(self._named[document, anchor], path)

    def _index(self) -> None:
        named, nodes = {("", ""): self._root}, [(self._root, "")]
        for node, document in nodes:
            self._look(1 + len(node) // 4)
            if isinstance(node, dict):
                if name := id_of(node, self._root):
                    document, anchor = self._locate(document, name)  # Before draft 2019 it may be an anchor.
                    named[document, anchor] = node
                if isinstance(node.get("$anchor"), str):
                    named[document, node["$anchor"]] = node
                if "$ref" in node:
                    self._documents[id(node)] = document
            nodes += [(each, document) for each in parts_of(node)]
        self._named = named

    def _locate(self, document: str, reference: str) -> tuple[str, str]:
        self._look((len(document) + len(reference)) // 4)
        other, _, fragment = reference.partition("#")
        return urljoin(document, other), unquote(fragment)

    def _members(self, value: dict[str, Any], schema: Any, depth: int) -> Iterator[Fit | bool]:
        self._look(len(required := schema.get("required", ())))
        yield all(name in value for name in required)
        named, patterns = schema.get("properties", {}), schema.get("patternProperties", {})
        if "unevaluatedProperties" in schema:
            yield all(name in named for name in value) or Fit.PERHAPS
        for name, member in value.items():
            owned = name in named
            if owned:
                yield self._fit(member, named[name], depth)
            for pattern, each in patterns.items():
                if not (match := self._matches(pattern, name)):
                    continue
                found = self._fit(member, each, depth)
                if match is Fit.PERHAPS and (found is Fit.NO or self._settling):
                    match = self._settle(pattern, name)
                if match:
                    owned = True
                    yield found if match is Fit.YES else min(match, max(found, Fit.DOUBTFUL))
            if not owned:
                yield self._fit(member, schema.get("additionalProperties", True), depth)

    def _items(self, value: list[Any], schema: Any, depth: int) -> Iterator[Fit | bool]:
        if schema.get("uniqueItems"):
            yield len(set(map(self._key, value))) == len(value)
        first, others = schema.get("prefixItems", ()), schema.get("items", True)
        if isinstance(others, list):  # As before draft 2020.
            first, others = others, schema.get("additionalItems", True)
        for place, item in enumerate(value):
            yield self._fit(item, first[place] if place < len(first) else others, depth)

    def _text(self, value: str, schema: Any) -> Iterator[Fit | bool]:
        if shape := _SHAPES.get(schema.get("format")):
            self._look(len(value) // 64)
            yield bool(re.match(shape, value))
        if "pattern" in schema:
            match = self._matches(pattern := schema["pattern"], value)
            yield self._settle(pattern, value) if match is Fit.PERHAPS and self._settling else match

    def _matches(self, pattern: str, text: str) -> Fit:
        """Python's own engine can take any time."""
        self._look(1 + (len(pattern) + len(text)) // 16)
        compiled, exact = self._pattern(pattern)
        if not compiled or _has_odd_space(pattern, text):
            return Fit.PERHAPS
        self._look(compiled.programsize * len(text) // _TRIES_A_STEP)
        if not compiled.search(text):
            return Fit.NO
        return Fit.PERHAPS if len(text) > exact else Fit.YES

    def _settle(self, pattern: str, text: str) -> Fit:
        """A match that was left in doubt. It compiles for each text, so it is a last resort."""
        if not self._patterns[pattern][0] or _has_odd_space(pattern, text):
            return Fit.PERHAPS
        # A class is narrowed by itself, so case must be ignored in all of the pattern or in none.
        if _CASE_FLAG.search(pattern.removeprefix(_ANY_CASE)):
            return Fit.PERHAPS
        if len(text) > _MAX_COUNT and re.search(_TOO_MANY, pattern):
            return Fit.PERHAPS
        if not (compiled := self._compiled(self._narrowed(pattern, text))):
            return Fit.PERHAPS
        self._look(compiled.programsize * len(text) // _TRIES_A_STEP)
        return Fit.YES if compiled.search(text) else Fit.NO

    def _narrowed(self, pattern: str, text: str) -> str:
        """The pattern with only this text's characters in its classes, which is far smaller to write out."""
        letters = "".join(sorted(set(text)))
        flag = _ANY_CASE if pattern.startswith(_ANY_CASE) else ""

        def narrowed(found: re.Match[str]) -> str:
            if not (found[1] and (members := self._pattern(flag + found[1]).compiled)):
                return found[0]
            self._look(len(letters))
            listed = "".join(f"\\x{{{ord(each):x}}}" for each in members.findall(letters))
            return f"[{listed}]" if listed else r"[^\x00-\x{10ffff}]"

        return _CLASSES.sub(narrowed, pattern)

    def _pattern(self, pattern: str) -> _Pattern:
        if pattern not in self._patterns:
            self._patterns[pattern] = self._read(pattern)
        return self._patterns[pattern]

    def _read(self, pattern: str) -> _Pattern:
        """One that is too large for RE2 with its repeats written out has them left open."""
        if compiled := self._compiled(pattern):
            return _Pattern(compiled, _MAX_COUNT if re.search(_TOO_MANY, pattern) else inf)
        wider, exact = _with_open_counts(pattern)
        return _Pattern(self._compiled(wider) if wider != pattern else None, exact)

    def _compiled(self, pattern: str) -> Any:
        self._look(_steps_to_read(pattern))
        compiled = _compile(pattern)
        self._look(compiled.programsize // 4 if compiled else _PATTERN_STEPS)
        return compiled

    def _exact(self, number: float) -> Fraction:
        """As it was written, which a float only comes near."""
        self._look(10 + int(number).bit_length() // 16)
        return Fraction(number if isinstance(number, int) else repr(number))

    def _key(self, value: Any) -> object:
        """Equal for values that JSON Schema holds equal: 1 and 1.0, but not 1 and true."""
        self._look(1)
        if isinstance(value, dict):
            return frozenset((name, self._key(member)) for name, member in value.items())
        if isinstance(value, list):
            return tuple(map(self._key, value))
        return (bool, value) if isinstance(value, bool) else value


def _has_odd_space(pattern: str, text: str) -> bool:
    return "\\s" in pattern.lower() and bool(_ODD_SPACE.search(text))


def _steps_to_read(pattern: str) -> int:
    classes = pattern.lower().count("\\p")
    folded = classes + pattern.count("-") if _FOLDS.search(pattern) else 0
    repeats = sum(min(int(count), _MAX_COUNT) for count in re.findall(r"[{,]([0-9]{1,9})", pattern))
    return len(pattern) + _CLASS_STEPS * classes + _FOLDING_STEPS * folded + repeats


def _compile(pattern: str) -> Any:
    """None if RE2 can't."""
    options = re2.Options()
    options.max_mem, options.never_capture, options.log_errors = _PATTERN_BYTES, True, False
    try:
        return re2.compile(_FOREIGN.sub(_spelt_for_re2, pattern), options)
    except re2.error:
        return None


def _with_open_counts(pattern: str) -> tuple[str, float]:
    """A pattern that matches all that this one does, and the length up to which it matches nothing else."""
    exact = inf

    def opened(found: re.Match[str]) -> str:
        nonlocal exact
        if not found[1]:
            return found[0]
        least, most = int(found[1]), float((found[2] or found[1]).lstrip(",") or inf)
        if most <= _FEW:
            return found[0]
        exact = min(exact, most if least <= _FEW else -1)
        return f"{{{min(least, _FEW)},}}"

    return _COUNTED.sub(opened, pattern), exact


def _spelt_for_re2(found: re.Match[str]) -> str:
    """A count that is too large is left open, which is the same for any shorter text."""
    code, least = found.groups()
    return f"\\x{{{code}}}" if code else f"{{{least},}}" if least else found[0]


def _all(checks: Iterable[Fit | bool]) -> Fit:
    worst = Fit.YES
    for check in checks:
        if not check:
            return Fit.NO
        worst = min(worst, check) if isinstance(check, Fit) else worst
    return worst
