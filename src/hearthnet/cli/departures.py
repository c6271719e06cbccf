"""What `leave` and `expel` check first: whether the network can do without some nodes."""

import asyncio
from collections import Counter
from collections.abc import Mapping, Set
from itertools import islice
from typing import NamedTuple

import msgspec

from hearthnet.cli.terminal import note
from hearthnet.ledger import seating
from hearthnet.ledger.consensus.pulse import STUCK_SECONDS, beat_seconds
from hearthnet.ledger.roster import Roster
from hearthnet.node.condition import Cause, Problem
from hearthnet.node.folder import Folder
from hearthnet.node.losses import held_refused, loss_of_calls
from hearthnet.node.needs import census, worsening
from hearthnet.node.visit import Visit
from hearthnet.relay.canvass import canvassed
from hearthnet.relay.checkup import ask_relays
from hearthnet.relay.ledger_process import PING_SECONDS
from hearthnet.relay.reach import Report, Voters, WantReport, WantVoters


class _Status(msgspec.Struct):
    leased: bool
    problems: list[Problem]


class Harm(NamedTuple):
    """Each is a clause for the user, or None."""

    halt: str | None
    lack: str | None


async def harm_without(visitor: Visit, nodes: Set[bytes], expelled: bool) -> Harm:
    roster = visitor.ledger.roster
    down = await relays_down(visitor) if any(map(roster.is_relay, nodes)) else set()
    if not halt_without(roster, nodes, down, expelled) and _needs_all(roster, nodes, down, expelled):
        seconds = notice_seconds(roster)
        note(f"No relay would be spare, so this waits {seconds:.0f} s for them to test their disks.")
        await visitor.wait(lambda: False, seconds)
        down = await relays_down(visitor)
    return Harm(halt_without(roster, nodes, down, expelled), lack_without(roster, nodes, down))


def notice_seconds(roster: Roster) -> float:
    """How long a relay can take to say that its disk has hung: a write, a late heartbeat, and a ping."""
    tested = roster.parameters.block_seconds + 1.1 * beat_seconds(len(roster.relay_numbers))
    return tested + STUCK_SECONDS + PING_SECONDS


def _needs_all(roster: Roster, nodes: Set[bytes], down: Set[bytes], expelled: bool) -> bool:
    """Whether the loss of the relay with the most seats could halt the ledger too."""
    others = (relay for relay, _ in roster.epoch.votes().most_common() if relay not in nodes | down)
    return bool(halt_without(roster, nodes, {*down, *islice(others, 1)}, expelled))


async def relays_down(visitor: Visit) -> set[bytes]:
    """The ledger tells only how many seats are down, so each relay is asked."""
    folder, permitted = visitor.folder, visitor.permitted(visitor.ledger.addresses())
    replies = await ask_relays(visitor.runtime, permitted, WantReport())
    down = {relay for relay, reply in replies.items() if not isinstance(reply, Report) or reply.obstacle}
    # A router may not let its own machine dial it.
    if isinstance(replies.get(folder.key.id), str) and await asyncio.to_thread(_says_it_votes, folder):
        down.remove(folder.key.id)
    if unasked := set(canvassed(visitor.ledger.roster)) - replies.keys():
        entries = {relay: address for relay, address in permitted.items() if relay not in down}
        down |= unasked - await _vouched_for(visitor, entries)
    holders = seating.seat_holders(visitor.ledger.roster)
    if seating.margin(holders, down).seats >= 0:
        return down
    # The ledger runs, so some of those vote. Unless all do, there is no telling which.
    return set() if await visitor.spare_seats() == seating.margin(holders, set()).seats else down


async def _vouched_for(visitor: Visit, entries: Mapping[bytes, str]) -> set[bytes]:
    """The relays that most of these find able to vote now. Those outside `entries` may not be dialled."""
    replies = await ask_relays(visitor.runtime, entries, WantVoters())
    lists = [set(reply.relays) for reply in replies.values() if isinstance(reply, Voters)]
    counts = Counter(relay for each in lists for relay in each)
    return {relay for relay, count in counts.items() if 2 * count > len(lists)}


def _says_it_votes(folder: Folder) -> bool:
    try:
        status = folder.ask("/status", _Status)
    except (OSError, msgspec.DecodeError):
        return False
    return status.leased and all(each.cause is not Cause.CANNOT_VOTE for each in status.problems)


def halt_without(roster: Roster, nodes: Set[bytes], down: Set[bytes], expelled: bool) -> str | None:
    """An expelled relay is off the list at once. One that leaves may stay on it, and be drawn."""
    if not (down - nodes and any(map(roster.is_relay, nodes))):
        return None
    unlisted = [nodes] if expelled else [nodes, set()]
    if any(seating.halts_without(roster, gone, down | nodes) for gone in unlisted):
        names = ", ".join(sorted(relay.hex()[:8] for relay in down - nodes))
        return f"the ledger could halt, since it would need relays that are down ({names})"
    return None


def lack_without(roster: Roster, nodes: Set[bytes], down: Set[bytes]) -> str | None:
    def numbers(ids: Set[bytes]) -> frozenset[int]:
        return frozenset(roster.nodes[each].number for each in ids if each in roster.nodes)

    before, after = numbers(down), numbers(down | nodes)
    lack = worsening(census(roster, before).shortfall, census(roster, after))
    return lack or loss_of_calls(held_refused(roster, before), held_refused(roster, after))
