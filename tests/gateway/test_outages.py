"""In each kind of outage, a refusal names the cause that the gateway's condition names.

The page, `status` and /health all show that condition.
"""

import pytest

from hearthnet.ledger.roster import ModelRetired
from hearthnet.node.condition import Cause, Contact, assess_network
from hearthnet.node.config import GatewayConfig
from hearthnet.node.folder import Folder
from tests.gateway.rig import failed, request, town


@pytest.mark.parametrize("fault", ["crash", "pause"])
@pytest.mark.parametrize(
    ("role", "left", "code", "cause", "words"),
    [
        ("relays", 4, "no_committee_majority", Cause.HALTED, ""),
        ("relays", 1, "no_committee_majority", Cause.HALTED, ""),
        ("relays", 0, "no_relays", Cause.CUT_OFF, "Either"),
        ("hosts", 3, "no_jury", Cause.LACKING, "Fewer than 4 member hosts"),
        ("hosts", 2, "no_jury", Cause.CLOSED, "The network is closed"),
        ("hosts", 0, "no_verified_host", Cause.CLOSED, "The network is closed"),
    ],
)
def test_a_refusal_and_the_condition_agree(tmp_path, fault, role, left, code, cause, words):
    network, folder = town(hosts=6, relays=7), Folder(tmp_path)
    folder.config, folder.key = GatewayConfig(), next(iter(network.hosts.values())).key
    for node in list(getattr(network, role))[left:]:
        getattr(network.machines[node], fault)()
    network.world.run(70)
    failure, ledger = failed(network, network.ask(request())), network.gateway.ledger
    problem = assess_network(folder, ledger, Contact(ledger.linked), None)[0]
    assert (failure.code, problem.cause) == (code, cause)
    assert words in failure.message and words in problem.text
    if role == "hosts" or left:
        assert "connection" not in " ".join([failure.message, *problem.lines()]).replace(str(tmp_path), "")


def test_a_halt_names_the_recovery(tmp_path):
    network, folder = town(relays=6), Folder(tmp_path)
    folder.config = GatewayConfig()
    for relay in list(network.relays)[4:]:
        network.machines[relay].crash()
    network.world.run(30)
    (problem,) = assess_network(folder, network.gateway.ledger, Contact(linked=True), None)
    assert "hearthnet recover" in problem.remedy


def test_a_network_without_a_model_names_the_vote(tmp_path):
    ledger, folder = town().gateway.ledger, Folder(tmp_path)
    folder.config = GatewayConfig()
    ledger.roster.apply([ModelRetired(name) for name in ledger.roster.models])
    (problem,) = assess_network(folder, ledger, Contact(linked=True), None)
    assert "network add-model" in problem.remedy
