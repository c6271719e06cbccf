"""The real HTTP front on a real socket, over a core that follows a script."""

import asyncio
import http.client
import json
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from types import SimpleNamespace
from typing import Any

import anthropic
import openai
import uvloop
from aiohttp import web
from msgspec import to_builtins
from msgspec.structs import replace

from hearthnet.gateway.api.app import add_routes
from hearthnet.gateway.outcome import (
    AuditState,
    Claim,
    Completion,
    Failure,
    Listener,
    Options,
    Part,
    State,
    Trace,
)
from hearthnet.gateway.outcome import Step as TraceStep
from hearthnet.gateway.rereads import Rereads
from hearthnet.ledger.records import Epoch, Genesis, Model, Node, Parameters, Role, Seat, Standing, Verdict
from hearthnet.ledger.roster import Judged, Roster, RosterImage
from hearthnet.models.engine import Finish
from hearthnet.models.request import Request
from hearthnet.net.listener import TcpListener
from hearthnet.node.access import error_reply, protect
from hearthnet.node.condition import Problem
from hearthnet.node.config import GatewayConfig
from hearthnet.node.connections import Connections, make_runner
from hearthnet.node.verdicts import verdict_json

MODEL = "tiny"
HOST = bytes([0xAB]) * 32
RELAY = bytes([0xCD]) * 32
HELLO = [{"role": "user", "content": "Hello"}]
LOST = Failure(503, "host_lost", "The host went away.")

# A step is text, an ending, or an event that the test sets when the client has seen what came before.
Step = str | Completion | Failure | threading.Event


def complete(finish: Finish = Finish.STOP, audit: AuditState = AuditState.NOT_DRAWN) -> Completion:
    return Completion(finish, (HOST,), prompt_tokens=100, cached_tokens=64, completion_tokens=7, audit=audit)


@dataclass
class ScriptedQuery:
    request: Request
    options: Options
    listener: Listener
    trace: Trace = field(
        default_factory=lambda: Trace([TraceStep(0.25, State.ASKING, "busy", HOST)], [Part(HOST, 7)])
    )
    played: threading.Event = field(default_factory=threading.Event)
    cancelled: threading.Event = field(default_factory=threading.Event)
    claimed: Claim | None = None

    def claim(self) -> Claim | None:
        return self.claimed

    def cancel(self) -> None:
        self.cancelled.set()

    def may_deliver(self) -> bool:
        return True

    def delivered(self) -> None:
        """Nothing waits for that."""


class ScriptedLedger:
    height = 12
    time = 0
    reachable = True
    rest = SimpleNamespace(resting=False, waking=False)

    def __init__(self) -> None:
        model = Model(name=MODEL, engine="scripted", digest="", context=4096)
        nodes = (
            Node(RELAY, 1, Role.RELAY, RELAY, True),
            Node(HOST, 2, Role.HOST, HOST, True, HOST, model=MODEL),
        )
        image = RosterImage(nodes, (model,), (Epoch(3, 0, b"", (Seat(RELAY, b""),), {}),), 0, b"")
        self.roster = Roster(
            Genesis(name="t", time=0, parameters=Parameters(), models=(), founders=()), image
        )
        self.saved: list[Verdict] = []
        self._watchers: list[Callable[[Any], None]] = []
        self.watch = self._watchers.append

    def use(self) -> None:
        """It never rests."""

    def heard_within(self, seconds: float) -> bool:
        return True

    def leased(self) -> bool:
        return True

    def verdicts(self, after: int, done: Callable[[list[Verdict] | None], object]) -> None:
        done(self.saved[after : after + 2] if self.reachable else None)

    def judge(self, verdict: Verdict) -> None:
        """Each is in a later block than the last."""
        self.time = max(self.time + 1, verdict.time)
        self.saved.append(verdict := replace(verdict, time=self.time))
        self.roster.apply([Judged(verdict)])
        for watcher in self._watchers:
            watcher([Judged(verdict)])

    def forfeit(self) -> None:
        """A recovery has given up every verdict."""
        self.saved.clear()
        self.roster.restore(replace(self.roster.image(), verdict_count=0, verdict_chain=b""))
        for watcher in self._watchers:
            watcher(None)


def sleep_through_a_ban(gateway: "ScriptedGateway") -> None:
    """The host was suspended and has been verified again, which the gateway learns with its next query."""
    ask = gateway.ask

    def wake(*asked: Any) -> ScriptedQuery:
        gateway.ledger.judge(Verdict(1, HOST, Standing.SUSPENDED, 0, 1, "Wrong."))
        gateway.ledger.judge(Verdict(2, HOST, Standing.VERIFIED, 0, 2, "Verified."))
        del gateway.ask
        return ask(*asked)

    gateway.ask = wake


