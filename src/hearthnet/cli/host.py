"""`hearthnet host`: serve a model."""

import argparse
import logging
from contextlib import closing, suppress
from functools import partial

from hearthnet.cli import options, setup
from hearthnet.host.service import HostService, engine_settings, placeholder
from hearthnet.ledger.records import Model
from hearthnet.ledger.roster import Roster
from hearthnet.models.catalog import check_fit
from hearthnet.models.engine import EngineError
from hearthnet.node.config import HostConfig
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.files import exists
from hearthnet.node.folder import Folder
from hearthnet.node.visit import Visit, visit

log = logging.getLogger(__name__)


def register(parser: argparse.ArgumentParser) -> None:
    setup.register(parser, "host")


def run(args: argparse.Namespace) -> int:
    folder, config = setup.prepare(args, HostConfig)
    model = check_start(folder, config, args, may_wait=True)
    setup.redeem_invitation(folder, args)
    return setup.serve(folder, partial(HostService, folder, config, model, earlier=_saved_model(folder)))


def _saved_model(folder: Folder) -> str:
    return getattr(Folder(folder.path).config, "model", "")


def check_start(
    folder: Folder, config: HostConfig, args: argparse.Namespace, may_wait: bool = False
) -> Model:
    """If it `may_wait`, it outlasts the retirement of its model, and the halt of a network that has none."""
    options.route_downloads(folder)
    untried = folder.invitation and not exists(folder.store_path)  # A card may have saved any name.
    saved = _saved_model(folder) if may_wait and not untried else ""
    model = visit(folder, partial(_find_model, config.model, may_wait=may_wait, saved=saved))
    if config.model not in ("", model.name):
        log.warning("The network has no model %s, so this host keeps to %s.", config.model, model.name)
        folder.change_config(model=model.name)
    folder.infer_config(model=model.name)
    if setup.is_joining(folder, args):
        with reporting(EngineError):
            check_fit(model, engine_settings(config))
    return model


async def _find_model(name: str, visitor: Visit, may_wait: bool = False, saved: str = "") -> Model:
    """A name that isn't listed gives way to the `saved` one, since a service's command outlives its model."""
    roster = visitor.ledger.roster
    if not name:
        earlier = list(roster.models)
        with suppress(SetupError):  # A join file's only model may have been retired since.
            await visitor.catch_up()
        if len(names := [each for each in earlier if each in roster.models] or list(roster.models)) == 1:
            (name,) = names
    if name and name not in roster.models:
        try:
            await visitor.catch_up()
        except SetupError as error:
            # A halted ledger may be waiting for this very host, and its last roster is certified too.
            if may_wait and not roster.models and exists(visitor.folder.store_path):
                log.warning("%s\nThe network has no model, so this host only waits, as a witness.", error)
                roster = await _bear_witness(visitor.folder)
            elif name not in roster.models:
                if saved:  # An old roster lacks the newer models too, so the host's first lease decides.
                    return placeholder(name)
                known = ", ".join(roster.models) or "none"
                raise SetupError(
                    f"{error}\nThis host knows no model {name}. For --model it knows: {known}"
                ) from error
    if saved and name not in roster.models:
        return roster.models.get(saved) or placeholder(saved)
    if not roster.models:
        raise SetupError("this network has no model; start the host again once its founders have added one")
    if name not in roster.models:
        raise SetupError(f"choose one of this network's models with --model: {', '.join(roster.models)}")
    return roster.models[name]


async def _bear_witness(folder: Folder) -> Roster:
    """Until the ledger runs. No vote can add a model before that."""
    with closing(Visit(folder, as_witness=True)) as visitor:
        while not await visitor.follow():
            pass
        return visitor.ledger.roster
