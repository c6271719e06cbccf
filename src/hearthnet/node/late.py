"""A node whose network has switched to a release that it lacks. It dials no one, and opens no store.

Its local address tells every caller what to install, until a program of that release has passed.
"""

import asyncio
import logging
from collections.abc import Sequence

from aiohttp import web
from msgspec import to_builtins

from hearthnet import RELEASE
from hearthnet.node import metrics, page, programs
from hearthnet.node.access import OWNERS_PAGE, error_reply
from hearthnet.node.condition import Problem
from hearthnet.node.folder import Folder
from hearthnet.node.upgrading import WAITING_SECONDS, Successor

log = logging.getLogger(__name__)


class LateNode:
    def __init__(self, folder: Folder, words: Sequence[str]) -> None:
        self.folder = folder
        self._successor = Successor(folder, words)
        self._release = programs.switched_to(folder)

    def add_routes(self, app: web.Application) -> None:
        app.router.add_get("/", self._reply, name=OWNERS_PAGE)
        app.router.add_route("*", "/{path:.+}", self._reply)

    async def until_ready(self) -> None:
        """The network may have gone on to yet another release, which only that one's program can see."""
        logged = None
        while True:
            await self._successor.prepare(self._release)
            if self._successor.ready:
                return
            if logged != (logged := self._problem()):
                log.warning("%s", " ".join(logged.lines()))
            programs.note_switch(self.folder, await self._successor.look_ahead(self._release))
            self._release = programs.switched_to(self.folder)
            await asyncio.sleep(WAITING_SECONDS)

    def _problem(self) -> Problem:
        return programs.outdated(self.folder, self._release, self._successor.trouble)

    async def _reply(self, request: web.Request) -> web.Response:
        problem = self._problem()
        condition = {"ready": False, "progress": problem.text, "problems": to_builtins([problem])}
        match request.path:
            case "/status":
                node = {"id": self.folder.key.id.hex(), "role": self.folder.config.role, "release": RELEASE}
                upgrade = {"release": self._release, "switched": True, "ready": False}
                unknown = {"height": 0, "committee": [], "leased": False}
                return web.json_response(condition | node | unknown | {"upgrade": upgrade})
            case "/health":
                return web.json_response(condition, status=503)
            case "/metrics":
                figures = {"ready": False, "link_sent_bytes_total": 0}
                return web.Response(text=metrics.render(figures, RELEASE, {problem.cause: True}).decode())
            case "/":
                return page.render_late(self.folder, problem)
        return error_reply(503, "upgrade_needed", " ".join(problem.lines()), request.path.startswith("/api/"))
