"""A JSON value that fits a schema, which is how the stand-in answers schemas and calls tools.

Whether a schema can be met, and the steps that it takes, depend on the schema alone, never on the words
drawn. So a rehearsal with any words tells whether a request is affordable.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NoReturn

import msgspec

from hearthnet.models.fitting import Fit, fit
from hearthnet.models.request import Request, RequestError, Tool, ToolCall
from hearthnet.models.schemas import Unsupported, follow
from hearthnet.models.tool_calls import ToolCallParser, format_call

# These three shape answers. The first is the values and characters in one example.
MAX_WORK = 5000
MAX_DEPTH = 16
MAX_TOOLS_TRIED = 16

# What all of a request's examples may cost. A step is one look at a key, option or character. References
# let a small schema be looked at again and again, so its size is no bound.
MAX_STEPS = 150_000
STEPS_A_VALUE = 20

# Python prints no integer of over 4,300 digits.
_UNPRINTABLE = 10**4300

_UNSUPPORTED = (
    *("pattern", "patternProperties", "propertyNames", "minProperties", "maxProperties", "multipleOf"),
    *("not", "if", "contains", "dependencies", "dependentRequired", "dependentSchemas", "$dynamicRef"),
)
_FORMATS = {
    "date": "2024-05-17",
    "time": "14:05:00Z",
    "date-time": "2024-05-17T14:05:00Z",
    "duration": "PT1H",
    "email": "{}@example.org",
    "hostname": "{}.example.org",
    "uri": "https://example.org/{}",
    "ipv4": "192.0.2.1",
    "ipv6": "2001:db8::1",
    "uuid": "00000000-0000-4000-8000-000000000000",
}


class Budget:
    def __init__(self, request: Request) -> None:
        self._steps = MAX_STEPS
        self._param = "response_format" if request.schema else "tools"

    def take(self, steps: int) -> None:
        self._steps -= steps
        if self._steps < 0:
            self.refuse("The schemas are too intricate for the stand-in. Simplify them, or use a real model.")

    def refuse(self, message: str) -> NoReturn:
        """Unlike `Unsupported`, this leaves no other option or tool to be tried."""
        raise RequestError(message, self._param)


def rehearse(request: Request) -> None:
    """Raise RequestError unless `structured` succeeds, whichever tool it draws."""
    budget = Budget(request)
    schemas = [tool.parameters for tool in _candidates(request)]
    for schema in [*schemas, request.schema] if request.schema else schemas:
        with suppress(Unsupported):
            _example(schema, _any_word, budget)
    if request.must_call or request.schema:
        structured(request, _any_word)


def structured(request: Request, word: Callable[[], str]) -> str:
    """A tool call or JSON, or nothing if the answer is prose. Its choices come from calls to `word`."""
    budget = Budget(request)
    if tools := _candidates(request):
        first = int.from_bytes(word().encode()) % len(tools)
        for tool in tools[first:] + tools[:first]:
            try:
                return format_call(ToolCall(tool.name, _example(tool.parameters, word, budget)))
            except Unsupported as error:
                reason = f"The stand-in model can't fill in the parameters of {tool.name}: {error}."
        if request.must_call:
            raise RequestError(f"{reason} Simplify them, or use a real model.", "tools")
    try:
        return _example(request.schema, word, budget) if request.schema else ""
    except Unsupported as error:
        raise RequestError(
            f"The stand-in model can't follow this schema: {error}. Simplify it, or use a real model.",
            "response_format",
        ) from error


def check_fit(request: Request, answer: str) -> None:
    """Raise RequestError unless `answer`, a call or JSON, is known to fit what is strict.

    The writer looks at only some of the keywords at once.
    """
    schema, param = request.schema, "response_format"
    if answer.startswith("<"):
        call = ToolCallParser().feed(answer)[0]
        if not isinstance(call, ToolCall):
            return
        tool = next(tool for tool in request.tools if tool.name == call.name)
        schema, param, answer = tool.schema if tool.strict else "{}", "tools", call.arguments
    with suppress(ValueError, RecursionError):
        value, root = msgspec.json.decode(answer), msgspec.json.decode(schema)
        if fit(value, root, Budget(request).take, timed=False) is Fit.YES:
            return
    message = f"The stand-in model can't follow a schema in '{param}'. Simplify it, or use a real model."
    raise RequestError(message, param)


def _candidates(request: Request) -> tuple[Tool, ...]:
    """A tool's result is answered without a call."""
    return request.tools[:MAX_TOOLS_TRIED] if request.must_call or request.messages[-1].role != "tool" else ()


def _any_word() -> str:
    return "word"


def _example(schema: str, word: Callable[[], str], budget: Budget) -> str:
    try:
        root = msgspec.json.decode(schema or "{}")
        return msgspec.json.encode(_Writer(root, word, budget).value(root, 0, "object")).decode()
    except (ValueError, TypeError, LookupError, AttributeError, ArithmeticError, RecursionError) as error:
        raise Unsupported("it is not a well-formed JSON schema") from error


