"""Runs every command with seeded odd arguments, and prints each line that ends in a traceback.

    python -m tests.cli.odd_arguments DEVNET FOLDER SEED DRAWS

Each line runs in a fork, among copies of that network's folders. It may talk to the network's relays. It ends
where it would reach anything else, listen or start a program, and once it is plainly at work.
"""

import argparse
import asyncio
import importlib
import os
import resource
import shutil
import signal
import sys
import traceback
from pathlib import Path
from random import Random

from hearthnet.cli import main as cli
from hearthnet.lab.listing import read_listing
from hearthnet.node import system
from hearthnet.node.config import KINDS
from hearthnet.node.folder import Folder

# Paths are relative, so that nothing outside a line's own folder can be written.
PATHS = ["", ".", "missing/deeper/file", "empty", "junk", "junk/below", "loop", "dangling", "deep.json"]
PATHS += [
    "list.json",
    "card",
    "genesis.json",
    "host",
    "gateway",
    "relay/config.toml",
    "x" * 300,
    "~nobody0/x",
]
NUMBERS = ["0", "-1", "1", "0.5", "1e-320", "1e308", "nan", "inf", "-inf", "²", "٣", "9" * 5000]
NUMBERS += [str(2**31), str(2**63 - 1), str(2**64), str(-(2**64)), str(10**400)]
TEXTS = [" ", "\n", "é\u202e", "\udcff", "\x1b[2J", "%s{0}", "=", "a=", "a=[", ",", "1/0", "9-1", "f" * 64]
TEXTS += ["0" * 64, "f" * 8, ":", "[::1", "a:99999", "a:²", "\udcff:1", f"{'a' * 70}:1", "25:00-26:00"]
TEXTS += [
    "http://",
    "http://[",
    "https://\udcff",
    "socks5://:",
    "hearthnet:",
    "hearthnet:via:é",
    "0.0.\udcff",
]
KEYS = ["block_seconds", "epoch_seconds", "entry_rate", "jury_size", "swap", "host", "host.model", "é"]
# What a command needs, so that it gets as far as the odd argument.
SOUND = {
    "gateway": "--join genesis.json",
    "chat": "Hello",
    "upgrade": "junk",
    "network create": "--name n --model standin card",
    "network add-model": "standin-small",
    "network grant-quota": "card 1",
    "network shrink": "--hosts 1",
    "recover draft": "file",
    "recover sign": "junk",
    "recover apply": "junk",
    "self-test": "--model smollm2-135m --weights empty",
    "calibrate": "junk",
    "devnet": "--dir net",
    "bench": "--traffic chat --seconds 1 --warmup 0",
    "lab run": "random",
    "lab report": ".",
    "lab routesim": "--traffic chat --hosts 8 --seconds 1 --warmup 0",
}
OUTWARD = {"socket.bind", "socket.sendto", "subprocess.Popen", "os.exec", "os.fork", "os.posix_spawn"}
CPU_SECONDS, WALL_SECONDS, MEMORY_BYTES, AT_ONCE = 0.5, 5, 16 << 30, 6


def commands(words=()):
    """The words and the parser of each."""
    parser = cli.parser_for(words)
    for word in words:
        parser = choices(parser)[word]
    for word in choices(parser):
        yield from commands((*words, word))
    if not choices(parser):
        yield words, parser


def choices(parser):
    return next((it.choices for it in parser._actions if isinstance(it, argparse._SubParsersAction)), {})


def odd(action, random):
    """Mostly of the argument's own kind, which gets past the parser."""
    name = f"{action.metavar or action.dest} {getattr(action.type, '__name__', '')}".upper()
    if "=" in name:
        return f"{random.choice(KEYS)}={random.choice([*NUMBERS, *TEXTS[:5]])}"
    is_path = any(word in name for word in ("PATH", "FILE", "DIR", "CARD", "WEIGHTS"))
    own = PATHS if is_path else NUMBERS if action.type else TEXTS
    return random.choice(random.choice([own, own, own, [*PATHS, *NUMBERS, *TEXTS]]))


def lines(random, draws):
    for words, parser in commands():
        sound = SOUND.get(" ".join(words), "").split()
        for action in (each for each in parser._actions if each.nargs != 0):
            for _ in range(draws):
                value = odd(action, random)
                if action.option_strings:
                    given = [*sound] or [odd(it, random) for it in parser._actions if it.required]
                    yield [*words, *given, f"{action.option_strings[0]}={value}"]
                else:
                    yield [*words, *sound[:-1], "--", value]


def furnish(folder, net):
    """A person's home with a node of each role, and files that are not what any command wants."""
    for role in KINDS:
        apart = shutil.ignore_patterns("state", "lock", "log", ".*")
        shutil.copytree(next(net.glob(f"{role}-*0")), folder / role, ignore=apart)
    shutil.copy(net / "genesis.json", folder)
    (folder / "empty").touch()
    (folder / "junk").write_bytes(bytes(range(255, -1, -1)))
    (folder / "deep.json").write_text("[" * 100_000)
    (folder / "list.json").write_text("[1]\n")
    (folder / "loop").symlink_to("loop")
    (folder / "dangling").symlink_to("nowhere/file")
    shutil.copy(net / "card", folder)


def run(words, folder, relays):
    """In the fork. A traceback is left in a file beside the folder."""

    def stay_inside(event, arguments):
        dials = event == "socket.connect" and arguments[1][:2] not in relays
        looks_up = event in ("socket.getaddrinfo", "socket.gethostbyname") and arguments[0] != "127.0.0.1"
        if event in OUTWARD or dials or looks_up:
            os._exit(0)

    os.chdir(folder)
    for name in ("HOME", "HEARTHNET_HOME", "XDG_CACHE_HOME", "TMPDIR"):
        os.environ[name] = str(folder)
    for descriptor in range(3):
        os.dup2(os.open(os.devnull, os.O_RDWR), descriptor)
    resource.setrlimit(resource.RLIMIT_AS, (MEMORY_BYTES, MEMORY_BYTES))
    signal.setitimer(signal.ITIMER_PROF, CPU_SECONDS)
    signal.alarm(WALL_SECONDS)
    sys.argv[1:] = words
    system._new_loop = asyncio.new_event_loop  # uvloop's sockets would pass the hook unseen.
    sys.addaudithook(stay_inside)
    try:
        cli.main(words)
    except SystemExit:
        pass
    except BaseException:
        (folder.parent / f"{folder.name}.failed").write_text(
            f"{[word[:80] for word in words]!a}\n{traceback.format_exc(-4)[:1500]}", errors="replace"
        )
    os._exit(0)


def main(net, folder, seed, draws):
    addresses = (Folder(Path(node.dir)).config for node in read_listing(net).nodes if node.role == "relay")
    relays = {("127.0.0.1", int(config.address.rpartition(":")[2])) for config in addresses}
    for name in ("hearthnet.models.catalog", "hearthnet.lab.bench.live"):
        importlib.import_module(name)  # Or each fork would spend its time on that.
    furnish(home := folder / "home", net)
    running = {}
    for number, words in enumerate([*lines(Random(seed), draws), *[None] * AT_ONCE]):
        if running and (len(running) == AT_ONCE or not words):
            shutil.rmtree(running.pop(os.wait()[0]))
        if words:
            shutil.copytree(home, own := folder / str(number), symlinks=True)
            running[os.fork() or run(words, own, relays)] = own
    for failure in sorted(folder.glob("*.failed")):
        print(failure.read_text())


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]))
