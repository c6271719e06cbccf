"""`hearthnet card`: make a relay's or host's folder and keys, and print the public keys for a founder."""

import argparse

import msgspec

from hearthnet.cli import setup
from hearthnet.cli.terminal import note
from hearthnet.ledger.state.transactions import Application
from hearthnet.node.cards import Card
from hearthnet.node.config import HostConfig, RelayConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.node.invitation_links import redeem
from hearthnet.node.visit import visit


def register(parser: argparse.ArgumentParser) -> None:
    roles = parser.add_subparsers(dest="role", required=True)
    for role in ("relay", "host"):
        setup.register(roles.add_parser(role, help=f"a {role}'s card"), role)


def run(args: argparse.Namespace) -> int:
    if args.role == "relay":
        folder, relay = setup.prepare(args, RelayConfig, needs_network=False)
        application = Application.for_relay(folder.key, folder.operator, relay.address)
    else:
        folder, host = setup.prepare(args, HostConfig, needs_network=False)
        application = Application.for_host(folder.key, folder.operator, host.model, speed=0)
    if args.join and folder.invitation and _could_start(folder, args):
        visit(folder, redeem)
    folder.save_changes()
    print(msgspec.json.format(msgspec.json.encode(Card.of(folder.key.id, application))).decode())
    return 0


def _could_start(folder: Folder, args: argparse.Namespace) -> bool:
    """If not, its owner may need the invitation for another node."""
    from hearthnet.cli import host, relay  # They are slow to import.

    try:
        if isinstance(config := folder.config, RelayConfig):
            relay.check_start(folder, config)
        elif isinstance(config, HostConfig):
            host.check_start(folder, config, args)
    except SetupError as error:
        note(f"The invitation stays unused until this node starts, which it could not do yet: {error}")
        return False
    return True
