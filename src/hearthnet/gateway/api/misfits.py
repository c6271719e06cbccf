"""Whether a whole answer is what its request demands: the required call or JSON, and true to every schema.

A host's mask holds an answer only to a schema's shape, and a cheat has none. So this check decides, and fails
closed: what it can't finish is a misfit.
"""

import json
from collections.abc import Iterable
from functools import cache

from hearthnet.gateway.outcome import Failure
from hearthnet.models.engine import Finish
from hearthnet.models.fitting import Checker, Fit, read_value, unreadable_pattern
from hearthnet.models.quotes import DOUBT, unveiled
from hearthnet.models.request import Request, RequestError
from hearthnet.models.schemas import Budget
from hearthnet.models.text import Thoughts
from hearthnet.models.tool_calls import OPEN, ToolCallParser

# The steps that checking one answer against its schemas may take, which is a few tenths of a second.
CHECK_STEPS = 200_000


def refuse_unreadable(schemas: Iterable[tuple[str, str]], param: str) -> None:
    """Raise RequestError if no answer could be checked against a pattern. Each schema follows its name."""
    budget = Budget(CHECK_STEPS // 4)
    for name, schema in schemas:
        if '"pattern' in schema and (pattern := unreadable_pattern(json.loads(schema), budget.spend)):
            raise RequestError(
                f"{name} has a pattern that can't be read, so no answer could be checked against it: "
                f"{pattern[:100]!r}. Write it as a regular expression of JavaScript's, or remove it.",
                param,
            )


def misfit(request: Request, text: str, finish: Finish) -> Failure | None:
    """An answer that its limit has cut says so itself, and only its whole calls must fit."""
    thoughts, cut = Thoughts(request.may_think), finish is Finish.LENGTH
    said = thoughts.feed(text)[1] + thoughts.flush()[1]
    if thoughts.open:
        return None if cut else _failure("ended inside its thought")
    if DOUBT in said and not request.schema:
        remedy = "Ask again, or take the tags of calls and thoughts out of the messages."
        return _failure("has the tag of a call or a thought, and may only be quoting it", remedy=remedy)
    if thoughts.begun and request.thinking_budget is not None and not (cut or said.strip()):
        return _failure("ended with its thought", remedy="Ask again, or allow a longer thought.")
    if request.must_not_call and OPEN in said:
        return _failure("calls a tool, though none may be called", "tool_choice")
    parser = ToolCallParser(bool(request.schema))
    parser.feed(said if request.tools else "")
    if parser.garbled or (parser.in_call and not cut):
        return _failure("has a tool call that can't be read to its end", "tools")
    schemas, tools = _Schemas(), {tool.name: tool for tool in request.tools}
    calls = parser.calls
    for call, body in calls[: 1 if request.one_call else None]:
        if not (tool := tools.get(call.name)):
            return _failure("calls a tool that wasn't offered", "tools")
        if failure := schemas.check(body, tool.schema, "tools", tool.strict):
            return failure
    if calls or cut:
        return None
    if request.must_call:
        return _failure("does not follow 'tool_choice'", "tool_choice")
    return schemas.check(unveiled(said), request.schema, "response_format", True) if request.schema else None


class _Schemas:
    """It reads each schema once, since an answer may call one tool any number of times."""

    def __init__(self) -> None:
        budget = Budget(CHECK_STEPS)
        self._checker = cache(lambda schema, strict: Checker(json.loads(schema), budget.spend, not strict))

    def check(self, text: str, schema: str, param: str, strict: bool) -> Failure | None:
        """`text` is required JSON, or a call's body. Only a loose schema may have parts that go unchecked."""
        try:
            value = read_value(text)
        except ValueError:
            return _failure(f"does not follow '{param}'", param)
        found = self._checker(schema, strict).check(value.get("arguments", {}) if param == "tools" else value)
        if found is Fit.NO:
            return _failure(f"does not follow '{param}'", param)
        if found is None or (strict and found is Fit.PERHAPS):
            return _failure(f"could not be checked against '{param}'", param, "Simplify the schema.")
        return None


def _failure(fault: str, param: str | None = None, remedy: str = "Ask again.") -> Failure:
    return Failure(503, "invalid_answer", f"The answer {fault}. {remedy}", param, retry_after=0)
