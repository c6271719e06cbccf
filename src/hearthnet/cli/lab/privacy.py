"""`hearthnet lab privacy`: what a hostile node can cause, and how often colluders link a query."""

import argparse
import json
from collections.abc import Iterator

from hearthnet.lab.privacy import drift, guessing, hostile, linking, naming, views


def register(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(metavar="ACTION", required=True)
    check = actions.add_parser(
        "check", help="try hostile nodes and tokens of any length; exit 1 on a violation"
    )
    check.set_defaults(action=_check)
    check.add_argument("--seeds", type=int, default=5, metavar="N", help="simulated runs (default: 5)")
    link = actions.add_parser("linking", help="measure how often 15%% colluders tie a user to a prompt")
    link.set_defaults(action=_linking)
    for name, default in (("relays", 40), ("hosts", 200), ("gateways", 200), ("seconds", 30)):
        link.add_argument(f"--{name}", type=int, default=default, metavar="N", help=f"default: {default}")
    days = actions.add_parser(
        "drift", help="measure how many users get a colluding entry over a week of churn"
    )
    days.set_defaults(action=_drift)
    guess = actions.add_parser("guessing", help="measure how often a stranger finds a field in the caches")
    guess.set_defaults(action=_guessing)
    guess.add_argument("--trials", type=int, default=1000, metavar="N", help="of each attack (default: 1000)")
    for each in (check, link, days, guess):
        each.add_argument("--seed", type=int, default=1, help="the first seed (default: 1)")


def run(args: argparse.Namespace) -> int:
    return int(args.action(args))


def _check(args: argparse.Namespace) -> int:
    broken = False
    for name, faults in _checks(range(args.seed, args.seed + args.seeds)):
        print(f"{name}: {'BROKEN' if faults else 'kept'}", *faults, sep="\n  ", flush=True)
        broken |= bool(faults)
    return int(broken)


def _checks(seeds: range) -> Iterator[tuple[str, list[str]]]:
    for seed in seeds:
        yield f"seed {seed}, frame sizes", views.frame_sizes(seed)
        yield f"seed {seed}, names", naming.names(naming.different_pasts(seed))
        for relays in (12, 40):
            yield f"seed {seed}, one hostile node, {relays} relays", hostile.under_attack(seed, 60, relays)


def _linking(args: argparse.Namespace) -> int:
    recording = linking.busy_network(args.seed, args.relays, args.hosts, args.gateways, args.seconds)
    print(json.dumps(linking.measure(recording, draws=1000, seed=args.seed), indent=2))
    return 0


def _guessing(args: argparse.Namespace) -> int:
    for name, attack in guessing.ATTACKS.items():
        print(f"{guessing.found(attack, args.trials, args.seed):.1%} for a stranger who {name}", flush=True)
    return 0


def _drift(args: argparse.Namespace) -> int:
    for hour, shares in drift.entry_drift(args.seed, hours=(0, 24, 168), users=1000).items():
        print(f"{hour} h: {shares['now']:.0%} of users have a colluding entry, {shares['ever']:.0%} ever had")
    return 0
