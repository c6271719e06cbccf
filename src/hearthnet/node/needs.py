"""What a network has, and what it still lacks before it can serve."""

import copy
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from hearthnet.ledger import seating
from hearthnet.ledger.jury import jurors_needed, jury, on_hand_among, stranger
from hearthnet.ledger.records import Node, Role, Standing
from hearthnet.ledger.refusals import hindrance, lack_of_readers, least_present, refusal, writers_lacking
from hearthnet.ledger.roster import Roster, judging, offering
from hearthnet.node.trees import tree_notices
from hearthnet.overlay.client.choice import PATH_OPERATORS, unreachable

# With relays of fewer operators, the ledger halts as soon as one is off.
STURDY_RELAYS = 4
# A running node does nothing else while it takes a census, and so many juries take it 0.4 s.
MAX_JURIES_DRAWN = 1000
_PRIVATE = "It is private: it serves only users whose link a member has shared since the last vote for that."


class Census(msgspec.Struct, frozen=True):
    relays: int
    hosts: dict[str, int]
    """For each model, its verified hosts."""
    lacks: list[str]
    """What stops queries."""
    advice: list[str]
    refused: list[str]
    """The models that no host may serve."""
    fragile: bool
    """Whether it has too few relays' operators to spare one."""

    @property
    def shortfall(self) -> tuple[int, int]:
        """Greater is worse. Lacks alone would not do, since one stands for all when no model is served."""
        return len(self.refused), len(self.lacks) + self.fragile

    def lines(self) -> list[str]:
        hosts = ", ".join(f"{count} of {name}" for name, count in self.hosts.items())
        lines = [f"Relays: {self.relays}. Verified hosts: {hosts or 'none'}."]
        return lines + [f"To serve, it lacks {lack}." for lack in self.lacks] + self.advice


def margin(spare_seats: int | None) -> str:
    if spare_seats is None:
        return "How many it can lose is unknown."
    seats = "seat" if spare_seats == 1 else "seats"
    return f"It can lose {spare_seats} more {seats}." if spare_seats > 0 else "It can lose none."


def lack_of_relays(relays: Iterable[Node]) -> str | None:
    operators: set[bytes] = set()
    for relay in relays:
        operators.add(relay.operator)
        if len(operators) >= PATH_OPERATORS:
            return None
    return f"relays: it has {len(operators)} of {PATH_OPERATORS} different operators"


def is_needed(roster: Roster, spare_seats: int | None, relay: bytes) -> bool:
    """Whether a ledger that runs would halt without this relay's seats."""
    return spare_seats is not None and 0 <= spare_seats < roster.epoch.votes()[relay]


def harm_of_leaving(roster: Roster, spare_seats: int | None, node: Node) -> str | None:
    """Why the network, or a model, would stop serving without `node`."""
    if is_needed(roster, spare_seats, node.id):
        return "the ledger would halt, since its committee has too few seats to spare"
    if harm := absent_seats(roster, node.id):
        return harm
    if roster.present == roster.needed and judging(node) and node.number in roster.pooled:
        return "the network would close, since too many members are missing already"
    return worsening(census(roster).shortfall, census(roster, leaving=frozenset({node.number})))


def absent_seats(roster: Roster, leaver: bytes) -> str | None:
    """Why the next committee would have no quorum without this relay, whether or not it has left yet.

    The list of relays has a least length. Those that leave beyond that stay on it, and are drawn.
    """
    relays = {relay.id: relay for relay in roster.relays()}
    left = {relay.id for relay in relays.values() if not relay.sealing_key} - {leaver}
    if not (roster.begun and leaver in relays and left):
        return None
    # Any of the listed may be drawn.
    if seating.margin(list(relays.values()), left | {leaver}).seats < 0:
        return "the ledger would halt at the next epoch, since too many relays have left already"
    return None


def worsening(before: tuple[int, int], after: Census) -> str | None:
    lacks = " and ".join(after.lacks) or "a relay to spare"
    return f"the network would lack {lacks}" if after.shortfall > before else None