class ScriptedGateway:
    places = 8192

    def __init__(self) -> None:
        self.ledger = ScriptedLedger()
        self.runtime = SimpleNamespace(clock=SimpleNamespace(woke=float("-inf")))
        self.cause: Failure | None = None
        self.problems: list[Problem] = []
        self.script: Sequence[Step] = ["Hello, ", "world.", complete()]
        self.queries: list[ScriptedQuery] = []
        self.asked = threading.Event()
        self._tasks: list[asyncio.Task[None]] = []

    @property
    def ready(self) -> bool:
        return self.cause is None

    def unready(self, model: str | None = None) -> Failure | None:
        return self.cause

    def cut_off(self) -> Failure | None:
        return self.cause

    def pauses_while_cut_off(self, seconds: float) -> list[float]:
        return []

    def ask(self, request: Request, options: Options, listener: Listener) -> ScriptedQuery:
        query = ScriptedQuery(request, options, listener)
        self.queries.append(query)
        self._tasks.append(asyncio.create_task(self._play(self.script, query)))
        self.asked.set()
        return query

    async def _play(self, script: Sequence[Step], query: ScriptedQuery) -> None:
        text = "".join(step for step in script if isinstance(step, str))
        for step in script:
            if query.cancelled.is_set():
                return
            if isinstance(step, str):
                query.listener.on_text(step)
            elif isinstance(step, Completion) and (misfit := query.options.misfit(text, step.finish)):
                query.listener.on_failure(misfit)
            elif isinstance(step, Completion):
                step.ledger_time = self.ledger.time
                query.listener.on_complete(step)
            elif isinstance(step, Failure):
                query.listener.on_failure(step)
            else:
                while not step.is_set() and not query.cancelled.is_set():
                    await asyncio.sleep(0.002)
            for _ in range(3):  # Let the handler act on each step.
                await asyncio.sleep(0)
        query.played.set()


class Front:
    def __init__(self, show_requests: bool = False, **settings: Any) -> None:
        self._show_requests = show_requests
        self.gateway, self._rereads = ScriptedGateway(), Rereads()
        self._config = GatewayConfig(**settings)
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()
        self.port = 0
        self.start()
        self.port = self._server._socket.getsockname()[1]
        self.url = f"http://127.0.0.1:{self.port}"

    def start(self) -> None:
        """With an empty memory."""
        asyncio.run_coroutine_threadsafe(self._start(), self._loop).result()

    def stop(self) -> None:
        self.soon(self._server.close)
        asyncio.run_coroutine_threadsafe(self.runner.cleanup(), self._loop).result()

    async def _start(self) -> None:
        app = web.Application()
        protect(app, self._config.http, self._config.api_key, self._config.allowed_origins)
        add_routes(app, self.gateway, self._config, self._rereads, self._show_requests)
        app.router.add_get("/status", self._status)
        app.router.add_get("/verdicts", self._verdicts)
        connections = Connections(app)
        self.runner = make_runner(app, 0.1)
        await self.runner.setup()
        self._server = TcpListener(
            "127.0.0.1", self.port, connections.protocols(self.runner), connections.room
        )

    async def _status(self, request: web.Request) -> web.Response:
        cause = self.gateway.cause
        condition = {"ready": not cause, "progress": cause and cause.message, "advice": self._rereads.advice}
        return web.json_response(
            condition | {"problems": to_builtins(self.gateway.problems), "ledger_time": 0}
        )

    async def _verdicts(self, request: web.Request) -> web.Response:
        if not self.gateway.ledger.reachable:
            return error_reply(503, "no_relays", "no relay can give these verdicts now")
        page = self.gateway.ledger.saved[int(request.query["after"]) :]
        return web.json_response([verdict_json(each, "details" in request.query) for each in page])

    def close(self) -> None:
        self.stop()
        self.soon(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def soon(self, action: Callable[[], object]) -> None:
        self._loop.call_soon_threadsafe(action)

    def play(self, *script: Step) -> None:
        self.gateway.script = script

    def client(self, **options: Any) -> openai.OpenAI:
        """The official client, checking each reply against the API's published types."""
        return openai.OpenAI(
            base_url=f"{self.url}/v1", api_key="any", _strict_response_validation=True, **options
        )

    def anthropic(self, api_key: str = "any") -> anthropic.Anthropic:
        return anthropic.Anthropic(base_url=self.url, api_key=api_key, _strict_response_validation=True)

    def send(
        self, path: str, body: Any = None, method: str = "POST", **headers: str
    ) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        data = json.dumps(body) if isinstance(body, dict) else body
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        connection.request("GET" if body is None else method, path, data, named | {"Connection": "close"})
        return connection.getresponse()

    def chat(self, headers: dict[str, str] | None = None, **fields: Any) -> http.client.HTTPResponse:
        return self.send(
            "/v1/chat/completions", {"model": MODEL, "messages": HELLO} | fields, **(headers or {})
        )


OpenFront = Callable[..., Front]
