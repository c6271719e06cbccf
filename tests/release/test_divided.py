"""A network whose jurors 0.6.0 divided among its models resumes with one pool. See `record_divided.py`."""

import pytest

from hearthnet.gateway.outcome import Completion
from hearthnet.ledger.state.transactions import Decree, RetireModel, encode_transaction
from hearthnet.node.needs import census
from tests.release.test_resuming import Resumed, assert_it_goes_on, record_of

RECORD = "0.6.0", "divided"
MOMENTS = list(record_of(*RECORD)["moments"])


def resumed(name):
    return Resumed(RECORD[0], name, recording=RECORD[1])


@pytest.mark.parametrize("name", MOMENTS)
def test_stopped_at_any_moment_it_keeps_its_verdicts_and_has_one_pool_at_once(name):
    network = resumed(name)
    stored = network.ledger.roster.epoch
    assert len(stored.jurors["standin"]) < 12 and len(stored.pool("standin")) >= 23
    assert_it_goes_on(network, name)
    assert len(set(network.gateway.ledger.roster.epoch.jurors.values())) == 1


def test_it_refuses_the_model_that_few_hold_and_says_how_to_retire_it():
    network = resumed("end of an epoch, committed by all")
    assert network.world.run_until(lambda: network.gateway.ready, 60)
    roster, ending = network.gateway.ledger.roster, network.ending("rare")
    assert ending.code == "no_jury" and ending.message.endswith("hearthnet network retire-model rare")
    assert census(roster).refused == ["rare"] and ending.message in census(roster).lines()
    vote = Decree(network.ledger.time, RetireModel("rare"))
    for founder in network.genesis.founders:
        network.ledger.submit(encode_transaction(roster.network, network.keys[founder.id], vote))
    assert network.world.run_until(lambda: not census(roster).refused, 30)
    assert all(isinstance(network.ending(model), Completion) for model in ("standin", "second", "third"))
