"""The gateway's HTTP routes."""

import asyncio
import re
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from functools import partial
from math import inf
from sys import getsizeof
from typing import TypeVar, get_args

from aiohttp import web
from msgspec import json, structs

from hearthnet.gateway.api.bodies import MAX_FILE_BYTES, Bodies, fault, json_reply, read_deadline, refusal
from hearthnet.gateway.api.catalog import NO_MODEL, Catalog
from hearthnet.gateway.api.chat_reply import ChatReply
from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.api.completions import CompletionReply, parse_completion
from hearthnet.gateway.api.embeddings import EmbeddingRequests, embedding_cost
from hearthnet.gateway.api.exchange import HttpExchange
from hearthnet.gateway.api.fields import Fields, load
from hearthnet.gateway.api.intake import Intake, Ticket, Unreached
from hearthnet.gateway.api.messages_reply import MessagesReply
from hearthnet.gateway.api.messages_request import parse_messages
from hearthnet.gateway.api.ollama_reply import GenerateReply, OllamaReply
from hearthnet.gateway.api.ollama_request import parse_ollama, read_chat, read_prompt
from hearthnet.gateway.api.parameters import ParsedRequest, read_fields
from hearthnet.gateway.api.programs import Programs
from hearthnet.gateway.api.reading import Reader
from hearthnet.gateway.api.reply import Json, Reply
from hearthnet.gateway.api.responses_memory import ResponseCache, is_any_banned
from hearthnet.gateway.api.responses_reply import ResponsesReply
from hearthnet.gateway.api.responses_request import parse_responses
from hearthnet.gateway.api.room import Hold, Refused, Room
from hearthnet.gateway.bans import Bans
from hearthnet.gateway.core import (
    BASE_DEADLINE_SECONDS,
    Gateway,
    default_deadline,
    for_siblings,
    joint_deadline,
)
from hearthnet.gateway.holdback import Holdback, holdback_for
from hearthnet.gateway.outcome import Completion, Failure, Options
from hearthnet.gateway.refusals import DISPROVED, NO_PATH
from hearthnet.gateway.rereads import Rereads
from hearthnet.gateway.web import chats
from hearthnet.gateway.web import routes as page
from hearthnet.gateway.web.queries import RecentQueries
from hearthnet.ledger.records import Verdict
from hearthnet.models.admission import count_tokens
from hearthnet.models.engine import EngineError
from hearthnet.models.request import MAX_REQUEST_BYTES, Request, RequestError, texts, too_large
from hearthnet.models.sharing import Caching
from hearthnet.models.vocabulary import is_published
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node.access import PAGE_HEADERS
from hearthnet.node.arrival import ARRIVED
from hearthnet.node.config import GatewayConfig
from hearthnet.node.verdicts import PAGE_SECONDS
from hearthnet.routing.prompt import Prompt

T = TypeVar("T")

_OFFER = (
    "Hearthnet offers GET /v1/models, and POST /v1/chat/completions, /v1/completions, /v1/responses, "
    "/v1/embeddings, /v1/messages and /v1/messages/count_tokens. Of Ollama's API, it offers GET /api/tags, "
    "/api/ps and /api/version, and POST /api/chat, /api/generate, /api/embed, /api/show and /api/pull."
)
_FOUNDERS_CHOOSE = (
    " A network's founders choose its models, and they run on its hosts. Use one that is listed."
)
NO_VERDICTS = replace(
    NO_PATH, message="No relay gives the verdicts that the conversation is checked by. Try again."
)
_LARGE_FILE = Failure(
    413, "context_length_exceeded", f"The file is over {MAX_FILE_BYTES >> 20} MiB. Send a part of it."
)
_BANNED = Failure(
    400,
    DISPROVED.code,
    "The stored conversation has an answer whose host has since been banned or expelled, and must not "
    "be trusted. Go on from before it.",
)

PRIVACY_NOTICE = """\
Who can read a prompt: the volunteer whose host answers it, and the jurors who audit a sample of answers.
They read all of it, with any system prompt, files and machine details that your tools add, but they don't
see your address. Relays see your address or nothing, and never the text."""


