"""`hearthnet relay`: carry others' sealed queries and keep the ledger."""

import argparse
import sys
from functools import partial

from hearthnet.cli import setup
from hearthnet.ledger.follow import marks
from hearthnet.node.config import RelayConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists
from hearthnet.node.folder import Folder
from hearthnet.node.process import run_nodes
from hearthnet.node.visit import Visit, visit
from hearthnet.relay.checkup import Reach, check_reach
from hearthnet.relay.service import RelayService


def register(parser: argparse.ArgumentParser) -> None:
    setup.register(parser, "relay")


def run(args: argparse.Namespace) -> int:
    folder, config = setup.prepare(args, RelayConfig)
    check_start(folder, config)
    setup.redeem_invitation(folder, args)
    run_nodes([folder], lambda folder, closing: RelayService(folder, config))
    return 0


def check_start(folder: Folder, config: RelayConfig) -> None:
    visit(folder, partial(_check, config))


async def _check(config: RelayConfig, visitor: Visit) -> None:
    """An address that can't be dialled must not reach the roster, where it would cost others their paths.

    One that is there already is not refused, so that no relay's false word can keep a member away.
    """
    folder = visitor.folder
    listed = visitor.ledger.roster.nodes.get(folder.key.id)
    unchanged = listed is not None and listed.address == config.address
    if unchanged and exists(folder.store_path):
        return
    reach, message = await check_reach(visitor, config, listening=False)
    if reach is Reach.NO and not unchanged:
        raise SetupError(message)
    print(f"{message[0].upper()}{message[1:]}.", file=sys.stderr)
    folder.save_changes()
    # A relay that has run before, or is restored from its keys, may be a member although it is unlisted.
    mark = marks.read(folder.mark)
    if not (listed or folder.invitation or mark.block or mark.loss or exists(folder.store_path)):
        raise SetupError(
            "a relay needs a member's invitation. Ask one to run this, and give its file with --join:\n"
            f"  hearthnet network invite {folder.key.id.hex()} --out invitation.json"
        )
