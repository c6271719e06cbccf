"""How often colluders tie a user's address to a prompt.

Colluders who only watch don't change the run, so one recording is scored for many draws of who they are.

By content, they follow a share's bytes through every layer, which takes the whole path. By timing, the host's
record of a path is matched against all that the colluding entries carried. That matcher uses only what those
nodes saw, and is scored against the truth afterwards.
"""

from bisect import bisect_left
from dataclasses import dataclass
from math import inf
from random import Random
from statistics import fmean
from typing import Annotated

from msgspec import Meta

from hearthnet.gateway.outcome import Options
from hearthnet.lab.events import Event, Refereed
from hearthnet.lab.network import Network
from hearthnet.lab.peak import COLLUDING, QUERIES_PER_HOST
from hearthnet.lab.privacy.recording import Delivery, Hop, Path, Recording
from hearthnet.lab.privacy.traffic import marked_request
from hearthnet.lab.scenario import Count, mark_in
from hearthnet.lab.world import Machine
from hearthnet.ledger.records import Parameters
from hearthnet.overlay.wire import cells

# The longest that a share takes from entry to host, and how far two frame gaps may differ and still match.
WINDOW_SECONDS = 0.3
TOLERANCE_SECONDS = 0.01
JITTER_SECONDS = 0.01

_Nodes = Annotated[int, Meta(ge=6)]
_OUTCOMES = (
    "read",
    "entry_and_reader_collude",
    "linked_by_content",
    "linked_by_timing",
    "linked_by_fluke",
    "wrongly_linked",
)


@dataclass(frozen=True)
class _Sighting:
    """One circuit at one node."""

    entry: str
    user: str
    opened: float
    size: int
    frames: tuple[float, ...]


def at_the_peak(
    seed: int, relays: _Nodes = 40, hosts: _Nodes = 200, gateways: Count = 200, seconds: Count = 30
) -> list[Event]:
    return [Refereed(figures=measure(busy_network(seed, relays, hosts, gateways, seconds), 1000, seed))]


def busy_network(seed: int, relays: int, hosts: int, gateways: int, seconds: float) -> Recording:
    """The peak's load for each host, and its link delays, with jitter on every message."""
    parameters = Parameters(committee_seats=4, audit_rate=0.02)
    network, lot = Network(seed, relays, hosts, gateways, parameters=parameters), Random(seed)
    reach = {ip: min(0.05, 0.0025 + lot.expovariate(100)) for ip in network.world.machines}

    def delay(sender: Machine, receiver: Machine) -> float:
        return reach[sender.ip] + reach[receiver.ip] + lot.uniform(0, JITTER_SECONDS)

    network.world.delay = delay
    recording, users = Recording(network), list(network.gateways.values())
    for _ in range(round(seconds * hosts * QUERIES_PER_HOST)):
        request = marked_request(lot, lot.randint(400, 6000), lot.randint(100, 500))
        network.ask(request, Options(), lot.choice(users))
        network.world.run(lot.expovariate(hosts * QUERIES_PER_HOST))
    network.world.run(30)
    return recording


def measure(recording: Recording, draws: int, seed: int) -> dict[str, float]:
    """Shares of all queries, and one of users, averaged over `draws` sets of colluders."""
    lot, sightings = Random(seed), _entry_sightings(recording)
    readings = [
        (mark, delivery, [match for path in delivery.paths for match in _matches(path, sightings)])
        for delivery in recording.deliveries
        if (mark := mark_in(delivery.payload))
    ]
    queries = len({mark for mark, _, _ in readings})
    totals = dict.fromkeys((*_OUTCOMES, "users_with_a_colluding_entry"), 0.0)
    for _ in range(draws):
        colluders = {
            ip
            for ips in (recording.relays, recording.hosts)
            for ip in lot.sample(ips, round(COLLUDING * len(ips)))
        }
        found = {
            (outcome, mark)
            for mark, delivery, matches in readings
            if delivery.host in colluders
            for outcome in _outcomes(delivery, matches, colluders)
        }
        for outcome, _mark in found:
            totals[outcome] += 1 / queries
        exposed = (not colluders.isdisjoint(recording.dialled[ip]) for ip in recording.gateways)
        totals["users_with_a_colluding_entry"] += fmean(exposed)
    return {"queries": queries} | {name: round(total / draws, 4) for name, total in totals.items()}


def _outcomes(delivery: Delivery, matches: list[tuple[float, _Sighting]], colluders: set[str]) -> list[str]:
    """What comes of a prompt that a colluding host or juror has read."""
    watched = [path for path in delivery.paths if path.entry in colluders]
    guesses = [(gap, seen.user) for gap, seen in matches if seen.entry in colluders]
    right = bool(guesses) and min(guesses)[1] == delivery.gateway
    by_content = any({path.middle, path.door} <= colluders for path in watched)
    # Without an entry of this query, the right user is a fluke: it matched another of that user's circuits.
    facts = (True, watched, by_content, right and watched, right and not watched, guesses and not right)
    return [outcome for outcome, holds in zip(_OUTCOMES, facts, strict=True) if holds]


def _frame_times(hop: Hop) -> tuple[float, ...]:
    return tuple(message.time for message in hop if message.data[:2] in (cells.FRAME, cells.LAST))


def _entry_sightings(recording: Recording) -> list[_Sighting]:
    sightings, users = [], set(recording.gateways)
    for hop in recording.hops:
        kind, _, body = cells.split(hop[0].data)
        if kind == cells.OPEN and hop[0].sender in users:
            seen = _Sighting(hop[0].receiver, hop[0].sender, hop[0].time, len(body), _frame_times(hop))
            sightings.append(seen)
    return sightings


def _matches(path: Path, sightings: list[_Sighting]) -> list[tuple[float, _Sighting]]:
    """The entries' circuits that fit the host's record of `path`, and how closely."""
    arrived, size, frames = path.to_host[0].time, len(path.to_host[0].data), _frame_times(path.to_host)
    first, last = (
        bisect_left(sightings, time, key=lambda seen: seen.opened)
        for time in (arrived - WINDOW_SECONDS, arrived)
    )
    fits = [
        (_mismatch(frames, seen.frames), seen) for seen in sightings[first:last] if 0 < seen.size - size < 640
    ]
    return [(gap, seen) for gap, seen in fits if gap < TOLERANCE_SECONDS]


def _mismatch(sent: tuple[float, ...], seen: tuple[float, ...]) -> float:
    """How far two trains of frames are from being one train, delayed."""
    if not sent or len(sent) != len(seen):
        return inf
    delays = [after - before for before, after in zip(sent, seen, strict=True)]
    usual = fmean(delays)
    return fmean(abs(delay - usual) for delay in delays) if 0 < usual < WINDOW_SECONDS else inf
