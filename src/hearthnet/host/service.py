"""A host run from its folder."""

import asyncio
import itertools
import logging
import time
from collections.abc import Callable, Iterator, Sequence
from os.path import expanduser
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from hearthnet.audit.abstention import Abstention
from hearthnet.host.core import Host
from hearthnet.host.hours import PAUSED, Rest, reason_to_rest
from hearthnet.host.rests import Rests
from hearthnet.host.totals import Totals
from hearthnet.ledger.records import FULL_REPUTATION, Model, Standing
from hearthnet.ledger.roster import Change, Judged, on_trial
from hearthnet.ledger.state.transactions import Application
from hearthnet.models import downloads
from hearthnet.models.catalog import unused_gpu
from hearthnet.models.engine import Engine, EngineError
from hearthnet.models.judging import Engines
from hearthnet.models.loader import Loader
from hearthnet.models.settings import EngineSettings
from hearthnet.models.standin import STANDIN
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store
from hearthnet.node.access import OWNERS_BUTTON, error_reply
from hearthnet.node.condition import Cause, Problem, command, retired
from hearthnet.node.config import HostConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.node.listed import ListedService
from hearthnet.node.secrets_file import attach_secrets
from hearthnet.node.service import wait_until
from hearthnet.node.verdicts import OwnVerdicts
from hearthnet.overlay.wire.shares import THRESHOLD

log = logging.getLogger(__name__)

# How often the hours, the daily data and other programs are looked at, and an idle host's totals written.
_LOOK_SECONDS = 5.0
_LOOKS_A_SAVE = 12


def engine_settings(config: HostConfig, mapped: bool = False) -> EngineSettings:
    return EngineSettings(
        profile=config.profile,
        streams=config.max_streams,
        weights=expanduser(config.weights),
        threads=config.threads,
        gpu_layers=config.gpu_layers,
        cache_tokens=config.cache_tokens,
        memory_gb=config.memory_gb,
        disk_gb=config.disk_gb,
        low_priority=config.low_priority,
        mapped=mapped,
    )


def placeholder(name: str) -> Model:
    """For a host whose model the roster lacks. It then only judges and bears witness, and loads none."""
    return msgspec.structs.replace(STANDIN, name=name)


