"""What share of all answers cheats spoil by returning under new keys, and what honest newcomers cost.

15% of the members are jurors who pass the cheats, and as many again are uninvited hosts of the given kind.
Each host has the peak's load. One that is put out starts again at once, under new keys. With `patient` hosts
the run ends when the first of them are all out, unless `--go-on` is given. Questions are short until one is
old, to save time.

    python experiments/audits/new_keys.py swap --minutes 20
    python experiments/audits/new_keys.py patient --minutes 200
    python experiments/audits/new_keys.py patient --minutes 200 --load 0.25 --own-load 0.75
    python experiments/audits/new_keys.py swap --born-old --present 9
    python experiments/audits/new_keys.py honest --minutes 10
"""

import argparse
import json
from collections import Counter, defaultdict
from functools import partial
from random import Random
from statistics import quantiles

from hearthnet.gateway.outcome import Completion, Options, State
from hearthnet.host.core import Host
from hearthnet.lab.cheats import build_host
from hearthnet.lab.network import Network, Reading
from hearthnet.ledger import jury
from hearthnet.ledger.records import Age, Standing
from hearthnet.ledger.state import ageing
from hearthnet.ledger.state.ageing import PEAK_ANSWERS_A_MINUTE, lead_by_age, young
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, reference


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.lot = options, Random(options.seed)
        self.colluders: set[bytes] = set()
        self.counts = Counter[str]()
        self.waits: dict[str, list[float]] = defaultdict(list)
        self.open: list[Reading] = []
        few = 3 * options.members // 20
        accomplice = partial(build_host, "honest+vouch", self.colluders)
        self.network = network = Network(
            options.seed, 10, options.members, 8, build_host=lambda n: accomplice if n < few else Host
        ).start()
        self.roster, members = next(iter(network.relays.values())).ledger.roster, list(network.hosts)
        self.colluders.update(members[:few])
        for member in members[options.present or len(members) :]:
            network.machines[member].crash()
        network.world.run(310)  # Past the first minutes, in which all hosts are audited more.
        self.guests = [self.join() for _ in range(few)]
        self.first = list(self.guests)

    def join(self) -> bytes:
        self.colluders.add(host := self.network.join(partial(build_host, self.options.kind, self.colluders)))
        return host

    def is_out(self, host: bytes) -> bool:
        node = self.roster.nodes.get(host)
        return bool(node and node.standing in (Standing.DROPPED, Standing.SUSPENDED))

    def second(self) -> None:
        network, lot = self.network, self.lot
        for place, guest in enumerate(self.guests):
            if self.is_out(guest):
                self.counts["keys put out"] += 1
                network.machines[guest].crash()
                self.guests[place] = self.join()
        nodes = filter(None, map(self.roster.nodes.get, self.guests))
        short = self.options.kind == "patient" and all(map(young, nodes))
        hosts = (self.options.present or self.options.members) + len(self.guests)
        own = self.options.own_load if short else 0.0
        load, left = self.options.load + own, 1.0
        while (gap := lot.expovariate(load * hosts * PEAK_ANSWERS_A_MINUTE / 60)) < left:
            network.world.run(gap)
            left -= gap
            text = lot.randbytes(16 if short else 2000).hex()
            request = Request(
                STANDIN.name, (Message("user", text),), lot.getrandbits(32), 4 if short else 300
            )
            gateway = lot.choice(list(network.gateways.values()))
            reading = network.ask(request, Options(whole=self.options.whole), gateway)
            if own and lot.random() < own / load:
                self.counts["the cheats' own"] += 1
            else:
                self.open.append(reading)
        network.world.run(left)
        for reading in self.open:
            if reading.endings:
                self.count(reading)
        self.open = [reading for reading in self.open if not reading.endings]

    def count(self, reading: Reading) -> None:
        if not isinstance(ending := reading.endings[0], Completion):
            self.counts[ending.code] += 1
            return
        self.counts["answers"] += 1
        hosts = [self.roster.nodes[host] for host in ending.hosts]
        if not all(host.member for host in hosts):
            self.counts["by guests"] += 1
            right = b"".join(token.text for token in reference(STANDIN, reading.request).tokens)
            self.counts["wrong"] += reading.text != right.decode()
        assert reading.query
        steps = reading.query.trace.steps
        checking = next((step for step in steps if step.state is State.CHECKING), steps[-1])
        self.waits[f"lead {max(map(lead_by_age, hosts))}"].append(steps[-1].seconds - checking.seconds)

    def report(self, seconds: int) -> str:
        gateways, counts = self.network.gateways.values(), self.counts
        hearings = sum(gateway.auditor.counters["audit_hearings"] for gateway in gateways)
        waits = {name: quantiles(each, n=100)[49::49] for name, each in self.waits.items() if len(each) > 1}
        figures = {
            "minutes": seconds // 60,
            **counts,
            "wrong in 1,000": round(1000 * counts["wrong"] / max(1, counts["answers"]), 2),
            "hearings an answer": round(hearings / max(1, counts["answers"]), 3),
            "p50 and p99 wait at the end": {
                name: [round(n, 2) for n in each] for name, each in waits.items()
            },
        }
        return json.dumps(figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kind", nargs="?", default="swap", help="of the uninvited hosts, as for --cheat")
    parser.add_argument("--members", type=int, default=20)
    parser.add_argument("--present", type=int, default=0, help="members at night, with every colluder")
    parser.add_argument("--load", type=float, default=1.0, help="as a share of the peak's, for each host")
    parser.add_argument("--own-load", type=float, default=0, help="that patient cheats add until one is old")
    parser.add_argument("--minutes", type=float, default=20)
    parser.add_argument("--whole", action="store_true", help="show nothing before an answer's end")
    parser.add_argument("--born-old", action="store_true", help="count what old keys spoil")
    parser.add_argument("--go-on", action="store_true", help="let patient cheats age further keys")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--quick", action="store_true", help="only check that the script runs")
    options = parser.parse_args()
    if options.quick:
        options.members, options.minutes = 7, 0.2
    if options.born_old:
        vars(ageing)["_LEADS"] = dict.fromkeys(Age, 0)
        vars(jury)["NEWCOMER_MS"] = 0
    run = Run(options)
    for seconds in range(1, round(60 * options.minutes) + 1):
        run.second()
        if options.kind == "patient" and not options.go_on and not set(run.first) & set(run.guests):
            break
        if seconds % 600 == 0:
            print(run.report(seconds), flush=True)
    print(run.report(seconds))


if __name__ == "__main__":
    main()
