"""A few people who run all the nodes, and an onlooker who notes each one's side of the gateway."""

from hearthnet.gateway.core import Gateway
from hearthnet.lab.network import Network
from hearthnet.lab.privacy.sides import Onlooker
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state.transactions import Application
from hearthnet.overlay.client.choice import next_to_move
from tests.gateway.rig import completed, request, route_to, tool_request

DAY = 86_400


def sleep(world, seconds):
    """Every machine sleeps, so that days pass at no cost."""
    machines = list(world.machines.values())
    for machine in machines:
        machine.sleep()
    world.run(seconds)
    for machine in machines:
        machine.resume()


def start_afresh(network, sightings=None):
    """As the command does between two runs of the gateway. Gives the relay that was moved, if any."""
    entries = network.gateway.client.entries
    if relay := next_to_move(entries._secret, entries._permitted, entries.sides):
        entries.sides.move_early(relay.id)
        if sightings:
            before = len(sightings.crossings)
            sightings.read.pop(relay.operator, None)  # The user lets this one reader over.
            assert len(sightings.crossings) == before
    network.world.run(1)
    network.restart(*network.gateways)
    network.world.run(10)
    return relay


class TwinNetwork(Network):
    """The last few relays are second ones of those who run the first."""

    twins = 0

    @classmethod
    def having(cls, twins):
        return type(cls.__name__, (cls,), {"twins": twins})

    def __init__(self, seed, relays, *sizes, **options):
        self._firsts = relays - self.twins
        super().__init__(seed, relays, *sizes, **options)

    def _add_relay(self, index, build):
        super()._add_relay(index, build)
        if index >= self._firsts:
            *_, (relay, stated) = self.applications.items()
            operator = self._relay_operators[index - self._firsts]
            self.applications[relay] = Application.for_relay(self.keys[relay], operator, stated.address)


class WatchedClub(Network):
    """Everyone runs a host, and the first few a relay too."""

    def __init__(self, people, relays, seed=1, **parameters):
        self.named = []
        super().__init__(
            seed,
            relays,
            people,
            profile="mid",
            parameters=Parameters(**{"audit_rate": 0.0} | parameters),
            shared_operators=True,
            build_gateway=lambda _: lambda *given: Gateway(*given, self.named),
        )
        [self.sightings] = Onlooker(self).gateways.values()
        self.start().world.run(5)

    def crossings(self):
        self.sightings.look()
        return self.sightings.crossings

    def operator(self, node):
        return self.applications[node].operator

    def nodes_of(self, node):
        """Its operator's relay and host."""
        return [each for each in self.applications if self.operator(each) == self.operator(node)]

    def entries(self):
        """The relays that have seen the address."""
        return [relay for relay in self.relays if self.operator(relay) in self.sightings.saw]

    def readers(self):
        """The hosts that the gateway would let read."""
        may_read, nodes = self.gateway.client.exposure().may_read, self.gateway.ledger.roster.nodes
        return [host for host in self.hosts if host in nodes and may_read(nodes[host])]

    def readers_relays(self):
        return [relay for relay in self.relays if self.operator(relay) in self.sightings.read]

    def lose(self, *nodes):
        for node in nodes:
            self.machines[node].crash()
        self.world.run(10)

    def restart_gateway(self):
        self.world.run(1)
        self.restart(*self.gateways)
        self.world.run(10)

    def name_entries(self, relays):
        self.named[:] = [relay.hex() for relay in relays]
        self.restart_gateway()

    def let_all_read(self):
        for reader in self.readers():
            route_to(self, reader)
            completed(self, self.ask(request(max_tokens=6)))

    def serves(self):
        """A plain answer and a tool call, or the test fails."""
        completed(self, self.ask(request(f"It is {self.world.time}.", max_tokens=12)))
        completed(self, self.ask(tool_request(f"It is {self.world.time}.")))

    def lose_for_good(self, node):
        """Until the epoch after it is unlisted, if epochs are short."""
        self.lose(node)
        ledger = next(relay for key, relay in self.relays.items() if key != node).ledger
        assert self.world.run_until(lambda: node not in ledger.roster.nodes, 300)
        self.world.run(60)

    def let_days_pass(self, days):
        """Then comes a new epoch, if epochs are short."""
        sleep(self.world, days * DAY)
        self.world.run(60)
