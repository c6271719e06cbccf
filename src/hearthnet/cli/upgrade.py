"""`hearthnet upgrade`: name a later release's program, which your nodes run once their network does."""

import argparse
import os
import shutil
from collections.abc import Sequence
from pathlib import Path

from hearthnet import RELEASE
from hearthnet.cli import options
from hearthnet.node import programs, system
from hearthnet.node.config import KINDS
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists
from hearthnet.node.folder import Folder
from hearthnet.releases import is_later


def register(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "program", type=options.path, metavar="PROGRAM", help="such as ~/hearthnet-0.8.0/bin/hearthnet"
    )
    options.add_any_dir(parser)


def run(args: argparse.Namespace) -> int:
    if not shutil.which(program := os.path.abspath(args.program)):
        raise SetupError(f"{program} is no program; give the path of the new release's `hearthnet` command")
    if args.dir and not exists(args.dir):
        raise SetupError(f"{args.dir} does not exist; give a node's folder with --dir")
    found = options.folders(args.dir)
    folders = [folder for folder in found if exists(folder.genesis_path)] or found
    for folder in found:
        if folder not in folders:
            print(f"{folder.path} is left out, since it has joined no network. Run this again once it has.")
            continue
        if system.is_anothers(folder.path):
            raise SetupError(f"{folder.path} is another user's; run this as the user who runs that node")
        release = system.run(programs.rehearse(folder, program))
        if not (is_later(release, RELEASE) or release in map(programs.switched_to, folders)):
            raise SetupError(
                f"{program} is no later release of Hearthnet than {RELEASE}, which this command is; "
                "run the `hearthnet` of your nodes' release, and give it the new one's path"
            )
        programs.name(folder, release, program)
        print(
            f"Release {release} has started on a copy of {folder.path}. That {folder.config.role} tries it "
            "too, and runs it once the network does. hearthnet status shows whether it is ready."
        )
    return 0


def give_way(chosen: Path | None, words: Sequence[str]) -> None:
    """If the nodes' network runs a later release, have that run the command. This would misread them."""
    folders = map(Folder, [chosen] if chosen else (options.home() / role for role in KINDS))
    if late := [folder for folder in folders if is_later(programs.switched_to(folder), RELEASE)]:
        folder = max(late, key=lambda each: programs.switched_to(each) in programs.named(each))
        programs.hand_over(folder, words)
        raise SetupError("\n".join(programs.outdated(folder, programs.switched_to(folder)).lines()))
