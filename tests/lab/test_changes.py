"""The promises while people change their network under load, and that each change really took place."""

import pytest
from msgspec.structs import replace

from hearthnet.lab import changes
from hearthnet.lab.backends.simulated import Simulation
from hearthnet.lab.checks import judge
from hearthnet.lab.faults import Fault
from hearthnet.lab.history import History
from hearthnet.lab.scenario import Load
from hearthnet.ledger.roster import offering
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.node.errors import SetupError


def played(scenario):
    """The network and the roster at the end of a run that broke no check, and its history."""
    scenario.check()
    history = History([(simulation := Simulation(scenario)).run()])
    assert {name: result.examples for name, result in judge(history).items() if result.violations} == {}
    network = simulation.network
    return network, network.gateway.ledger.roster, history


@pytest.mark.parametrize(
    "scenario", [changes.turnover(seed=4), changes.switch(seed=1)], ids=["turnover", "switch"]
)
def test_a_model_takes_the_place_of_another(scenario):
    _, roster, history = played(scenario)
    assert list(roster.models) == [STANDIN_SMALL.name]
    hosts = [node for node in roster.nodes.values() if node.model and not history.cheats(node.id.hex()[:12])]
    assert len(hosts) == scenario.hosts - len(scenario.cheats)
    assert all(offering(host) and host.model == STANDIN_SMALL.name for host in hosts)
    (retired,) = (fault for fault in history.faults if fault.kind == "retire_model")
    late = history.sent_between(retired.end + history.lease, retired.end + 600)
    assert {query.record.outcome for query in late if query.record.model == STANDIN.name} == {
        "model_not_found"
    }
    assert judge(history)["retirements_hold"].cases
    assert sum(query.finished and query.record.held for query in late) > 3


def test_relays_move_alone_and_together():
    network, roster, _ = played(changes.moves(seed=2))
    founded = {founder.id: founder.address for founder in network.genesis.founders}
    assert sum(relay.address != founded[relay.id] for relay in roster.relays()) >= len(network.relays) - 1


def test_a_network_grows():
    network, roster, history = played(scenario := changes.growth(seed=1))
    newcomers = set(roster.nodes).difference(founder.id for founder in network.genesis.founders)
    assert len(newcomers) == sum(fault.kind == "join" for fault in scenario.faults) > scenario.hosts // 2
    assert newcomers & {seat.id for seat in roster.epoch.committee}
    assert {host for query in history.queries for host in query.hosts} & {
        node.hex()[:12] for node in newcomers
    }


def test_nodes_are_restored_from_their_keys():
    network, _, history = played(changes.restores(seed=2))
    assert all(relay.ready for relay in network.relays.values())
    assert judge(history)["verdicts_survive"].cases


def test_a_halted_ledger_is_recovered_and_the_lost_relays_follow():
    network, roster, history = played(changes.recovery(seed=2))
    assert judge(history)["outages_refuse"].cases and roster.verdict_count
    assert len(roster.relays()) == len(network.relays)


@pytest.mark.parametrize(
    "unplayable",
    [
        {"faults": (Fault("move", ("host-0",), 1, 2),)},
        {"faults": (Fault("join", ("host-0",), 1, 2),)},
        {"loads": (Load(name="chat", rate=1, new_model=True),)},
    ],
)
def test_a_change_that_cannot_be_played_is_refused(unplayable):
    with pytest.raises(SetupError):
        replace(changes.moves(seed=1), **unplayable).check()
