"""Reads the bodies of Ollama's POST /api/chat and /api/generate."""

from collections.abc import Callable
from dataclasses import replace

from hearthnet.gateway.api.chat_request import read_messages
from hearthnet.gateway.api.content import NO_PICTURES
from hearthnet.gateway.api.fields import Fields, harmless
from hearthnet.gateway.api.parameters import (
    ParsedRequest,
    read_fields,
    read_limit,
    read_logprobs,
    read_request,
)
from hearthnet.gateway.api.thinking import read_thinking
from hearthnet.gateway.api.tools import read_tool_choice
from hearthnet.gateway.api.unused import IN_A_BODY
from hearthnet.models.request import ANY_OBJECT, Message


def parse_ollama(text: bytes | str, read: Callable[[Fields], tuple[Message, ...]]) -> ParsedRequest:
    """Raises RequestError. A request with no prompt only loads the model, and so makes no query."""
    body = read_fields(text, honoured="format")
    raw = body.peek("raw") is True
    stream, messages = body.flag("stream", default=True), read(body)
    system = body.text("system", "")
    if isinstance(body.peek("format"), str):
        schema = body.choice("format", ("json", "")) and ANY_OBJECT
    else:
        schema = body.schema("format", "")
    parsed = read_request(
        body,
        (Message("system", system),) * bool(system or not messages) + messages,
        max_tokens=read_limit(body, "max_tokens", "max_completion_tokens", "max_output_tokens"),
        schema=schema,
        thinking=read_thinking(body, messages),
        choice=read_tool_choice(body),
        raw=raw and bool(messages),
        logprobs=read_logprobs(body),
    )
    # These allow a long prompt to be cut. Here it is refused.
    body.finish({**IN_A_BODY, **harmless("shift truncate"), "template": ()})
    return replace(parsed, stream=stream, queries=parsed.queries if messages else ())


def read_chat(body: Fields) -> tuple[Message, ...]:
    return read_messages(body, sparse=True).messages()


def read_prompt(body: Fields) -> tuple[Message, ...]:
    body.refuse({"images": ()}, NO_PICTURES)
    body.refuse({"context": ()}, "Send the conversation to /api/chat.")
    body.refuse({"suffix": (), "tools": ()})
    if raw := body.flag("raw"):
        body.refuse({"system": (), "format": ()}, "Remove it, or 'raw'.")
    prompt = body.text("prompt", "")
    return (Message("assistant" if raw else "user", prompt),) if prompt else ()