def add_routes(
    app: web.Application, gateway: Gateway, settings: GatewayConfig, rereads: Rereads, show_requests: bool
) -> None:
    """The app's runner must set `handler_cancellation`, or a query would outlive its client."""
    timers = SocketRuntime(asyncio.get_running_loop())
    recent = RecentQueries(show_requests, timers.now)
    cache = ResponseCache(timers)
    catalog = Catalog(gateway, settings.aliases)
    api = _Api(gateway, settings, catalog, recent, rereads, cache, timers.now)
    bodies = Bodies(Room(app, gateway.places), timers.now, lambda: gateway.runtime.clock.woke)
    reading = bodies.reading

    def offer(path: str, form: type[Reply], parse: Callable[[bytes], T], begin: Callable[[T], Reply]) -> None:
        # A base URL that ends in a slash doubles it.
        app.router.add_post(
            path.replace("/v1/", "/v1{_:/+}"), reading(partial(api.answer, parse, begin), form)
        )

    def embed(path: str, form: type[Reply], work: Callable[[Fields], Awaitable[Json]]) -> None:
        app.router.add_post(path, reading(partial(api.embed, work), form, cost=embedding_cost, patient=True))

    offer("/v1/chat/completions", ChatReply, parse_chat, ChatReply)
    offer("/v1/completions", CompletionReply, parse_completion, lambda parsed: CompletionReply(*parsed))
    offer(
        "/v1/responses",
        ResponsesReply,
        partial(parse_responses, cache=cache),
        partial(ResponsesReply, cache=cache),
    )
    offer("/v1/messages", MessagesReply, parse_messages, MessagesReply)
    app.router.add_post("/v1{_:/+}messages/count_tokens", reading(api.count_tokens, MessagesReply))
    app.router.add_get("/v1{_:/+}models", catalog.models)
    app.router.add_get("/v1{_:/+}models/{name:.+}", catalog.model)
    offer("/api/chat", OllamaReply, partial(parse_ollama, read=read_chat), OllamaReply)
    offer("/api/generate", GenerateReply, partial(parse_ollama, read=read_prompt), GenerateReply)
    app.router.add_get("/api/{_:tags|ps}", catalog.tags)  # Hosts always have their models loaded.
    app.router.add_get("/api/version", catalog.version)
    app.router.add_post("/api/{action:show|pull}", reading(api.show, OllamaReply))
    vectors = EmbeddingRequests(catalog.embeds, settings.proxy)
    embed("/v1{_:/+}embeddings", ChatReply, vectors.openai)
    embed("/api/embed", OllamaReply, vectors.ollama)
    embed("/api/embeddings", OllamaReply, vectors.ollama_single)
    app.router.add_route("*", "/{_:(v1|api|chat|completions|responses|messages|models)(/.*)?}", _not_offered)
    app.router.add_get("/hearthnet/bans", reading(api.bans))
    text = reading(api.text, most=MAX_FILE_BYTES, too_long=_LARGE_FILE, cost=lambda size: 2 * size)
    app.router.add_post("/hearthnet/text", text)
    page.add_routes(app, gateway, recent)
    chats.add_routes(app, timers, bodies)


