"""A conversation's turns, arranged for a chat template, and a check that the template shows them all.

Templates differ in what they accept, and many pass over the rest in silence: a second system message, two
turns of one speaker, the text beside a call. So each request is first rendered with labels for its texts.
"""

import re
from collections.abc import Iterator
from enum import IntEnum, auto
from itertools import count, groupby, takewhile
from typing import Any

from msgspec.structs import replace

from hearthnet.models.request import Message, Request, Tool, ToolCall

Turn = dict[str, Any]

_LABEL = re.compile("zq[0-9]+qz")
_THOUGHT = "zqthoughtqz"
_PARAMETERS = '{"type":"object","properties":{"town":{"type":"string","description":"A town."}}}'


class Shape(IntEnum):
    """Each asks less of a template than the one before."""

    AS_SENT = auto()
    ALTERNATING = auto()
    """One system turn at most. A user's comes next, and no speaker has two in a row."""
    NO_SYSTEM = auto()


def turn(role: str, content: str) -> Turn:
    return {"role": role, "content": content}


def with_thought(said: Turn, thought: str) -> Turn:
    """Under each name that templates have for it."""
    return said | dict.fromkeys(("reasoning_content", "reasoning", "thinking", "thought"), thought)


def arrange(turns: list[Turn], instructions: list[str], shape: Shape) -> list[Turn]:
    """The turns in this shape, with the instructions added to the first system turn."""
    system = [each["content"] for each in takewhile(lambda each: each["role"] == "system", turns)]
    turns = turns[len(system) :]
    if instructions:
        system[:1] = ["\n".join([*system[:1], *instructions])]
    if shape is Shape.AS_SENT:
        return [*(turn("system", text) for text in system), *turns]
    head = [turn("user" if shape is Shape.NO_SYSTEM else "system", "\n\n".join(system))] if system else []
    turns = [turn("user", f"System: {t['content']}") if t["role"] == "system" else t for t in turns]
    if turns and turns[0]["role"] != "user":
        turns.insert(0, turn("user", ""))
    return list(_joined([*head, *turns]))


def _joined(turns: list[Turn]) -> Iterator[Turn]:
    """Each result keeps a turn of its own, and nothing is put after a call."""
    for role, group in groupby(turns, lambda each: each["role"]):
        texts: list[str] = []
        for each in group:
            texts.append(each["content"])
            if role == "tool" or "tool_calls" in each:
                yield each | {"content": "\n\n".join(filter(None, texts))}
                texts = []
        if texts:
            yield each | {"content": "\n\n".join(filter(None, texts))}


class Labelled:
    """A request with the same turns, in which each text is a label that no template has."""

    def __init__(self, request: Request, switches: str) -> None:
        """`switches` is a pattern for the words that the template obeys after a slash. Those are kept."""
        switch = re.compile(rf"(?<!\S)/(?:{switches or '(?!)'})(?!\S)")
        numbers = count()
        self._groups: list[list[str]] = []
        """The labels of each message, and last those of the tools and the schema."""

        def label(wanted: object = True) -> str:
            if not wanted:
                return ""
            self._groups[-1].append(f"zq{next(numbers)}qz")
            return self._groups[-1][-1]

        def labelled(message: Message) -> Message:
            self._groups.append([])
            # Even an empty result must keep its place.
            content = label(message.content or message.role == "tool")
            content = " ".join([content, *dict.fromkeys(switch.findall(message.content))])
            calls = tuple(ToolCall(label(), f'{{"town":"{label()}"}}') for _ in message.tool_calls)
            name = label(message.name and message.role != "tool")
            return Message(message.role, content, calls, name, message.thought and _THOUGHT)

        messages = tuple(map(labelled, request.messages))
        self._groups.append([])
        tools = tuple(Tool(label(), label(tool.description), _PARAMETERS) for tool in request.tools)
        self.request = replace(request, messages=messages, tools=tools, schema=label(request.schema))

    @staticmethod
    def has_thoughts(prompt: str) -> bool:
        """Whether it shows any. A template may leave them out, and still show the request."""
        return _THOUGHT in prompt

    def shown_in(self, prompt: str) -> bool:
        """Whether it has every label, and the messages in their order.

        Where tools and the first system messages stand is the template's to say: some put them last.
        """
        places: dict[str, list[int]] = {}
        for found in _LABEL.finditer(prompt):
            places.setdefault(found[0], []).append(found.start())
        if not all(label in places for group in self._groups for label in group):
            return False
        system = len(list(takewhile(lambda message: message.role == "system", self.request.messages)))
        return _in_order(self._groups[:system], places) and _in_order(self._groups[system:-1], places)


def _in_order(groups: list[list[str]], places: dict[str, list[int]]) -> bool:
    reached = -1
    for group in filter(None, groups):
        found = [next((place for place in places[label] if place > reached), None) for label in group]
        if None in found:
            return False
        reached = max(place or 0 for place in found)
    return True
