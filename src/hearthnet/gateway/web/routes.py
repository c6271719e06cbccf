"""Serves the page and its data. The page holds no secret, so its files need no key."""

import json
import re
from pathlib import Path
from typing import Any

from aiohttp import web
from msgspec.structs import asdict

from hearthnet.gateway.api.bodies import refusal
from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Failure
from hearthnet.gateway.web.network import describe_network
from hearthnet.gateway.web.queries import MAX_QUERIES, RecentQueries
from hearthnet.ledger.follow.rest import WAKING_SECONDS
from hearthnet.node.access import PAGE_HEADERS, PUBLIC
from hearthnet.node.service import wait_until

_STATIC = Path(__file__).with_name("static")
_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}


def add_routes(app: web.Application, gateway: Gateway, recent: RecentQueries) -> None:
    async def network(http: web.Request) -> web.Response:
        gateway.ledger.use()
        await wait_until(lambda: not gateway.ledger.rest.waking, WAKING_SECONDS)
        return web.json_response(describe_network(gateway), headers=PAGE_HEADERS)

    async def queries(http: web.Request) -> web.Response:
        return web.json_response([each.describe() for each in recent.queries], headers=PAGE_HEADERS)

    async def query(http: web.Request) -> web.Response:
        if found := recent.find(http.match_info["id"]):
            return web.json_response(found.describe(), headers=PAGE_HEADERS)
        return refusal(Failure(404, "not_kept", f"Only the last {MAX_QUERIES} queries are kept."))

    async def request(http: web.Request) -> web.Response:
        if (found := recent.find(http.match_info["id"])) and found.request:
            return web.json_response(found.request, headers=PAGE_HEADERS, dumps=_with_field_names)
        return refusal(
            Failure(404, "not_kept", "This request is not kept. With --show-requests, the last few are.")
        )

    files = [path.relative_to(_STATIC).as_posix() for path in _STATIC.rglob("*") if path.suffix in _TYPES]
    names = "|".join(map(re.escape, files))
    app.router.add_get(f"/{{file:(?:{names})?}}", _file, name=PUBLIC)
    app.router.add_get("/hearthnet/network", network)
    app.router.add_get("/hearthnet/queries", queries)
    app.router.add_get("/hearthnet/queries/{id}", query)
    app.router.add_get("/hearthnet/queries/{id}/request", request)


async def _file(http: web.Request) -> web.Response:
    path = _STATIC / (http.match_info["file"] or "index.html")
    body, content_type = path.read_bytes(), _TYPES[path.suffix]
    return web.Response(body=body, content_type=content_type, charset="utf-8", headers=PAGE_HEADERS)


def _with_field_names(record: Any) -> str:
    return json.dumps(record, default=asdict)