class _Writer:
    def __init__(self, root: Any, word: Callable[[], str], budget: Budget) -> None:
        self._root = root
        self._word = word
        self._look, self._refuse = budget.take, budget.refuse
        self._work = 0

    def value(self, schema: Any, depth: int, default_type: str = "string") -> Any:
        schema = {} if schema is True else schema
        self._spend(1)
        if depth > MAX_DEPTH:
            raise Unsupported("it is nested too deeply")
        self._look(len(schema))
        for keyword in _UNSUPPORTED:
            if keyword in schema:
                raise Unsupported(f'it uses "{keyword}"')
        if "const" in schema or "enum" in schema:
            options = [schema["const"]] if "const" in schema else schema["enum"]
            self._spend(len(msgspec.json.encode(options)) // 64)
            return options[self._number() % len(options)]
        for keyword in ("$ref", "allOf", "anyOf", "oneOf"):
            if keyword in schema:
                return self._combined(schema, keyword, depth)
        kind = schema.get("type", "object" if "properties" in schema else default_type)
        return self._typed(kind[0] if isinstance(kind, list) else kind, schema, depth)

    def _combined(self, schema: Any, keyword: str, depth: int) -> Any:
        options = [self._target(schema[keyword])] if keyword == "$ref" else schema[keyword]
        if keyword == "allOf" and len(options) > 1:
            raise Unsupported('it uses "allOf" with several schemas')
        self._look(len(options))
        rest = {key: value for key, value in schema.items() if key != keyword}
        failure = f'its "{keyword}" is empty'
        # Null first where the schema may recur, or a linked list would fill the whole depth.
        for option in sorted(options, key=lambda option: depth > 3 and option != {"type": "null"}):
            merged = rest | option
            self._look(len(merged))
            try:
                return self.value(merged, depth + 1)
            except Unsupported as error:
                if self._work > MAX_WORK:
                    raise
                failure = str(error)
        raise Unsupported(failure)

    def _target(self, reference: str) -> Any:
        self._look(len(reference))
        base, *path = reference.split("/")
        if base != "#":
            raise Unsupported("it refers to another document")
        return follow(self._root, path)

    def _typed(self, kind: str, schema: Any, depth: int) -> Any:
        match kind:
            case "object":
                properties, others = schema.get("properties", {}), schema.get("additionalProperties", True)
                names = schema.get("required", properties if depth == 0 else ())
                self._look(len(names))
                self._spend(sum(map(len, names)) // 64)
                return {name: self.value(properties.get(name, others), depth + 1) for name in names}
            case "array":
                return self._array(schema, depth)
            case "string":
                return self._string(schema)
            case "integer" | "number":
                return self._bounded(schema, kind == "integer")
            case "boolean":
                return self._number() % 2 == 0
            case "null":
                return None
        raise Unsupported("it names an unknown type")

    def _array(self, schema: Any, depth: int) -> list[Any]:
        items = [self.value(item, depth + 1) for item in schema.get("prefixItems", ())]
        count = min(max(schema.get("minItems", 0), int(depth < 3)), schema.get("maxItems", MAX_WORK))
        if count > 1 and schema.get("uniqueItems"):
            raise Unsupported('it uses "uniqueItems"')
        return items + [self.value(schema.get("items", True), depth + 1) for _ in range(count - len(items))]

    def _string(self, schema: Any) -> str:
        if schema.get("format") in _FORMATS:
            return _FORMATS[schema["format"]].format(self._word())
        shortest = schema.get("minLength", 0)
        self._spend(shortest)
        text = self._word() + self._word()
        while len(text) < shortest:
            text += " " + self._word()
        return text[: schema.get("maxLength")]

    def _bounded(self, schema: Any, whole: bool) -> float:
        lows = [schema[key] for key in ("minimum", "exclusiveMinimum") if key in schema]
        highs = [schema[key] for key in ("maximum", "exclusiveMaximum") if key in schema]
        low = max(lows, default=min([1, *(high - 100 for high in highs if high <= 1)]))
        high = min(highs, default=low + 100)
        first = math.ceil(low) + (math.ceil(low) == schema.get("exclusiveMinimum"))
        last = math.floor(high) - (math.floor(high) == schema.get("exclusiveMaximum"))
        self._look((abs(first) + abs(last)).bit_length() // 4)
        if first <= last:
            if max(abs(first), abs(last)) >= _UNPRINTABLE:
                self._refuse("A bound in a schema has too many digits. Give the number as a string.")
            return int(first + self._number() % (last - first + 1))
        if whole or low > high:
            raise Unsupported("no number lies within its bounds")
        return float(low + high) / 2

    def _number(self) -> int:
        return int.from_bytes(self._word().encode()) // 7

    def _spend(self, work: int) -> None:
        self._work += max(work, 0)
        if self._work > MAX_WORK:
            raise Unsupported("it asks for too large a value")
        self._look(max(work, 0) * STEPS_A_VALUE)
