"""Hosts that change their model, or lose it, go on judging: the rules, on a book driven by hand."""

import pytest

from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import refusal
from hearthnet.ledger.roster import offering, on_trial
from hearthnet.ledger.state.transactions import Opinion, RetireModel
from tests.ledger.book_rig import MODEL, OTHER_MODEL, Rig, names


def restart(rig, hosts, model=OTHER_MODEL):
    rig.leave(*hosts)
    rig.present += hosts
    rig.block(*(rig.joining(name, model=model.name) for name in hosts))


def admit(rig, hosts):
    rig.block(*(each for name in hosts for each in rig.findings(name, Opinion.ADMIT, rig.jurors(name))))


def test_most_hosts_move_to_another_model_and_neither_is_refused_meanwhile():
    rig, movers = Rig(hosts=6, both_models=True), names("h", 4)
    restart(rig, movers)
    for _ in range(4):
        assert not refusal(rig.follower, MODEL.name) and not any(offering(rig.node(n)) for n in movers)
        assert {rig.node(name).model for name in movers} == {MODEL.name}
        rig.next_epoch()
    assert all(on_trial(rig.node(name)) and not offering(rig.node(name)) for name in movers)
    admit(rig, movers)
    assert all(offering(rig.node(name)) and rig.node(name).model == OTHER_MODEL.name for name in movers)
    assert not refusal(rig.follower, MODEL.name) and not refusal(rig.follower, OTHER_MODEL.name)


def test_hosts_that_change_model_together_admit_each_other():
    rig, hosts = Rig(hosts=12, both_models=True), names("h", 12)
    rig.decree(RetireModel(MODEL.name))
    restart(rig, hosts)
    admit(rig, hosts)
    assert all(offering(rig.node(name)) for name in hosts) and not refusal(rig.follower, OTHER_MODEL.name)


def test_a_mover_is_dropped_for_its_old_answers_and_not_suspended_for_giving_no_new_ones():
    rig = Rig(both_models=True)
    restart(rig, ["h0"])
    assert not rig.rule("h0", Opinion.SILENT).used
    rig.next_epoch(3)
    rig.rule("h0", Opinion.FAIL)
    assert rig.standing("h0") is Standing.DROPPED


def test_a_mover_that_turns_back_serves_at_once_but_never_a_model_that_it_is_untried_on():
    rig = Rig(both_models=True)
    restart(rig, ["h0"])
    restart(rig, ["h0"], MODEL)
    assert offering(rig.node("h0"))
    restart(rig, ["h0"])
    rig.next_epoch(4)
    restart(rig, ["h0"], MODEL)
    restart(rig, ["h0"])
    assert rig.node("h0").model == OTHER_MODEL.name and not offering(rig.node("h0"))


@pytest.mark.parametrize("replayed", [False, True])
def test_passes_of_one_models_challenge_verify_a_host_for_no_other(replayed):
    rig = Rig(both_models=True)
    rig.block(rig.joining("guest"))
    old = rig.rule("guest", Opinion.ADMIT).used
    rig.decree(RetireModel(MODEL.name))
    restart(rig, ["guest"])
    rig.block(*old * replayed, *rig.findings("guest", Opinion.ADMIT, rig.jurors("guest")[-1:]))
    assert len(rig.verdicts) == 1
    rig.rule("guest", Opinion.ADMIT)
    assert offering(rig.node("guest"))


def test_members_whose_model_is_retired_go_on_judging_the_other():
    rig = Rig(hosts=13, both_models=True)
    restart(rig, names("h", 5))
    rig.decree(RetireModel(MODEL.name))
    admit(rig, names("h", 5))
    rig.lose("h12")
    rig.present.append("h12")
    rig.block(rig.joining("h12"))
    rig.next_epoch(6)
    assert rig.follower.present == 13 and not refusal(rig.follower, OTHER_MODEL.name)
    assert not rig.block(rig.joining("stranger")).used
