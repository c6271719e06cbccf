"""A gateway reached as its users reach it: chat completions over HTTP.

Clients' libraries hide how a reply ended. Here one that the API doesn't allow is a failure with status 0.
"""

import asyncio
import re
import socket
from collections.abc import AsyncIterator
from typing import Any

import aiohttp
import msgspec
from aiohttp.connector import Connection

from hearthnet.gateway.outcome import AuditState, Completion, Failure, Listener, Options
from hearthnet.lab.bench.player import Asker
from hearthnet.lab.bench.records import CONNECTION_LOST, MALFORMED
from hearthnet.models.engine import Finish
from hearthnet.models.request import Message, Request, ToolCall
from hearthnet.models.tool_calls import format_call
from hearthnet.node.arrival import seconds_since_last_byte

_FINISHES = {"length": Finish.LENGTH, "stop": Finish.STOP, "tool_calls": Finish.STOP}


class _Function(msgspec.Struct):
    name: str
    arguments: str


class _Call(msgspec.Struct):
    function: _Function


class _Said(msgspec.Struct, frozen=True):
    content: str | None = None
    tool_calls: tuple[_Call, ...] = ()


class _Choice(msgspec.Struct):
    delta: _Said = _Said()
    message: _Said = _Said()
    finish_reason: str | None = None


class _Details(msgspec.Struct):
    cached_tokens: int = 0


class _Usage(msgspec.Struct):
    prompt_tokens_details: _Details = msgspec.field(default_factory=_Details)


class _Provenance(msgspec.Struct):
    hosts: tuple[str, ...]
    held_seconds: float | None = None


class _Error(msgspec.Struct):
    message: str = ""
    code: str | None = None


class _Chunk(msgspec.Struct):
    choices: tuple[_Choice, ...] = ()
    usage: _Usage | None = None
    hearthnet: _Provenance | None = None
    error: _Error | None = None


_decode = msgspec.json.Decoder(_Chunk).decode


class DatedResponse(aiohttp.ClientResponse):
    """It knows when its bytes reached this machine. A recorder that is short of CPU reads them much later."""

    _socket: socket.socket | None = None

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        self._socket = connection.transport.get_extra_info("socket") if connection.transport else None
        return await super().start(connection)

    def unread_seconds(self) -> float:
        """At least so long. Later bytes on the connection, or its closing, only make it less."""
        return seconds_since_last_byte(self._socket)


def _date(reply: aiohttp.ClientResponse, listener: Asker) -> None:
    if isinstance(reply, DatedResponse):
        listener.on_read(reply.unread_seconds())


class HttpGateway:
    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session = session
        self._url = url.rstrip("/").removesuffix("/v1") + "/v1/chat/completions"
        self._tasks: set[asyncio.Task[None]] = set()

    def ask(self, request: Request, options: Options, listener: Asker) -> asyncio.Task[None]:
        task = asyncio.create_task(self._ask(request, options, listener))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _ask(self, request: Request, options: Options, listener: Asker) -> None:
        headers = {"Content-Type": "application/json"}
        if options.deadline:
            headers["Hearthnet-Deadline"] = str(options.deadline)
        if options.audit_always:
            headers["Hearthnet-Audit"] = "always"
        reader, dropped = ReplyReader(listener, streamed=not options.whole), False
        body = msgspec.json.encode(_body(request, reader.streamed))
        headers["Content-Length"] = str(len(body))

        async def upload() -> AsyncIterator[bytes]:
            listener.on_sent()
            yield body

        try:
            async with self._session.post(self._url, data=upload(), headers=headers) as reply:
                reader.status = reply.status
                async for data in reply.content.iter_any():
                    _date(reply, listener)
                    reader.feed(data)
                _date(reply, listener)  # A body's last chunk has no data, and may come much later.
        except (aiohttp.ClientError, OSError):
            dropped = True
        except asyncio.CancelledError:
            reader.abandon()
            raise
        reader.close(dropped)


