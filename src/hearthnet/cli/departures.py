"""What `leave` and `expel` check first: whether the network can do without some nodes."""

import asyncio
from collections.abc import Set

import msgspec

from hearthnet.cli.terminal import note
from hearthnet.ledger import seating
from hearthnet.ledger.roster import Roster
from hearthnet.node.condition import Cause, Problem
from hearthnet.node.folder import Folder
from hearthnet.node.losses import held_refused, loss_of_calls
from hearthnet.node.needs import census, worsening
from hearthnet.node.visit import Visit
from hearthnet.relay.checkup import ask_relays
from hearthnet.relay.reach import Report, WantReport


class _Status(msgspec.Struct):
    leased: bool
    problems: list[Problem]


async def relays_down(visitor: Visit) -> set[bytes]:
    """The ledger tells only how many seats are down, so each relay is asked."""
    folder, addresses = visitor.folder, visitor.ledger.addresses()
    replies = await ask_relays(visitor.runtime, visitor.permitted(addresses), WantReport())
    down = {relay for relay, reply in replies.items() if not isinstance(reply, Report) or reply.obstacle}
    # A router may not let its own machine dial it.
    if isinstance(replies.get(folder.key.id), str) and await asyncio.to_thread(_says_it_votes, folder):
        down.remove(folder.key.id)
    holders = seating.seat_holders(visitor.ledger.roster)
    if seating.margin(holders, down).seats >= 0:
        return down
    # The ledger runs, so some of those vote. Unless all do, there is no telling which.
    return set() if await visitor.spare_seats() == seating.margin(holders, set()).seats else down


async def unseen_halt(visitor: Visit, nodes: Set[bytes], down: Set[bytes], expelled: bool) -> str | None:
    """As `halt_without`, if the ledger misses further seats. Any relay that was not asked may hold those."""
    roster, addresses, folder = visitor.ledger.roster, visitor.ledger.addresses(), visitor.folder
    if not any(map(roster.is_relay, nodes)):
        return None
    if not (unasked := addresses.keys() - visitor.permitted(addresses).keys()):
        return None
    note("Only your gateway's `entries` are asked. For other relays, the ledger's count of seats is used.")
    if roster.is_relay(folder.key.id) and not folder.lock.holder():
        down = down | {folder.key.id}
    votes, spare = roster.epoch.votes(), await visitor.spare_seats() or 0
    missing = left = seating.margin(seating.seat_holders(roster), down).seats - spare
    # The worst case has as many relays down as can be, and none of those that go.
    feared = set(down)
    for relay in sorted(unasked - down - nodes, key=lambda relay: (votes[relay], relay)):
        if left > 0 and 0 < votes[relay] <= missing:
            feared.add(relay)
            left -= votes[relay]
    if halt_without(roster, nodes, feared, expelled):
        return "the ledger could halt, since it may need relays that are down, outside your `entries`"
    return None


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
