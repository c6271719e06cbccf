"""Where the lab's checks and targets are weaker than what they stand for."""

import msgspec

from hearthnet.lab.backends.simulated import simulate
from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import Shard
from hearthnet.lab.faults import Fault
from hearthnet.lab.routesim.simulation import Simulation, Trouble
from hearthnet.lab.scenario import Load, Scenario
from hearthnet.ledger.records import Parameters


def test_a_flash_crowd_is_served_as_quickly_on_another_seed():
    turns = Traffic(SHAPES["flash"], 30, 36, 40, 1, 1.0).turns(Shard())
    figures = Simulation(30, 1, turns, 40, Trouble()).run()[1]
    assert figures["by_group"]["crowd"]["added_ttft_seconds"]["p99"] < 3.6


def test_a_scenario_with_whole_numbers_replays_as_its_saved_file_does():
    made = Scenario(
        seed=1,
        relays=4,
        hosts=8,
        gateways=1,
        seconds=20,
        parameters=Parameters(epoch_seconds=30, audit_rate=1),
        loads=(Load(name="chat", rate=2, start=1), Load(name="batch", rate=6, start=2, end=3, lanes=2)),
        faults=(Fault("kill", ("host-0",), 2, 4, "minor"),),
    )
    assert simulate(made) == simulate(msgspec.json.decode(msgspec.json.encode(made), type=Scenario))
