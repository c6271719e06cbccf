"""Founders change a parameter by a vote, and the genesis stays as it was."""

from math import inf, nan

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.ledger.overrides import BOUNDS, Override
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.transactions import Decree, SetParameter, encode_transaction
from tests.audit.test_lottery import host, lottery
from tests.gateway.rig import Network, request
from tests.ledger.book_rig import Rig, names


def test_a_voted_parameter_holds_from_the_next_epoch_on_every_node():
    rig = Rig(hosts=6)
    rig.decree(SetParameter("entry_rate", 5.0), ["r0"])
    rig.next_epoch()
    held = rig.genesis.parameters.entry_rate
    for values in (7.0,), (8.0, 9.0), (3.0, 9.0):
        for value in values:
            rig.decree(SetParameter("entry_rate", value))
        assert rig.follower.parameter("entry_rate") == held
        rig.next_epoch()
        held, restored = values[-1], Roster(rig.genesis, rig.roster.image())
        assert {each.parameter("entry_rate") for each in (rig.roster, rig.follower, restored)} == {held}
    assert len(rig.roster.overrides) == 2


def test_voted_admissions_ration_newcomers():
    rig = Rig(hosts=6)
    rig.decree(SetParameter("admissions", 1.0))
    rig.next_epoch()
    rig.block(*map(rig.joining, strangers := names("stranger ", 4)))
    assert sum(map(rig.listed, strangers)) == 1


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *((name, 30.0) for name in (*Parameters.__struct_fields__, "__class__") if name not in BOUNDS),
        *((name, value) for name in BOUNDS for value in (nan, inf, -1.0)),
        ("admissions", 1.5),
    ],
)
def test_no_vote_is_taken_on_another_parameter_or_past_a_bound(name, value):
    assert not Rig(hosts=6).decree(SetParameter(name, value)).used


@pytest.mark.parametrize(("fixed", "voted", "rate"), [(0.1, 0.5, 0.5), (0.1, 0.0, 0.1), (None, 0.01, 0.025)])
def test_a_voted_audit_rate_only_raises_a_rate(fixed, voted, rate):
    drawer, ledger = lottery(audit_rate=fixed)
    ledger.roster.apply([Override("audit_rate", voted, 0)])
    assert drawer.rate(host()) == rate


def test_running_entries_admit_a_voted_rate():
    parameters = Parameters(entry_rate=1.0, audit_rate=0.0, epoch_seconds=30)
    network = Network(4, profile="instant", parameters=parameters).start()

    def statuses():
        readings = [network.ask(request(seed=seed, max_tokens=1), Options(deadline=8)) for seed in range(30)]
        network.finish(*readings)
        return {getattr(reading.endings[0], "status", 200) for reading in readings}

    assert 429 in statuses()
    for node in *network.relays.values(), *network.hosts.values():
        vote = Decree(node.ledger.time, SetParameter("entry_rate", 100.0))
        node.ledger.submit(encode_transaction(node.ledger.roster.network, node.key, vote))
    network.world.run(60)
    assert statuses() == {200}
