"""Reads a JSON request field by field, so that every refusal names its field and none is overlooked."""

import json
from collections.abc import Collection, Iterator, Mapping
from itertools import pairwise
from typing import Any, TypeVar

from hearthnet.models.numbers import LongNumber, dump, read_number
from hearthnet.models.request import RequestError

T = TypeVar("T")

# The deepest schema or arguments, which hosts and jurors walk recursively. Real ones nest about ten deep.
MAX_NESTING = 64

# An error quotes at most this many characters of a name that the client chose.
MAX_QUOTED = 64

# The longest name, since a tool's is repeated for each of its results, and a namespace for each of its tools.
MAX_NAME = 256

Unused = Mapping[str, tuple[Any, ...] | None]
"""Fields that are not acted on, each with the values at which it asks for nothing. None is every value."""

_EMPTY: tuple[Any, ...] = (None, "", [], {})


def harmless(names: str) -> Unused:
    """Fields that can't change an answer."""
    return dict.fromkeys(names.split())


def load(text: bytes | str) -> Any:
    """Parse JSON. NaN and lone surrogates pass here, to be dealt with where their field is known."""
    try:
        return json.loads(text, parse_float=read_number)
    except RecursionError:
        raise RequestError("The request body is nested too deeply.", None, "invalid_json") from None
    except ValueError as error:
        raise RequestError(f"The request body is not valid JSON: {error}.", None, "invalid_json") from None


def checked_text(value: Any, param: str) -> str:
    if not isinstance(value, str):
        raise wrong_type(param, "a string")
    if value.isascii():
        return value
    # Agents cut long output between the halves of a surrogate pair. Half of one becomes U+FFFD.
    return value.encode("utf-16", "surrogatepass").decode("utf-16", "replace")


def compact(value: Any, param: str, exact: bool = False) -> str:
    """JSON without optional spaces or escapes. Keys keep their order, because a model follows it.

    Unless it is `exact`, numbers are rounded to floats.
    """
    level, long = [value], False
    for _ in range(MAX_NESTING + 1):
        long = long or (exact and LongNumber in map(type, level))
        level = [
            child
            for parent in level
            if isinstance(parent, dict | list)
            for child in (parent.values() if isinstance(parent, dict) else parent)
        ]
        if not level:
            break
    else:
        raise RequestError(f"'{param}' is nested more than {MAX_NESTING} deep.", param)
    try:
        text = json.dumps(value, separators=(",", ":"), ensure_ascii=False, allow_nan=False)
    except ValueError:
        raise RequestError(f"'{param}' holds NaN or an infinity, which JSON does not allow.", param) from None
    return checked_text(dump(value, separators=(",", ":"), ensure_ascii=False) if long else text, param)


def agreed(spellings: Mapping[str, T | None]) -> T | None:
    """The value of a parameter that has several names. None stands for a name that was not sent."""
    given = [(name, value) for name, value in spellings.items() if value is not None]
    for (earlier, wanted), (name, value) in pairwise(given):
        if value != wanted:
            raise RequestError(
                f"'{name}' differs from '{earlier}', which sets the same. Send only one.", name
            )
    return given[0][1] if given else None


def wrong_type(param: str, expected: str) -> RequestError:
    return RequestError(f"'{param}' must be {expected}.", param, "invalid_type")


