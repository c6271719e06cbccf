"""`hearthnet devnet`: a test network on this machine, or this machine's share of a larger one."""

import argparse
import math
from collections import Counter
from pathlib import Path
from typing import Any

from hearthnet.cli import options
from hearthnet.lab.cheats.adversary import WORDS
from hearthnet.lab.launch import start
from hearthnet.lab.launch.plan import LOOPBACK, ROLES, Plan
from hearthnet.lab.peak import PROFILE_NAMES
from hearthnet.node.errors import SetupError
from hearthnet.node.logs import start_logging

_SIZES = {"relay": 10, "host": 8, "gateway": 1}
_SPREAD_FIRST_PORT = 10_000


def register(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    pairs: dict[str, Any] = {"type": options.assignment, "action": "append", "default": []}
    add("--dir", type=Path, required=True, help="where the nodes' folders and devnet.json go")
    for role, size in _SIZES.items():
        add(f"--{role}s", type=options.count, default=size, metavar="N", help="default: %(default)s")
    add(
        "--cheat",
        **pairs,
        metavar="KIND=N",
        help=f"N of the hosts cheat, as these say, joined by +: {', '.join(WORDS)}",
    )
    add("--byzantine", type=options.count, default=0, metavar="N", help="N of the relays are Byzantine")
    add("--usurping", action="store_true", help="the Byzantine relays work together to take the committee")
    add("--profile", choices=PROFILE_NAMES, default="peak", help="the hosts' hardware (default: peak)")
    options.add_network(parser)
    add("--config", **pairs, metavar="ROLE.KEY=VALUE", help="a setting for every node of a role")
    add("--seed", default="0", help="decides identities, cheats and churn (default: 0)")
    add("--per-process", **pairs, metavar="ROLE=N", help="N nodes of a role share a process")
    add("--churn", type=_rate, default=0.0, metavar="SHARE", help="relays and hosts replaced an hour: 0.1")
    add("--link-delay", action="store_true", help="delay every link, and one relay in twenty by 500 ms more")
    add("--faultable", action="store_true", help="let a fault run cut links and skew clocks")
    add("--watch", type=Path, metavar="FILE", help="record the nodes' use and verdicts, for lab report")

    add = parser.add_argument_group(
        "several machines", "Give each the same options but --machine."
    ).add_argument
    add("--machines", default="", metavar="NAME,...", help="the names by which they reach each other")
    add("--machine", type=options.count, metavar="INDEX", help="this machine's place in that list, from 0")
    add("--place", **pairs, metavar="ROLE=FIRST-LAST", help="the machines that run a role (default: all)")
    add("--first-port", type=options.count, metavar="PORT", help=f"default: {_SPREAD_FIRST_PORT}")
    add(
        "--founded",
        type=options.count,
        default=0,
        metavar="UNIX",
        help="the genesis' date (default: now on one machine, and long ago on several)",
    )


def run(args: argparse.Namespace) -> int:
    start_logging("info")
    machines = tuple(args.machines.replace(",", " ").split())
    if bool(machines) != (args.machine is not None) or (machines and args.machine >= len(machines)):
        raise SetupError("--machines needs --machine, this machine's place in the list, counted from 0")
    plan = Plan(
        seed=args.seed,
        sizes={role: getattr(args, f"{role}s") for role in ROLES},
        cheats=_counts("--cheat", args.cheat, tuple(WORDS), least=0),
        byzantine=args.byzantine,
        usurping=args.usurping,
        profile=args.profile,
        parameters=options.parameters(args.set),
        models=tuple(map(options.model, args.model or ["standin"])),
        settings=_settings(args.config),
        machines=machines or (LOOPBACK,),
        placement=dict(_placement(role, span, len(machines)) for role, span in args.place),
        first_port=args.first_port or (_SPREAD_FIRST_PORT if machines else 0),
        per_process=_counts("--per-process", args.per_process, ROLES, least=1),
        churn=args.churn,
        link_delay=args.link_delay,
        faultable=args.faultable,
        founded=args.founded,
    )
    start.run(args.dir, plan, args.machine or 0, args.watch)
    return 0


def _rate(text: str) -> float:
    if not 0 <= float(text) < math.inf:
        raise ValueError
    return float(text)


def _counts(option: str, pairs: list[tuple[str, Any]], names: tuple[str, ...], least: int) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for name, number in pairs:
        if not set(name.split("+") if option == "--cheat" else [name]).issubset(names):
            raise SetupError(f"{option} {name}: choose from {', '.join(names)}")
        if type(number) is not int or number < least:
            raise SetupError(f"{option} {name}={number}: give a whole number of {least} or more")
        counts[name] += number
    return dict(counts)


def _settings(pairs: list[tuple[str, Any]]) -> dict[str, dict[str, Any]]:
    settings: dict[str, dict[str, Any]] = {}
    for name, value in pairs:
        role, _, key = name.partition(".")
        if role not in ROLES or key in ("role", "http", "address", "api_key"):
            raise SetupError(f"--config {name}: give a role and a setting that the plan leaves free")
        settings.setdefault(role, {})[key] = value
    return settings


def _placement(role: str, span: object, machines: int) -> tuple[str, tuple[int, ...]]:
    first, _, last = str(span).partition("-")
    last = last or first
    if role in ROLES and first.isdecimal() and last.isdecimal() and int(first) <= int(last) < machines:
        return role, tuple(range(int(first), int(last) + 1))
    raise SetupError(f"--place {role}={span}: give a role and a range within --machines, like relay=0-3")
