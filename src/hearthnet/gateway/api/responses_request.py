"""Reads the body of POST /v1/responses."""

from dataclasses import dataclass

import msgspec

from hearthnet.gateway.api.content import MAX_ITEMS, read_content
from hearthnet.gateway.api.conversation import SPEAKERS, Conversation, Step, read_call
from hearthnet.gateway.api.fields import Fields, compact, harmless, wrong_type
from hearthnet.gateway.api.parameters import (
    ParsedRequest,
    read_fields,
    read_format,
    read_limit,
    read_request,
)
from hearthnet.gateway.api.reply import Json
from hearthnet.gateway.api.responses_memory import KEEP_HOURS, ResponseCache, StoredResponse
from hearthnet.gateway.api.thinking import read_thinking
from hearthnet.gateway.api.tools import read_tool_choice
from hearthnet.gateway.api.unused import IN_A_BODY, IN_A_MESSAGE, IN_A_RESULT
from hearthnet.gateway.refusals import DISPROVED
from hearthnet.models.odds import MAX_TOP
from hearthnet.models.request import Message

_ITEMS = ("message", "function_call", "function_call_output", "reasoning")

_NOT_KEPT = (
    f"is not in the gateway's memory, which holds recent responses for {KEEP_HOURS} hours. "
    "Send the whole conversation in 'input', as most clients do when 'store' is false."
)
_DISPROVED = "has an answer that has since failed its audit, and must not be trusted. Go on from before it."

# A response repeats these as the client sent them, or else has these values.
_ECHOED: Json = {
    "instructions": None,
    "metadata": {},
    "tools": [],
    "text": {},
    "tool_choice": "auto",
    "previous_response_id": None,
}


@dataclass(frozen=True)
class ResponsesRequest:
    parsed: ParsedRequest
    echo: Json
    steps: list[Step] | None
    """Its conversation, if that is to be kept."""
    used: list[StoredResponse]
    """The responses that it names, or whose items it names."""


def parse_responses(text: bytes | str, cache: ResponseCache) -> ResponsesRequest:
    """Raises RequestError."""
    body = read_fields(text)
    sent = {name: body.peek(name) or absent for name, absent in _ECHOED.items()}
    body.refuse({"conversation": (), "prompt": ()}, "Send the text in 'input' and 'instructions'.")
    body.refuse({"background": (False,), "truncation": ("disabled",), "context_management": ()})
    body.child("prompt_cache_options").refuse({"prewarm": (False,)}, "Ask for one token instead.")

    # All values but one ask for more about things that never occur here, such as reasoning and searches.
    included = body.take("include") or []
    if not isinstance(included, list):
        raise wrong_type("include", "an array")
    top = body.integer("top_logprobs", 0, MAX_TOP) or 0

    text_options = body.child("text")
    text_options.refuse({"verbosity": ("medium",)})
    schema = read_format(text_options.child("format"))
    text_options.finish()

    conversation = Conversation()
    used = _read_previous(body, cache, conversation) | _read_input(body, cache, conversation)
    messages = conversation.complete(body, "input", body.text("instructions", ""))
    parsed = read_request(
        body,
        messages,
        max_tokens=read_limit(body, "max_output_tokens"),
        schema=schema,
        thinking=read_thinking(body, messages),
        choice=read_tool_choice(body),
        logprobs=top if top or "message.output_text.logprobs" in included else None,
    )
    store = body.flag("store", default=True)
    # `max_tool_calls` counts only the calls of built-in tools.
    body.finish({**IN_A_BODY, **harmless("max_tool_calls")})
    sent["tools"] = [_echoed_tool(tool) for tool in sent["tools"]]
    sent["text"] = {"format": _echoed_format(sent["text"].get("format") or {})}
    # As text, since parsed JSON can take thirty times the room, and this is held until the answer ends.
    echo = {name: msgspec.Raw(compact(value, name)) for name, value in sent.items()}
    return ResponsesRequest(parsed, echo, conversation.steps if store else None, list(used.values()))


def _echoed_format(form: Json) -> Json:
    absent: Json = {"name": "answer", "description": None, "schema": {}, "strict": False}
    given = {name: value for name, value in (form | (form.get("json_schema") or {})).items() if value}
    return absent | given if form.get("type") == "json_schema" else {"type": form.get("type") or "text"}


def _echoed_tool(tool: Json) -> Json:
    absent = {"type": "function", "description": None, "parameters": None, "strict": False}
    return absent | tool if tool.get("type", "function") == "function" else tool


def _read_previous(
    body: Fields, cache: ResponseCache, conversation: Conversation
) -> dict[str, StoredResponse]:
    name = "previous_response_id"
    if not (previous := body.text(name, "")):
        return {}
    kept = _usable(cache.response(previous), body, name, "previous_response_not_found")
    for step in kept.steps():
        conversation.add(step, name)
    return {kept.id: kept}


def _read_input(body: Fields, cache: ResponseCache, conversation: Conversation) -> dict[str, StoredResponse]:
    """Returns the responses whose items it names."""
    value = body.peek("input")
    if isinstance(value, str):
        conversation.say(Message("user", body.text("input")))
        return {}
    if value is not None and not isinstance(value, list):
        raise wrong_type("input", "a string or an array of items")
    named: set[str] = set()
    used: dict[str, StoredResponse] = {}
    for item in body.children("input", MAX_ITEMS):
        bare_id = item.peek("id") and not any(map(item.peek, ("type", "role", "content")))
        if not bare_id and item.peek("type") != "item_reference":
            _read_item(item, conversation)
            continue
        item_id = item.text("id")
        item.finish(harmless("type"))
        if item_id in named:  # Otherwise a short request could stand for gigabytes.
            raise item.error("id", "names an item that is already in 'input'.")
        named.add(item_id)
        kept = cache.item(item_id)
        if not kept or kept.id not in used:
            kept = _usable(kept, item, "id", "item_not_found")
        used[kept.id] = kept
        if piece := kept.items[item_id]:
            conversation.add(piece.steps()[0])
    return used


def _usable(kept: StoredResponse | None, item: Fields, name: str, code_if_absent: str) -> StoredResponse:
    if kept is None:
        raise item.error(name, _NOT_KEPT, code_if_absent)
    if kept.disproved:
        raise item.error(name, _DISPROVED, DISPROVED.code)
    return kept


def _read_item(item: Fields, conversation: Conversation) -> None:
    match item.choice("type", _ITEMS, default="message"):
        case "message":
            role = SPEAKERS[item.choice("role", SPEAKERS)]
            content = read_content(item, default="" if role == "assistant" else None, role=role)
            conversation.say(Message(role, content))
            item.finish(IN_A_MESSAGE)
        case "reasoning":
            conversation.think(_read_thought(item))
        case "function_call":
            conversation.call(item.text("call_id"), read_call(item))
        case "function_call_output":
            conversation.result(item, "call_id", read_content(item, "output", default=""))
            item.finish(IN_A_RESULT)


def _read_thought(item: Fields) -> str:
    """Some clients send it back as the summary."""
    parts = list(item.children("content", MAX_ITEMS)) or item.children("summary", MAX_ITEMS)
    return "\n".join(part.text("text", "") for part in parts)
