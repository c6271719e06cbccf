"""The stand-in's chat template and tokenizer. A token is four bytes, and its id is those bytes.

A message begins on a token boundary, and 0xFF, which UTF-8 never holds, pads it and marks its role.
So an answer that comes back as history is cut into the tokens that the host made, and hits the cache.
"""

import json
import re
from collections.abc import Iterable
from contextlib import suppress

from hearthnet.models.brackets import nesting
from hearthnet.models.engine import Token
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.request import Request, ToolCall
from hearthnet.models.tool_calls import format_call

_PAD = b"\xff"
_END_BYTES = _PAD * TOKEN_BYTES
_NO_PARAMETERS = '{"type":"object","properties":{}}'
_MAYBE_LONG = re.compile(r"[0-9.]{16}|[0-9][eE]")
# Gateways pass deeper arguments on as text.
_DEEPEST = 64
END = Token(int.from_bytes(_END_BYTES), b"")


def encode_prompt(request: Request) -> bytes:
    parts: list[bytes] = []

    def add(kind: str, text: str) -> None:
        data = text.encode()
        parts.extend((_PAD, kind[:3].encode(), data, _PAD * (-len(data) % TOKEN_BYTES), _END_BYTES))

    for tool in request.tools:
        add("function", f"{tool.name}\n{tool.description}\n{tool.parameters or _NO_PARAMETERS}")
    for message in request.messages:
        if message.name:
            add("name", message.name)
        add(message.role, "".join([message.content, *map(_past_call, message.tool_calls)]))
    if request.schema:
        add("json", request.schema)
    parts.extend((_PAD, b"assistant"[:3]))
    return b"".join(parts)


def _past_call(call: ToolCall) -> str:
    """Its numbers are read as floats, as the released answers have them."""
    if _MAYBE_LONG.search(call.arguments) and nesting(call.arguments) <= _DEEPEST:
        with suppress(ValueError):
            text = json.dumps(
                json.loads(call.arguments), separators=(",", ":"), ensure_ascii=False, allow_nan=False
            )
            call = ToolCall(call.name, text.encode().decode())
    return format_call(call)


def tokenize(text: bytes) -> list[Token]:
    pieces = (text[start : start + TOKEN_BYTES] for start in range(0, len(text), TOKEN_BYTES))
    return [Token(int.from_bytes(piece.ljust(TOKEN_BYTES, _PAD)), piece) for piece in pieces]


def encode_tokens(tokens: Iterable[Token]) -> bytes:
    return b"".join([token.id.to_bytes(TOKEN_BYTES) for token in tokens])
