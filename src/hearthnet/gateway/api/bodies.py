"""Whole HTTP bodies: reading a request's within its room and its time, and sending JSON or a refusal."""

import asyncio
import math
from collections.abc import Awaitable, Callable

from aiohttp import web
from aiohttp.compression_utils import BrotliDecompressor, ZLibDecompressor, ZSTDDecompressor
from aiohttp.typedefs import Handler

from hearthnet.gateway.api.intake import PATIENCE, Unreached
from hearthnet.gateway.api.pieces import to_json
from hearthnet.gateway.api.programs import sender_of
from hearthnet.gateway.api.reply import Json, Reply
from hearthnet.gateway.api.room import Hold, Refused, Room
from hearthnet.gateway.core import BASE_DEADLINE_SECONDS, PROMPT_TOKENS_A_SECOND
from hearthnet.gateway.outcome import Failure
from hearthnet.gateway.refusals import DEADLINE, PROCESSOR_FULL, STALLED_UPLOAD, invalid
from hearthnet.models.outline import BYTES_PER_TOKEN
from hearthnet.models.request import MAX_REQUEST_BYTES, RequestError
from hearthnet.node.arrival import ARRIVED
from hearthnet.node.connections import READ_BYTES, UNASKED_BYTES

# JSON's \u escapes make text up to three times as long, and clients add fields.
_SPELLING = 4
MAX_BODY_BYTES = _SPELLING * MAX_REQUEST_BYTES
# The largest PDF that is sent by itself, and so needs no parsing here.
MAX_FILE_BYTES = 32 << 20

MAX_DEADLINE_SECONDS = 86_400
# An upload that brings nothing for this long is given up, since it holds room.
SILENCE_SECONDS = BASE_DEADLINE_SECONDS

_CODINGS = ("gzip", "deflate", "br", "zstd")
_MISMATCH = "The request body doesn't match its encoding headers."
_TOO_LONG = Failure(
    413,
    "context_length_exceeded",
    f"The prompt is too long: the request is over {MAX_BODY_BYTES} bytes. "
    f"A PDF of up to {MAX_FILE_BYTES >> 20} MiB gives its text at POST /hearthnet/text.",
)

Route = Callable[[web.Request, bytes, Hold], Awaitable[web.StreamResponse]]
"""It is given the request's body, and its part of the room."""
Cost = Callable[[int], int]
"""From a body's size, the bytes that it takes with what is made of it."""


def usual_cost(size: int) -> int:
    """The body, its text, and the shares of that."""
    return 4 * size


class Bodies:
    def __init__(self, room: Room, now: Callable[[], float], woke: Callable[[], float]) -> None:
        """`woke` gives the end of the gateway's last pause."""
        self._room, self._now, self._woke = room, now, woke

    def reading(
        self,
        route: Route,
        form: type[Reply] = Reply,
        most: int = MAX_BODY_BYTES,
        too_long: Failure = _TOO_LONG,
        cost: Cost = usual_cost,
        patient: bool = False,
    ) -> Handler:
        """What `route` raises becomes a refusal. One that is `patient` has no default deadline."""

        async def handle(http: web.Request) -> web.StreamResponse:
            try:
                if (size := _size(http, most)) > most:
                    raise Refused(too_long)
                async with self._room.hold(sender_of(http), size) as hold:
                    body = await self._read(http, hold, most, cost, patient)
                    if len(body) > most:
                        raise Refused(too_long)
                    hold.add(cost(len(body)) - hold.size)
                    return await route(http, body, hold)
            except web.RequestPayloadError:
                return refusal(invalid(RequestError(_MISMATCH, None)), form)
            except (RequestError, TimeoutError, Refused, Unreached) as error:
                if http.writer.output_size:
                    raise
                return refusal(fault(error), form)

        return handle

    async def _read(self, http: web.Request, hold: Hold, most: int, cost: Cost, patient: bool) -> bytes:
        """It stops once it has over `most` bytes."""
        content, stated = http.content, read_deadline(http)
        pieces, end = list[bytes](), http[ARRIVED] + (stated or math.inf)
        # A body of unknown length is usually small.
        while not content.is_eof() and (http.content_length or content.total_bytes) <= UNASKED_BYTES:
            pieces.append(await self._next_piece(http, end))
        if (needed := cost(size := _size(http, most))) > usual_cost(UNASKED_BYTES):
            least = BASE_DEADLINE_SECONDS + size / (_SPELLING * BYTES_PER_TOKEN * PROMPT_TOKENS_A_SECOND)
            seconds = stated or (MAX_DEADLINE_SECONDS if patient else least)
            await hold.reserve(needed, http[ARRIVED] + PATIENCE * seconds - self._now())
            content.set_read_chunk_size(READ_BYTES // 2)
        while not content.is_eof() and content.total_bytes <= most:
            pieces.append(await self._next_piece(http, end))
        body = b"".join([*pieces, content.read_nowait()])
        if 0 < len(body) <= most and (coding := _coding(http)):
            return await asyncio.to_thread(_unpack, body, coding, most + 1)
        return body

    async def _next_piece(self, http: web.Request, end: float) -> bytes:
        began = self._now()
        try:
            async with asyncio.timeout(min(end - began, SILENCE_SECONDS)):
                return await http.content.readany()
        except TimeoutError:
            if self._woke() > began and self._now() < end:  # The silence was our own.
                return b""
            raise Refused(DEADLINE if end - began <= SILENCE_SECONDS else STALLED_UPLOAD) from None


def _size(http: web.Request, most: int) -> int:
    """What the body has, or else `most`, as when it is packed."""
    stated = http.content.total_bytes if http.content.is_eof() else http.content_length
    return most if stated is None else max(stated, most) if _coding(http) else stated


def _coding(http: web.Request) -> str:
    coding = http.headers.get("Content-Encoding", "").lower()
    return coding if coding in _CODINGS else ""


def read_deadline(http: web.Request) -> float | None:
    name = "Hearthnet-Deadline"
    if name not in http.headers:
        return None
    try:
        seconds = float(http.headers[name])
    except ValueError:
        seconds = math.nan
    if not 0 < seconds <= MAX_DEADLINE_SECONDS:
        raise RequestError(
            f"{name} must be a number of seconds, over 0 and at most {MAX_DEADLINE_SECONDS}.", name
        )
    return seconds


def fault(error: RequestError | TimeoutError | Refused | Unreached) -> Failure:
    if isinstance(error, RequestError):
        return invalid(error)
    if isinstance(error, Refused):
        return error.failure
    return DEADLINE if isinstance(error, TimeoutError) else PROCESSOR_FULL


def _unpack(body: bytes, coding: str, most: int) -> bytes:
    bare = body[0] & 0xF != 8  # Some clients' deflate lacks zlib's header.
    unpackers = {"br": BrotliDecompressor(), "zstd": ZSTDDecompressor()}
    try:
        return unpackers.get(coding, ZLibDecompressor(coding, bare)).decompress_sync(body, most)
    except Exception:  # Each library has errors of its own.
        raise RequestError(_MISMATCH, None) from None


def refusal(failure: Failure, form: type[Reply] = Reply) -> web.Response:
    response = json_reply(form.error(failure), failure.status)
    response.headers["Cache-Control"] = "no-store"
    response.headers["x-should-retry"] = "false" if failure.retry_after is None else "true"
    if failure.retry_after is not None:
        response.headers["Retry-After"] = str(max(1, math.ceil(failure.retry_after)))
    return response


def json_reply(body: Json, status: int = 200) -> web.Response:
    return web.Response(body=to_json(body), status=status, content_type="application/json")
