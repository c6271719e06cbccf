"""Colluders who are 15% of the peak get no honest host dropped or unseated, even with most of its jury."""

from fractions import Fraction

import pytest

from hearthnet.ledger.odds import Draw
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import hindrance
from hearthnet.ledger.roster import seated
from hearthnet.ledger.state.transactions import Opinion
from tests.ledger.book_rig import names
from tests.ledger.day import FOUNDERS, gathered
from tests.ledger.test_hindrance import night


def captured():
    """On a large network's deepest night: the colluders, and a host of whose jury they are a quorum."""
    rig, colluders, honest = night(400, 152, FOUNDERS)
    for _ in range(30):
        for host in filter(lambda name: name in rig.present, honest):
            if len(set(colluders) & set(rig.jurors(host))) >= rig.jury(host).quorum:
                return rig, colluders, host
        rig.next_epoch()
    pytest.fail("They captured no jury.")


def test_colluders_with_most_of_a_jury_do_not_drop_its_host():
    rig, colluders, victim = captured()
    assert hindrance(rig.follower, rig.node(victim)) is None
    rig.block(*rig.findings(victim, Opinion.FAIL, colluders))
    assert rig.standing(victim) is not Standing.DROPPED


def test_nor_do_they_unseat_the_jurors_who_fail_its_forgery():
    rig, ring, cheat = captured()
    honest = [name for name in rig.jurors(cheat) if name not in ring]
    rig.block(*rig.findings(cheat, Opinion.FAIL, honest))
    rig.block(*rig.findings(cheat, Opinion.PASS, ring))
    assert all(seated(rig.node(name)) for name in honest)


@pytest.mark.parametrize("by_day", [False, True])
def test_a_suspension_that_colluders_could_have_brought_alone_lengthens_no_later_one(by_day):
    """On the deepest night, a quorum is no more than they can draw."""
    rig, _, (victim, *_) = night(200, 200) if by_day else night(400, 152, FOUNDERS)
    terms = []
    for _ in range(3):
        rig.block(*rig.findings(victim, Opinion.SILENT, rig.jurors(victim)))
        assert rig.standing(victim) is Standing.SUSPENDED
        began = rig.roster.epoch.number
        while rig.standing(victim) is Standing.SUSPENDED:
            rig.next_epoch()
        terms.append(rig.roster.epoch.number - began - 1)
        rig.rule(victim, Opinion.ADMIT)
    assert terms == ([1, 2, 4] if by_day else [1, 1, 1])


@pytest.mark.parametrize("present", [400, 300, 267, 200, 160])
def test_colluders_reach_a_drops_bar_in_under_1_jury_in_100_billion_at_any_hour(present):
    """After growth, two thirds of the peak are usual, so until then no juror counts as missing."""
    rig, colluders, (victim, *_) = night(400, present)
    drawn = rig.jury(victim)
    assert Draw(present - 1, len(colluders), len(drawn.jurors)).at_least(drawn.bar) <= Fraction(1, 10**11)


@pytest.mark.parametrize("honest_holders", [0, 20, 45, 46, 55, 70, 100, 130, 170])
def test_colluders_who_gather_for_one_model_keep_no_cheat_listed(honest_holders):
    """Each epoch draws a new jury. A model of whose holders they may be two fifths is refused."""
    rig, colluders, honest = gathered(honest_holders)
    cheats = [name for name in colluders[:10] if not hindrance(rig.follower, rig.node(name))]
    assert len(cheats) == 10 * (honest_holders > 45)
    for _ in range(1 if honest_holders >= 100 else 4):
        rig.block(*(each for cheat in cheats for each in rig.findings(cheat, Opinion.FAIL, honest)))
        cheats = [name for name in cheats if rig.standing(name) is Standing.VERIFIED]
        rig.next_epoch()
    assert not cheats


HUNG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="They can be over a third of its jurors")


@pytest.mark.parametrize("honest_holders", [pytest.param(46, marks=HUNG), pytest.param(55, marks=HUNG), 70])
def test_colluders_who_gather_for_one_model_delay_no_verdict(honest_holders):
    rig, colluders, honest = gathered(honest_holders)
    rig.block(*(each for cheat in colluders[:10] for each in rig.findings(cheat, Opinion.FAIL, honest)))
    assert Standing.VERIFIED not in map(rig.standing, colluders[:10])


@pytest.mark.parametrize("honest_holders", [0, 20, 46, 70, 170])
def test_nor_do_they_drop_any_of_its_honest_hosts(honest_holders):
    rig, colluders, _ = gathered(honest_holders)
    for victim in names("h", 200)[30::10]:
        rig.block(*rig.findings(victim, Opinion.FAIL, colluders))
        assert rig.standing(victim) is Standing.VERIFIED