class ReplyReader:
    """Tells a listener of a reply as it comes. If it goes wrong after its ending, a failure follows."""

    def __init__(self, listener: Listener, streamed: bool) -> None:
        self.status = 0
        self.streamed = streamed
        self._listener = listener
        self._unread = b""
        self._shape = ""
        """A letter for each part so far: text, a finish, done, an error, garbage, or half an event."""
        self._ending: Completion | Failure | None = None

    def feed(self, data: bytes) -> None:
        self._unread += data
        if self.streamed and self.status == 200:
            *events, self._unread = self._unread.split(b"\n\n")
            for event in events:
                if event == b"data: [DONE]":
                    self._shape += "d"
                elif event.startswith(b":"):
                    continue
                else:
                    self._take(event.removeprefix(b"data: "))
                if self._ending and self._shape in ("fd", "tfd", "e", "te"):
                    self._tell(self._ending)

    def close(self, dropped: bool) -> None:
        """`dropped` is whether the connection failed before the body's end."""
        events = self.streamed and self.status == 200
        if not (events or dropped):
            self._take(self._unread)
        elif self._unread:
            self._shape += "h"
        stream, whole = "t?e" if dropped else "t?fd", "t?f" if self.status == 200 else "e"
        if not (self._ending and re.fullmatch(stream if events else whole, self._shape)):
            lost = dropped and re.fullmatch("t?(fd?)?h?", self._shape)
            message = f"status {self.status}, parts {self._shape!r}"
            self._listener.on_failure(Failure(0, CONNECTION_LOST if lost else MALFORMED, message))
        elif not events:
            self._tell(self._ending)

    def abandon(self) -> None:
        """The client has hung up. What came before must still be the beginning of a sound reply."""
        if not re.fullmatch("t?(fd?|e)?", self._shape):
            self._listener.on_failure(Failure(0, MALFORMED, f"parts {self._shape!r}, and then we hung up"))

    def _take(self, data: bytes) -> None:
        try:
            chunk = _decode(data)
        except msgspec.DecodeError:
            self._shape += "g"
            return
        if error := chunk.error:
            self._shape += "e" if error.code and error.message else "g"
            self._ending = Failure(
                503 if self.status == 200 else self.status, error.code or "", error.message
            )
        for choice in chunk.choices:
            said = choice.delta if self.streamed else choice.message
            calls = (format_call(ToolCall(c.function.name, c.function.arguments)) for c in said.tool_calls)
            if text := (said.content or "") + "".join(calls):
                self._shape = self._shape.removesuffix("t") + "t"
                self._listener.on_text(text)
            if choice.finish_reason:
                finish = _FINISHES.get(choice.finish_reason)
                self._shape += "f" if finish and chunk.hearthnet else "g"
                hosts = tuple(map(bytes.fromhex, chunk.hearthnet.hosts if chunk.hearthnet else ()))
                self._ending = Completion(finish or Finish.STOP, hosts, 0, 0, 0, AuditState.NOT_DRAWN)
                self._ending.held_seconds = chunk.hearthnet.held_seconds if chunk.hearthnet else None
        if chunk.usage and isinstance(self._ending, Completion):
            self._ending.cached_tokens = chunk.usage.prompt_tokens_details.cached_tokens

    def _tell(self, ending: Completion | Failure) -> None:
        if isinstance(ending, Completion):
            self._listener.on_complete(ending)
        else:
            self._listener.on_failure(ending)


def _body(request: Request, streamed: bool) -> dict[str, Any]:
    body: dict[str, Any] = {
        "model": request.model,
        "messages": [_message(place, message) for place, message in enumerate(request.messages)],
        "seed": request.seed,
        "max_tokens": request.max_tokens,
        "temperature": request.temperature,
    }
    if streamed:
        body |= {"stream": True, "stream_options": {"include_usage": True}}
    if request.stop:
        body["stop"] = request.stop
    if request.schema:
        schema = {"name": "answer", "schema": msgspec.json.decode(request.schema)}
        body["response_format"] = {"type": "json_schema", "json_schema": schema}
    for tool in request.tools:
        function = {"name": tool.name, "description": tool.description}
        function |= {"parameters": msgspec.json.decode(tool.parameters)}
        body |= {"tools": [{"type": "function", "function": function}], "tool_choice": "required"}
    return body


def _message(place: int, message: Message) -> dict[str, Any]:
    spelled: dict[str, Any] = {"role": message.role, "content": message.content}
    if message.role == "tool":
        spelled["tool_call_id"] = f"call_{place - 1}_0"
    if message.tool_calls:
        spelled["tool_calls"] = [
            {"id": f"call_{place}_{n}", "function": {"name": call.name, "arguments": call.arguments}}
            for n, call in enumerate(message.tool_calls)
        ]
    return spelled
