"""Is each of the lab's cheats that returns wrong text dropped? Whole nodes, on the stand-in, with defaults.

    python experiments/audits/cheats.py [--hosts 6 50] [--seeds 2] [--jobs 4] [--trace] [KIND...]

Six hosts are a club whose people each run a relay too. Among more, 15% collude.
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product

from hearthnet.audit.lottery import Lottery
from hearthnet.gateway.outcome import AuditState, Completion
from hearthnet.host.core import Host
from hearthnet.lab.cheats import build_host
from hearthnet.lab.cheats.adversary import MOLE_EPOCH
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Standing
from hearthnet.ledger.thresholds import colluders_among
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, reference

KINDS = (
    *("swap", "partial", "junk", "truncate", "abort", "boast", "junk+quits", "swap+hangs", "swap+mute"),
    *("sleeper+swap", "rare+swap", "rare+partial", "long+swap", "wary+swap", "mole+swap", "swap+discreet"),
)
# A mole begins in the fifth epoch.
SECONDS = 3900
# One alone never asks the hosts of its entries' operators.
GATEWAYS = 4


def play(kind, hosts, seed, rate=1, trace=False):
    colluders, count = set(), max(1, colluders_among(hosts))
    network = Network(
        seed,
        min(hosts, 10),
        hosts,
        GATEWAYS,
        shared_operators=hosts == 6,
        build_host=lambda index: partial(build_host, kind, colluders) if index < count else Host,
    ).start()
    colluders.update(list(network.hosts)[:count])
    ledger, readings, punished = next(iter(network.relays.values())).ledger, [], {}
    # The roster soon stops listing a dropped host.
    dropped, draws = set(), note_draws(network)
    for second in range(SECONDS):
        out = {each.id: each.standing for each in ledger.roster.hosts() if each.standing != Standing.VERIFIED}
        punished = dict.fromkeys(out, network.world.time) | punished
        dropped |= {each for each in colluders if out.get(each) is Standing.DROPPED}
        if dropped == colluders:
            break
        for _ in range(rate * ("mole" not in kind or ledger.roster.epoch.number >= MOLE_EPOCH)):
            words = f"{len(readings)} why " * (3000 if "long" in kind else 30)
            request = Request(STANDIN.name, (Message("user", words),), second, 60)
            readings.append(network.ask(request, gateway=list(network.gateways.values())[second % GATEWAYS]))
        network.world.run(1)
    whole = [each for each in readings if each.endings and isinstance(each.endings[0], Completion)]
    wrong = [each for each in whole if each.text != true_text(each.request)]
    failed = sum(each.auditor.counters["audit_failed"] for each in network.gateways.values())
    summary = (
        f"{kind}, {hosts} hosts, seed {seed}: {len(dropped)} of {count} dropped in {second} s; "
        f"{len(wrong)} of {len(readings)} answers wrong; {len(punished.keys() & colluders)} cheats and "
        f"{len(punished.keys() - colluders)} honest hosts punished; {failed} audits failed"
    )
    stories = [story(cheat, wrong, punished.get(cheat)) for cheat in sorted(colluders)]
    for name, group in ("cheats", colluders), ("honest hosts", network.hosts.keys() - colluders):
        lots = [(chance, drawn) for host, chance, drawn in draws if host in group]
        chances, drawn = Counter(chance for chance, _ in lots), sum(drawn for _, drawn in lots)
        stories.append(f"  {name}: {drawn} drawn, {sum(chances.elements()):.1f} expected, of {dict(chances)}")
    return "\n".join([summary, *stories]) if trace else summary


def note_draws(network):
    """A list that gets the host, chance and outcome of each draw for an audit."""
    draws = []

    def draw(lottery, host, transcript, cancelled):
        drawn = Lottery.draws(lottery, host, transcript, cancelled)
        draws.append((host.id, 1.0 if lottery._is_odd(transcript, cancelled) else lottery.rate(host), drawn))
        return drawn

    for gateway in network.gateways.values():
        gateway.auditor.lottery.draws = partial(draw, gateway.auditor.lottery)
    return draws


def story(cheat, wrong, verdict):
    """Which of one cheat's wrong answers were audited, and what followed."""
    own = [
        (each.asked, part.audit) for each in wrong for part in each.query.trace.parts if part.host == cheat
    ]
    drawn = [f"{n} {audit.value}" for n, (_, audit) in enumerate(own, 1) if audit is not AuditState.NOT_DRAWN]
    line = f"  {len(own)} wrong; audited: {', '.join(drawn) or 'none'}; "
    if verdict is None:
        return line + "no verdict"
    first = min((asked for asked, audit in own if audit is AuditState.FAILED), default=verdict)
    later = sum(asked > verdict for asked, _ in own)
    return line + f"verdict {verdict - first:.0f} s after the first that failed was asked, and {later} since"


def true_text(request):
    return b"".join(token.text for token in reference(STANDIN, request).tokens).decode()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=KINDS)
    parser.add_argument("--hosts", type=int, nargs="+", default=[6, 50])
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--rate", type=int, default=1, help="queries a second")
    parser.add_argument("--trace", action="store_true", help="a line for each cheat")
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    seeds = range(1, args.seeds + 1)
    chosen = product(args.kinds, args.hosts, seeds, [args.rate], [args.trace])
    runs = [("junk", 6, 1, 1, True)] if args.quick else chosen
    with ProcessPoolExecutor(args.jobs) as pool:
        for line in pool.map(play, *zip(*runs, strict=True)):
            print(line, flush=True)
