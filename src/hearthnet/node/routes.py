"""What every node serves at its local HTTP address."""

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from hearthnet import RELEASE
from hearthnet.node import metrics
from hearthnet.node.access import error_reply
from hearthnet.node.client import NODE_HEADER
from hearthnet.node.condition import Cause
from hearthnet.node.losses import held_refused
from hearthnet.node.needs import census
from hearthnet.node.service import Service
from hearthnet.node.verdicts import page_after, verdict_json


def add_routes(app: web.Application, service: Service) -> None:
    ledger = service.program.ledger

    @web.middleware
    async def only_ours(request: web.Request, handler: Handler) -> web.StreamResponse:
        if (named := request.headers.get(NODE_HEADER)) and named != service.folder.key.id.hex():
            return error_reply(
                421, "another_node", "Another node than the one that you named has this address."
            )
        return await handler(request)

    async def status(request: web.Request) -> web.Response:
        """The details walk the whole roster, so they come only on request."""
        await service.until_loaded()
        if "details" not in request.query:
            return web.json_response(service.status())
        await service.fetch_verdicts()
        return web.json_response(service.status() | {"details": service.details()})

    async def health(request: web.Request) -> web.Response:
        condition = service.condition()
        return web.json_response(condition, status=200 if condition["ready"] else 503)

    async def network(request: web.Request) -> web.Response:
        await service.until_loaded()
        age = {"leased": ledger.leased(), "ledger_time": ledger.time / 1000}
        held = {"held_refused": held_refused(ledger.roster)}
        return web.json_response(msgspec.to_builtins(census(ledger.roster)) | held | age)

    async def relays(request: web.Request) -> web.Response:
        await service.until_loaded()
        addresses = {relay.id: relay.address for relay in ledger.roster.relays()}
        return web.json_response(body=msgspec.json.encode(addresses))

    async def verdicts(request: web.Request) -> web.Response:
        after = request.query.get("after", "0")
        if not (after.isascii() and after.isdigit() and len(after) < 16):
            return error_reply(400, "invalid_value", "`after` must be a verdict's number, or 0 for all")
        if (page := await page_after(ledger, int(after))) is not None:
            return web.json_response([verdict_json(each, "details" in request.query) for each in page])
        return error_reply(503, "no_relays", "no relay can give these verdicts now; try again")

    async def figures(request: web.Request) -> web.Response:
        await service.until_loaded()
        condition = service.condition()
        found = {problem["cause"] for problem in condition["problems"]}
        causes = {cause.value: cause in found for cause in Cause}
        text = metrics.render(service.figures() | {"ready": condition["ready"]}, RELEASE, causes)
        return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    app.middlewares.append(only_ours)
    app.router.add_get("/status", status)
    app.router.add_get("/health", health)
    app.router.add_get("/network", network)
    app.router.add_get("/relays", relays)
    app.router.add_get("/verdicts", verdicts)
    app.router.add_get("/metrics", figures)
    service.add_routes(app)
