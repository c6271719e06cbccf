"""Reads the body of POST /v1/chat/completions."""

from itertools import pairwise

from hearthnet.gateway.api.content import MAX_ITEMS, NO_PICTURES, read_content
from hearthnet.gateway.api.conversation import SPEAKERS, Answered, Conversation, read_call
from hearthnet.gateway.api.fields import Fields
from hearthnet.gateway.api.parameters import (
    MAX_N,
    ParsedRequest,
    read_effort,
    read_fields,
    read_format,
    read_limit,
    read_request,
)
from hearthnet.gateway.api.tools import read_tool_choice
from hearthnet.gateway.api.unused import IN_A_BODY, IN_A_CALL, IN_A_MESSAGE, IN_A_RESULT
from hearthnet.models.request import Message

_ROLES = (*SPEAKERS, "tool")
_NAMES = ("tool_name", "name")


def parse_chat(text: bytes | str) -> ParsedRequest:
    """Raises RequestError. A request without a seed gets a random one."""
    body = read_fields(text)
    body.refuse({"functions": (), "function_call": ("none",)}, "Use 'tools' and 'tool_choice'.")
    body.refuse({"modalities": (["text"],), "audio": ()})
    parsed = read_request(
        body,
        read_messages(body).complete(body, "messages"),
        max_tokens=read_limit(body, "max_completion_tokens", "max_tokens"),
        schema=read_format(body.child("response_format")),
        thinking=read_thinking(body),
        choice=read_tool_choice(body),
        n=body.integer("n", 1, MAX_N) or 1,
    )
    # vLLM's clients spell out what the last message's role says already.
    continues = parsed.request.continues
    body.refuse({"continue_final_message": (continues,), "add_generation_prompt": (not continues,)})
    body.finish(IN_A_BODY)
    return parsed


def read_thinking(body: Fields) -> bool | None:
    thinking, template = read_effort(body, "reasoning_effort"), body.child("chat_template_kwargs")
    if isinstance(body.peek("think"), str):  # Ollama's switch is an effort, or true or false.
        thinking = read_effort(body, "think")
    elif body.peek("think") is not None:
        thinking = body.flag("think")
    if template.peek("enable_thinking") is not None:
        thinking = template.flag("enable_thinking")
    template.finish()
    return thinking


def read_messages(body: Fields, ids_required: bool = True) -> Conversation:
    """Ollama's clients tie a result to its call by its id, by its tool's name, or only by their order."""
    conversation, items = Conversation(), list(body.children("messages", MAX_ITEMS))
    tie = "tool_call_id"
    for item, following in pairwise([*items, Fields({})]):
        item.refuse({"images": ()}, NO_PICTURES)
        item.refuse({"audio": (), "function_call": ()})
        role = item.choice("role", _ROLES)
        if role == "tool":
            call_id = item.text(tie, None if ids_required else "") if tie else ""
            conversation.add(Answered(call_id, read_content(item, default="")), item.param(tie or "role"))
            item.take("tool_call_id")
        elif role == "assistant":
            content = "\n".join(filter(None, (read_content(item, default=""), item.text("refusal", ""))))
            conversation.say(Message("assistant", content, name=item.text("name", "")))
            calls = list(item.children("tool_calls", MAX_ITEMS))
            if calls and not ids_required:
                ties = ("tool_call_id", *_NAMES) if calls[0].peek("id") else _NAMES
                tie = next(filter(following.peek, ties), "")
            for call in calls:
                call.choice("type", ("function",), default="function")
                call_id = call.text("id") if tie == "tool_call_id" else ""
                function = read_call(call.child("function"))
                conversation.call(function.name if tie in _NAMES else call_id, function)
                call.finish(IN_A_CALL)
        else:
            item.refuse({"tool_calls": ()}, "Only an assistant's message can call tools.")
            conversation.say(Message(SPEAKERS[role], read_content(item), name=item.text("name", "")))
        item.finish(IN_A_RESULT if role == "tool" else IN_A_MESSAGE)
    return conversation
