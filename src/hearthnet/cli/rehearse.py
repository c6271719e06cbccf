"""`hearthnet rehearse`: what an earlier release asks of this one. The last line of output is a release.

`copy DIR WORDS...` starts the node of a copied folder without a network, and prints this release.
`look DIR` follows the ledger from a folder's checkpoint, and prints the release that its network runs.

A copy's start is the real one, but for what the running node holds: its addresses, memory and GPU. A real
start warns of what it has to do without, such as a file that it can't read. Here any warning is a failure,
since the old program would have mended what it can't read itself. After the switch it no longer runs, so
whatever starts then passes.
"""

import argparse
import asyncio
import logging
import os
import sys
from contextlib import ExitStack, closing
from logging.handlers import BufferingHandler
from pathlib import Path

from aiohttp import web
from msgspec.structs import replace

from hearthnet import RELEASE
from hearthnet.cli.main import parser_for
from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.service import GatewayService
from hearthnet.host.service import HostService
from hearthnet.ledger.follow import checkpoints
from hearthnet.models.standin import STANDIN
from hearthnet.net.runtime import LinkHandler
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node import system
from hearthnet.node.config import HostConfig, RelayConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.node.programs import RUN_SECONDS, named, switched_to
from hearthnet.node.routes import add_routes
from hearthnet.node.service import Service, wait_until
from hearthnet.node.state import open_state
from hearthnet.node.visit import Visit, visit
from hearthnet.relay.ledger_process import LedgerProcess
from hearthnet.relay.service import RelayService

# A look at the ledger outlasts the 5 s for which relays that have just started give no old blocks.
_LOOK_SECONDS = 10.0
# Room for a self-test, with a long template.
_CONTEXT_TOKENS = 1024


class _Offline(SocketRuntime):
    def __init__(self, folder: Folder) -> None:
        super().__init__(asyncio.get_running_loop(), folder.proxy, folder.scope())
        self.close()

    def listen(self, address: str, key: SigningKey, handler: LinkHandler) -> None:
        """The running node has that address."""


def register(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("errand", choices=("copy", "look"))
    parser.add_argument("folder", type=Path, metavar="DIR")
    parser.add_argument("words", nargs=argparse.REMAINDER, help="the node's command line")


def run(args: argparse.Namespace) -> int:
    folder = Folder(args.folder, as_node=True)
    if args.errand == "look":
        print(visit(folder, _look))
        return 0
    if args.words:
        parser_for(args.words).parse_args(args.words)
    os.environ["HF_HUB_OFFLINE"] = "1"  # The hub's client reads this when it is imported.
    logging.getLogger("hearthnet").addHandler(warned := BufferingHandler(sys.maxsize))
    folder.lock.take()
    named(folder)  # A real start reads this and the next to see whether it must give way.
    strict = switched_to(folder) != RELEASE
    system.run(_start(folder, strict))
    if strict and warned.buffer:
        raise SetupError(warned.buffer[0].getMessage())
    print(RELEASE)
    return 0


async def _look(visitor: Visit) -> str:
    ledger = visitor.ledger
    await visitor.dial()
    await visitor.wait(lambda: ledger.roster.upgrade.running == RELEASE or ledger.leased(), _LOOK_SECONDS)
    await visitor.wait(lambda: not ledger.leaping, RUN_SECONDS)
    return ledger.roster.upgrade.running


async def _start(folder: Folder, strict: bool) -> None:
    """Only a relay gets a turn of the loop. In one, a host could begin to fetch the models that it judges."""
    with ExitStack() as stack:
        service = stack.enter_context(closing(_open(folder, stack)))
        add_routes(web.Application(), service)
        if isinstance(ledger := service.program.ledger, LedgerProcess):
            await wait_until(lambda: ledger.loaded or bool(ledger.failure), RUN_SECONDS)
            if not ledger.loaded:
                raise SetupError(ledger.failure or "its ledger process did not start")
            if strict and not ledger.height and checkpoints.read(folder.genesis, folder.checkpoint)[0].height:
                raise SetupError("it can't read the stored ledger")
        service.status()
        service.details()


def _open(folder: Folder, stack: ExitStack) -> Service:
    if isinstance(config := folder.config, RelayConfig):
        return RelayService(folder, config, runtimes=_offline)
    store = stack.enter_context(open_state(folder, runtime := _Offline(folder)))
    if not isinstance(config, HostConfig):
        return GatewayService(folder, config, runtime, store)
    models = checkpoints.load(folder.genesis, store)[1].models
    if not config.model and len(models) > 1:  # Its settings are read-only, and the network had one model.
        raise SetupError(f"set `model` in its config.toml to one of: {', '.join(models)}")
    # A host whose model is retired may name a program, but doesn't say that it is ready.
    model = models.get(config.model or next(iter(models), ""), STANDIN)
    model = replace(model, context=min(model.context, _CONTEXT_TOKENS))
    config = replace(config, gpu_layers=0, max_streams=1, cache_tokens=1)
    return HostService(folder, config, model, runtime, store, mapped=True)


def _offline(folder: Folder) -> tuple[SocketRuntime, SocketRuntime]:
    return (runtime := _Offline(folder)), runtime
