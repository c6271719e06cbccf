"""Puts a conversation in one form, however a client spelled it, so that its next turn is recognised.

Call ids stay on this machine, and a model can tell whose a result is only by its place. So results leave in
the order of their calls, and one that would be read as another call's is refused.
"""

from itertools import takewhile
from typing import Literal, NamedTuple

from msgspec.structs import replace

from hearthnet.gateway.api.fields import Fields, checked_text, compact, load
from hearthnet.gateway.api.tools import tool_name
from hearthnet.gateway.api.unused import IN_A_CALL
from hearthnet.models.request import Message, RequestError, ToolCall
from hearthnet.net.wire import Record

SPEAKERS: dict[str, Literal["system", "user", "assistant"]] = {
    "system": "system",
    "developer": "system",
    "user": "user",
    "assistant": "assistant",
}


def read_call(function: Fields, field: str = "arguments") -> ToolCall:
    """A past call is only text to the model, so arguments that are no JSON are passed on as they are.

    All other fields of `function` must have been read.
    """
    name, param = tool_name(function), function.param(field)
    arguments = function.take(field) or {}
    function.finish(IN_A_CALL)
    if not isinstance(arguments, str):
        return ToolCall(name, compact(arguments, param, exact=True))
    try:
        return ToolCall(name, compact(load(arguments), param, exact=True))
    except RequestError:
        return ToolCall(name, checked_text(arguments, param))


class Said(Record, tag=0):
    message: Message


class Continued(Record, tag=1):
    """More of the assistant's text. It begins a message only where no such text comes before it."""

    text: str


class Called(Record, tag=2):
    id: str
    call: ToolCall


class Answered(Record, tag=3):
    id: str
    content: str


class Reasoned(Record, tag=4):
    """The thought behind the calls that come next. Without any, it is dropped."""

    text: str


Step = Said | Continued | Called | Answered | Reasoned
"""What a conversation is made of. A step never changes, although a later one may add to its message."""


class _Call(NamedTuple):
    name: str
    turn: int
    """The place of its message."""


class _Result(NamedTuple):
    content: str
    param: str
    """The field that names its call."""

    def error(self, complaint: str) -> RequestError:
        return RequestError(f"'{self.param}' {complaint}", self.param)


