"""The stand-in's chat template and tokenizer. A token is four bytes, and its id is those bytes.

A message begins on a token boundary, and 0xFF, which UTF-8 never holds, pads it and marks its role.
So an answer that comes back as history is cut into the tokens that the host made, and hits the cache.
"""

from collections.abc import Iterable

from hearthnet.models.engine import Token
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.request import Request
from hearthnet.models.tool_calls import format_call

_PAD = b"\xff"
_END_BYTES = _PAD * TOKEN_BYTES
END = Token(int.from_bytes(_END_BYTES), b"")


def encode_prompt(request: Request) -> bytes:
    if request.lone_text:
        return _unfinished(request.messages[0].content)
    parts: list[bytes] = []

    def add(kind: str, text: str) -> None:
        data = text.encode()
        parts.extend((_PAD, kind[:3].encode(), data, _PAD * (-len(data) % TOKEN_BYTES), _END_BYTES))

    for tool in request.tools:
        add("function", f"{tool.name}\n{tool.description}\n{tool.schema}")
    for message in request.messages[: -1 if request.continues else None]:
        if message.name:
            add("name", message.name)
        calls = "".join(map(format_call, message.tool_calls)) if message.tool_calls else ""
        add(message.role, message.content + calls)
    if request.schema:
        add("json", request.schema)
    parts.extend(
        (_PAD, b"assistant"[:3], _unfinished(request.messages[-1].content if request.continues else ""))
    )
    return b"".join(parts)


def _unfinished(text: str) -> bytes:
    """It is padded in front, since the answer follows directly."""
    return _PAD * (-len(data := text.encode()) % TOKEN_BYTES) + data


def tokenize(text: bytes) -> list[Token]:
    pieces = (text[start : start + TOKEN_BYTES] for start in range(0, len(text), TOKEN_BYTES))
    return [Token(int.from_bytes(piece.ljust(TOKEN_BYTES, _PAD)), piece) for piece in pieces]


def encode_tokens(tokens: Iterable[Token]) -> bytes:
    return b"".join([token.id.to_bytes(TOKEN_BYTES) for token in tokens])