class HostService(ListedService):
    all_well = "Verified and serving."

    def __init__(
        self,
        folder: Folder,
        config: HostConfig,
        model: Model,
        runtime: Runtime,
        store: Store,
        build: Callable[..., Host] = Host,
        mapped: bool = False,
        earlier: str = "",
    ) -> None:
        """It goes back to the `earlier` model if no lease has yet shown this one listed."""
        self._config = config
        self._earlier = earlier
        self._model = model
        self._seconds_served = 0.0
        self._hears = True
        self._giving_way = False
        self._totals = Totals(folder.store_path.with_name("totals.json"))
        try:
            loader = Loader(runtime, model, engine_settings(config, mapped))
        except EngineError as error:
            raise SetupError(str(error)) from error
        if advice := unused_gpu(model, config.gpu_layers):
            log.warning("%s", advice)
        self._engines = Engines(runtime, loader, self._judged_models)
        application = Application.for_host(
            folder.key, folder.operator, model.name, loader.own.speed, folder.invitation
        )
        self._host = build(
            runtime, folder.genesis, store, folder.key, application, loader.own, self._judging_engine
        )
        attach_secrets(folder, self._host.client.keyring)
        self._rests = Rests(self._host, self._engines, config.drain_seconds, self._may_serve)
        self._host.ledger.watch(self._on_advance)
        Abstention(self._host.duty, folder.key, self._abstentions, self._only_judges)
        super().__init__(folder, self._host, self._host.keys.holds, self._host.presence)
        self.verdicts = OwnVerdicts(self._host.ledger, self.id)
        self._count()
        if rest := self._reason_to_rest():
            self._host.drain()
            if not rest.judges:
                self._host.leave()  # Before it has announced itself.
            self._rests.follow(rest)

    def _judging_engine(self, model: Model) -> Engine | None:
        return self._engines.get(model) if self._hears else None

    def _judged_models(self) -> list[Model]:
        """A member judges all. Those that most hold come first, so members short of room hold the same."""
        roster = self._host.ledger.roster
        node = roster.nodes.get(self.id)
        models = roster.models.values() if node and node.member else ()
        return sorted(models, key=lambda model: (roster.abstaining[model.name], model.name))

    def _abstentions(self) -> set[str]:
        node = self._host.duty.roster.nodes.get(self.id)
        return self._engines.abstentions(said=node.abstains if node else ())

    def _only_judges(self) -> bool:
        """It stays so through a pause, or it would be sent queries on its way out and back."""
        rest = reason_to_rest(self._config, time.localtime(), bytes_today=0)
        return bool(rest and rest.judges)

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        if self._model_replaced():
            self._host.drain()  # Its answers would convict it.
        self._engines.update()
        for change in changes or ():
            if isinstance(change, Judged) and change.verdict.host == self.id:
                log.info("Verdict %d on this host. %s", change.verdict.seq, change.verdict.reason)

    def _model_replaced(self) -> bool:
        return self._host.ledger.roster.models.get(self._model.name, self._model) != self._model

    def renew_settings(self) -> bool:
        """A member whose model is retired serves the only one left, once it holds that as a juror.

        So that has passed its self-test, within the owner's limits. The setting `weights` may not cover it.
        """
        ledger = self._host.ledger
        if self.stopping or not ledger.leased():
            return False
        if self._model.name in ledger.roster.models:
            self._earlier = ""
        elif self._earlier in ledger.roster.models:
            return self._change_to(self._earlier)
        if self._model_replaced() and self._model == placeholder(self._model.name):
            return not self._rests.off  # Its model is listed after all.
        if self._config.weights or len(ledger.roster.models) != 1:
            return False
        (model,) = ledger.roster.models.values()
        if model.name == self._model.name or not self._engines.get(model):
            return False
        return self._change_to(model.name)

    def _change_to(self, name: str) -> bool:
        try:
            self.folder.save_settings({"model": name})
        except SetupError:
            return False  # It goes on judging, and its status says what to run.
        log.warning("The network has no model %s, so this host restarts to serve %s.", self._model.name, name)
        return True

    def _may_serve(self) -> bool:
        return not (self.stopping or self._model_replaced())

    async def attend(self) -> None:
        await asyncio.gather(self._keep_hours(), self._learn_of_bans(), self._watch_rivals())

    async def _watch_rivals(self) -> None:
        if not self._config.give_way:
            return
        from hearthnet.host.rivals import Meter, Rivals  # Its libraries take 3 MB.

        meter, rivals = Meter(), Rivals()
        while True:
            await asyncio.sleep(_LOOK_SECONDS)
            rivals.see(await asyncio.to_thread(meter.share), _LOOK_SECONDS)
            self._giving_way = rivals.busy

    async def _learn_of_bans(self) -> None:
        """A host may have been judged while it was away. Old verdicts are fetched only if it seems so."""
        while True:
            await asyncio.sleep(_LOOK_SECONDS)
            node = self._host.ledger.roster.nodes.get(self.id)
            if not node or node.standing in (Standing.SUSPENDED, Standing.DROPPED):
                await self.fetch_verdicts()

    async def _keep_hours(self) -> None:
        for look in itertools.count(1):
            self._look()
            self._engines.update()
            if look % _LOOKS_A_SAVE == 0:
                self._totals.save()
                self._forget_retired_models()
            await asyncio.sleep(_LOOK_SECONDS)
            self._seconds_served += _LOOK_SECONDS * self._host.ready

    def _reason_to_rest(self) -> Rest | None:
        used, busy = self._totals.sums["bytes_today"], self._giving_way
        return PAUSED if self.folder.paused else reason_to_rest(self._config, time.localtime(), used, busy)

    def _look(self) -> None:
        self._count()
        rest = self._reason_to_rest()
        self.all_well = f"Verified. {rest.reason}" if rest and rest.judges else HostService.all_well
        if rest != self._rests.reason:
            self._totals.save()  # Or a host that is killed now would serve on past its limit.
            self._rests.follow(rest)
            self.wait_anew()
            self.report()

    def add_routes(self, app: web.Application) -> None:
        super().add_routes(app)
        app.router.add_post("/{switch:pause|resume}", self._switch, name=OWNERS_BUTTON)
        app.router.add_get("/doors", self._doors)
        app.middlewares.append(self._once_saved)

    @web.middleware
    async def _once_saved(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        reply = await handler(request)
        await self._totals.saved()
        return reply

    async def _doors(self, request: web.Request) -> web.Response:
        linked, relays = self._host.doors.relay_links.open, self._host.ledger.roster.relays()
        addresses = {relay.id: relay.address for relay in relays if relay.id in linked}
        return web.json_response(body=msgspec.json.encode(addresses))

    def button(self) -> str:
        return "resume" if self._rests.reason is PAUSED else "pause"

    async def _switch(self, request: web.Request) -> web.Response:
        try:
            self.folder.set_paused(request.match_info["switch"] == "pause")
        except SetupError as error:
            return error_reply(500, "not_saved", str(error))
        self._look()
        if "text/html" in request.headers.get("Accept", ""):
            raise web.HTTPSeeOther(".")
        return web.json_response(self.status())

    def _forget_retired_models(self) -> None:
        ledger = self._host.ledger
        # An old roster lacks the newer models too.
        if ledger.leased():
            downloads.keep_only(
                ledger.roster.network, [each.digest for each in ledger.roster.models.values()]
            )

    def _count(self) -> None:
        counters = self._host.counters()
        sent, received = (self.sockets.bytes_sent, self.sockets.bytes_received) if self.sockets else (0, 0)
        this_run = {
            "answers": counters["answers_total"],
            "tokens": counters["model_generated_tokens"],
            "audits": counters["model_audits"],
            "seconds": self._seconds_served,
            "model_seconds": sum(
                counters[f"model_{work}_seconds"] for work in ("prefill", "decode", "audit")
            ),
            "cpu_seconds": time.process_time(),
            "bytes_sent": sent,
            "bytes_received": received,
            "bytes_today": sent + received,
        }
        self._totals.update(this_run, time.localtime())

    def close(self) -> None:
        self._rests.close()
        self._count()
        self._totals.close()
        self._engines.close()

    def at_rest(self) -> bool:
        return self._engines.freed

    def status(self) -> dict[str, Any]:
        self._count()
        status = super().status() | {"queries": self._host.queries, "streams": self._host.streams}
        status |= {"paused": self._rests.reason is PAUSED, "at_rest": self.at_rest()}
        if node := self._host.ledger.roster.nodes.get(self.id):
            status["standing"] = node.standing.name.lower()
            status["reputation"] = node.reputation / FULL_REPUTATION
        return status | {"totals": self._totals.sums}

    def details(self) -> list[str]:
        self._count()
        return [f"Answers under way: {self._host.streams}.", *self._totals.lines(), *super().details()]

    def links(self) -> tuple[bool, str]:
        return self._host.ledger.linked, self._host.doors.relay_links.trouble

    def own_problems(self) -> Iterator[Problem]:
        yield from super().own_problems()
        if (rest := self._rests.reason) and not rest.judges:
            text = rest.reason if self._rests.off else f"{rest.reason} It is finishing its work first."
            since = self.folder.paused_since
            yield Problem(Cause.RESTING, text, rest.remedy, command(self.folder, *rest.lifted_by), since)
        elif self._rests.off:
            remedy = self._engines.own_trouble and f"{self._engines.own_trouble} It tries again by itself."
            yield Problem(Cause.MODEL_UNLOADED, f"Waiting for {self._model.name} to be loaded again.", remedy)
        node = self._host.ledger.roster.nodes.get(self.id)
        if self._rests.judging and node and not node.member:
            text, remedy = "This host has no invitation, so it judges nothing.", "To free its memory instead:"
            yield Problem(Cause.CANNOT_JUDGE, text, remedy, command(self.folder, "host", "--no-keep-judging"))
        for name, cause in self._engines.lacking().items():
            text = f"This host is a juror of {name}, and can't judge it."
            yield Problem(Cause.CANNOT_JUDGE, text, f"{cause} It tries again by itself.")
        if self._model_replaced():
            yield retired(self.folder, self._host.ledger.roster, self._model.name)

    def waiting(self) -> str:
        node = self._host.ledger.roster.nodes.get(self.id)
        if node is None:
            return "Asking to be listed. Without an invitation, that can wait for a place in a later epoch."
        if on_trial(node):
            return "Listed. Waiting for the jury to pass this host's answer to its challenge."
        if node.moving:
            return f"Judging, until its answers under {node.model} can't be judged any more."
        if node.only_judges != self._rests.judging:
            return "Verified, and telling the ledger whether it takes queries."
        if len(node.doors) < THRESHOLD:
            return "Verified, but the ledger lists too few relays of other operators to give it two doors."
        return "Verified, and linking to its doors."

    async def stop(self, leave: bool) -> None:
        self._host.drain()
        if leave:
            self._host.leave()
            await self.until_left()
        end = time.monotonic() + self._config.drain_seconds
        await wait_until(lambda: not self._host.streams, self._config.drain_seconds)
        self._hears = False  # Or on a busy network there would always be one more hearing to finish.
        await wait_until(lambda: not self._host.doors.busy(), end - time.monotonic())
