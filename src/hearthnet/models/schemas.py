"""How a JSON schema is laid out: its parts, its references, and its words for JSON's types."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any
from urllib.parse import unquote, urljoin

Node = dict[str, Any]

# JSON Schema's name for each type that JSON is read into. It also has "integer", for some of the numbers.
KINDS = {
    dict: "object",
    list: "array",
    str: "string",
    bool: "boolean",
    type(None): "null",
    float: "number",
}
# What following a schema that is not well formed raises.
MALFORMED = (ValueError, TypeError, LookupError, AttributeError, ArithmeticError)

_NAMES = frozenset([*KINDS.values(), "integer"])
# The keywords that hold schemas by name, all that hold schemas, and those that hold values.
_BY_NAME = ("properties", "patternProperties", "$defs", "definitions")
_HOLDERS = {*_BY_NAME, "additionalProperties", "propertyNames", "items", "prefixItems", "additionalItems"}
_HOLDERS |= {"allOf", "anyOf", "oneOf", "not"}
_VALUES = ("const", "enum", "default", "examples")


class Unsupported(Exception):
    """A schema can't be followed."""


class Budget:
    """The steps that some work may take. References let a small schema be looked at again and again."""

    def __init__(self, steps: int) -> None:
        self._steps = steps

    def spend(self, steps: int) -> None:
        self._steps -= steps
        if self._steps < 0:
            raise Unsupported("it takes too long")


def kind_of(value: Any) -> str:
    return KINDS.get(type(value), "number")


def kinds_named(schema: Node) -> frozenset[str]:
    """The types that it allows. Raises ValueError or TypeError if it names one that JSON Schema lacks."""
    named = schema.get("type", _NAMES)
    if not (kinds := frozenset([named] if isinstance(named, str) else named)) <= _NAMES:
        raise ValueError
    return kinds


def is_nullable(schema: Node) -> bool:
    """OpenAPI's word for a schema that null fits too. OpenAI's JavaScript client writes it."""
    return schema.get("nullable") is True


def required_of(schema: Node) -> list[str]:
    """Raises TypeError unless it is a list, since a string would be read as one key for each letter."""
    if not isinstance(required := schema.get("required", []), list):
        raise TypeError
    return required


def items_of(schema: Node) -> tuple[list[Any], Any]:
    """The schemas of an array's first items, and that of all others."""
    others = schema.get("items", True)
    if isinstance(others, list):  # As before draft 2020.
        return others, schema.get("additionalItems", True)
    return schema.get("prefixItems", []), others


def follow(node: Any, path: Iterable[str]) -> Any:
    """What lies at the end of a JSON pointer's steps."""
    for name in path:
        key = name.replace("~1", "/").replace("~0", "~")
        node = node[int(key) if isinstance(node, list) else key]
    return node


def schemas_in(root: Node) -> Iterator[Node]:
    """The schema and all that keywords hold within it."""
    nodes: list[Any] = [root]
    for node in nodes:
        if isinstance(node, dict):
            yield node
            nodes += _parts_of({keyword: node[keyword] for keyword in node if keyword in _HOLDERS})
        else:
            nodes += _parts_of(node)


def _parts_of(schema: Node | list[Any]) -> list[Any]:
    """The schemas, and lists of them, just within this one. Constants are none, whatever keys they have."""
    if isinstance(schema, dict):
        schema = [
            list(inner.values()) if keyword in _BY_NAME and isinstance(inner, dict) else inner
            for keyword, inner in schema.items()
            if keyword not in _VALUES
        ]
    return [each for each in schema if isinstance(each, dict | list)]


class References:
    """Finds what each `$ref` within one schema refers to. `look` is told of all steps."""

    def __init__(self, root: Node, look: Callable[[int], None]) -> None:
        self._root = root
        self._look = look
        self._named: dict[tuple[str, str], Any] = {}
        """Each schema that has a name, by its document's URI and its anchor."""
        self._documents: dict[int, str] = {}
        """By the id of a schema with a reference, the URI of the document that it stands in."""

    def target(self, schema: Node) -> Any:
        """Raises one of `MALFORMED` if there is none."""
        if not self._named:
            self._index()
        self._look(len(schema["$ref"]) // 16)
        document, fragment = self._locate(self._documents[id(schema)], schema["$ref"])
        anchor, *path = fragment.split("/")
        return follow(self._named[document, anchor], path)

    def _index(self) -> None:
        named, nodes = {("", ""): self._root}, [(self._root, "")]
        for node, document in nodes:
            self._look(1 + len(node) // 4)
            if isinstance(node, dict):
                if name := self._id_of(node):
                    document, anchor = self._locate(document, name)  # Before draft 2019 it may be an anchor.
                    named[document, anchor] = node
                if isinstance(node.get("$anchor"), str):
                    named[document, node["$anchor"]] = node
                if "$ref" in node:
                    self._documents[id(node)] = document
            nodes += [(each, document) for each in _parts_of(node)]
        self._named = named

    def _id_of(self, schema: Node) -> str:
        """The address or anchor that a schema gives itself, by the rules of its root's draft."""
        draft = str(self._root.get("$schema"))[:40]
        name = schema.get("id" if "draft-04" in draft else "$id")
        return name if isinstance(name, str) and not ("$ref" in schema and "draft-0" in draft) else ""

    def _locate(self, document: str, reference: str) -> tuple[str, str]:
        self._look((len(document) + len(reference)) // 4)
        other, _, fragment = reference.partition("#")
        return urljoin(document, other), unquote(fragment)