def census(roster: Roster, leaving: frozenset[int] = frozenset()) -> Census:
    """Nodes count by operator, because none may hold two places in a query."""
    notices, roster = tree_notices(roster), as_started(roster)
    present = [
        node
        for node in roster.nodes.values()
        if node.standing is Standing.VERIFIED and node.sealing_key and node.number not in leaving
    ]
    relays = [node for node in present if node.role is Role.RELAY]
    serving = {name: sum(offering(node) and node.model == name for node in present) for name in roster.models}
    relaying = {relay.operator for relay in relays}
    members = {node.operator for node in present if judging(node) and node.number in roster.pooled}
    lacks, advice = [], [_PRIVATE] if roster.gate.since else []
    if judges := sum(node.only_judges for node in present):
        advice.append(f"Verified hosts that only judge for now: {judges}.")
    if lack := lack_of_relays(relays):
        lacks.append(lack)
    elif len(relaying) < STURDY_RELAYS:
        advice.append(
            f"The ledger needs every relay. With those of {STURDY_RELAYS} operators, it could spare one."
        )
    if roster.begun and len(roster.relay_numbers) > seating.Rule.of(roster).size:
        advice.append(
            f"At least {seating.least_up(roster)} relays must stay up at night, or the ledger may halt."
        )
    if stranded := sum(offering(node) and node.operator in unreachable(relaying) for node in present):
        advice.append(
            f"No path reaches the {stranded} hosts of the relays' operators, until a third runs a relay."
        )
    needed = jurors_needed(roster)
    refused = {name: cause for name in roster.models if (cause := refusal(roster, name, leaving=leaving))}
    if len(members) < needed and len(refused) == len(roster.models):
        lacks.append(f"member hosts as jurors: it has {len(members)} of {needed} different operators")
    elif refused and not roster.closed:
        if lacking := writers_lacking(roster, leaving):
            lacks.append(f"member hosts that take queries: it needs {lacking} more")
        else:
            lacks += [_lack_of_jurors(roster, name, leaving) for name in refused]
        advice += dict.fromkeys(refused.values())
    offered = [node for node in present if offering(node) and node.model not in refused]
    if unused := sum(_is_unused(roster, node) for node in offered[:MAX_JURIES_DRAWN]):
        count = f"At least {unused}" if len(offered) > MAX_JURIES_DRAWN else unused
        advice.append(f"{count} verified hosts get no queries, since too few of their own jurors can vote.")
    if roster.highest > roster.peak:
        served = (stranger(name) for name in roster.models if name not in refused)
        advice += filter(None, (lack_of_readers(roster, each, lambda _: True) for each in served))
    if not serving:
        lacks.append("a model")
    lacks += [f"a host of {name}" for name, count in serving.items() if not count]
    if roster.closed:
        lacks.append(f"{least_present(roster) - roster.present} of its missing jurors")
    if roster.usual:
        advice += [
            f"Present jurors of {name}: {roster.on_hand(name)}, of {least_present(roster)} needed."
            + (f" Another {unfit} can't load it yet." if (unfit := roster.abstaining[name]) else "")
            for name in roster.models
        ]
        advice.append(
            f"Member hosts present: {roster.present} of the usual {roster.usual}. "
            f"Under {least_present(roster)}, all queries are refused."
        )
    return Census(len(relays), serving, lacks, advice + notices, list(refused), len(relaying) < STURDY_RELAYS)


def _lack_of_jurors(roster: Roster, model: str, leaving: frozenset[int]) -> str:
    """How many more must be here with its weights for the best placed of its hosts, or a first, to serve."""
    hosts = [n for n in roster.hosts() if n.model == model and offering(n) and n.number not in leaving]
    hosts = hosts or [stranger(model)]
    juries = (jury(roster, roster.epoch.number, host, leaving) for host in hosts)
    votes = min(drawn.suspending - len(drawn.voters()) for drawn in juries)
    count = max(1, votes, least_present(roster) - on_hand_among(roster, model, roster.pooled - leaving))
    return f"{count} more {'juror' if count == 1 else 'jurors'} who can judge {model}"


def _is_unused(roster: Roster, host: Node) -> bool:
    return host.model in roster.models and hindrance(roster, host) is not None


def as_started(roster: Roster) -> Roster:
    """In a genesis no node has a sealing key yet, and all count."""
    if roster.begun:
        return roster
    started, image = copy.copy(roster), roster.image()
    started.restore(replace(image, nodes=tuple(replace(node, sealing_key=b"any") for node in image.nodes)))
    return started
