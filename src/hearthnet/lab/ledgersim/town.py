"""Days of hosts coming and going, played on the ledger's real state machine with no consensus under it.

Honest doors call the hosts that are down, and colluding doors only those that are up. No voter guards a call.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from random import Random
from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from hearthnet.crypto.hashing import digest, u64
from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.events import Event, Refereed
from hearthnet.lab.ledgersim.cluster import application_of, genesis_of, key_of
from hearthnet.lab.scenario import Count
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.refusals import refusal
from hearthnet.ledger.roster import Called, Judged
from hearthnet.ledger.state.book import Book
from hearthnet.ledger.state.transactions import (
    MAX_CALLED,
    Body,
    Call,
    Join,
    Leave,
    Renew,
    encode_transaction,
)
from hearthnet.models.standin import STANDIN

COLLUDING = 0.15
EPOCH_SECONDS = 600
DAY = 86_400 // EPOCH_SECONDS
# The volunteer guide's example of `hours` has nine.
SHIFT = 9 * DAY // 24

_Hosts = Annotated[int, Meta(ge=5)]
Signed = tuple[SigningKey, Body]


class Town:
    """Its hosts are founders and start up, but for the guests, which are uninvited and start down."""

    def __init__(
        self,
        lot: Random,
        relays: int,
        hosts: int,
        colluders: int,
        epoch_seconds: float = EPOCH_SECONDS,
        guests: int = 0,
    ) -> None:
        parameters = Parameters(epoch_seconds=epoch_seconds)
        self.lot = lot
        self.genesis = replace(genesis_of(relays, hosts, "absence", 0), parameters=parameters)
        self.book = Book(self.genesis)
        self.roster = self.book.roster
        self.relays = [key_of("relay", index) for index in range(relays)]
        self.liars = {key.id for key in self.relays[: int(COLLUDING * relays)]}
        self.hosts = [key_of("host", index) for index in range(hosts)]
        self.colluders, self.honest = self.hosts[:colluders], self.hosts[colluders:]
        self.up = {key.id for key in (*self.hosts, *self.relays)}
        self.guests = [key_of("host", hosts + index) for index in range(guests)]
        self.hosts += self.guests
        self.slander = False
        """Whether colluding doors call the hosts that are up."""
        self.counts: Counter[str] = Counter()
        self._time = 0
        self._renewed: dict[bytes, int] = {}
        self._called: set[int] = set()
        self._keys = {key.id: key for key in self.hosts}
        self._leaving: list[SigningKey] = []
        self.step(6)

    def stop(self, nodes: Iterable[SigningKey], orderly: float) -> None:
        """A share `orderly` of them tell the ledger."""
        stopping = [key for key in nodes if key.id in self.up]
        self.up -= {key.id for key in stopping}
        self._leaving += [key for key in stopping if self.lot.random() < orderly]

    def start(self, nodes: Iterable[SigningKey]) -> None:
        self.up |= {key.id for key in nodes}

    def awake(self, nodes: Iterable[SigningKey]) -> list[SigningKey]:
        return [key for key in nodes if key.id in self.up]

    def step(self, seconds: float) -> None:
        """Time passes. Then come the presences, the doors' calls, and blocks until no call is open."""
        self.block((), seconds - 4)
        leaves = [(key, Leave(self._time)) for key in self._leaving if key.id not in self.up]
        self._leaving = []
        self.block([*leaves, *self._presences()])
        self.block(self._calls())
        while self._called:
            answering = (self.roster.numbered[n] for n in sorted(self._called))
            self.block(
                (self._keys[h.id], Renew(self._time, h.sealing_key)) for h in answering if h.id in self.up
            )

    def block(self, bodies: Iterable[Signed], seconds: float = 2) -> None:
        signed = [encode_transaction(self.roster.network, key, body) for key, body in bodies]
        self._time += max(1, round(seconds * 1000))
        gone = [node for node in self.book.overdue(self._time) if node in self._keys or node not in self.up]
        plan = self.book.plan(signed, self._time, self.relays[0].id, self.lot.randbytes(8), gone)
        self.book.apply(plan)
        for change in plan.changes:
            if isinstance(change, Called):
                (self._called.add if change.called else self._called.discard)(change.number)
        self.counts.update(
            each.verdict.standing.name.lower() for each in plan.changes if isinstance(each, Judged)
        )

    def hidden(self) -> set[bytes]:
        """The listed hosts that have no honest door that is up."""
        watching = self.up - self.liars
        hosts = self.roster.hosts()
        return {host.id for host in hosts if all(door.id not in watching for door in self.roster.doors(host))}

    def _presences(self) -> Iterator[Signed]:
        epoch = self.roster.epoch.number
        sealing = digest(b"sealing", u64(epoch))
        for keys in (self.relays, self.hosts):
            for key in self.awake(keys):
                node = self.roster.nodes.get(key.id)
                if node is None or not node.sealing_key:
                    yield key, Join(self._time, sealing, application_of(key, keys is self.relays))
                elif self._renewed.get(key.id) != epoch:
                    yield key, Renew(self._time, node.sealing_key)
                self._renewed[key.id] = epoch

    def _calls(self) -> Iterator[Signed]:
        named: defaultdict[bytes, list[int]] = defaultdict(list)
        for host in self.roster.hosts():
            if host.sealing_key and (self.slander or host.id not in self.up):
                for door in self.roster.doors(host):
                    if (host.id in self.up) == (door.id in self.liars):
                        named[door.id].append(host.number)
        for door_key in self.awake(self.relays):
            hosts = named[door_key.id]
            for start in range(0, len(hosts), MAX_CALLED):
                yield door_key, Call(self._time, tuple(hosts[start : start + MAX_CALLED]))


