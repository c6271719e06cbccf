"""What one hostile host, door or entry can make a gateway do. The door is as hostile when it is a middle."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import product
from random import Random
from typing import Annotated

from msgspec import Meta

from hearthnet.gateway.outcome import Options
from hearthnet.lab.events import Event, Searched
from hearthnet.lab.privacy.recording import Recording
from hearthnet.lab.privacy.traffic import marked_request, network_with_shared_operators
from hearthnet.lab.privacy.views import prompts_at_entry_operators
from hearthnet.lab.scenario import Count
from hearthnet.net.runtime import Link, LinkHandler
from hearthnet.net.wire import PATHS
from hearthnet.overlay.client.entries import KEPT
from hearthnet.overlay.wire import cells

Tactic = Callable[[Link, bytes, Random], bytes | None]
"""Given a message that the hostile node has received, returns what its honest core gets to see."""

_OPENING = (cells.OPEN, cells.PASS, cells.EXTEND, cells.DELIVER)


def _mute(link: Link, message: bytes, lot: Random) -> bytes | None:
    return None if message[0] == PATHS else message


def _refuse(link: Link, message: bytes, lot: Random, share: float = 1.0) -> bytes | None:
    if message[:2] not in _OPENING or lot.random() >= share:
        return message
    link.send(cells.failure(cells.split(message)[1], lot.choice(list(cells.Fault))))
    return None


def _forge(link: Link, message: bytes, lot: Random) -> bytes | None:
    if message[:2] in _OPENING and lot.random() < 0.5:
        link.send(cells.FRAME + cells.split(message)[1] + lot.randbytes(544))
    return message


def _hang_up(link: Link, message: bytes, lot: Random) -> bytes | None:
    if message[:2] not in _OPENING:
        return message
    link.close()
    return None


def _starve(link: Link, message: bytes, lot: Random) -> bytes | None:
    return message if link.peer or message[0] == PATHS else None


TACTICS: dict[str, Tactic] = {
    "drops every cell": _mute,
    "refuses every share": _refuse,
    "refuses a third of the shares": partial(_refuse, share=1 / 3),
    "forges frames": _forge,
    "closes links": _hang_up,
    "withholds the ledger": _starve,
}
PLACES = ("host", "door", "entry")


def under_attack(seed: int, queries: Count = 60, relays: Annotated[int, Meta(ge=12)] = 40) -> list[Event]:
    """Try every tactic from every place, each on a gateway of its own."""
    scenes = list(product(PLACES, TACTICS))
    network = network_with_shared_operators(seed, relays, hosts=12, gateways=len(scenes))
    recording, lot, faults = Recording(network), Random(seed), []
    for (place, tactic), (gateway_id, gateway) in zip(scenes, network.gateways.items(), strict=True):
        dialled = recording.dialled[recording.ip(gateway_id)]
        before = set(dialled)
        with _turned(_node_at(recording, place, before, lot), TACTICS[tactic], lot):
            for number in range(queries):
                network.ask(marked_request(lot, 200, 20), Options(audit_always=number % 3 == 0), gateway)
                network.world.run(0.25)
            network.world.run(5)
        # An entry that fails is replaced, but only by the next of those that the gateway's key chose.
        allowed = min(len(before) + 1, KEPT) if place == "entry" else len(before)
        if len(dialled) > allowed:
            faults.append(
                f"a {place} that {tactic} made a gateway contact {len(dialled - before)} more relays"
            )
        network.world.run(2)
    return [Searched("hostile", len(scenes), (*faults, *prompts_at_entry_operators(recording)))]


def _node_at(recording: Recording, place: str, entries: set[str], lot: Random) -> LinkHandler:
    network = recording.network
    if place == "host":
        return lot.choice(list(network.hosts.values())).doors
    roster = network.gateway.ledger.roster
    load = Counter(door.id for host in roster.hosts() for door in roster.doors(host))
    fitting = [relay for relay in network.relays if (recording.ip(relay) in entries) == (place == "entry")]
    return network.relays[max(fitting, key=load.__getitem__)]


@contextmanager
def _turned(node: LinkHandler, tactic: Tactic, lot: Random) -> Iterator[None]:
    honest = node.on_message

    def on_message(link: Link, message: bytes) -> None:
        if kept := tactic(link, message, lot):
            honest(link, kept)

    vars(node)["on_message"] = on_message
    try:
        yield
    finally:
        del vars(node)["on_message"]
