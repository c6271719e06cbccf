"""`hearthnet status --network`: every relay as seen from here, who is missing, and what can still be lost."""

import textwrap
from collections.abc import Mapping

from msgspec.structs import replace

from hearthnet.cli.terminal import printable
from hearthnet.ledger import readiness
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import missing
from hearthnet.ledger.roster import Roster
from hearthnet.node.condition import LOOK_AROUND, assess_network, moment
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder, network_name
from hearthnet.node.losses import losses, night_lines
from hearthnet.node.needs import census, margin
from hearthnet.node.visit import Visit, visit
from hearthnet.relay.checkup import ask_relays
from hearthnet.relay.reach import Answer, Founding, Report, WantGenesis, WantReport


def show_network(folder: Folder) -> bool:
    """Whether it serves, and can lose a seat. This works on a halted ledger too."""
    return visit(folder, _show)


async def _show(visitor: Visit) -> bool:
    advancing, folder, ledger = await visitor.inspect(), visitor.folder, visitor.ledger
    if not ledger.height:
        await _check_genesis(visitor)
    asked = visitor.some_relays() if folder.hidden_by or folder.sides_in else ledger.addresses()
    replies = await ask_relays(visitor.runtime, asked, WantReport())
    roster, quorum = ledger.roster, ledger.committee.quorum
    seats = [seat.id for seat in roster.epoch.committee]
    voting = sum(isinstance(reply := replies.get(seat), Report) and not reply.obstacle for seat in seats)
    unasked = len(set(seats) & ledger.addresses().keys() - replies.keys())
    # A count from here is too low if it leaves seats out, or if blocks come that it says can't.
    counted = visitor.linked and not unasked and (voting >= quorum or not advancing)
    spare = voting - quorum if counted else await visitor.spare_seats()
    problems = assess_network(folder, ledger, visitor.contact(), spare)

    made = f", of {moment(ledger.time / 1000)}" if ledger.height else ""
    lines = [f"In {network_name(folder.genesis)}, at block {ledger.height}{made}."]
    for problem in problems:
        if problem.remedy.endswith(LOOK_AROUND):  # Which is this very command.
            problem = replace(problem, remedy=problem.remedy.removesuffix(LOOK_AROUND).strip(), command="")
        lines += problem.lines()
    lines += ["", *_relay_table(roster, ledger.addresses(), replies), ""]
    if advancing and (rows := _missing_hosts(roster)):
        lines += [f"  {'MISSING':8}  {'OPERATOR':8}  {'MODEL':28}  STATE", *rows, ""]
    if counted:
        lines.append(f"{voting} of {len(seats)} seats can vote, and a block takes {quorum}.")
    else:
        lines.append(
            f"{voting} of {len(seats)} seats say that they can vote, and the rest are unknown from here."
        )
    found = census(roster)
    if advancing:
        lines[-1] += f" {margin(spare)}"
        lines += [*found.lines(), *losses(roster, spare, visitor.plan()).lines(), *night_lines(roster)]
        lines += _upgrade_lines(roster) if roster.upgrade.voted else []
    print(printable("\n".join(lines)))
    return not (problems or found.lacks)


def _upgrade_lines(roster: Roster) -> list[str]:
    present = (node for node in roster.nodes.values() if node.member and node.sealing_key)
    operators = {node.operator.hex()[:8] for node in present if not readiness.is_ready(roster, node)}
    waiting = f"Operators who are not ready: {' '.join(sorted(operators)) or 'none'}"
    return [readiness.tally(roster), *textwrap.wrap(waiting, 100, subsequent_indent="  ")]


async def _check_genesis(visitor: Visit) -> None:
    """A bare genesis that was changed on its way is another network, with the same relays in it."""
    ours = visitor.folder.genesis
    replies = await ask_relays(visitor.runtime, visitor.some_relays(), WantGenesis())
    theirs = [reply.genesis for reply in replies.values() if isinstance(reply, Founding)]
    if theirs and all(genesis.network() != ours.network() for genesis in theirs):
        raise SetupError(
            f"{visitor.folder.path} is in {network_name(ours)}, but the relays that it names are in "
            f"{network_name(theirs[0])}; ask a member for a link, and join with that in a new --dir"
        )


def _missing_hosts(roster: Roster) -> list[str]:
    rows = []
    for host in missing(roster):
        if host.standing is not Standing.VERIFIED:
            state = host.standing.name.lower()
        else:
            state = "can't judge" if host.sealing_key else "away"
        rows.append(f"  {host.id.hex()[:8]}  {host.operator.hex()[:8]}  {host.model:28}  {state}")
    return rows


def _relay_table(
    roster: Roster, addresses: Mapping[bytes, str], replies: Mapping[bytes, Answer | str]
) -> list[str]:
    votes = roster.epoch.votes()
    rows = [f"  {'RELAY':8}  {'OPERATOR':8}  {'ADDRESS':28}  SEAT  {'RELEASE':8}  STATE"]
    for relay in sorted(addresses.keys() | votes.keys(), key=lambda relay: (addresses.get(relay, ""), relay)):
        match replies.get(relay):
            case Report(release, obstacle):
                state = f"can't vote. {obstacle}" if obstacle else "up"
            case None:
                release, state = "", "not asked"
            case trouble:
                release, state = "", f"no answer. {trouble if isinstance(trouble, str) else ''}"
        node = roster.nodes.get(relay)
        operator, address = (node.operator.hex(), node.address) if node else ("", "has left")
        seats = {0: "no", 1: "yes"}.get(votes[relay], f"x{votes[relay]}")
        row = f"{relay.hex()[:8]}  {operator[:8]:8}  {address:28}  {seats:4}"
        rows.append(f"  {row}  {release:8}  {' '.join(state.split())}")
    return rows