class Fields:
    """One JSON object. Reading a field uses it up, and null counts as absent."""

    def __init__(self, value: Any, path: str = "") -> None:
        if not isinstance(value, dict):
            if path:
                raise wrong_type(path, "an object")
            raise RequestError("The request body must be a JSON object.", None, "invalid_type")
        self._unread: dict[str, Any] = dict(value)
        self.path = path

    def param(self, name: str) -> str:
        return f"{self.path}.{name}" if self.path else name

    def error(self, name: str, complaint: str, code: str = "invalid_value") -> RequestError:
        return RequestError(f"'{self.param(name)}' {complaint}", self.param(name), code)

    def peek(self, name: str) -> Any:
        return self._unread.get(name)

    def take(self, name: str) -> Any:
        return self._unread.pop(name, None)

    def require(self, name: str) -> Any:
        value = self.take(name)
        if value is None:
            raise self.error(name, "is required.", "missing_required_parameter")
        return value

    def text(self, name: str, default: str | None = None) -> str:
        if default is not None and self.peek(name) is None:
            return default
        return checked_text(self.require(name), self.param(name))

    def name(self, name: str, default: str | None = None) -> str:
        value = self.text(name, default)
        if len(value) > MAX_NAME:
            raise self.error(name, f"has over {MAX_NAME} characters.", "string_above_max_length")
        return value

    def choice(self, name: str, allowed: Collection[str], default: str | None = None) -> str:
        value = self.text(name, default)
        if value not in allowed:
            options = ", ".join(map(repr, allowed))
            complaint = f"is {value[:MAX_QUOTED]!r}, but Hearthnet supports only {options}."
            raise self.error(name, complaint, "unsupported_value")
        return value

    def flag(self, name: str, default: bool = False) -> bool:
        value = self.take(name)
        if value is None:
            return default
        if not isinstance(value, bool):
            raise wrong_type(self.param(name), "true or false")
        return value

    def number(self, name: str, low: float, high: float) -> float | None:
        value = self.take(name)
        if value is None:
            return None
        if type(value) not in (int, float, LongNumber):
            raise wrong_type(self.param(name), "a number")
        if not low <= value <= high:
            raise self.error(name, f"must be from {low} to {high}.")
        return float(value) + 0.0  # Turns -0.0 into 0.0.

    def integer(self, name: str, low: int, high: int) -> int | None:
        value = self.take(name)
        if value is None:
            return None
        if type(value) is not int and not (isinstance(value, float) and value.is_integer()):
            raise wrong_type(self.param(name), "an integer")
        if not low <= value <= high:
            raise self.error(name, f"must be at least {low}." if value < low else f"must be at most {high}.")
        return int(value)

    def child(self, name: str) -> "Fields":
        """An object, which is empty if absent."""
        value = self.take(name)
        return Fields({} if value is None else value, self.param(name))

    def unwrap(self, name: str) -> "Fields":
        """The object under `name`, or else this one. Chat completions wrap what the other APIs write flat."""
        if self.peek(name) is None:
            return self
        inner = self.child(name)
        self.finish(harmless("cache_control"))
        return inner

    def children(self, name: str, most: int) -> Iterator["Fields"]:
        """An array of objects, which is empty if absent."""
        value, param = self.take(name), self.param(name)
        if value is not None and not isinstance(value, list):
            raise wrong_type(param, "an array")
        if value and len(value) > most:
            raise self.error(name, f"has more than {most} items.", "array_above_max_length")
        return (Fields(item, f"{param}[{index}]") for index, item in enumerate(value or ()))

    def schema(self, name: str, default: str) -> str:
        if (value := self.take(name)) is None:
            return default
        if not isinstance(value, dict):
            raise wrong_type(self.param(name), "a JSON Schema object")
        return compact(value, self.param(name))

    def fold(self, name: str) -> None:
        """Read this word in any case."""
        if isinstance(word := self.peek(name), str):
            self._unread[name] = word.lower()

    def lift(self, name: str) -> None:
        """Read the fields of this object as if they stood beside it."""
        for key, value in self.child(name)._unread.items():
            if self.peek(key) is None:
                self._unread[key] = value
            elif value is not None and compact(value, name) != compact(self.peek(key), name):
                raise self.error(name, "must not repeat a field with another value.")

    def refuse(self, unused: Unused, remedy: str = "Remove it.") -> None:
        """Refuse each of these fields, unless it asks for nothing."""
        for name, neutral in unused.items():
            value = self.take(name)
            if neutral is not None and value not in (*_EMPTY, *neutral):
                other = f", except as {json.dumps(neutral[0])}" if neutral else ""
                raise self.error(name, f"is not supported{other}. {remedy}", "unsupported_parameter")

    def finish(self, unused: Unused | None = None) -> None:
        """Refuse whatever has not been read, unless it asks for nothing."""
        self.refuse({name: unused[name] for name in self._unread if name in unused} if unused else {})
        for name, value in self._unread.items():
            if value not in _EMPTY:
                quoted = ascii(name[:MAX_QUOTED])[1:-1]
                raise self.error(
                    quoted, "is not a parameter that Hearthnet knows. Remove it.", "unknown_parameter"
                )
