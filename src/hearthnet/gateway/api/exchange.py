"""Carries one request's answers to an HTTP client.

Invariants:
- The status line waits for the first text or ping, so that a refusal gets a real status.
- A stream ends in its closing events and the final HTTP chunk, or in one error event and a dropped
  connection. Some clients ignore the event, and some accept a stream that merely ends.
- While a client reads slowly, text waits without envelopes, so it costs only its answer's size
  and the transport's 64 KiB.
- A client that stops reading loses nothing before its deadline. After it, the error event waits for it.
- No more is sent of an answer that has been disproved.
- If an answer fails while its ending is half sent, the connection is reset.
"""

import asyncio
import socket
import struct
from collections.abc import Iterable
from contextlib import suppress
from itertools import chain

from aiohttp import HttpVersion11, web
from aiohttp.http import StreamWriter

from hearthnet.gateway.api.bodies import refusal
from hearthnet.gateway.api.choices import Choices
from hearthnet.gateway.api.pieces import PIECE_BYTES, to_json
from hearthnet.gateway.api.reply import Reply
from hearthnet.gateway.grace import FIRST_PAUSE_SECONDS
from hearthnet.gateway.outcome import Completion, Failure
from hearthnet.gateway.refusals import DISPROVED

# The silence after which a stream gets a ping. Proxies give up at 60 s, and nearly all
# refusals come sooner than this.
PING_SECONDS = 45.0

# How often a stream whose client has stopped reading looks whether it has failed meanwhile.
LOOK_SECONDS = 1.0

# How long an error waits for a client that has stopped reading.
STALLED_SECONDS = 3600.0

# The most text in one event, so that a backlog is not copied into the transport all at once.
MAX_DELTA_CHARACTERS = 8192

# The time to read an error, where what is unread is lost with the connection: in a browser, or by a reset.
LINGER_SECONDS = 1.0

_STREAM_HEADERS = {"Cache-Control": "no-store", "X-Accel-Buffering": "no"}


class _Stream(web.StreamResponse):
    """Its headers leave with its first event. Ollama's client takes bare headers for a whole answer."""

    _send_headers_immediately = False


