"""`hearthnet upgrade`: name a later release's program, which your nodes run once their network does."""

import argparse
import os
import shutil

from hearthnet.cli import options
from hearthnet.node import programs, system
from hearthnet.node.errors import SetupError


def register(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "program", type=options.path, metavar="PROGRAM", help="such as ~/hearthnet-0.8.0/bin/hearthnet"
    )
    options.add_any_dir(parser)


def run(args: argparse.Namespace) -> int:
    if not shutil.which(program := os.path.abspath(args.program)):
        raise SetupError(f"{program} is no program; give the path of the new release's `hearthnet` command")
    for folder in options.joined(args.dir):
        if system.is_anothers(folder.path):
            raise SetupError(f"{folder.path} is another user's; run this as the user who runs that node")
        release = system.run(programs.rehearse(folder, program))
        programs.name(folder, release, program)
        print(
            f"Release {release} has started on a copy of {folder.path}. That {folder.config.role} tries it "
            "too, and runs it once the network does. hearthnet status shows whether it is ready."
        )
    return 0
