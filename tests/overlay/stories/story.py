"""A seeded story of all that can befall one gateway, told to an onlooker."""

from abc import ABC, abstractmethod
from random import Random
from unittest.mock import patch

from hearthnet.gateway.core import Gateway
from hearthnet.lab.network import Network
from hearthnet.lab.privacy.sides import Sightings
from hearthnet.overlay.client.sides import RECORD, InStore
from tests.overlay.clubs import DAY, sleep, start_afresh

# Most stories add up to several weeks, and some pauses end just short of one.
PAUSES = (3600, DAY, 3 * DAY, 6.9 * DAY, 7.1 * DAY, 9 * DAY, 20 * DAY)


class AfterCleanStop(InStore):
    """Only those who did read count as readers, as in a gateway's folder."""

    def load(self):
        return RECORD.decode(self._store.get(self.KEY))


class Story(ABC):
    sightings: Sightings
    Network = Network

    def __init__(self, seed, relays, hosts, **options):
        self.lot, self.named, self.told, self.served = Random(seed), [], [], 0
        self.trusted, self.storage = frozenset(), InStore
        self.network = self.Network(
            seed, relays, hosts, build_gateway=lambda _: self.build_gateway, **options
        )
        self.world = self.network.world
        *_, (self.name, self.machine) = self.network.machines.items()

    def build_gateway(self, machine, *given):
        storage, self.storage = self.storage(machine.store), InStore
        return Gateway(machine, *given, self.named, self.trusted, storage)

    @abstractmethod
    def relays(self):
        """The operator of each relay that has not left for good."""

    @abstractmethod
    def send(self):
        """Begin to send prompts."""

    @abstractmethod
    def use(self):
        """Send prompts, and wait for what becomes of them."""

    @abstractmethod
    def stop(self, relays): ...

    @abstractmethod
    def mend(self):
        """All relays return, and the ledger runs."""

    @abstractmethod
    def halt(self): ...

    @abstractmethod
    def churn(self): ...

    def weights(self):
        return {
            self.restart: 2,
            self.cut_power: 2,
            self.lose_state: 1,
            self.name_entries: 2,
            self.lose_entries: 2,
            self.halt: 1,
            self.mend: 3,
            self.churn: 3,
            self.let_time_pass: 4,
            self.set_clock: 1,
            self.start_afresh: 1,
            self.trust_a_juror: 1,
        }

    def tell(self, steps):
        weights = self.weights()
        self.use()
        for step in self.lot.choices(list(weights), list(weights.values()), k=steps):
            self.told.append(step.__name__)
            step()
            self.use()
            self.sightings.look()
            if self.sightings.crossings:
                break
        return self

    def is_served_again(self):
        """Once all is mended and two weeks have passed. If its entries are gone, it must name the remedy."""
        self.named, self.trusted, self.machine.skew = [], frozenset(), 0
        self.mend()
        self.restart()
        for _ in range(2):
            self.world.run(45)
            sleep(self.world, 7.1 * DAY)
            self.world.run(45)
        before = self.served
        self.use()
        gateway = self.network.gateway
        if self.served == before and not self.relays().keys() & gateway.client.entries.candidates:
            return "hearthnet start-afresh" in gateway.unready().message
        return self.served > before and not self.sightings.crossings

    def restart(self):
        """After a clean stop, or a kill."""
        if self.machine.store.sync_seconds < 1 and self.lot.random() < 0.6:
            self.machine.store.write({InStore.KEY: self.network.gateway.sides.close()})
            self.storage = AfterCleanStop
        self.world.run(1)
        self.start()

    def trust_a_juror(self):
        """Any host, one of an operator who has seen the address, or none."""
        hosts = self.network.gateway.ledger.roster.hosts()
        hosts = self.lot.choice([hosts, [host for host in hosts if host.operator in self.sightings.saw], []])
        self.trusted = frozenset(host.id for host in self.lot.sample(hosts, min(1, len(hosts))))
        self.restart()

    def start(self):
        self.network.restart(self.name)
        self.world.run(8)

    def cut_power(self):
        """The disk is slow, and the cut comes as soon as an operator is on a side that it wasn't on."""
        machine, join = self.machine, self.sightings._join

        def cut_if_new(operator, side, *rest):
            if operator not in side:
                self.world.at(self.world.time, machine.crash, machine)
            join(operator, side, *rest)

        machine.store.sync_seconds = self.lot.choice([0.002, 0.3, 3])
        with patch.object(self.sightings, "_join", cut_if_new):
            self.lot.choice([self.name_entries, self.churn, self.let_time_pass, self.start_afresh])()
            if machine.pipes:
                self.send()
                self.world.run(1)
        machine.crash()
        machine.store.sync_seconds = 0.002
        self.lot.choice([self.draw_entries, self.named.clear])()
        self.start()

    def lose_state(self):
        """The folder `state` is deleted, so its roster is the one that it joined with."""
        self.world.run(1)
        self.machine.crash()
        disk = self.machine.store
        disk.replace({key: row for key, row in disk.synced.items() if key == InStore.KEY})
        self.start()

    def name_entries(self):
        self.lot.choice([self.draw_entries, self.draw_entries, self.named.clear])()
        self.restart()

    def draw_entries(self):
        """Readers' relays, or any, with or without one that has seen the address."""
        lot, relays, seen = self.lot, list(self.relays()), self.relays_of(self.sightings.saw)
        pool = lot.choice([relays, self.relays_of(self.sightings.read) or relays])
        chosen = lot.sample(pool, min(len(pool), lot.randint(2, 4))) + seen[: lot.randrange(2)]
        self.named[:] = [relay.hex() for relay in chosen]

    def relays_of(self, operators):
        return [relay for relay, operator in self.relays().items() if operator in operators]

    def lose_entries(self):
        """One of the relays that have seen the address goes down, or all do."""
        seen = self.relays_of(self.sightings.saw)
        self.stop(self.lot.sample(seen, self.lot.choice([min(1, len(seen)), len(seen)])))
        self.world.run(self.lot.choice([5, 45]))

    def set_clock(self):
        self.machine.skew = self.lot.choice([-8, 0, 0, 8, 400]) * DAY
        self.lot.choice([self.restart, self.use])()

    def start_afresh(self):
        start_afresh(self.network, self.sightings)

    def let_time_pass(self):
        """Every machine sleeps, with its links open. The gateway's may be off instead."""
        if off := self.lot.random() < 0.3:
            self.machine.crash()
        sleep(self.world, self.lot.choice(PAUSES))
        if off:
            self.start()
        self.world.run(15)
