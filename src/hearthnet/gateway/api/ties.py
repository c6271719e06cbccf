"""How tool results name their calls. Ollama's clients use an id, the tool's name, or only their order."""

from collections.abc import Sequence
from enum import Enum, auto

from hearthnet.gateway.api.fields import Fields


class Tie(Enum):
    ID = auto()
    NAME = auto()
    ORDER = auto()

    def field_of(self, result: Fields) -> str:
        if self is Tie.NAME:
            return "tool_name" if result.peek("tool_name") else "name"
        return "tool_call_id" if self is Tie.ID else ""


def choose_tie(calls: Sequence[Fields], results: Sequence[Fields]) -> Tie:
    """The surest that all these results have. Raises RequestError if some contradict their order."""
    if all(call.peek("id") for call in calls) and all(_named(result, Tie.ID) for result in results):
        return Tie.ID
    if all(_named(result, Tie.NAME) for result in results):
        return Tie.NAME
    for call, result in zip(reversed(calls), reversed(results), strict=False):
        function = call.peek("function")
        name = function.get("name") if isinstance(function, dict) else None
        for tie, own in (Tie.ID, call.peek("id")), (Tie.NAME, name):
            if own and (_named(result, tie) or own) != own:
                complaint = "is not of the call in its place. Name the call in every result, or in none."
                raise result.error(tie.field_of(result), complaint)
    return Tie.ORDER


def _named(result: Fields, tie: Tie) -> object:
    return result.peek(tie.field_of(result))
