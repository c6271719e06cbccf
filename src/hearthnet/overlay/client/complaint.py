"""Tells a host's doors that it has kept a query waiting. They turn first turns away from the worst hosts.

A complaint holds only the host's id, and opens circuits of its own, since the host can close a request's.
But it takes the request's routes. On new ones, an entry that had carried the request could be its door, and
a host that stalls would have further relays drawn, which can all tell a complaint by its size.
"""

from functools import partial

from hearthnet.ledger.records import Node
from hearthnet.net.runtime import Link
from hearthnet.overlay.client.exposure import Exposure
from hearthnet.overlay.client.path import Path
from hearthnet.overlay.client.routes import Route
from hearthnet.overlay.client.switchboard import Switchboard
from hearthnet.overlay.wire.cells import BEGUN, CLOSE, Crowding, Fault


class _Deaf:
    def path_spoke(self, path: Path, reply: bytes, *, last: bool) -> None: ...

    def path_quiet(self, path: Path) -> None: ...

    def path_failed(self, path: Path, fault: Fault | None) -> None: ...


def complain(board: Switchboard, exposure: Exposure, host: Node) -> None:
    """The delay may be our own link's or the relays'. So each entry must first echo in good time."""
    in_time = board.timing.usual_trip(0)  # Late replies will raise it.

    def send(route: Route, link: Link, echo: float | None) -> None:
        # Guard: test_a_gateways_own_trouble_is_no_complaint
        # Without it: if echo is None:
        if echo is None or echo > in_time:
            return
        path = Path(board, _Deaf(), route, link)
        if board.ledger.leased() and path.open(host, lambda key: None, Crowding.LATE, BEGUN):
            link.send(CLOSE + path.circuit)
            board.forget(link, path.circuit)

    for entry, link in () if board.timing.strained else board.entries.usable():
        if route := exposure.routes.get((host.id, entry.id)):
            board.echo(link, partial(send, route, link))