@dataclass
class _Crowd:
    """Hosts of which a tenth leave each hour, and others come."""

    keys: list[SigningKey]
    willing: set[bytes]

    def drift(self, lot: Random, want: float) -> None:
        have = len(self.willing) / max(len(self.keys), 1)
        going = 1 / 60 + 0.2 * max(0, have - want) / max(have, 0.01)
        coming = (want / 60 + 0.2 * max(0, want - have)) / (1 - want)
        self.willing = {
            key.id
            for key in self.keys
            if (lot.random() >= going if key.id in self.willing else lot.random() < coming)
        }


def ordinary_days(
    seed: int,
    hosts: _Hosts = 30,
    swing: Count = 3,
    days: Count = 10,
    orderly: bool = False,
    hours: bool = False,
    judging: int = 0,
) -> list[Event]:
    """From noon, when so many `hosts` are up. With `hours`, half of them keep to 07:30 to 16:30.

    Of the other honest ones, `swing` times as many are up at noon as at midnight. If they are `orderly`,
    they tell the ledger that they go. Of those with hours, `judging` percent stay on as jurors.
    """
    lot, colluders = Random(seed), int(COLLUDING * hosts)
    town = Town(lot, max(6, hosts // 10), colluders + round((hosts - colluders) / 0.9), colluders)
    timed = round(hours * hosts / 2 / 0.9)
    workers, free = (
        _Crowd(keys, {key.id for key in keys}) for keys in (town.honest[:timed], town.honest[timed:])
    )
    steps, closed, short, worst, writing = round(days * DAY), 0, 0, 0.0, 0.0
    jurors = {key.id for key in town.honest[: timed * judging // 100]}
    for step in range(steps):
        day = (1 + math.cos(2 * math.pi * step / DAY)) / 2
        free.drift(lot, 0.9 * (1 / swing + (1 - 1 / swing) * day))
        workers.drift(lot, 0.9)
        writers = free.willing | (workers.willing if (step + SHIFT // 2) % DAY < SHIFT else set())
        willing = writers | (workers.willing & jurors)
        town.stop([key for key in town.honest if key.id not in willing], orderly)
        town.start(key for key in town.honest if key.id in willing)
        town.step(EPOCH_SECONDS)
        if (up := len(willing) + colluders) < town.roster.parameters.min_jurors:
            short += 1
        elif refusal(town.roster, STANDIN.name):
            closed += 1
        else:
            worst, writing = max(worst, colluders / up), max(writing, colluders / (len(writers) + colluders))
    figures = {
        "hours a day refused with five or more hosts up": round(24 * closed / steps, 2),
        "hours a day with fewer up": round(24 * short / steps, 2),
        "colluders' largest share while open": round(worst, 2),
        "and of those who serve": round(writing, 2),
    }
    return [Refereed(figures=figures)]
