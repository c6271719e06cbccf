"""Whole HTTP bodies: reading a request's, and sending JSON or a refusal."""

import asyncio
import math

from aiohttp import web
from aiohttp.compression_utils import BrotliDecompressor, ZLibDecompressor, ZSTDDecompressor

from hearthnet.gateway.api.reply import Json, Reply, to_json
from hearthnet.gateway.outcome import Failure
from hearthnet.models.request import RequestError

_CODINGS = ("gzip", "deflate", "br", "zstd")
_MISMATCH = "The request body doesn't match its encoding headers."


async def read_body(http: web.Request, most: int) -> bytes:
    """A body that declares too great a size is refused unread."""
    if (http.content_length or 0) > most:
        raise web.HTTPRequestEntityTooLarge(most)
    try:
        body = await http.clone(client_max_size=most).read()
    except web.RequestPayloadError:
        raise RequestError(_MISMATCH, None) from None
    if body and (coding := http.headers.get("Content-Encoding", "").lower()) in _CODINGS:
        body = await asyncio.to_thread(_unpack, body, coding, most + 1)
    if len(body) > most:
        raise web.HTTPRequestEntityTooLarge(most)
    return body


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
