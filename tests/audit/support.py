"""Whole nodes in a simulated world, some of them cheating, under a steady load."""

from functools import partial
from itertools import compress, count

from hearthnet.host.core import Host
from hearthnet.lab.cheats import build_host
from hearthnet.lab.network import Network
from hearthnet.ledger.jury import jury, seated
from hearthnet.ledger.records import Parameters, Standing
from hearthnet.models.placement import UNPLACED
from hearthnet.models.profiles import MID
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, StandinEngine, reference
from hearthnet.overlay.wire.transcript import Terms, Transcript


def question(number, words=30, max_tokens=24):
    return Request(STANDIN.name, (Message("user", f"{number} why " * words),), number, max_tokens)


def hardware(profile):
    def degrade(town, host):
        town.hosts[host].engine = StandinEngine(town.machines[host], STANDIN, profile)
        return lambda: setattr(town.hosts[host], "engine", StandinEngine(town.machines[host], STANDIN, MID))

    return degrade


class Town(Network):
    """The first hosts are the cheats, in the order of `kinds`. An empty kind leaves its host honest."""

    def __init__(
        self, *kinds, seed=1, hosts=8, relays=7, gateways=1, profile="peak", models=(STANDIN,), **parameters
    ):
        self.colluders = colluders = set()

        def build(index):
            return partial(build_host, kinds[index], colluders) if any(kinds[index : index + 1]) else Host

        super().__init__(
            seed,
            relays,
            hosts,
            gateways,
            profile=profile,
            parameters=Parameters(**parameters),
            models=models,
            build_host=build,
        )
        self._numbers = count()
        self.readings = []
        self.start()
        self.cheats = list(compress(self.hosts, kinds))
        self.honest = [host for host in self.hosts if host not in self.cheats]
        colluders.update(self.cheats)

    def node(self, host):
        return next(iter(self.relays.values())).ledger.roster.nodes[host]

    def is_out(self, host):
        return self.node(host).standing in (Standing.DROPPED, Standing.SUSPENDED)

    def honest_unharmed(self):
        nodes = [self.node(host) for host in self.honest]
        return all(n.standing is Standing.VERIFIED and seated(n) for n in nodes)

    def query(self, options=None, **shape):
        self.readings.append(self.ask(question(next(self._numbers), **shape), options))
        return self.readings[-1]

    def load(self, seconds, until=lambda: False, rate=4, **shape):
        """Returns whether `until` came true in time."""
        for _ in range(round(seconds * rate)):
            if until():
                return True
            self.query(**shape)
            self.world.run(1 / rate)
        return until()

    def total(self, counter):
        return sum(host.counters()[counter] for host in self.hosts.values())

    def jury(self, host):
        roster = self.gateway.ledger.roster
        return jury(roster, roster.epoch.number, roster.nodes[host])

    def confirm(self, transcript, placement=UNPLACED, exposure=None):
        """Begin a held check. The list that is returned gets its result."""
        results, exposure = [], exposure or self.gateway.client.exposure()
        self.gateway.auditor.confirm(transcript, exposure, results.append, placement)
        return results

    def signed_answer(self, host, request, model=STANDIN):
        """What `host` would sign if it answered with `model`."""
        roster = self.gateway.ledger.roster
        terms = Terms(host, self.world.random.randbytes(32), request, STANDIN.digest)
        return Transcript.signed(roster.network, self.hosts[host].key, terms, reference(model, request))