class HttpExchange:
    def __init__(self, http: web.Request, reply: Reply) -> None:
        self._http = http
        self._reply = reply
        self._loop = asyncio.get_running_loop()
        self._woken = asyncio.Event()
        self.answer = Choices(reply.parsed, self._on_news)
        self._sent: Completion | None = None
        self._postpone_ping()

    @property
    def ending(self) -> Completion | Failure | None:
        """As the client has it. None if it left before that."""
        return self.answer.failure or self._sent

    async def serve(self, whole: bool) -> web.StreamResponse:
        self._watch_silence()
        try:
            return await self._serve(whole)
        finally:
            self._silence.cancel()
            self._reply.pieces.close()

    async def _serve(self, whole: bool) -> web.StreamResponse:
        answer, reply = self.answer, self._reply
        if answer:
            await self._sleep()
        while not (ending := answer.confirm()) and whole:
            await self._sleep()
        pieces: Iterable[bytes] = ()
        if isinstance(ending, Failure):
            response: web.StreamResponse = refusal(ending, type(reply))
        elif ending and not reply.parsed.stream:
            rest, self._sent = reply.pieces.of(to_json(reply.whole(answer, ending))), ending
            if second := (first := next(rest)) and next(rest, b""):
                response, pieces = (
                    self._open({"Content-Type": "application/json"}),
                    chain((first, second), rest),
                )
            else:
                response = web.Response(body=first, content_type="application/json")
        else:
            response = self._open({"Content-Type": reply.stream_type} | _STREAM_HEADERS)
        # The names that OpenAI's and Anthropic's clients read.
        response.headers["x-request-id"] = response.headers["request-id"] = reply.id
        try:
            await response.prepare(self._http)
            if pieces:
                await self._conclude(pieces)
            elif not isinstance(response, web.Response):
                await self._stream()
            await self._finish(response)
        except ConnectionError:  # The connection was dropped, at either end.
            pass
        return response

    def _open(self, headers: dict[str, str]) -> _Stream:
        response = _Stream(headers=headers)
        if self._http.version < HttpVersion11:
            response.force_close()  # Nothing else can end it, whatever the client asked.
        self._reset_on_close(True)
        return response

    async def _conclude(self, pieces: Iterable[bytes]) -> None:
        """If the answer fails meanwhile, `_on_news` resets the connection."""
        await self._write_pieces(pieces)
        self._reset_on_close(bool(self.answer.failure))

    async def _write_pieces(self, pieces: Iterable[bytes]) -> None:
        """The first leaves at once. It stops if the answer fails."""
        for n, piece in enumerate(pieces):
            if n:
                await asyncio.sleep(0)
                if not await self._drained() or self.answer.failure:
                    return
            await self._write(piece)

    async def _finish(self, response: web.StreamResponse) -> None:
        watchdog = self._loop.call_later(STALLED_SECONDS, self._on_stalled)
        try:
            await response.write_eof()
        finally:
            watchdog.cancel()

    def _on_stalled(self) -> None:
        if self.answer.failure and self._http.transport:
            self._http.transport.abort()

    async def _stream(self) -> None:
        answer, reply = self.answer, self._reply
        await self._write_pieces(reply.pieces.of(reply.opening()))
        ending = None
        while await self._drained() and not self._disproved:
            if events := reply.news(answer, MAX_DELTA_CHARACTERS):
                await self._write(news := b"".join(reply.pieces.of(b"".join(events))))
                if len(news) > PIECE_BYTES // 8:  # There may be much more of a backlog.
                    await asyncio.sleep(0)
            elif ending := answer.confirm():
                break
            elif self._loop.time() >= self._ping_at:
                await self._write(reply.ping())
            else:
                await self._sleep()
        if isinstance(ending, Completion):
            self._sent = ending
            await self._conclude(reply.pieces.of(reply.closing(answer, ending)))
            return
        assert answer.failure
        await self._write(reply.broken(answer.failure))
        # Only a page's request has an Origin. A client that hangs up cancels this handler.
        if "Origin" in self._http.headers or self._http.version < HttpVersion11:
            await asyncio.sleep(LINGER_SECONDS)
        # Guard: test_a_failure_in_mid_stream_is_one_error_event_and_a_dropped_connection
        if transport := self._http.transport:
            transport.close()  # It sends what is buffered first, and refuses the final chunk.
            if transport.get_write_buffer_size():
                self._loop.call_later(STALLED_SECONDS, transport.abort)

    async def _write(self, events: bytes) -> None:
        """It never waits for the client."""
        if events:  # Some forms keep thoughts back, and the client has then heard nothing.
            self._postpone_ping()
            writer = self._http.writer
            assert isinstance(writer, StreamWriter)
            await writer.write(events, drain=False)

    async def _drained(self) -> bool:
        """Wait until the client has room for more. False if the answer fails first."""
        if not (transport := self._http.transport) or not transport.get_write_buffer_size():
            return True
        # One wait throughout, since aiohttp can't wait again after a wait was cancelled.
        draining = asyncio.ensure_future(self._http.writer.drain())
        try:
            while not draining.done():
                await asyncio.wait([draining], timeout=LOOK_SECONDS)
                if not draining.done() and self.answer.failure:
                    return False
            draining.result()
            return True
        finally:
            draining.cancel()

    @property
    def _disproved(self) -> bool:
        return self.answer.failure is not None and self.answer.failure.code == DISPROVED.code

    def _on_news(self) -> None:
        self._woken.set()
        # Guard: test_a_slow_reader_is_not_shown_a_disproved_answer_as_complete
        if self._sent and self.answer.failure and self._http.transport:
            self._set_reset(True)
            self._http.transport.abort()

    def _reset_on_close(self, reset: bool) -> None:
        """HTTP/1.0 has no final chunk, so only a reset tells a broken stream from a whole one.

        The kernel does it, and so also when the gateway is killed.
        """
        if self._http.version < HttpVersion11:
            self._set_reset(reset)

    def _set_reset(self, reset: bool) -> None:
        if link := self._http.get_extra_info("socket"):
            with suppress(OSError):  # The client has left.
                link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))

    def _postpone_ping(self) -> None:
        self._ping_at = self._loop.time() + PING_SECONDS

    def _watch_silence(self) -> None:
        """One timer serves a whole stream. One for each piece of text cost as much as writing it."""
        if (left := self._ping_at - self._loop.time()) <= 0:
            self._woken.set()
        self._silence = self._loop.call_later(left if left > 0 else PING_SECONDS, self._watch_silence)

    async def _sleep(self) -> None:
        """Until there is more of the answer, a ping is due, or a whole answer is worth confirming again."""
        if self.answer.ending:
            self._loop.call_later(FIRST_PAUSE_SECONDS, self._woken.set)
        await self._woken.wait()
        self._woken.clear()
