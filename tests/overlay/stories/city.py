"""Stories among up to 3,000 hosts.

The gateway is whole, but its ledger is scripted, and relays only note which host each message was for.
"""

from unittest.mock import patch

from msgspec.structs import replace

from hearthnet.crypto.sealing import SealingKeys
from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.privacy.sides import Sightings
from hearthnet.lab.scripted import host_record
from hearthnet.lab.world import START_OF_TIME
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.records import Node, Role
from hearthnet.ledger.roster import Departed, EpochSet, Listed, Rehoused, Roster
from hearthnet.ledger.state.book import genesis_image
from hearthnet.models.standin import STANDIN
from hearthnet.overlay.client.choice import entry_secret, rank
from hearthnet.overlay.wire import cells, onion, shares
from tests.overlay.clubs import sleep
from tests.overlay.stories.story import Story

# How many hosts there are, and how many relays.
SIZES = (20, 10), (50, 20), (300, 60), (3000, 300)
TEXT = b"quillwort " * 8


def city_story(seed):
    return City(seed, *SIZES[seed % len(SIZES)]).tell(steps=40)


class City(Story):
    """Half of the relays' operators run a host too. Every node has the same sealing key."""

    def __init__(self, seed, hosts, relays):
        super().__init__(seed, 4, 0)
        self.keys, self.halted = SealingKeys(self.lot.randbytes), False
        self.roster = Roster(self.network.genesis, genesis_image(self.network.genesis))
        self.blocks, self.serial, self.relay_keys, self.operators, self.lone = [], 10, {}, {}, {}
        self.sightings = Sightings(self.machine, self.operators)
        self.change([Departed(relay.number) for relay in self.roster.relays()])
        self.change([self.new_relay(self.lot.randbytes(32)) for _ in range(relays)])
        owners = [relay.operator for relay in self.roster.relays()[::2]]
        owners += [self.lot.randbytes(32) for _ in range(hosts - len(owners))]
        self.change([self.new_host(owner) for owner in owners])
        self.joined = self.saved = self.roster.image(), len(self.blocks), self.world.time
        self.start()

    def build_gateway(self, *given):
        with patch("hearthnet.gateway.core.Follower", lambda *parts, rests: Listener(self, *parts)):
            return super().build_gateway(*given)

    def relays(self):
        return {relay.id: relay.operator for relay in self.roster.relays()}

    def new_relay(self, operator):
        self.serial += 1
        key, ip = SigningKey(self.lot.randbytes(32)), f"10.7.{self.serial // 250}.{self.serial % 250}"
        self.relay_keys[key.id], self.operators[ip] = (key, self.world.machine(ip)), operator
        self.listen(key.id)
        return Listed(Node(key.id, self.serial, Role.RELAY, operator, True, self.keys.public, f"{ip}:7000"))

    def listen(self, relay):
        key, machine = self.relay_keys[relay]
        machine.listen(f"{machine.ip}:7000", key, self)

    def new_host(self, operator):
        self.serial += 1
        host = host_record(self.serial, STANDIN.name, 2500)
        return Listed(replace(host, operator=operator, sealing_key=self.keys.public, doors=self.draw_doors()))

    def draw_doors(self):
        return tuple(self.lot.sample(self.roster.relay_numbers, 5))

    def change(self, changes):
        """A block, and another with a new epoch."""
        self.roster.apply(changes)
        hosts, old = self.roster.hosts(), self.roster.epoch
        doorless = (host for host in hosts if len(self.roster.doors(host)) < 4)
        epoch = replace(old, number=old.number + 1, jurors={STANDIN.name: tuple(h.number for h in hosts)})
        more = [*(Rehoused(host.number, self.draw_doors()) for host in doorless), EpochSet(epoch, old.number)]
        self.roster.apply(more)
        self.blocks += [changes, more]

    def foremost(self, count):
        """The relays that are likeliest to become entries. This only aims the story."""
        secret = entry_secret(self.network.keys[self.name])
        return sorted(self.roster.relays(), key=lambda relay: rank(secret, relay.id))[:count]

    def send(self):
        """To all whom it would matter to: the client must turn down those that may not read."""
        client, hosts = self.network.gateway.client, self.network.gateway.ledger.roster.hosts()
        owners = {relay.operator for relay in self.foremost(40)} | self.sightings.saw.keys()
        chosen = [host for host in hosts if host.operator in owners] + self.lot.sample(hosts, 5)
        return [client.ask(host, TEXT, 1, lambda _: None, client.exposure()) for host in chosen]

    def use(self):
        questions = self.send()
        self.world.run(0.3)
        for question in questions:
            question.cancel()
        self.world.run(3)

    def on_open(self, link):
        pass

    on_close = on_open

    def on_message(self, link, message):
        """As each relay, and as all the nodes behind it."""
        if message[:2] == cells.ECHO:
            link.send(cells.ECHOED + cells.split(message)[1])
        if message[:2] != cells.OPEN:
            return
        passage = onion.open_at_middle(self.keys, cells.split(message)[2][cells.ONION_AT :])
        if passage.onion:
            layer = onion.open_at_door(self.keys, passage.onion)
            share = onion.open_at_host(self.keys, layer.sealed)
            first = self.lone.setdefault(share.tag, share)
            if first.index != share.index and first.data and share.data:
                self.deliver(layer.host, shares.rebuild({first.index: first.data, share.index: share.data}))

    def deliver(self, host, payload):
        if TEXT in payload and host in self.roster.nodes:
            self.served += 1
            self.sightings.reads(self.roster.nodes[host].operator)

    def lose_state(self):
        self.saved = self.joined
        super().lose_state()

    def stop(self, relays):
        for relay in relays:
            self.relay_keys[relay][1].crash()

    def mend(self):
        for relay in self.relays():
            self.listen(relay)
        self.halted = False
        self.world.run(15)

    def halt(self):
        """Scouts go further as the roster ages, and furthest while no entry answers."""
        self.halted = True
        self.lot.choice([self.lose_entries, self.restart])()
        sleep(self.world, self.lot.choice([0, 3600]))
        self.world.run(120)
        self.use()
        self.mend()

    def churn(self):
        """Some leave, entries above all. Readers start relays, carriers hosts, and strangers both."""
        lot, sightings, relays = self.lot, self.sightings, self.roster.relays()
        count = lot.choice([1, len(relays) // 5])
        gone = {*lot.sample(relays, count), *lot.sample(self.foremost(6), lot.choice([0, 1, min(count, 6)]))}
        gone = sorted(gone, key=lambda relay: relay.number)
        owners = [*sightings.read, *(lot.randbytes(32) for _ in gone)]
        hosting = [*lot.sample(list(sightings.saw), min(2, len(sightings.saw))), lot.randbytes(32)]
        self.change([self.new_relay(lot.choice(owners)) for _ in gone])
        self.stop(relay.id for relay in gone)
        self.change([Departed(node.number) for node in (*gone, *lot.sample(self.roster.hosts(), 3))])
        self.change([self.new_host(owner) for owner in hosting])
        self.world.run(10)


class Listener(Follower):
    """Takes a city's blocks through any link. A restart finds the roster of a few blocks ago."""

    def __init__(self, city, runtime, genesis, store):
        super().__init__(runtime, genesis, store)
        self.city, self.heard = city, None
        image, self.known, time = city.saved
        self.roster.restore(image)
        self.move_head(time)

    def move_head(self, time):
        self.head = replace(self.head, height=self.height + 1, time=round(1000 * (START_OF_TIME + time)))

    def heard_within(self, seconds):
        return self.heard is not None and self._runtime.now() - self.heard < seconds

    def leased(self):
        return self.heard_within(self.roster.parameters.lease_seconds)

    def hurry(self):
        pass

    def _poll(self):
        self._next_poll.set(2)
        if self.linked and not self.city.halted:
            self._runtime.call_later(0.05, self.take_blocks)

    def take_blocks(self):
        city = self.city
        changes = [change for block in city.blocks[self.known :] for change in block]
        self.roster.apply(changes)
        self.known, self.heard = len(city.blocks), self._runtime.now()
        self.move_head(city.world.time)
        if changes and city.lot.random() < 0.5:
            city.saved = self.roster.image(), self.known, city.world.time
        self._tell_watchers(None if len(changes) > 200 else tuple(changes))
