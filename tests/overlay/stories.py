"""Seeded stories of all that can befall one gateway, told to an onlooker. No step looks inside the gateway.

A `Club` has whole nodes. A `City` has a whole gateway too, but a scripted ledger, and relays that only note
which host each message was for.

    python -m tests.overlay.stories club|city FIRST_SEED LAST_SEED
"""

import sys
from abc import ABC, abstractmethod
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from hearthnet.crypto.sealing import SealingKeys
from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Completion, Options
from hearthnet.lab.network import Network
from hearthnet.lab.privacy.sides import Onlooker, Sightings
from hearthnet.lab.scripted import host_record
from hearthnet.lab.world import START_OF_TIME
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.records import Node, Parameters, Role
from hearthnet.ledger.roster import Departed, EpochSet, Listed, Rehoused, Roster
from hearthnet.ledger.state.book import genesis_image
from hearthnet.models.request import Message
from hearthnet.models.standin import STANDIN
from hearthnet.overlay.client.choice import entry_secret, rank
from hearthnet.overlay.client.sides import InStore
from hearthnet.overlay.wire import cells, onion, shares
from tests.gateway.rig import request, right_answer, tool_request
from tests.overlay.clubs import DAY, sleep, start_afresh

# Most stories add up to several weeks, and some pauses end just short of one.
PAUSES = (3600, DAY, 3 * DAY, 6.9 * DAY, 7.1 * DAY, 9 * DAY, 20 * DAY)
# How many people or hosts there are, and how many relays.
CLUBS = (5, 4), (6, 4), (5, 5), (7, 7), (12, 7), (6, 3)
CITIES = (20, 10), (50, 20), (300, 60), (3000, 300)
TEXT = b"quillwort " * 8


class Story(ABC):
    sightings: Sightings

    def __init__(self, seed, relays, hosts, **options):
        self.lot, self.named, self.told, self.served = Random(seed), [], [], 0
        self.network = Network(seed, relays, hosts, build_gateway=lambda _: self.build_gateway, **options)
        self.world = self.network.world
        *_, (self.name, self.machine) = self.network.machines.items()

    def build_gateway(self, *given):
        return Gateway(*given, self.named)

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

    def tell(self, steps):
        weights = {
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
        }
        self.use()
        for step in self.lot.choices(list(weights), list(weights.values()), k=steps):
            self.told.append(step.__name__)
            step()
            self.use()
            self.sightings.look()
            if self.sightings.crossings:
                break
        return self

    def restart(self):
        self.world.run(1)  # The disk has it all.
        self.start()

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
        start_afresh(self.network.gateway, self.sightings)
        self.world.run(8)

    def let_time_pass(self):
        """Every machine sleeps, with its links open. The gateway's may be off instead."""
        if off := self.lot.random() < 0.3:
            self.machine.crash()
        sleep(self.world, self.lot.choice(PAUSES))
        if off:
            self.start()
        self.world.run(15)


class Club(Story):
    """Everyone runs a host, and the first few a relay too."""

    def __init__(self, seed, people, relays):
        parameters = Parameters(audit_rate=0.2, epoch_seconds=40.0)
        super().__init__(seed, relays, people, profile="mid", shared_operators=True, parameters=parameters)
        self.sightings = Onlooker(self.network).gateways[self.name]
        self.down, self.chats = [], []
        self.network.start()

    def relays(self):
        return {relay: self.network.applications[relay].operator for relay in self.network.relays}

    def send(self):
        """A plain prompt, a checked one and a tool call."""
        plain, checked = (request(max_tokens=12) for _ in range(2))
        return [
            self.ask(plain, Options(deadline=20)),
            self.ask(checked, Options(deadline=20, audit_always=True)),
            self.ask(tool_request(), Options(deadline=20)),
        ]

    def ask(self, asked, options):
        asked = replace(asked, messages=self.draw_messages(), seed=self.lot.getrandbits(62))
        return self.network.ask(asked, options)

    def draw_messages(self):
        """A new chat, or an old one that is resent, continued, edited, quoted or moved to a system prompt."""
        lot, new = self.lot, Message("user", self.lot.randbytes(100).hex())
        if not self.chats or lot.random() < 0.3:
            return (new,)
        old, answer = lot.choice(self.chats)
        text = lot.choice([old[-1].content, answer])
        return lot.choice(
            [
                old,
                (*old[-4:], Message("assistant", answer), new),
                (*old[:-1], Message("user", f"{old[-1].content} Why?")),
                (Message("user", f"{new.content} {text[10:110]}"),),
                (Message("system", text), new),
            ]
        )

    def use(self):
        self.network.finish(*(readings := self.send()))
        for reading in readings:
            if isinstance(*reading.endings, Completion):
                assert reading.text == right_answer(reading.request)
                self.chats.append((reading.request.messages, reading.text))
                self.served += 1

    def stop(self, nodes):
        for node in nodes:
            self.network.machines[node].crash()
        self.down += nodes

    def mend(self):
        for node in dict.fromkeys(self.down):
            self.network.restart(node)
        self.down = []
        self.world.run(25)

    def halt(self):
        """Half of the relays stop, for long enough that the gateway looks for the ledger elsewhere."""
        relays = list(self.relays())
        self.stop(self.lot.sample(relays, (len(relays) + 1) // 2))
        self.world.run(70)
        self.use()
        self.mend()

    def churn(self):
        """A relay or a host is away until it is unlisted, or someone starts another host."""
        self.mend()
        if self.lot.random() < 0.2:
            self.network.join(operator_of=self.lot.choice(list(self.network.hosts)))
        else:
            seen = self.relays_of(self.sightings.saw)
            self.stop([self.lot.choice(self.lot.choice([seen, list(self.network.applications)]))])
        self.world.run(130)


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


def club_story(seed):
    return Club(seed, *CLUBS[seed % len(CLUBS)]).tell(steps=12)


def city_story(seed):
    return City(seed, *CITIES[seed % len(CITIES)]).tell(steps=40)


if __name__ == "__main__":
    for number in range(int(sys.argv[2]), int(sys.argv[3]) + 1):
        told = {"club": club_story, "city": city_story}[sys.argv[1]](number)
        faults = told.sightings.crossings
        summary = f"{told.world.time / DAY:.0f} days, {told.served} served, {told.sightings.moves} moves"
        print(f"seed {number}: {summary}", *(["CROSSED:", faults[0], "after", *told.told] if faults else []))
