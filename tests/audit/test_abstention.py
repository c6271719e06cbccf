"""Jurors who can't judge a model say so, and are not counted on."""

import pytest

from hearthnet.audit.abstention import Abstention
from hearthnet.gateway.outcome import Completion
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import missing, refusal
from hearthnet.ledger.state.pools import ABSTAIN_GAP_MS
from hearthnet.ledger.state.transactions import Abstain
from hearthnet.models.standin import STANDIN
from hearthnet.node.needs import census
from tests.audit.support import question
from tests.ledger.book_rig import MODEL, Rig, names


def abstain(rig, *hosts, models=(MODEL.name,)):
    return rig.block(*(rig.signed(name, Abstain(rig.time, models)) for name in hosts))


def test_a_model_is_refused_with_the_cause_until_its_jurors_have_the_weights():
    network, lacking = Network(1, hosts=7).start(), [STANDIN.name]
    for host in list(network.hosts.values())[:6]:
        Abstention(host.ledger, host.key, lambda: lacking)
    network.world.run(30)
    network.finish(reading := network.ask(question(1)))
    assert "Only 1 of the 7 member hosts that are present hold" in reading.endings[0].message
    lacking.clear()
    network.world.run(30)
    network.finish(reading := network.ask(question(2)))
    assert isinstance(reading.endings[0], Completion)


@pytest.mark.parametrize("hosts", [5, 8, 20])
def test_status_counts_down_the_jurors_that_a_model_lacks_as_they_get_its_weights(hosts):
    rig, told = Rig(hosts=hosts), []
    abstain(rig, *(f"h{n}" for n in range(hosts)))
    rig.block(seconds=ABSTAIN_GAP_MS / 1000)
    while refusal(rig.roster, MODEL.name):
        [lack] = [lack for lack in census(rig.roster).lacks if "who can judge" in lack]
        abstain(rig, f"h{hosts - 1 - len(told)}", models=())
        told.append(int(lack.split()[0]))
    assert len(told) > 2 and told == list(range(len(told), 0, -1))


def test_jurors_who_abstain_stop_nothing_until_too_few_are_left_and_are_named_as_missing():
    rig = Rig(hosts=20)
    abstain(rig, *names("h", 11))
    assert (refusal(rig.roster, MODEL.name), len(missing(rig.roster))) == (None, 11)
    abstain(rig, "h11")
    assert refusal(rig.roster, MODEL.name)


def test_abstaining_jurors_let_no_newcomer_in_unchallenged():
    rig = Rig()
    abstain(rig, *names("h", 8))
    rig.block(rig.joining("newcomer", invitation=rig.invitation("h0", "newcomer")))
    assert rig.node("newcomer").member and rig.node("newcomer").standing is Standing.PENDING


def test_an_abstention_is_a_members_own_and_cannot_be_replayed_or_flood_the_roster():
    rig = Rig()
    rig.block(rig.joining("stranger"))
    assert not abstain(rig, "stranger", "r0").used and not abstain(rig, "h0", models=("unknown",)).used
    [first] = abstain(rig, "h0").used
    assert not abstain(rig, "h0", models=()).used
    rig.block(seconds=15)
    assert abstain(rig, "h0", models=()).used
    rig.block(seconds=15)
    assert not rig.block(first).used and not rig.block(rig.signed("h0", Abstain(2**50, (MODEL.name,)))).used
