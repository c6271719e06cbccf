"""Tells a host's doors that it has kept a query waiting. They turn first turns away from the worst hosts.

A complaint takes paths of its own, since the host can close a request's. It holds only the host's id.
"""

from hearthnet.ledger.records import Node
from hearthnet.overlay.client.exchange import PATHS
from hearthnet.overlay.client.exposure import Aside, Exposure
from hearthnet.overlay.client.path import Path
from hearthnet.overlay.client.paths import Paths
from hearthnet.overlay.client.switchboard import Switchboard
from hearthnet.overlay.wire.cells import Fault


class _Deaf:
    def path_spoke(self, path: Path, reply: bytes, *, last: bool) -> None: ...

    def path_quiet(self, path: Path) -> None: ...

    def path_failed(self, path: Path, fault: Fault | None) -> None: ...


def complain(board: Switchboard, exposure: Exposure, host: Node) -> None:
    """It awaits no reply. While relays are behind, the delay may be theirs, and this would add to it."""
    if not board.timing.strained:
        paths = Paths(board, host, Aside(exposure), _Deaf(), kept=())
        paths.add(PATHS, lambda key: None)
        paths.close(cancel=False)
