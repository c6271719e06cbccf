"""Reads the tools that a request offers, and which of them may be called."""

import json
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from hearthnet.gateway.api.fields import Fields, harmless
from hearthnet.gateway.api.misfits import refuse_unreadable
from hearthnet.gateway.api.unused import IN_A_TOOL
from hearthnet.models.request import MAX_TOOLS, RequestError, Tool

# The type of a provider's own web search. Agents declare it by default beside their own tools, so it is
# dropped there. A request that rests on it is refused.
_SEARCH_TOOLS = "web_search"


@dataclass(frozen=True)
class ToolChoice:
    required: bool = False
    names: list[str] | None = None
    """The tools that may be called. None is all."""
    parallel: bool = True
    named: bool = False
    """Whether it forces one function, which OpenAI's APIs then call exactly once."""


def read_tool_choice(body: Fields) -> ToolChoice:
    """As OpenAI's two APIs spell it."""
    if not isinstance(body.peek("tool_choice"), dict):
        mode = body.choice("tool_choice", ("auto", "none", "required"), default="auto")
        names: list[str] | None = [] if mode == "none" else None
    elif (choice := body.child("tool_choice")).peek("type") == "allowed_tools":
        choice.take("type")
        allowed = choice.unwrap("allowed_tools")
        mode = allowed.choice("mode", ("auto", "required"))
        names = [_chosen(item) for item in allowed.children("tools", MAX_TOOLS)]
        allowed.finish()
    else:
        mode, names = "named", [_chosen(choice)]
    parallel = body.flag("parallel_tool_calls", default=True)
    return ToolChoice(mode in ("required", "named"), names, parallel, named=mode == "named")


def _chosen(item: Fields) -> str:
    """Some clients repeat the tool's whole definition."""
    function = _function(item)
    name = tool_name(function)
    function.finish(harmless("description parameters strict"))
    return name


def tool_name(function: Fields, namespace: str = "") -> str:
    """A model knows no namespaces, so a tool's is part of its name."""
    namespace = function.name("namespace", namespace)
    return f"{namespace}.{function.name('name')}" if namespace else function.name("name")


def read_tools(body: Fields, choice: ToolChoice) -> tuple[tuple[Tool, ...], dict[str, str]]:
    """The tools that the model may call, and their namespaces."""
    tools: dict[str, Tool] = {}
    namespaces: dict[str, str] = {}
    groups: dict[str, Fields] = {}
    search = None
    for namespace, group, function in _offered(body):
        if _is_search(function):
            search = function
            continue
        name = tool_name(function, namespace)
        if not name or name in tools:
            raise function.error("name", "must not be empty, and must differ from the other tools' names.")
        if len(tools) == MAX_TOOLS:
            raise body.error("tools", f"has more than {MAX_TOOLS} functions.", "array_above_max_length")
        parameters = function.schema("parameters", twin := function.schema("input_schema", ""))
        if twin and json.loads(twin) not in ({}, json.loads(parameters)):
            raise function.error("input_schema", "differs from 'parameters'. Send only one.")
        tools[name] = Tool(name, function.text("description", ""), parameters, function.flag("strict"))
        namespaces[name], groups[name] = namespace, group
        function.finish(IN_A_TOOL)
    if search and choice.names is None and (choice.required or not tools):
        complaint = "is a web search, which no host has. Remove it, or offer other tools and require no call."
        raise search.error("type", complaint, "unsupported_value")
    names = set(tools if choice.names is None else choice.names)
    if not names <= tools.keys() or (choice.required and not names):
        raise RequestError("'tool_choice' asks for a tool that is not in 'tools'.", "tool_choice")
    if choice.required and not any(_takes_object(tools[name]) for name in names):
        raise RequestError("'tools' must have parameters of type 'object', if one must be called.", "tools")
    chosen = (_introduced(groups[name], namespaces[name], tools[name]) for name in tools if name in names)
    refuse_unreadable(((f"The schema of {name}", tools[name].schema) for name in sorted(names)), "tools")
    return tuple(chosen), namespaces


def _takes_object(tool: Tool) -> bool:
    kinds = json.loads(tool.schema).get("type")
    others = "array", "string", "number", "integer", "boolean", "null"
    return any(kind not in others for kind in (kinds if kinds and isinstance(kinds, list) else [kinds]))


def _introduced(group: Fields, namespace: str, tool: Tool) -> Tool:
    """A namespace's description is said once, before that of the first of its tools that may be called."""
    if not (description := group.text("description", "")):
        return tool
    whole = f"About all {namespace}.* tools: {description}\n\n{tool.description}"
    return replace(tool, description=whole.strip())


def _offered(body: Fields) -> Iterator[tuple[str, Fields, Fields]]:
    """Each function or search, after its namespace's name and unread description."""
    for item in body.children("tools", MAX_TOOLS):
        if item.peek("type") == "namespace":
            namespace, inner = item.name("name"), item.children("tools", MAX_TOOLS)
            group = Fields({"description": item.take("description")}, item.path)
            item.finish({**IN_A_TOOL, **harmless("type")})
            yield from ((namespace, group, _function(each)) for each in inner)
        else:
            yield "", Fields({}), item if _is_search(item) else _function(item)


def _is_search(item: Fields) -> bool:
    return isinstance(kind := item.peek("type"), str) and kind.startswith(_SEARCH_TOOLS)


def _function(item: Fields) -> Fields:
    if item.peek("type") == "custom" and item.peek("input_schema") is not None:
        item.take("type")  # Anthropic's word for a function.
    item.choice("type", ("function",), default="function")
    return item.unwrap("function")
