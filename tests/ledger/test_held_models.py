"""One pool judges every model, and a member that lacks a model counts as absent for it."""

from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.audit.escalation import JurorState, Result, reading
from hearthnet.audit.plan import Order, Plan
from hearthnet.ledger.jury import jury, may_spare, pass_mark
from hearthnet.ledger.odds import Draw
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import hindrance, refusal
from hearthnet.ledger.state.transactions import MAX_MODELS, AddModel, Opinion, RetireModel
from hearthnet.ledger.thresholds import MAX_READERS
from hearthnet.node.needs import census
from tests.ledger.book_rig import MODEL, Rig, names
from tests.ledger.day import bench_of, forgery_odds, releases, with_models
from tests.ledger.test_forgeries import TARGET

EVERYONE = names("h", 200)
NEW = replace(MODEL, name="new", digest="22")


def test_a_model_that_too_few_hold_is_refused_and_costs_the_others_nothing():
    rig = with_models(200, 3)
    rig.lack(EVERYONE[75:], MODEL.name)
    assert "Only 75 of the 200 member hosts that are present hold small" in refusal(rig.follower, MODEL.name)
    assert not refusal(rig.follower, "model-1") and not refusal(rig.follower, "model-2")
    rig.lack(["h75"])
    assert not refusal(rig.follower, MODEL.name)


def test_status_names_each_refused_model_and_the_vote_that_retires_it():
    rig = with_models(20, 4)
    rig.lack(EVERYONE[4:20], "model-1", "model-3")
    remedies = [line.split(": ")[-1] for line in census(rig.follower).lines() if "retire-model" in line]
    assert remedies == ["hearthnet network retire-model model-1", "hearthnet network retire-model model-3"]
    rig.decree(RetireModel("model-1"))
    assert census(rig.follower).refused == ["model-3"]


def test_the_few_who_hold_a_model_condemn_none_of_its_hosts():
    rig = with_models(200, 3)
    rig.lack(EVERYONE[31:], MODEL.name)
    assert not rig.block(*rig.findings("h0", Opinion.FAIL, EVERYONE[1:31])).used


@pytest.mark.parametrize("seed", range(12))
def test_a_member_that_lacks_a_model_weighs_on_its_juries_as_one_that_has_left(seed):
    lot = Random(seed)
    everyone = names("h", size := lot.choice([6, 9, 20, 50, 120]))
    missing = lot.sample(everyone[1:], lot.randrange(size))
    lacking, left = Rig(hosts=size), Rig(hosts=size)
    lacking.lack(missing, MODEL.name)
    left.leave(*missing)
    assert lacking.jury("h0") == left.jury("h0") and bench_of(lacking, "h0") == bench_of(left, "h0")
    assert bool(refusal(lacking.follower, MODEL.name)) == bool(refusal(left.follower, MODEL.name))
    assert releases(lacking, "h0") == releases(left, "h0")


def test_a_new_model_changes_no_jury_and_has_the_same_pool_at_once():
    rig = with_models(200, 2)
    before = rig.jury("h0")
    rig.decree(AddModel(NEW))
    assert rig.jury("h0") == before
    assert jury(rig.follower, rig.roster.epoch.number, replace(rig.node("h0"), model="new")) == before


AS_IF_GONE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="They count as absent for it")


@pytest.mark.parametrize("present", [200, 120, pytest.param(86, marks=AS_IF_GONE)])
def test_colluders_get_no_model_refused_by_saying_that_they_lack_it(present):
    rig = with_models(200, 4)
    rig.leave(*EVERYONE[present:])
    rig.lack(EVERYONE[:30], MODEL.name)
    for _ in range(10):
        rig.next_epoch()
        assert not hindrance(rig.follower, rig.node("h30"))


def test_a_member_can_say_that_it_lacks_every_model_that_a_network_can_have():
    rig = Rig()
    for number in range(1, MAX_MODELS):
        rig.decree(AddModel(replace(MODEL, name=f"{number:0128}")))
        rig.block(seconds=60)
    rig.lack(["h0"], *rig.roster.models)
    assert len(rig.node("h0").abstains) == MAX_MODELS


def check(rig, seed):
    """The order and mark that a gateway gives a held answer of "h0"."""
    roster, drawn = rig.follower, bench_of(rig, "h0")
    plan = Plan(b"%d" % seed, spared=may_spare(roster, MODEL.name))
    order = Order(plan, drawn.jurors, lambda juror: True).of(drawn.jurors)
    return order, pass_mark(roster, roster.epoch.number, rig.node("h0"), drawn, order, spared=plan.spared)


TOO_FEW_OTHERS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A reader needs the weights")


@pytest.mark.parametrize("lacking", [28, pytest.param(50, marks=TOO_FEW_OTHERS)])
def test_members_who_lack_the_model_put_colluders_in_no_more_circles(lacking):
    rig = with_models(200, 3)
    rig.lack(EVERYONE[1 : 1 + lacking], MODEL.name)
    order, mark = check(rig, 0)
    assert not any(juror.abstains for juror in order) and not may_spare(rig.follower, MODEL.name)
    assert Draw(len(order) + 1, 30, mark.least + 1).at_least(1) <= 0.81


@pytest.mark.parametrize("present", [200, 100, 86])
def test_a_quarter_of_the_honest_who_lack_the_model_give_colluders_no_veto_and_no_forgery(present):
    """Where that leaves them two fifths of its jurors, it is refused."""
    rig, colluders = with_models(200, 3), EVERYONE[1:31]
    rig.leave(*EVERYONE[present:])
    rig.lack(EVERYONE[31:present:4], MODEL.name)
    assert releases(rig, "h0") == (present > 86) == (not refusal(rig.follower, MODEL.name))
    assert forgery_odds(rig, colluders[0], colluders) <= TARGET
    for seed in range(20 * releases(rig, "h0")):
        order, mark = check(rig, seed)
        silent = (rig.name_of[juror.id] in colluders for juror in order[:MAX_READERS])
        states = [JurorState.MISSING if each else JurorState.PASS for each in silent]
        assert reading(states, mark).result is Result.PASSED


@pytest.mark.parametrize("models", [3, 4, 8])
def test_the_honest_jurors_drop_a_cheat_among_several_models(models):
    rig = with_models(200, models)
    rig.block(*rig.findings("h0", Opinion.FAIL, EVERYONE[30:]))
    assert rig.standing("h0") is Standing.DROPPED
