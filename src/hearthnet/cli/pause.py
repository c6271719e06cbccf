"""`hearthnet pause`: have a host finish its answers, free its memory and take no more."""

import argparse
import time
from collections.abc import Iterator
from typing import Any

import msgspec

from hearthnet.cli import options
from hearthnet.cli.status import Status, read_status
from hearthnet.cli.terminal import printable
from hearthnet.node.condition import Cause, command
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder

_SECONDS = 15.0
# A host that starts itself again, as for another model, lets go of its folder and closes its page.
_UNLOCKED_SECONDS, _SILENT_SECONDS = 15.0, 60.0


def register(parser: argparse.ArgumentParser) -> None:
    options.add_any_dir(parser)


def run(args: argparse.Namespace) -> int:
    folder = host_folder(args)
    way_back = f"To serve again: {command(folder, 'resume')}"
    for status in switch(folder, paused=True):
        if not status.paused:
            raise SetupError("the host was resumed meanwhile")
        if status.at_rest:
            census = _ask(folder, "/network")
            refused = dict.fromkeys(census["held_refused"], "some or all users' tool calls")
            unserved = [model for model, hosts in census["hosts"].items() if not hosts]
            refused |= dict.fromkeys(census["refused"] + unserved, "queries")
            for model, what in refused.items() if census["leased"] else ():
                print(printable(f"The network now refuses {what} for {model}."))
            dropped = any(each.cause is Cause.DROPPED for each in status.problems)
            print("Its memory is free." if dropped else f"Its memory is free. {way_back}")
            return 0
    print(f"The host is not running, and will start paused. {way_back}")
    return 0


def host_folder(args: argparse.Namespace) -> Folder:
    (folder,) = options.folders(args.dir, ("host",))
    if (role := folder.config.role) != "host":
        raise SetupError(f"only a host can be paused, and {folder.path} is a {role}'s folder")
    return folder


def switch(folder: Folder, paused: bool) -> Iterator[Status]:
    """Pause or resume a host, and give its status for as long as it runs. What it says is printed."""
    folder.set_paused(paused)
    if not folder.lock.holder():
        return
    _ask(folder, "/pause" if paused else "/resume", body={})
    told = ""
    while status := _next_status(folder):
        if status.progress != told:
            print(printable(told := status.progress), flush=True)
        yield status
        time.sleep(0.2)


def _next_status(folder: Folder) -> Status | None:
    """It outwaits a restart. None if the host has stopped."""
    began = locked = time.monotonic()
    while time.monotonic() < locked + _UNLOCKED_SECONDS:
        if folder.lock.holder():
            try:
                return read_status(folder, details=False)
            except SetupError:
                if (locked := time.monotonic()) > began + _SILENT_SECONDS:
                    raise
        time.sleep(0.2)
    return None


def _ask(folder: Folder, path: str, body: Any = None) -> dict[str, Any]:
    try:
        return folder.ask(path, dict[str, Any], _SECONDS, body)
    except (OSError, msgspec.DecodeError) as error:
        raise SetupError(
            f"the host does not answer ({error}). It may still be starting, and will then do as you asked"
        ) from error
