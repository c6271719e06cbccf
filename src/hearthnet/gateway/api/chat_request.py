"""Reads the body of POST /v1/chat/completions."""

from collections.abc import Iterator
from dataclasses import replace

from hearthnet.gateway.api.content import MAX_ITEMS, NO_PICTURES, read_content
from hearthnet.gateway.api.conversation import SPEAKERS, Answered, Conversation, read_call
from hearthnet.gateway.api.fields import Fields, agreed
from hearthnet.gateway.api.parameters import (
    MAX_N,
    ParsedRequest,
    read_fields,
    read_format,
    read_limit,
    read_logprobs,
    read_request,
)
from hearthnet.gateway.api.thinking import read_thinking
from hearthnet.gateway.api.ties import Tie, choose_tie
from hearthnet.gateway.api.tools import read_tool_choice
from hearthnet.gateway.api.unused import IN_A_BODY, IN_A_CALL, IN_A_MESSAGE, IN_A_RESULT
from hearthnet.models.request import Message

_ROLES = (*SPEAKERS, "tool")
# Servers' names for a message's thought. Some clients send it under several.
_THOUGHT_FIELDS = ("reasoning_content", "reasoning", "thinking")


def parse_chat(text: bytes | str) -> ParsedRequest:
    """Raises RequestError. A request without a seed gets a random one."""
    body = read_fields(text)
    if body.peek("function_call") == "none" and body.peek("tools"):
        agreed({"tool_choice": body.take("tool_choice"), "function_call": "none"})
        choice = replace(read_tool_choice(body), names=[])
    else:
        choice = read_tool_choice(body)
    body.refuse({"functions": (), "function_call": ("none",)}, "Use 'tools' and 'tool_choice'.")
    body.refuse({"modalities": (["text"],), "audio": ()})
    sent = body.peek("messages")
    messages = read_messages(body).complete(body, "messages")
    parsed = read_request(
        body,
        messages,
        max_tokens=read_limit(body, "max_completion_tokens", "max_tokens"),
        schema=read_format(body.child("response_format")),
        thinking=read_thinking(body, messages),
        choice=choice,
        n=body.integer("n", 1, MAX_N) or 1,
        logprobs=read_logprobs(body),
    )
    # vLLM's clients spell out what the last message's role says already.
    continues = parsed.request.continues
    body.refuse({"continue_final_message": (continues,), "add_generation_prompt": (not continues,)})
    if continues and isinstance(sent, list):
        last = Fields(sent[-1], f"messages[{len(sent) - 1}]")
        for name in "prefix", "partial":
            if last.peek(name) is False:
                raise last.error(name, "is false, but a final assistant message is always continued.")
    body.finish(IN_A_BODY)
    return parsed


def read_messages(body: Fields, sparse: bool = False) -> Conversation:
    """`sparse` is for Ollama's clients, which leave out calls' ids and any empty content."""
    conversation = Conversation()
    for items in _rounds(body):
        calls = [call for _, made in items for call in made]
        results = [item for item, _ in items if item.peek("role") == "tool"]
        tie = choose_tie(calls, results) if sparse else Tie.ID
        for item, made in items:
            _read_message(conversation, item, made, tie, sparse)
    return conversation


def _rounds(body: Fields) -> Iterator[list[tuple[Fields, list[Fields]]]]:
    """Each message with its calls. A call that follows a result begins a new round."""
    items: list[tuple[Fields, list[Fields]]] = []
    answered = False
    for item in body.children("messages", MAX_ITEMS):
        item.fold("role")  # As Ollama does.
        calls = list(item.children("tool_calls", MAX_ITEMS)) if item.peek("role") == "assistant" else []
        if calls and answered:
            yield items
            items, answered = [], False
        answered |= item.peek("role") == "tool"
        items.append((item, calls))
    yield items


def _read_message(
    conversation: Conversation, item: Fields, calls: list[Fields], tie: Tie, sparse: bool
) -> None:
    item.refuse({"images": ()}, NO_PICTURES)
    item.refuse({"audio": (), "function_call": ()})
    role = item.choice("role", _ROLES)
    if role == "tool":
        field = tie.field_of(item)
        result = Answered(item.text(field) if field else "", read_content(item, default=""))
        conversation.add(result, item.param(field or "role"))
        item.take("tool_call_id")
    elif role == "assistant":
        content = read_content(item, default="", role=role)
        content = "\n".join(filter(None, (content, item.text("refusal", ""))))
        conversation.say(Message("assistant", content, name=item.text("name", "")))
        if calls:
            conversation.think(_read_thought(item))
        for call in calls:
            call.choice("type", ("function",), default="function")
            call_id = call.text("id") if tie is Tie.ID else ""
            function = read_call(call.child("function"))
            conversation.call(function.name if tie is Tie.NAME else call_id, function)
            call.finish(IN_A_CALL)
    else:
        item.refuse({"tool_calls": ()}, "Only an assistant's message can call tools.")
        content = read_content(item, default="" if sparse else None)
        conversation.say(Message(SPEAKERS[role], content, name=item.text("name", "")))
    item.finish(IN_A_RESULT if role == "tool" else IN_A_MESSAGE)


def _read_thought(item: Fields) -> str:
    texts = (item.text(name, "") for name in _THOUGHT_FIELDS if isinstance(item.peek(name), str))
    return next(filter(None, texts), "")
