"""`hearthnet doctor`: check a node's files, its machine and its network, and name each remedy.

It works whether or not the node is running. The exit status is 1 if any check fails.
"""

import argparse
import os
import shutil
import socket
from collections.abc import Callable
from functools import partial

from hearthnet.cli import options
from hearthnet.cli.status import read_status
from hearthnet.cli.terminal import printable
from hearthnet.host.service import engine_settings
from hearthnet.ledger.consensus.pulse import MAX_SKEW_MS
from hearthnet.ledger.records import Model
from hearthnet.models.catalog import check_fit, unused_gpu
from hearthnet.models.engine import EngineError
from hearthnet.net.sockets import split_address
from hearthnet.node.access import check_exposure
from hearthnet.node.condition import Cause, Problem, worst_first
from hearthnet.node.config import GatewayConfig, HostConfig, RelayConfig
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.files import exists
from hearthnet.node.folder import Folder, network_name
from hearthnet.node.process import bind_error
from hearthnet.node.state import check_checkpoint, check_state
from hearthnet.node.visit import Visit, visit
from hearthnet.relay.checkup import Reach, check_reach

# Several times what a relay of the largest network keeps.
_WANTED_DISK_BYTES = 200 << 20
# A head reaches this machine up to about a second after it was stamped.
_TRAVEL_SECONDS = 1.0
_UNTESTED = """\
  skip  its address: relays would learn what the gateway or host beside it hides
        The relay tests it when it starts."""


class _Report:
    def __init__(self) -> None:
        self.failures = 0

    def say(self, good: bool, text: object) -> bool:
        print(printable(f"  {'ok  ' if good else 'FAIL'}  {text}").replace("\n", "\n        "), flush=True)
        self.failures += not good
        return good

    def check(self, look: Callable[[], str]) -> bool:
        try:
            return self.say(True, look())
        except SetupError as error:
            return self.say(False, error)


def register(parser: argparse.ArgumentParser) -> None:
    options.add_any_dir(parser)


def run(args: argparse.Namespace) -> int:
    report = _Report()
    for folder in (folders := options.folders(args.dir)):
        print(folder.path)
        if not report.check(partial(_settings, folder)):
            continue
        options.route_downloads(folder)
        report.check(partial(_disk, folder))
        report.check(partial(check_state, folder))
        problems: list[Problem] = []
        report.check(partial(_process, folder, problems))
        if all([report.check(partial(_keys, folder, folders)), report.check(partial(_genesis, folder))]):
            try:
                told = {each.cause for each in problems}  # The node knows since when, so its word is kept.
                seen = visit(folder, partial(_network, report))
                problems += [each for each in seen if each.cause not in told]
            except SetupError as error:
                report.say(False, error)
        for problem in worst_first(problems):
            report.say(problem.cause is Cause.UPGRADE, "\n".join(problem.lines()))
    return 1 if report.failures else 0


def _settings(folder: Folder) -> str:
    return f"the settings are a {folder.config.role}'s"


def _keys(folder: Folder, folders: list[Folder]) -> str:
    nodes = [each for each in folders if exists(each.operator_path) and exists(each.network_path)]
    for other in nodes if folder in nodes else ():
        if other.operator.id != folder.operator.id and other.genesis == folder.genesis:
            raise SetupError(
                f"{other.path} has another operator, so gateways take you for two people, and may show you "
                "both an address and its prompts; have one node leave, and make it anew with --operator"
            )
    operator = "" if folder.config.role == "gateway" else f", operator {folder.operator.id.hex()[:8]}"
    return f"only their owner can read the keys: node {folder.key.id.hex()[:8]}{operator}"


def _genesis(folder: Folder) -> str:
    check_checkpoint(folder)
    return f"it is in {network_name(folder.genesis)}"


def _disk(folder: Folder) -> str:
    if not os.access(folder.path, os.W_OK):
        raise SetupError(f"this user can't write in {folder.path}; run as its owner")
    if (free := shutil.disk_usage(folder.path).free) < _WANTED_DISK_BYTES:
        raise SetupError(f"the disk has {free >> 20} MB free; make room for {_WANTED_DISK_BYTES >> 20} MB")
    return f"the disk has {free >> 20:,} MB free"


def _process(folder: Folder, problems: list[Problem]) -> str:
    """Adds those that the node tells of, if it runs."""
    if pid := folder.lock.holder():
        problems += read_status(folder).problems
        return f"it is running, as process {pid}"
    check_exposure(folder.config.http, folder.config.api_key)
    host, port = split_address(address := folder.config.http)
    try:
        socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET).close()
    except OSError as error:
        raise bind_error(address, "http", error) from error
    return f"it is not running, and {address} is free for it"


async def _network(report: _Report, visitor: Visit) -> list[Problem]:
    folder, config, roster = visitor.folder, visitor.folder.config, visitor.ledger.roster
    if isinstance(config, RelayConfig) and (folder.hidden_by or folder.sides_in):
        print(_UNTESTED)
    elif isinstance(config, RelayConfig):
        reach, message = await check_reach(visitor, config, listening=bool(folder.lock.holder()))
        report.say(reach is Reach.YES, message)
    advancing = await visitor.inspect()
    spare = await visitor.spare_seats()
    if advancing:
        report.say(True, f"the ledger is advancing, at block {visitor.ledger.height}")
        if isinstance(config, RelayConfig):
            report.check(partial(_clock, visitor.runtime.wall() - visitor.ledger.head.date / 1000))
        if node := roster.nodes.get(folder.key.id):
            report.say(True, f"it is listed, and is {'a' if node.member else 'no'} member")
    if isinstance(config, HostConfig) and config.model in roster.models:
        report.check(partial(_engine, roster.models[config.model], config, bool(folder.lock.holder())))
    if isinstance(config, GatewayConfig) and config.entries:
        report.check(partial(_entries, folder, [relay.id for relay in roster.relays()]))
    return await visitor.problems(spare)


def _entries(folder: Folder, relays: list[bytes]) -> str:
    return f"`entries` names {len(folder.spell_out_entries(relays))} relays"


def _engine(model: Model, config: HostConfig, running: bool) -> str:
    with reporting(EngineError):
        if not running:  # A running host has the memory that would be looked for.
            check_fit(model, engine_settings(config))
        return unused_gpu(model, config.gpu_layers) or f"it serves {model.name}, which the network has"


def _clock(error: float) -> str:
    """`error` is the seconds by which this machine is ahead of a head that has just come."""
    if not -MAX_SKEW_MS / 1000 < error < MAX_SKEW_MS / 1000 + _TRAVEL_SECONDS:
        raise SetupError(
            f"the clock is {error:+.0f} s off the ledger's, so this relay can't vote; turn on NTP"
        )
    return "the clock agrees with the ledger's"
