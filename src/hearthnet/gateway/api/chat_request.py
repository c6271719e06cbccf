"""Reads the body of POST /v1/chat/completions."""

from hearthnet.gateway.api.conversation import MAX_ITEMS, SPEAKERS, Conversation, read_call, read_content
from hearthnet.gateway.api.fields import Fields
from hearthnet.gateway.api.parameters import (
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


def parse_chat(text: bytes | str) -> ParsedRequest:
    """Raises RequestError. A request without a seed gets a random one."""
    body = read_fields(text)
    body.refuse({"functions": (), "function_call": ("none",)}, "Use 'tools' and 'tool_choice'.")
    body.refuse({"modalities": (["text"],), "audio": ()})
    thinking, template = read_effort(body, "reasoning_effort"), body.child("chat_template_kwargs")
    if isinstance(body.peek("think"), str):  # Ollama's switch is an effort, or true or false.
        thinking = read_effort(body, "think")
    elif body.peek("think") is not None:
        thinking = body.flag("think")
    if template.peek("enable_thinking") is not None:
        thinking = template.flag("enable_thinking")
    template.finish()
    parsed = read_request(
        body,
        _read_messages(body),
        max_tokens=read_limit(body, "max_completion_tokens", "max_tokens"),
        schema=read_format(body.child("response_format")),
        thinking=thinking,
        choice=read_tool_choice(body),
    )
    # vLLM's clients spell out what the last message's role says already.
    continues = parsed.request.continues
    body.refuse({"continue_final_message": (continues,), "add_generation_prompt": (not continues,)})
    body.finish(IN_A_BODY)
    return parsed


def _read_messages(body: Fields) -> tuple[Message, ...]:
    conversation = Conversation()
    for item in body.children("messages", MAX_ITEMS):
        item.refuse({"audio": (), "images": (), "function_call": ()})
        role = item.choice("role", _ROLES)
        if role == "tool":
            conversation.result(item, "tool_call_id", read_content(item, default=""))
        elif role == "assistant":
            content = "\n".join(filter(None, (read_content(item, default=""), item.text("refusal", ""))))
            conversation.say(Message("assistant", content, name=item.text("name", "")))
            for call in item.children("tool_calls", MAX_ITEMS):
                call.choice("type", ("function",), default="function")
                conversation.call(call.text("id"), read_call(call.child("function")))
                call.finish(IN_A_CALL)
        else:
            item.refuse({"tool_calls": ()}, "Only an assistant's message can call tools.")
            conversation.say(Message(SPEAKERS[role], read_content(item), name=item.text("name", "")))
        item.finish(IN_A_RESULT if role == "tool" else IN_A_MESSAGE)
    return conversation.complete(body, "messages")
