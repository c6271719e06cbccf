"""Attempts at chosen hosts of a simulated network, with no router or query above them."""

from copy import copy
from dataclasses import replace
from itertools import pairwise

from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, reference
from hearthnet.overlay.client.attempt import Attempt, End
from hearthnet.overlay.wire import cells, onion


def town(seed=7, relays=32, hosts=8, gateways=1, profile="mid", **options):
    """A gateway has six entries, of which three are linked."""
    parameters = Parameters(audit_rate=0.0, committee_seats=4)
    network = Network(
        seed, relays, hosts, gateways, profile=profile, parameters=parameters, **options
    ).start()
    network.world.run(5)  # Until the relays have dialled each other.
    return network


def request(text="Name a river.", seed=1, **fields):
    return Request(STANDIN.name, (Message("user", text),), seed, **fields)


def host_of(network, index=0):
    return network.gateway.ledger.roster.hosts()[index]


def entries(network):
    return [network.relays[entry.id] for entry, _ in network.gateway.client.entries.usable()]


def carriers(network):
    return [relay for relay in network.relays.values() if len(relay.forwarder)]


def peek(network, opening):
    """What the middle will find in this OPEN cell."""
    body = cells.split(opening)[2]
    keys = copy(network.relays[body[1 : cells.ONION_AT]].keys)
    keys._keys = [replace(key, opened=set()) for key in keys._keys]
    return onion.open_at_middle(keys, body[cells.ONION_AT :])


def watch_shares(network):
    """The entry, door and size of each share that a gateway sends from now on."""
    shares = []

    def tap(machine, link, message):
        if message[:2] == cells.OPEN and (passage := peek(network, message)) and passage.onion:  # Not a ping.
            shares.append((machine.ip, passage.door, len(message)))

    network.world.tap = tap
    return shares


class Trial:
    def __init__(self, network, asked=None, host=None, exposure=None, patience=30, client=None, **options):
        self.world, client = network.world, client or network.gateway.client
        self.request, self.host = asked or request(max_tokens=1), host or host_of(network)
        self.began, self.times, self.end, self.seconds = self.world.time, [], None, None
        exposure = exposure or client.exposure()
        self.attempt = Attempt(client, self.host, self.request, (), patience, 600, self, exposure, **options)

    def on_tokens(self, attempt, tokens):
        self.times.append(self.world.time)

    def on_end(self, attempt, end):
        assert self.end is None
        self.end, self.seconds = end, self.world.time - self.began

    def finish(self):
        assert self.world.run_until(lambda: self.end, 600)
        return self.end

    def completes(self):
        assert self.finish() is End.COMPLETE
        assert tuple(self.attempt.tokens) == reference(STANDIN, self.request).tokens
        return self

    @property
    def longest_pause(self):
        return max(later - earlier for earlier, later in pairwise(self.times))


def under_way(network, tokens=300):
    trial = Trial(network, request(max_tokens=tokens))
    network.world.run(1.5)
    assert trial.times and not trial.end
    return trial
