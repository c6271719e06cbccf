"""Promise 2 as an onlooker sees it: within a week, no operator both sees a gateway's address and reads.

The onlooker asks a gateway nothing. An operator sees the address when the gateway's machine dials its relay,
answered or not, and for as long as the connection lasts. It reads when its host has rebuilt a message with
one of that gateway's requests in it, whatever the host then does.
"""

from collections.abc import Iterator
from contextlib import suppress
from math import inf
from typing import Any

from msgspec import Struct
from msgspec.structs import astuple

from hearthnet.audit.messages import PETITIONS
from hearthnet.gateway.core import Gateway
from hearthnet.host.core import Host
from hearthnet.lab.events import ID_DIGITS, Searched
from hearthnet.lab.network import Network
from hearthnet.lab.world import Machine
from hearthnet.ledger.records import Role
from hearthnet.models.request import Request
from hearthnet.net.runtime import Link, PeerError
from hearthnet.overlay.server.inbox import Call, Responder
from hearthnet.overlay.wire.messages import REQUESTS, Ask

# It is the promise's own figure, so that a change to the gateway's can't move it.
WEEK = 7 * 86_400


class Sightings:
    """When each operator last saw one gateway's address, and when it last read."""

    def __init__(self, machine: Machine, relays: dict[str, bytes]) -> None:
        """`relays` has the operator at each IP address, and may grow."""
        self.saw: dict[bytes, float] = {}
        self.read: dict[bytes, float] = {}
        self.crossings: list[str] = []
        self.moves = 0
        """How often an operator has changed sides after its week."""
        self._machine, self._relays = machine, relays
        dial = machine.dial

        def watched_dial(address: str, *rest: Any) -> Link:
            self._sees(address.rpartition(":")[0])
            return dial(address, *rest)

        vars(machine)["dial"] = watched_dial

    def look(self) -> None:
        """Note the connections that are open now."""
        for pipe in self._machine.pipes:
            self._sees(pipe.other.machine.ip)

    def reads(self, operator: bytes) -> None:
        self.look()
        self._join(operator, self.read, self.saw, "read a prompt {} s after it saw the address")

    def _sees(self, ip: str) -> None:
        if operator := self._relays.get(ip):
            self._join(operator, self.saw, self.read, "saw the address {} s after it read a prompt")

    def _join(self, operator: bytes, side: dict[bytes, float], other: dict[bytes, float], fault: str) -> None:
        now = self._machine.world.time
        if (rest := now - other.pop(operator, -inf)) < WEEK:
            self.crossings.append(f"operator {operator.hex()[:ID_DIGITS]} {fault.format(round(rest))}")
        self.moves += WEEK <= rest < inf
        side[operator] = now


class Onlooker:
    """Watches all of a network's gateways. Make it before the network starts."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._relays: dict[str, bytes] = {}
        self._askers: dict[int, Sightings] = {}
        """By the request's seed."""
        self._cases = 0
        self._find_relays()
        gateways = (node for node in network.machines if node not in network.applications)
        self.gateways = {node: Sightings(network.machines[node], self._relays) for node in gateways}
        network.on_start.append(self._watch)

    def findings(self) -> Searched:
        """A reading counts as a case only if its operator runs a relay too."""
        for each in self.gateways.values():
            each.look()
        crossings = (crossing for each in self.gateways.values() for crossing in each.crossings)
        return Searched("sides", self._cases, tuple(crossings))

    def _find_relays(self) -> None:
        for node, stated in self._network.applications.items():
            if stated.role is Role.RELAY:
                self._relays[self._network.machines[node].ip] = stated.operator

    def _watch(self, node: bytes) -> None:
        if node in self.gateways:
            self._watch_gateway(self._network.gateways[node], self.gateways[node])
        elif node in self._network.hosts:
            self._watch_host(self._network.hosts[node], self._network.applications[node].operator)
        else:
            self._find_relays()  # It may have moved.

    def _watch_gateway(self, gateway: Gateway, sightings: Sightings) -> None:
        ask = gateway.ask

        def watched_ask(request: Request, *rest: Any) -> object:
            self._askers[request.seed] = sightings
            return ask(request, *rest)

        vars(gateway)["ask"] = watched_ask

    def _watch_host(self, host: Host, operator: bytes) -> None:
        inbox = host.doors._inbox
        accept = inbox._accept

        def watched_accept(call: Call, payload: bytes) -> Responder:
            if operator in self._relays.values():
                for request in requests_in(payload):
                    if sightings := self._askers.get(request.seed):
                        self._cases += 1
                        sightings.reads(operator)
            return accept(call, payload)

        inbox._accept = watched_accept


def requests_in(payload: bytes) -> list[Request]:
    """Those in a message to a host or to its juror."""
    with suppress(PeerError):
        message = REQUESTS.decode(payload)
        return list(_requests(PETITIONS.decode(message.body) if isinstance(message, Ask) else message))
    return []


def _requests(value: object) -> Iterator[Request]:
    if isinstance(value, Request):
        yield value
    elif isinstance(value, Struct):
        for field in astuple(value):
            yield from _requests(field)