class _Api:
    def __init__(
        self,
        gateway: Gateway,
        settings: GatewayConfig,
        catalog: Catalog,
        recent: RecentQueries,
        rereads: Rereads,
        cache: ResponseCache,
        now: Callable[[], float],
    ) -> None:
        """`now` counts sleep, as a deadline does."""
        self._now = now
        self._gateway = gateway
        self._settings = settings
        self._catalog = catalog
        self._recent = recent
        self._rereads = rereads
        self._cache = cache
        self._intake = Intake(now, lambda: gateway.runtime.clock.woke)
        self._reader = Reader()
        self._programs = Programs()
        self._bans = Bans(gateway.ledger)

    async def bans(self, http: web.Request, body: bytes, hold: Hold) -> web.Response:
        if not re.fullmatch(r"[0-9]{1,18}", after := http.query.get("after", "0")):
            return refusal(Failure(400, "invalid_value", "`after` must be a ledger time, in milliseconds."))
        # A chat waits no longer than this before it takes the gateway for absent.
        found = await self._bans_since(int(after), self._now() + PAGE_SECONDS)
        if found is None:
            return refusal(self._gateway.cut_off() or NO_VERDICTS)
        bans = [
            {"host": ban.host.hex(), "standing": ban.standing.name.lower(), "time": ban.time} for ban in found
        ]
        return web.json_response(bans, headers=PAGE_HEADERS)

    async def show(self, http: web.Request, body: bytes, hold: Hold) -> web.Response:
        """Or pull, which apps do before they use a model. One that is served needs nothing done."""
        fields = await self._reader.read(http, read_fields, body)
        name = fields.name("model", "") or fields.name("name" if fields.peek("name") else "model")
        if not (shown := self._catalog.show(name)):
            return refusal(replace(NO_MODEL, message=NO_MODEL.message + _FOUNDERS_CHOOSE), OllamaReply)
        # Its line break makes it a whole stream too.
        pulled = web.json_response(text='{"status":"success"}\n')
        return pulled if http.match_info["action"] == "pull" else json_reply(shown)

    async def text(self, http: web.Request, body: bytes, hold: Hold) -> web.Response:
        """That of the PDF which is the body. Nothing leaves the machine."""
        return json_reply({"text": await self._reader.text(http, body)})

    async def count_tokens(self, http: web.Request, body: bytes, hold: Hold) -> web.Response:
        """Nothing leaves the machine."""
        request = (await self._reader.read(http, parse_messages, body)).request
        if not (model := self._catalog.find(request.model)):
            return refusal(NO_MODEL, MessagesReply)
        pieces = self._gateway.client.vocabularies.get(model) if is_published(model) else None
        count = partial(count_tokens, model, request, pieces or ())
        return json_reply({"input_tokens": await self._reader.study(http, request, count)})

    async def embed(
        self, work: Callable[[Fields], Awaitable[Json]], http: web.Request, body: bytes, hold: Hold
    ) -> web.Response:
        """Nothing leaves the machine."""
        stated = read_deadline(http)
        try:
            async with asyncio.timeout(stated and http[ARRIVED] + stated - self._now()):
                fields = Fields(await self._reader.read(http, load, body))
                count = len(given) if isinstance(given := fields.peek("input"), list) else 1
                hold.add(embedding_cost(len(body), count) - hold.size)
                return web.json_response(body=json.encode(await work(fields)))
        except EngineError as error:
            raise Refused(Failure(503, "no_embedding_model", str(error))) from None

    async def answer(
        self,
        parse: Callable[[bytes], T],
        begin: Callable[[T], Reply],
        http: web.Request,
        body: bytes,
        hold: Hold,
    ) -> web.StreamResponse:
        stated, tag = read_deadline(http), http.headers.get("Hearthnet-Tag", "")
        find = None if stated else partial(self._default_deadline, http, parse, begin, body)
        with self._programs.guessing(http, body) as program:
            ticket = Ticket(program, http[ARRIVED], self._now(), stated or BASE_DEADLINE_SECONDS, find)
            await self._intake.turn(ticket)
        options, read_at = self._read_options(http), self._now()
        self._cache.expire()
        left = options.deadline and options.deadline - options.waited
        until = inf if left is None else read_at + left
        async with asyncio.timeout(left):
            reply = begin(await self._reader.read(http, parse, body, left))
            hold.add(max(0, len(body) + _weight(reply.parsed) - hold.size))
            if failure := await self._catalog.catch_up(reply.parsed.request.model, until - self._now()):
                raise Refused(failure)
            name, n = self._catalog.resolve(reply.parsed.request.model), reply.parsed.n
            studied: list[tuple[Prompt | None, Holdback | None]] = []
            for each in reply.parsed.queries[::n]:
                if studied:
                    await self._intake.turn(ticket, made=1)
                prompt = structs.replace(each, model=name)
                study = partial(_study, prompt, options)
                studied.append(await self._reader.study(http, prompt, study, left and until - self._now()))
            banned = await is_any_banned(reply.builds_on, partial(self._bans_since, until=until))
        if banned is not False:
            raise Refused(_BANNED if banned else self._gateway.cut_off() or NO_VERDICTS)
        if model := self._catalog.find(name):
            reply.context, reply.parsed = model.context, reply.parsed.for_model(model)
            if len(reply.parsed.queries) > 1:
                options = for_siblings(options, model, reply.parsed.queries[::n], n)
        elif not studied:
            raise Refused(NO_MODEL)
        hold.check()
        with self._programs.naming(http, reply.parsed.request) as client:
            whole = options.whole or not reply.parsed.stream
            exchange = HttpExchange(http, reply)
            hold.on_refusal = exchange.answer.fail
            with closing(exchange.answer), ExitStack() as asked:
                for made, answer in enumerate(exchange.answer):
                    request = structs.replace(answer.request, model=name)
                    try:
                        if made:
                            await self._intake.turn(ticket, made)
                    except (TimeoutError, Unreached) as error:
                        answer.on_failure(fault(error))
                    if exchange.answer.failure:
                        break
                    outline, holdback = studied[made // n]
                    waited = options.waited + self._now() - read_at
                    own = replace(options, whole=whole, client=client, waited=waited, keeps=hold.add)
                    own = replace(own, prompt=outline, holdback=holdback)
                    asked.enter_context(self._asking(request, own, answer, reply, exchange, tag))
                return await exchange.serve(whole)

    async def _default_deadline(
        self, http: web.Request, parse: Callable[[bytes], T], begin: Callable[[T], Reply], body: bytes
    ) -> float:
        parsed = begin(await self._reader.read(http, parse, body)).parsed
        model = self._catalog.find(self._catalog.resolve(parsed.request.model))
        if not model:
            return BASE_DEADLINE_SECONDS
        return joint_deadline(
            [default_deadline(model, each) for each in parsed.queries[:: parsed.n]], parsed.n
        )

    async def _bans_since(self, ledger_time: int, until: float) -> list[Verdict] | None:
        """Only a lease shows that no verdict is missing, so an outage is waited for as a query would."""
        for pause in self._gateway.pauses_while_cut_off(until - self._now()):
            await asyncio.sleep(pause)
        return None if self._gateway.cut_off() else await self._bans.since(ledger_time)

    @contextmanager
    def _asking(
        self,
        request: Request,
        options: Options,
        answer: Collector,
        reply: Reply,
        exchange: HttpExchange,
        tag: str,
    ) -> Iterator[None]:
        options = replace(options, misfit=answer.misfit, any_seed=answer.any_seed, logprobs=answer.logprobs)
        query = self._gateway.ask(request, options, answer)
        answer.query, index = query, exchange.answer.index(answer)
        record = self._recent.begin(reply.id + f"-{index}" * bool(index), reply.created, request, query, tag)
        try:
            yield
        finally:
            record.end(answer.ending if isinstance(exchange.ending, Completion) else exchange.ending)
            if isinstance(record.ending, Completion):
                query.delivered()
                self._rereads.note(request, options.cache, record.ending)
            else:
                query.cancel()

    def _read_options(self, http: web.Request) -> Options:
        settings = self._settings
        asked = _read_choice(http, "Hearthnet-Cache", *get_args(Caching))
        # An application's header must not share what the gateway's owner keeps private.
        private = settings.private_cache or settings.cache == "private"
        return Options(
            deadline=read_deadline(http),
            audit_always=bool(_read_choice(http, "Hearthnet-Audit", "always")) or settings.audit_always,
            cache="private" if private else asked or settings.cache,
            members_only=settings.members_only,
            whole=bool(_read_choice(http, "Hearthnet-Whole", "always")) or settings.whole_answers,
            calls_only=bool(_read_choice(http, "Hearthnet-Hold", "calls")),
            waited=self._now() - http[ARRIVED],
            forwarded=True,
        )


def _study(request: Request, options: Options) -> tuple[Prompt | None, Holdback | None]:
    """What the core needs of a prompt, worked out once for all its choices. Nothing if it is too large."""
    if too_large(request):
        return None, None
    return Prompt.of(request, options.cache), holdback_for(request, options.calls_only)


def _weight(parsed: ParsedRequest) -> int:
    """The bytes that its prompts take, and their shares while each query is on its way."""
    sizes = (sum(map(getsizeof, texts(each))) for each in parsed.queries[:: parsed.n])
    return sum(size + 2 * parsed.n * min(size, MAX_REQUEST_BYTES) for size in sizes)


def _read_choice(http: web.Request, name: str, *choices: T) -> T | None:
    if name not in http.headers:
        return None
    for choice in choices:
        if choice == http.headers[name].strip().lower():
            return choice
    raise RequestError(f"{name} must be {', '.join(map(repr, choices))}, or absent.", name)


async def _not_offered(http: web.Request) -> web.Response:
    status, code, remedy = 404, "unknown_url", ""
    if re.match("/api/(push|create|copy|delete|blobs)", http.path):
        status, code, remedy = 400, "unsupported_endpoint", _FOUNDERS_CHOOSE
    elif not http.path.startswith(("/v1", "/api")):
        remedy = " Add /v1 to the client's base URL."
    elif http.path.startswith(("/v1/v1/", "/v1/api/")):
        remedy = " Remove /v1 from the client's base URL."
    elif http.path in re.findall(r"/(?:v1|api)[\w/]+", _OFFER):
        status, code = 405, "method_not_allowed"
    failure = Failure(status, code, f"There is no {http.method} {http.raw_path[:200]}.{remedy} {_OFFER}")
    return refusal(failure, OllamaReply) if "/api/" in http.path else refusal(failure)
