"""In each kind of outage, a refusal names the cause that the gateway's condition names.

The page, `status` and /health all show that condition.
"""

import pytest

from hearthnet.gateway import refusals
from hearthnet.gateway.outcome import Options
from hearthnet.ledger.roster import Departed, ModelRetired
from hearthnet.node.condition import Cause, Contact, assess_network
from hearthnet.node.config import GatewayConfig
from hearthnet.node.folder import Folder
from tests.gateway.rig import failed, request, tool_request, town, under_way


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


@pytest.mark.parametrize("fault", ["crash", "pause"])
@pytest.mark.parametrize(("role", "left"), [("relays", 1), ("relays", 0), ("hosts", 0)])
def test_a_gateway_is_not_ready_while_it_refuses_queries_in_an_outages_first_seconds(fault, role, left):
    network, refused = town(hosts=6, relays=7), 0
    for node in list(getattr(network, role))[left:]:
        getattr(network.machines[node], fault)()
    for seed in range(3):
        network.finish(reading := network.ask(request(seed=seed)))
        (failure,) = reading.endings
        refused += failure.status == 503
        assert network.gateway.unready() == failure or failure.status != 503
    assert refused


@pytest.mark.parametrize("asks", [False, True])
def test_a_refusal_keeps_a_gateway_unready_only_until_an_answer_or_for_ten_seconds(asks):
    network = town(hosts=6, relays=7)
    gateway, usable = network.gateway, network.gateway.auditor.usable
    gateway.auditor.usable = lambda host: False
    network.finish(network.ask(request()))
    assert gateway.unready().code == "no_jury"
    gateway.auditor.usable = usable
    if asks:
        network.finish(network.ask(request(max_tokens=4)))
    else:
        network.world.run(10)
    assert gateway.ready


def test_a_gateway_is_not_ready_while_one_relay_is_listed():
    network = town(hosts=6, relays=7)
    roster = network.gateway.ledger.roster
    assert network.gateway.ready
    roster.apply([Departed(number) for number in list(roster.relay_numbers)[1:]])
    assert network.gateway.unready() == refusals.ONE_RELAY


def test_a_gateway_that_refuses_only_tool_calls_is_ready():
    network = town(hosts=6, relays=7)
    network.gateway.auditor.can_confirm = lambda *_: False
    network.finish(reading := network.ask(tool_request()))
    assert reading.endings[0].code == "no_jury" and network.gateway.ready


@pytest.mark.parametrize("whole", [False, True])
def test_an_answer_ends_as_soon_as_its_model_is_retired(whole):
    network = town()
    reading, _ = under_way(network, request(max_tokens=1600), Options(whole=whole))
    ledger, retired = network.gateway.ledger, [ModelRetired(reading.request.model)]
    ledger.roster.apply(retired)
    ledger._tell_watchers(retired)
    network.world.run(0.5)
    assert [ending.code for ending in reading.endings] == ["model_not_found"]


@pytest.mark.parametrize("seed", range(1, 5))
def test_the_users_connection_is_not_blamed_once_a_relay_has_answered(seed):
    """The one relay that is left is no entry, so the gateway has a link to it only now and then."""
    network = town(seed, hosts=6, relays=7)
    gateway = network.gateway
    left = next(relay for relay in network.relays if relay not in gateway.client.entries.relay_links.open)
    for relay in network.relays.keys() - {left}:
        network.machines[relay].crash()
    assert network.world.run_until(lambda: not gateway.ledger.linked, 15)
    assert network.world.run_until(lambda: gateway.ledger.linked, 70)
    for _ in range(120):
        network.world.run(1)
        assert "connection" not in gateway.unready().message
