"""All members judge a model once three quarters hold it. Until then a lot gives it its jurors."""

import pytest
from msgspec.structs import replace

from hearthnet.audit.escalation import JurorState, Result, reading
from hearthnet.audit.plan import Order, Plan
from hearthnet.ledger.jury import may_spare, pass_mark
from hearthnet.ledger.odds import Draw
from hearthnet.ledger.refusals import missing
from hearthnet.ledger.state.transactions import MAX_ABSTAINED, Abstain, AddModel
from hearthnet.ledger.thresholds import MAX_READERS
from hearthnet.node.needs import BY_LOT, census
from tests.ledger.book_rig import MODEL, names
from tests.ledger.day import bench_of, forgery_odds, pool_of, releases
from tests.ledger.test_forgeries import TARGET, recruit, with_models

EVERYONE = names("h", 200)
NEW = replace(MODEL, name="new", digest="22")


def lack(rig, hosts, *models):
    rig.block(seconds=15)
    rig.block(*(rig.signed(name, Abstain(rig.time, models)) for name in hosts))


def judged_by_all(rig):
    return {name for name, pool in rig.roster.pools.items() if pool == rig.roster.pooled}


def test_a_model_that_over_a_quarter_lack_goes_by_lot_and_costs_the_others_nothing():
    rig = with_models(200, 2)
    first = judged_by_all(rig)
    rig.decree(AddModel(NEW))
    others = [name for name in EVERYONE if rig.node(name).number not in rig.roster.pools["new"]]
    rig.next_epoch()
    assert judged_by_all(rig) == first
    lack(rig, others[:51], "new")
    rig.next_epoch(2)
    assert judged_by_all(rig) == first and not missing(rig.roster)
    assert ["of new" in line for line in census(rig.roster).advice if BY_LOT in line] == [True]
    lack(rig, others[:1])
    rig.next_epoch()
    assert judged_by_all(rig) == {*first, "new"}


def test_members_who_have_been_away_since_a_model_came_are_not_taken_to_hold_it():
    rig = with_models(200, 2)
    first = judged_by_all(rig)
    rig.leave(*EVERYONE[120:])
    rig.decree(AddModel(NEW))
    rig.next_epoch(3)
    assert judged_by_all(rig) == first


@pytest.mark.parametrize("present", [200, 86])
def test_colluders_divide_no_pool_by_saying_that_they_lack_its_model(present):
    rig = with_models(200, 4)
    rig.leave(*EVERYONE[present:])
    lack(rig, EVERYONE[:30], MODEL.name)
    for _ in range(10):
        rig.next_epoch()
        assert len(judged_by_all(rig)) == 4


def test_members_who_cannot_name_all_that_they_lack_are_not_taken_to_hold_the_rest():
    assert not judged_by_all(with_models(60, MAX_ABSTAINED + 1))


@pytest.mark.parametrize("present", [200, 100])
def test_gathered_colluders_pass_no_more_forgeries_as_one_model_goes_by_lot_and_back(present):
    rig = with_models(170, 3)
    lack(rig, EVERYONE[:170], MODEL.name)
    rig.next_epoch()
    lack(rig, {"h0", *pool_of(rig, "h0")})
    others = [name for name in EVERYONE[:170] if rig.node(name).abstains]
    colluders = recruit(rig, 30)
    rig.leave(*EVERYONE[present - 30 : 170])
    for models in (MODEL.name,), (), (MODEL.name,):
        lack(rig, others, *models)
        rig.next_epoch()
        assert len(judged_by_all(rig)) == 3 - len(models)
        assert forgery_odds(rig, colluders[0], colluders) <= TARGET


def check(rig, seed):
    """The order and mark that a gateway gives a held answer of "h0"."""
    roster, drawn = rig.follower, bench_of(rig, "h0")
    plan = Plan(b"%d" % seed, spared=may_spare(roster, MODEL.name))
    order = Order(plan, MODEL.name, drawn.jurors, lambda juror: True).of(drawn.jurors)
    return order, pass_mark(roster, roster.epoch.number, rig.node("h0"), drawn, order, spared=plan.spared)


def test_a_seventh_who_lack_the_model_put_colluders_in_no_more_circles():
    rig = with_models(200, 3)
    lack(rig, EVERYONE[1:29], MODEL.name)
    order, mark = check(rig, 0)
    assert not any(juror.abstains for juror in order) and not may_spare(rig.follower, MODEL.name)
    assert Draw(len(order) + 1, 30, mark.least + 1).at_least(1) <= 0.81


@pytest.mark.parametrize("present", [200, 100, 86])
def test_a_quarter_of_the_honest_who_lack_the_model_give_colluders_no_veto_and_no_forgery(present):
    rig, colluders = with_models(200, 3), EVERYONE[1:31]
    rig.leave(*EVERYONE[present:])
    lack(rig, EVERYONE[31:present:4], MODEL.name)
    assert releases(rig, "h0") and forgery_odds(rig, colluders[0], colluders) <= TARGET
    for seed in range(20):
        order, mark = check(rig, seed)
        silent = (juror.abstains or rig.name_of[juror.id] in colluders for juror in order[:MAX_READERS])
        states = [JurorState.MISSING if each else JurorState.PASS for each in silent]
        assert reading(states, mark).result is Result.PASSED
