"""`hearthnet leave`: take a host or relay off the roster. Its keys and its record stay, so it can return."""

import argparse
import time
from contextlib import suppress
from functools import partial

import msgspec

from hearthnet.cli import options
from hearthnet.cli.departures import harm_without
from hearthnet.ledger.state.transactions import Leave
from hearthnet.node.condition import Cause, command
from hearthnet.node.dials import OutOfReachError
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists, read_text, remove_file, write_file
from hearthnet.node.folder import Folder
from hearthnet.node.listed import LEAVE_SECONDS, UNLESS_NEEDED, has_left, is_dropped
from hearthnet.node.needs import harm_of_leaving
from hearthnet.node.visit import Visit, visit

_OR_FORCE = "Tell the founders, or leave anyway with --force"
# How long a node may take to stop, beside its answers: four waits for the ledger, and as long again.
_STOP_SECONDS = 8 * LEAVE_SECONDS
# A running node asks for news at half a lease, and then needs a block or two to join again.
_RETURN_LEASES = 0.8


def register(parser: argparse.ArgumentParser) -> None:
    options.add_any_dir(parser)
    parser.add_argument("--force", action="store_true", help="leave even if that stops the network")


def run(args: argparse.Namespace) -> int:
    folder, *others = options.joined(args.dir, options.LISTED_ROLES)
    if others:
        raise SetupError(f"say which should leave: --dir {folder.path} or --dir {others[0].path}")
    if (role := folder.config.role) == "gateway":
        raise SetupError("a gateway is on no roster, so just stop it")
    alone, harm = _can_leave_alone(folder), None
    try:
        harm = None if args.force else visit(folder, _harm)
    except OutOfReachError:
        if not alone:
            raise
    if harm:
        raise SetupError(f"without this {role}, {harm}. {_OR_FORCE}")
    if pid := folder.lock.holder():
        print(f"Waiting for the {role} to finish its work.", flush=True)
        if not _ask(folder, pid, b"" if args.force else UNLESS_NEEDED):
            raise SetupError(
                f"without this {role}, {read_text(folder.stay_path)}, so it stays. If others were leaving "
                "at the same time, try again in a minute. Or leave anyway with --force"
            )
    way_back = f" To come back with the same record: {command(folder, role)}"
    try:
        print(f"The {role} has left.{way_back if visit(folder, partial(_confirm, bool(pid))) else ''}")
    except OutOfReachError:
        if not alone:
            raise
        print(
            f"The {role} has told the ledger that it leaves, and has stopped. That could not be confirmed "
            f"through your gateway's `proxy` or `entries`.{way_back}"
        )
    return 0


def _can_leave_alone(folder: Folder) -> bool:
    """A host with a lease checks the harm itself, over its own links, so no proxy need be gone round."""
    hidden = folder.hidden_by or folder.sides_in
    with suppress(OSError, msgspec.DecodeError):
        return bool(hidden and folder.ask("/status", dict[str, object]).get("leased"))
    return False


def _ask(folder: Folder, pid: int, request: bytes) -> bool:
    """Whether the running node has stopped. One that is starting deletes any request as stale."""
    remove_file(folder.stay_path)
    write_file(folder.leave_path, request, durable=False)
    seconds = _STOP_SECONDS + getattr(folder.config, "drain_seconds", 0)
    deadline = time.monotonic() + seconds
    while folder.lock.holder() == pid:
        if time.monotonic() > deadline:
            remove_file(folder.leave_path)
            raise SetupError(
                f"process {pid} has not stopped in {seconds:.0f} s, so it is frozen or still starting; "
                "stop it, and run this again"
            )
        if not exists(folder.leave_path):
            if exists(folder.stay_path):
                return False
            write_file(folder.leave_path, request, durable=False)
        time.sleep(0.1)
    return True


async def _harm(visitor: Visit) -> str | None:
    await visitor.catch_up()
    ledger, node_id = visitor.ledger, visitor.folder.key.id
    # A stopped relay's seat is among the missing already.
    spare_seats = await visitor.spare_seats() if visitor.folder.lock.holder() else None
    if has_left(ledger.roster, node_id) or is_dropped(ledger.roster, node_id):
        return None
    roster = ledger.roster
    if harm := harm_of_leaving(roster, spare_seats, roster.nodes[node_id]):
        return harm
    halt, lack = await harm_without(visitor, {node_id}, expelled=False)
    return halt or lack


async def _confirm(ran_here: bool, visitor: Visit) -> bool:
    """Whether it may come back."""
    await visitor.catch_up()
    ledger, node_id = visitor.ledger, visitor.folder.key.id
    if not has_left(ledger.roster, node_id):
        visitor.submit(Leave(ledger.time))
        if not await visitor.wait(lambda: has_left(ledger.roster, node_id), LEAVE_SECONDS):
            raise SetupError("the node has stopped, but is still listed; that expires within three epochs")
        # It was listed, though nothing runs here. A node that runs elsewhere sees this, and joins again.
        patience = _RETURN_LEASES * ledger.roster.parameters.lease_seconds
        if not ran_here and await visitor.wait(lambda: not has_left(ledger.roster, node_id), patience):
            raise SetupError("it has joined again, so a copy of this folder runs elsewhere; run this there")
    return all(problem.cause is not Cause.DROPPED for problem in await visitor.problems(None))
