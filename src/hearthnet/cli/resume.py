"""`hearthnet resume`: undo `pause`."""

import argparse
import time

from hearthnet.cli import pause
from hearthnet.node.condition import Cause, command
from hearthnet.node.errors import SetupError

# How long a host whose model is loaded may take to be listed and linked again.
_RETURN_SECONDS = 60.0

register = pause.register


def run(args: argparse.Namespace) -> int:
    folder, loaded = pause.host_folder(args), time.monotonic()
    for status in pause.switch(folder, paused=False):
        problems = {each.cause: each for each in status.problems}
        if status.paused:
            raise SetupError("the host was paused again meanwhile")
        if status.ready or Cause.RESTING in problems:
            return 0
        # A load that has failed has a remedy.
        if Cause.MODEL_UNLOADED in problems and not problems[Cause.MODEL_UNLOADED].remedy:
            loaded = time.monotonic()
        elif time.monotonic() > loaded + _RETURN_SECONDS:
            raise SetupError(f"the pause has ended, but the host does not serve: {command(folder, 'status')}")
    print(f"The pause has ended, but the host is not running. Start it with: {command(folder, 'host')}")
    return 0
