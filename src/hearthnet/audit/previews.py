"""Shows a circle a prompt while its answer is written, so that only the answer is left to read afterwards."""

from functools import partial

from hearthnet.audit.messages import NO_FINDING, PETITIONS, Preview
from hearthnet.audit.plan import Order, Plan
from hearthnet.ledger.jury import bench
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Roster, serving
from hearthnet.models.request import Request
from hearthnet.overlay.client.core import Client, Unanswered
from hearthnet.overlay.client.exposure import Exposure
from hearthnet.overlay.client.uplink import QUEUE_SECONDS
from hearthnet.overlay.wire.transcript import Terms


def expects_call(request: Request) -> bool:
    """Any other answer may well need no juror, and then none should have read its prompt."""
    return bool(request.tools) and (request.must_call or request.messages[-1].role == "tool")


def send_previews(client: Client, request: Request, plan: Plan, exposure: Exposure, writer: Node) -> None:
    """None is repeated or waited for. A juror that misses it is sent the same in its hearing."""

    def on_reply(terms: Terms, salt: bytes, reply: bytes | Unanswered) -> None:
        if reply == NO_FINDING:
            client.histories.note(terms, salt, ())

    for juror in first_jurors(client.ledger.roster, plan, exposure, writer):
        # Behind a queue, its hearing might leave before its reply came, and so repeat it.
        if client.uplink.background_seconds > QUEUE_SECONDS:
            return
        terms, placed = Terms(juror.id, bytes(32), request, ""), plan.placement.for_juror(juror.id)
        abridged, omitted = client.histories.abridge(terms, placed.salt, exposure.listed)
        payload, done = (
            PETITIONS.encode(Preview(abridged, placed, omitted)),
            partial(on_reply, terms, placed.salt),
        )
        client.ask_once(juror, payload, done, exposure)


def first_jurors(roster: Roster, plan: Plan, exposure: Exposure, writer: Node) -> list[Node]:
    drawn = bench(roster, roster.epoch.number, writer)
    ranked = (order := Order(plan, drawn.jurors, exposure.may_read)).of(drawn.jurors)
    if plan.trusted:
        return [juror for juror in ranked if juror.id in plan.trusted and serving(juror)][:1]
    return ranked[: order.mark(roster, roster.epoch.number, writer, drawn, ranked).least]
