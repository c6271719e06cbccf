"""What a node says once it has been shown two branches."""

from types import SimpleNamespace

from hearthnet.lab.world import World
from hearthnet.node.condition import Cause
from hearthnet.node.config import GatewayConfig
from hearthnet.node.files import ensure_key
from hearthnet.node.folder import Folder
from hearthnet.node.service import Service
from tests.ledger.test_branches import forked


class Watched(Service):
    all_well = ""
    stop = add_routes = None

    def links(self):
        return True, ""

    def waiting(self):
        return ""


def test_a_node_that_knows_of_two_branches_says_so_first(tmp_path):
    rig, recovered, _ = forked(20)
    ledger, folder = recovered[0].ledger, Folder(tmp_path)
    folder.config = GatewayConfig()
    ensure_key(folder.key_path)
    service = Watched(
        folder, SimpleNamespace(ledger=ledger, ready=True, runtime=World(1).machine("10.0.0.1"))
    )
    assert Cause.FORKED not in [problem.cause for problem in service.problems()]
    rig.run(15)
    assert service.problems()[0].cause is Cause.FORKED and not service.condition()["ready"]
    assert f"at block {ledger.forked_at()}" in service.condition()["progress"]
