"""The page's conversations, each under a random name that only its tab knows. They stay in memory."""

from aiohttp import web

from hearthnet.gateway.api.bodies import read_body, refusal
from hearthnet.gateway.api.responses_memory import KEEP_HOURS
from hearthnet.gateway.outcome import Failure
from hearthnet.gateway.refusals import invalid
from hearthnet.models.request import RequestError
from hearthnet.net.expiring import ExpiringCache
from hearthnet.net.runtime import Runtime
from hearthnet.node.access import PAGE_HEADERS

# The largest conversation: several times the largest request, since it also holds its failed turns.
MAX_CHAT_BYTES = 8 << 20
MAX_ALL_BYTES = 4 * MAX_CHAT_BYTES
_ENTRY_BYTES = 1024


def add_routes(app: web.Application, timers: Runtime) -> None:
    def cache(capacity: int) -> ExpiringCache[str, bytes]:
        return ExpiringCache(timers, capacity, KEEP_HOURS * 3600, lambda chat: len(chat) + _ENTRY_BYTES)

    # A tab that returns to the page takes a new name. What it leaves behind must not push out others' chats.
    chats, earlier = cache(MAX_ALL_BYTES), cache(MAX_CHAT_BYTES + _ENTRY_BYTES)

    async def get(http: web.Request) -> web.Response:
        name = http.match_info["name"]
        if (chat := chats.get(name, earlier.get(name))) is None:
            return refusal(Failure(404, "not_kept", "The gateway holds no such conversation."))
        return web.json_response(body=chat, headers=PAGE_HEADERS)

    async def put(http: web.Request) -> web.Response:
        try:
            chat = await read_body(http, MAX_CHAT_BYTES)
        except web.HTTPRequestEntityTooLarge:
            return refusal(Failure(413, "chat_too_large", f"It is over {MAX_CHAT_BYTES >> 20} MiB."))
        except RequestError as error:
            return refusal(invalid(error))
        if left := chats.pop(before := http.query.get("replaces", ""), None):
            earlier[before] = left
        chats[http.match_info["name"]] = chat
        return web.Response(status=204)

    async def delete(http: web.Request) -> web.Response:
        for each in (chats, earlier):
            each.pop(http.match_info["name"], None)
        return web.Response(status=204)

    path = "/hearthnet/chats/{name:[0-9-]{16,64}}"
    app.add_routes([web.get(path, get), web.put(path, put), web.delete(path, delete)])