class Conversation:
    def __init__(self) -> None:
        self.steps: list[Step] = []
        self._messages: list[Message] = []
        self._calls: list[_Call] = []
        """The latest calls that have no result between them. Only these can get one."""
        self._places: dict[str, list[int]] = {}
        """Where each id is in `_calls`. Some servers give every call the same."""
        self._answered = 0
        """The place in `_calls` that follows the last one with a result."""
        self._new_texts: list[str] = []
        self._new_calls: list[ToolCall] = []
        self._new_results: dict[str, list[_Result]] = {}
        self._new_thoughts: list[str] = []
        self._thoughts: dict[int, list[str]] = {}
        """By the place of their message. As in chat templates, they last until the user speaks again."""

    def say(self, message: Message) -> None:
        self.add(Said(message))

    def think(self, text: str) -> None:
        if text:
            self.add(Reasoned(text))

    def call(self, call_id: str, call: ToolCall) -> None:
        """Add a call to the assistant's current turn."""
        self.add(Called(call_id, call))

    def result(self, item: Fields, id_name: str, content: str) -> None:
        self.add(Answered(item.text(id_name), content), item.param(id_name))

    def add(self, step: Step, param: str = "") -> None:
        """`param` is the field to blame for a result that has no place."""
        self.steps.append(step)
        match step:
            case Said(message):
                self._begin(message)
                if message.role == "user":
                    self._new_thoughts, self._thoughts = [], {}
            case Reasoned(text):
                self._new_thoughts.append(text)
            case Continued(text):
                if not self._assistant_speaks() or self._new_calls or self._messages[-1].tool_calls:
                    self._begin(Message("assistant", ""))
                self._new_texts.append(text)
            case Called(call_id, call):
                self._add_call(call_id, call)
            case Answered(call_id, content):
                result = _Result(content, param)
                if call_id not in self._places:
                    raise result.error("matches none of the latest tool calls. Send it right after its call.")
                self._new_results.setdefault(call_id, []).append(result)

    def messages(self) -> tuple[Message, ...]:
        self._settle()
        messages = self._messages[:]
        for place, thoughts in self._thoughts.items():
            messages[place] = replace(messages[place], thought="\n".join(thoughts))
        return tuple(messages)

    def complete(self, body: Fields, field: str, instructions: str = "") -> tuple[Message, ...]:
        """The instructions, and the messages that were read from `field`. There must be one or the other."""
        messages = (Message("system", instructions),) * bool(instructions) + self.messages()
        if not messages:
            raise body.error(field, "must hold at least one message.", "missing_required_parameter")
        # A final turn is continued. One that has been continued before may come back in pieces.
        pieces = [*takewhile(lambda each: each == Message("assistant", each.content), reversed(messages))]
        if len(pieces) < 2:
            return messages
        return *messages[: -len(pieces)], Message("assistant", "".join(each.content for each in pieces[::-1]))

    def _assistant_speaks(self) -> bool:
        return not self._new_results and bool(self._messages) and self._messages[-1].role == "assistant"

    def _begin(self, message: Message) -> None:
        self._settle()
        self._messages.append(message)

    def _add_call(self, call_id: str, call: ToolCall) -> None:
        if not self._assistant_speaks():
            self._begin(Message("assistant", ""))
        if self._answered:
            self._calls, self._places, self._answered = [], {}, 0
        if self._new_thoughts:
            self._thoughts.setdefault(len(self._messages) - 1, []).extend(self._new_thoughts)
            self._new_thoughts = []
        self._new_calls.append(call)
        self._places.setdefault(call_id, []).append(len(self._calls))
        self._calls.append(_Call(call.name, len(self._messages) - 1))

    def _settle(self) -> None:
        if self._new_texts or self._new_calls:
            turn = self._messages[-1]
            content, calls = "".join([turn.content, *self._new_texts]), (*turn.tool_calls, *self._new_calls)
            self._messages[-1] = replace(turn, content=content, tool_calls=calls)
            self._new_texts, self._new_calls = [], []
        if self._new_results:
            self._add_results()

    def _add_results(self) -> None:
        """They must leave no gap, from the first call of a turn that awaits one into the latest turn."""
        calls, placed = self._calls, list[tuple[int, _Result]]()
        for call_id, results in self._new_results.items():
            placed += zip(self._places_for(call_id, results), results, strict=True)
        self._new_results.clear()
        placed.sort(key=lambda pair: pair[0])
        if not self._answered:
            first_turn = calls[placed[0][0]].turn
            self._answered = next(place for place, call in enumerate(calls) if call.turn == first_turn)
        for place, result in placed:
            if place > self._answered:
                raise result.error("skips an earlier call. Send each call's result before the next message.")
            self._messages.append(Message("tool", result.content, name=calls[place].name))
            self._answered = place + 1
        if calls[self._answered - 1].turn != calls[-1].turn:
            raise placed[-1][1].error("answers a call that later ones follow. Send it right after its call.")

    def _places_for(self, call_id: str, results: list[_Result]) -> list[int]:
        """The calls that these results answer. Those of a repeated id come in the order of its calls."""
        calls, places = self._calls, self._places[call_id]
        if places == [len(calls) - 1]:  # No later call could be taken to have one of its results.
            return places * len(results)
        *passed, first = places[: len(places) - len(results) + 1] if len(results) <= len(places) else [-1]
        if first < self._answered:
            raise results[-1].error("answers a call that has a result already. Send one for each call.")
        if passed and calls[passed[-1]].turn == calls[first].turn:
            raise results[0].error("is the id of several calls. Give each call its own id, or each a result.")
        return places[len(passed) :]
