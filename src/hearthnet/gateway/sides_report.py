"""What `status` says of a gateway's two sides."""

from collections.abc import Iterable, Iterator
from math import ceil

from hearthnet.gateway.core import Gateway
from hearthnet.ledger.records import Node
from hearthnet.node.condition import Cause, Problem, command
from hearthnet.node.folder import Folder
from hearthnet.overlay.client.entries import UNSAVED
from hearthnet.overlay.client.sides import REST_SECONDS, UNDATED


class SidesReport:
    def __init__(self, folder: Folder, gateway: Gateway) -> None:
        self._folder = folder
        self._gateway = gateway
        self._entries, self._sides = gateway.client.entries, gateway.sides

    def lines(self) -> Iterator[str]:
        plan, roster = self._entries.plan, self._gateway.ledger.roster
        operators = {host.operator for host in roster.hosts()}
        yield (
            f"Your entries: {_ids(plan.entries) or 'none'}. Of the hosts' {len(operators)} operators, "
            f"{len(operators & plan.barred)} may see your address, and so read none of your prompts."
        )
        dates = (self._sides.record.carriers.get(operator, UNDATED) for operator in operators)
        if former := [date for date in dates if date != UNDATED]:
            days = ceil((max(former) + REST_SECONDS - self._sides.dates.earliest()) / 86_400)
            yield f"Of those, {len(former)} no longer see it, and will read again within {max(1, days)} days."
        if plan.resting:
            yield f"Resting from reading for a week, to become entries if needed: {_ids(plan.resting)}."

    def problems(self) -> Iterator[Problem]:
        entries, sides = self._entries, self._sides
        if sides.stuck and entries.linked:
            yield Problem(
                Cause.LACKING, UNSAVED, "Until then, no new host reads, and no new relay is dialled."
            )
        if not sides.trusted_operators().isdisjoint(sides.carriers):
            text = (
                "A trusted juror's operator has seen your address as a relay, so that juror may not read yet."
            )
            yield Problem(Cause.LACKING, text, "It may a week after the gateway's last link to that relay.")
        if not (entries.named and len(entries.candidates) == 1 and self._gateway.ledger.following()):
            return
        if len({relay.operator for relay in entries.named.among(self._gateway.ledger.roster.relays())}) > 1:
            text = "Only one of the relays in `entries` may see your address now, so all queries rely on one."
            remedy = "Another can once jurors can be spared, and its operator has read nothing for a week."
            yield Problem(Cause.LACKING, text, remedy)
        else:
            text = "Only one operator's relay in the setting `entries` is listed, so all queries rely on it."
            remedy = "Correct the setting. To list the relays:"
            yield Problem(Cause.LACKING, text, remedy, command(self._folder, "status", "--network"))


def _ids(relays: Iterable[Node]) -> str:
    return ", ".join(relay.id.hex()[:8] for relay in relays)
