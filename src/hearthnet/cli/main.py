"""The `hearthnet` command.

Each subcommand is one module of this package with `register(parser)` and `run(args) -> int`. Only
the one that was asked for is imported, so that no command pays for another's libraries.
"""

import argparse
import errno
import importlib
import io
import os
import signal
import sys
from collections.abc import Sequence

from hearthnet import RELEASE
from hearthnet.cli.terminal import printable
from hearthnet.node.errors import SetupError

# Name -> one line of help. The module is `hearthnet.cli.<name>`, with "-" written as "_".
COMMANDS = {
    "gateway": "run your own OpenAI-compatible address for a network",
    "chat": "talk to a model through your gateway",
    "host": "serve a model to a network",
    "relay": "carry sealed queries and keep the ledger",
    "status": "show what your nodes are doing",
    "doctor": "find what keeps a node from working",
    "pause": "have a host finish its answers, free its memory and take no more",
    "resume": "let a paused host serve again",
    "leave": "have a host or relay finish its work and come off the roster",
    "upgrade": "name a later release's program, which your nodes run once their network does",
    "start-afresh": "give a gateway that has lost its entries a new one",
    "card": "make a host's or relay's keys, and print the public ones",
    "network": "create a network, let people join, invite members, change its models",
    "recover": "restart a ledger that has lost a third of its committee",
    "self-test": "check that this machine can host a real model",
    "calibrate": "measure a real model and describe it for the ledger",
    "demo": "watch a small network answer, reuse its cache and drop a cheat",
    "devnet": "run a whole test network on this machine",
    "reference": "compute the right answers to requests, locally",
    "bench": "replay a workload and print its figures",
    "lab": "the other tools that test Hearthnet itself",
}
LAB_COMMANDS = {
    "run": "run scenarios and stories of loads, cheats and faults, and judge them against the promises",
    "report": "merge, judge and plot what the machines of large runs recorded",
    "routesim": "replay a workload on thousands of simulated hosts",
}
# Commands that only other commands run.
_UNLISTED = ("rehearse", "testbed-node")
# Two must work although the later program is missing or broken, and a node gives way by itself.
_KEPT_AFTER_A_SWITCH = ("status", "upgrade", "gateway", "host", "relay")
_NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)


def parser_for(words: Sequence[str]) -> argparse.ArgumentParser:
    """The parser of every command, with the options of the one that `words` begin with."""
    parser = argparse.ArgumentParser(
        prog="hearthnet", description="Private, audited language model queries on volunteers' machines."
    )
    parser.add_argument("--version", action="store_true", help="print the release")
    _add_commands(parser, "hearthnet.cli", COMMANDS, words)
    return parser


def _add_commands(
    parser: argparse.ArgumentParser, package: str, commands: dict[str, str], words: Sequence[str]
) -> None:
    subparsers = parser.add_subparsers(title="commands", metavar="COMMAND", required=True)
    for name, summary in commands.items():
        subparsers.add_parser(name, help=summary, description=summary)
    asked = words[0] if words else ""
    if asked in _UNLISTED and commands is COMMANDS:
        subparsers.add_parser(asked)
    if subparser := subparsers.choices.get(asked):
        path = f"{package}.{asked.replace('-', '_')}"
        if asked == "lab":
            _add_commands(subparser, path, LAB_COMMANDS, words[1:])
        else:
            module = importlib.import_module(path)
            module.register(subparser)
            subparser.set_defaults(run_command=module.run)


def main(argv: Sequence[str] | None = None) -> int:
    if os.getpid() == 1:
        from hearthnet.node import system

        system.end_on(signal.SIGTERM)
    words = list(sys.argv[1:] if argv is None else argv)
    parser = parser_for(words)
    asked = words[0] if words else ""
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    if asked == "--version":
        print(f"hearthnet {RELEASE}")
        return 0
    args = parser.parse_args(["--help"] if asked in ("", "help") else words)
    try:
        if "dir" in args and (asked not in _KEPT_AFTER_A_SWITCH or getattr(args, "network", False)):
            from hearthnet.cli.upgrade import give_way

            give_way(args.dir, words)
        status = int(args.run_command(args))
        sys.stdout.flush()
        return status
    except BrokenPipeError:  # The reader has gone, as `head` does.
        _discard_output()
        return 1
    except SetupError as error:
        # It may quote a stranger's link, join file or card.
        print(f"hearthnet: {printable(str(error))}", file=sys.stderr)
        return 1
    except PermissionError as error:
        print(f"hearthnet: {error}; run this as the user who owns the node's folder", file=sys.stderr)
        return 1
    except OSError as error:
        if error.errno in _NO_ROOM:
            _discard_output()
        elif not error.filename:
            raise
        what = f"{'write' if error.errno in _NO_ROOM else 'use'} {error.filename or 'its output'}"
        print(f"hearthnet: can't {printable(what)}: {error.strerror}", file=sys.stderr)
        return 1
    except UnicodeEncodeError:  # Only a path may be in another encoding.
        if not (odd := [word for word in words if word != word.encode(errors="replace").decode()]):
            raise
        print(f"hearthnet: {odd[-1]!a} is not UTF-8; check your terminal's encoding", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130


def _discard_output() -> None:
    """Or Python would complain again when it flushes at exit."""
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
