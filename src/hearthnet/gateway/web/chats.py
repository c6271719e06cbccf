"""The page's chats, each under a random name that only its browser knows. They stay in memory.

No chat makes room for another, and no tab overwrites a version that it hasn't seen. Both are refused, and
the page tells its user.
"""

import math
from typing import NamedTuple

import msgspec
from aiohttp import web

from hearthnet.gateway.api.bodies import Bodies, refusal
from hearthnet.gateway.api.responses_memory import KEEP_HOURS
from hearthnet.gateway.api.room import Hold
from hearthnet.gateway.outcome import Failure
from hearthnet.net.expiring import ExpiringCache
from hearthnet.net.runtime import Runtime
from hearthnet.node.access import PAGE_HEADERS

# The largest chat: several times the largest request, since it also holds its failed turns.
MAX_CHAT_BYTES = 8 << 20
MAX_ALL_BYTES = 4 * MAX_CHAT_BYTES
# What a chat costs beside its text, which also bounds their number.
_ENTRY_BYTES = 4096
# Enough for the names of as many chats as fit.
_MAX_LIST_BYTES = 1 << 19

_NO_NAMES = Failure(400, "invalid_value", "The body must be a list of chats' names.")
_TOO_LARGE = Failure(413, "chat_too_large", f"It is over {MAX_CHAT_BYTES >> 20} MiB.")
_NOT_KEPT = Failure(404, "not_kept", "The gateway holds no such chat.")
_CHANGED = Failure(409, "chat_changed", "Another tab has changed this chat.")
_FULL = Failure(507, "chats_full", "The gateway's memory for chats is full. Delete some.")


class _Chat(NamedTuple):
    body: bytes
    version: str
    """It begins with the random name of the page that wrote it."""

    @property
    def size(self) -> int:
        return len(self.body) + len(self.version) + _ENTRY_BYTES


class _Chats:
    def __init__(self, timers: Runtime) -> None:
        self._held: ExpiringCache[str, _Chat] = ExpiringCache(
            timers, math.inf, KEEP_HOURS * 3600, lambda chat: chat.size
        )

    async def versions(self, http: web.Request, body: bytes, hold: Hold) -> web.Response:
        """Says which of the chats named are held. Asking keeps them, so an open page's don't expire."""
        try:
            names = msgspec.json.decode(body, type=list[str])
        except (msgspec.DecodeError, UnicodeError):
            return refusal(_NO_NAMES)
        versions = {name: chat.version for name in names if (chat := self._held.get(name))}
        for name in versions:
            self._held.prolong(name)
        return web.json_response(versions, headers=PAGE_HEADERS)

    async def get(self, http: web.Request) -> web.Response:
        if (chat := self._held.get(http.match_info["name"])) is None:
            return refusal(_NOT_KEPT)
        return web.json_response(body=chat.body, headers=PAGE_HEADERS)

    async def put(self, http: web.Request, body: bytes, hold: Hold) -> web.Response:
        """A `writer` may replace the version that it has `seen`, or one of its own whose reply it missed."""
        writer, seen, version = (http.query.get(key, "") for key in ("writer", "seen", "version"))
        chat, held = _Chat(body, version), self._held.get(name := http.match_info["name"])
        if held and held.version != seen and not held.version.startswith(writer):
            return refusal(_CHANGED)
        if self._held.total - (held.size if held else 0) + chat.size > MAX_ALL_BYTES:
            return refusal(_FULL)
        self._held[name] = chat
        return web.Response(status=204)

    async def delete(self, http: web.Request) -> web.Response:
        self._held.pop(http.match_info["name"], None)
        return web.Response(status=204)


def add_routes(app: web.Application, timers: Runtime, bodies: Bodies) -> None:
    chats, path = _Chats(timers), "/hearthnet/chats/{name:[0-9-]{16,64}}"
    app.router.add_post(
        "/hearthnet/chats", bodies.reading(chats.versions, most=_MAX_LIST_BYTES, too_long=_NO_NAMES)
    )
    put = bodies.reading(chats.put, most=MAX_CHAT_BYTES, too_long=_TOO_LARGE, cost=lambda size: 2 * size)
    app.add_routes([web.get(path, chats.get), web.put(path, put), web.delete(path, chats.delete)])
