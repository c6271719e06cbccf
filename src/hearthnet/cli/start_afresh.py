"""`hearthnet start-afresh`: give a gateway that has lost its entries a new one, though that may have read."""

import argparse
from collections.abc import Mapping
from functools import partial

from hearthnet.cli import options
from hearthnet.cli.links import is_short, relays_in
from hearthnet.cli.terminal import printable
from hearthnet.node.condition import command
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.node.sides_file import borrow_sides, forget_lost_sides
from hearthnet.node.system import is_anothers
from hearthnet.node.visit import Visit, visit
from hearthnet.overlay.client.choice import entry_secret, next_to_move

_NEW_CHATS = "Start new conversations. To resend or quote one of the last week could show who wrote it."


def register(parser: argparse.ArgumentParser) -> None:
    options.add_dir(parser, "gateway")
    parser.add_argument("--link", help="bring over the relay of this short link, so that --join may dial it")


def run(args: argparse.Namespace) -> int:
    folder = Folder(args.dir)
    if folder.config.role != "gateway":
        raise SetupError(f"{folder.path} is a {folder.config.role}'s folder, and only a gateway has sides")
    if pid := folder.lock.holder():
        raise SetupError(f"the gateway is running, as process {pid}; stop it, and run this again")
    if args.link and not is_short(args.link):
        raise SetupError("--link takes a short link. Any other link, or a join file, needs only --join")
    if is_anothers(folder.key_path):
        raise SetupError(f"run this as the user who owns {folder.path}")
    folder.lock.take()
    if forget_lost_sides(folder):
        said = f"The gateway has a new record, so a reader may come to see your address.\n{_NEW_CHATS}"
    else:
        said = visit(folder, partial(_move_one, relays_in(args.link, folder) if args.link else None))
    join = ["--join", args.link] if args.link else []
    print(printable(f"{said}\nNow start the gateway: {command(folder, 'gateway', *join)}"))
    return 0


async def _move_one(linked: Mapping[bytes, str] | None, visitor: Visit) -> str:
    """Nothing is dialled, so it can't tell which relays work. The user can run it again for the next."""
    folder, ledger = visitor.folder, visitor.ledger
    named = folder.permitted(ledger.addresses())
    with borrow_sides(folder, visitor.runtime, ledger, must_save=True) as sides:
        if linked is None:
            relays = (each for each in ledger.roster.relays() if each.id in named)
            found = next_to_move(entry_secret(folder.key), relays, sides)
            linked = {found.id: found.address} if found else {}
        if not linked:
            raise SetupError(
                "no relay is left to bring over. Each that this gateway knows is dialled already, is a "
                "trusted juror's, or is not among your `entries`. Ask a member for a new link or join file"
            )
        relay, address = next(iter(linked.items()))
        has_read = not sides.may_carry(relay)
        sides.move_early(relay)
    said = f"Relay {relay.hex()[:8]}, at {address}, may now see your address, and its operator reads no more."
    return f"{said}\nThey may have read your prompts. {_NEW_CHATS}" if has_read else said
