"""`hearthnet status`: what running nodes say of themselves.

The exit status is 1 if any of them has a problem.
"""

import argparse
from contextlib import suppress

import msgspec

from hearthnet.cli import options
from hearthnet.cli.terminal import printable
from hearthnet.ledger.follow import checkpoints
from hearthnet.net.runtime import PeerError
from hearthnet.node.client import OtherNode
from hearthnet.node.condition import Cause, Problem, command
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists
from hearthnet.node.folder import Folder, network_name

_SECONDS = 15.0


class Status(msgspec.Struct):
    """What the commands read of /status."""

    release: str
    progress: str
    problems: list[Problem]
    ready: bool
    details: list[str] = []
    paused: bool = False
    at_rest: bool = False


def register(parser: argparse.ArgumentParser) -> None:
    options.add_any_dir(parser)
    parser.add_argument("--network", action="store_true", help="ask every relay, and show the whole network")


def run(args: argparse.Namespace) -> int:
    if args.network:
        from hearthnet.cli.overview import show_network  # It is slow to import.

        return 0 if show_network(options.joined(args.dir)[-1]) else 1
    ready = [_show(folder) for folder in options.folders(args.dir)]
    return 0 if all(ready) else 1


def _show(folder: Folder) -> bool:
    config = folder.config
    network = network_name(folder.genesis) if exists(folder.genesis_path) else "no network yet"
    print(f"{config.role.capitalize()} {folder.key.id.hex()}\n  In {network}.")
    if not (pid := folder.lock.holder()):
        print(f"  Not running. Start it with: {command(folder, config.role)}")
        return False
    try:
        status = read_status(folder)
    except SetupError as error:
        print(f"  Process {pid}: {error}.")
        return False
    print(f"  Process {pid}, release {status.release}, at http://{config.http}.")
    condition = [each.lines() for each in status.problems] or [[status.progress]]
    for lines in (*condition, status.details):
        print(printable("".join(f"\n  {line}" for line in lines)))
    return all(each.cause is Cause.UPGRADE for each in status.problems)


def read_status(folder: Folder, details: bool = True) -> Status:
    try:
        return folder.ask("/status?details" if details else "/status", Status, _SECONDS)
    except msgspec.ValidationError as error:
        raise SetupError("it runs another release than this command; restart it") from error
    except OtherNode as error:
        raise SetupError(
            f"it is not where its settings say, since {error}. It may still be starting with a new --http"
        ) from error
    except (OSError, msgspec.DecodeError) as error:
        raise SetupError(
            f"it does not answer at http://{folder.config.http} ({error}). {_why_silent(folder)}; see its log"
        ) from error


def _why_silent(folder: Folder) -> str:
    with suppress(SetupError, PeerError):
        if folder.config.role == "host" and not checkpoints.read(folder.genesis, folder.checkpoint)[1].models:
            return "It last saw a network with no model, so in a halt it only waits, as a witness"
    return "It may still be starting"
