"""Colluders who are 15% of the peak get no honest host dropped or unseated, even with most of its jury."""

from fractions import Fraction

import pytest

from hearthnet.ledger.odds import Draw
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import hindrance
from hearthnet.ledger.roster import seated
from hearthnet.ledger.state import pools
from hearthnet.ledger.state.transactions import Opinion
from tests.ledger.book_rig import names
from tests.ledger.day import pool_of
from tests.ledger.test_forgeries import with_models
from tests.ledger.test_hindrance import night


def gathered(monkeypatch):
    """Of 200 members, 30 collude, and all of those judge the first of ten models that few can hold."""
    monkeypatch.setattr(pools, "MOST_LACKING", -1)
    rig = with_models(200, 10)
    pool = pool_of(rig, "h0") | {"h0"}
    return rig, sorted(pool)[1:31], [name for name in names("h", 200) if name not in pool]


def test_colluders_who_gather_in_one_models_pool_drop_none_of_its_hosts(monkeypatch):
    rig, colluders, honest = gathered(monkeypatch)
    for victim in honest[:10]:
        assert len(set(colluders) & set(rig.jurors(victim))) >= rig.jury(victim).quorum
        assert hindrance(rig.follower, rig.node(victim)) is None
        rig.block(*rig.findings(victim, Opinion.FAIL, colluders))
        assert rig.standing(victim) is not Standing.DROPPED


def test_nor_do_they_unseat_the_jurors_who_fail_their_forgery(monkeypatch):
    rig, (cheat, *ring), _ = gathered(monkeypatch)
    honest = [name for name in rig.jurors(cheat) if name not in ring]
    rig.block(*rig.findings(cheat, Opinion.FAIL, honest))
    rig.block(*rig.findings(cheat, Opinion.PASS, ring))
    assert all(seated(rig.node(name)) for name in honest)


@pytest.mark.parametrize("seconded", [False, True])
def test_a_suspension_that_colluders_could_have_brought_alone_lengthens_no_later_one(monkeypatch, seconded):
    if seconded:
        rig, _, (victim, *_) = night(200, 200)
    else:
        rig, colluders, (victim, *_) = gathered(monkeypatch)
    terms = []
    for _ in range(3):
        rig.block(*rig.findings(victim, Opinion.SILENT, rig.jurors(victim) if seconded else colluders))
        assert rig.standing(victim) is Standing.SUSPENDED
        began = rig.roster.epoch.number
        while rig.standing(victim) is Standing.SUSPENDED:
            rig.next_epoch()
        terms.append(rig.roster.epoch.number - began - 1)
        rig.rule(victim, Opinion.ADMIT)
    assert terms == ([1, 2, 4] if seconded else [1, 1, 1])


@pytest.mark.parametrize("models", [3, 4, 8])
def test_the_honest_jurors_of_a_divided_pool_still_drop_a_cheat(monkeypatch, models):
    monkeypatch.setattr(pools, "MOST_LACKING", -1)
    rig = with_models(200, models)
    rig.block(*rig.findings("h0", Opinion.FAIL, names("h", 200)[30:]))
    assert rig.standing("h0") is Standing.DROPPED


@pytest.mark.parametrize("present", [400, 300, 267, 200, 160])
def test_colluders_reach_a_drops_bar_in_under_1_jury_in_100_billion_at_any_hour(present):
    """After growth, two thirds of the peak are usual, so until then no juror counts as missing."""
    rig, colluders, (victim, *_) = night(400, present)
    drawn = rig.jury(victim)
    assert Draw(present - 1, len(colluders), len(drawn.jurors)).at_least(drawn.bar) <= Fraction(1, 10**11)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Colluders can be most of one model's jurors")
def test_colluders_who_gather_in_one_models_pool_keep_no_cheat_listed(monkeypatch):
    rig, (cheat, *ring), _ = gathered(monkeypatch)
    rig.block(*rig.findings(cheat, Opinion.FAIL, [name for name in rig.jurors(cheat) if name not in ring]))
    assert rig.standing(cheat) is not Standing.VERIFIED
