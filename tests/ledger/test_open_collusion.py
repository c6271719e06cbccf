"""What colluders can still do. Each expected failure is a known issue, beside a case that holds."""

from fractions import Fraction
from random import Random

import pytest

from hearthnet.audit.escalation import JurorState, Result
from hearthnet.ledger.jury import UNINVITED_RATE
from hearthnet.ledger.odds import Draw
from hearthnet.ledger.records import Standing
from hearthnet.ledger.state.transactions import Opinion
from tests.ledger.book_rig import Rig, names
from tests.ledger.day import FOUNDERS, forgery_odds, mark_for, outcome, readers_of, releases
from tests.ledger.test_ageing import PEAK, keys_spent
from tests.ledger.test_calls import blocks_until_withdrawn
from tests.ledger.test_founders import with_one_founders_guests
from tests.ledger.test_hindrance import night


def known(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("earlier_calls", [1, 2])
def test_three_silent_doors_do_not_hide_a_hosts_death(earlier_calls):
    rig = Rig(relays=20, hosts=20)
    honest = rig.doors("h0")[:2]
    for door in honest[:earlier_calls]:
        rig.block(rig.calling("h0", door))
        rig.block(rig.answer("h0"))
        rig.block()
    assert blocks_until_withdrawn(rig, "h0", lambda: [rig.calling("h0", door) for door in honest])


@pytest.mark.parametrize(("liars", "answers"), [(1, 1), (2, 5)])
def test_a_minority_of_its_doors_has_a_host_answer_at_most_once_a_minute(liars, answers):
    rig, called = Rig(relays=20, hosts=20), 0
    for _ in range(100):
        rig.block(*(rig.calling("h0", door) for door in rig.doors("h0")[:liars]), seconds=2)
        if rig.node("h0").called:
            called += 1
            rig.block(rig.answer("h0"))
    assert called == answers


@pytest.mark.parametrize("silent", [5, known(7, "Each guest has a vote, whoever invited it")])
def test_one_founders_guests_do_not_block_a_drop(silent):
    rig, guests = with_one_founders_guests()
    rig.block(*rig.findings("stranger", Opinion.FAIL, [*names("h", 6), *guests[silent:]]))
    assert rig.standing("stranger") is Standing.DROPPED


@pytest.mark.parametrize("load", [0.1, 0.02, known(0.005, "A spent key costs time, and not answers")])
def test_a_cheat_that_ages_its_own_keys_spoils_under_1_in_1000_of_a_quiet_networks_answers(load):
    """An old key spoils about 16 answers if a tenth are audited, and fewer in proportion."""
    assert 1.6 / UNINVITED_RATE * keys_spent(members=7, days=3) < 7 * 3 * 24 * 6 * PEAK * load / 1000


@pytest.mark.parametrize("lead", [2, known(6, "A held answer has six readers beside its writer")])
def test_colluders_read_under_half_of_the_answers_that_jurors_must_pass(lead):
    rig, colluders, (host, *_) = night(200, 200)
    hosts = 1 + mark_for(rig, host, readers_of(rig, host), lead=lead).least
    assert Draw(200, len(colluders), hosts).at_least(1) < Fraction(1, 2)


@pytest.mark.parametrize(("peak", "present"), [(400, 152), (800, 304)])
def test_silent_colluders_withhold_no_held_answer_on_a_large_networks_deepest_night(peak, present):
    (rig, colluders, (host, *_)), lot = night(peak, present, FOUNDERS), Random(1)
    readers = readers_of(rig, host)
    assert releases(rig, host) and forgery_odds(rig, colluders[0], colluders) <= Fraction(1, 25_000)
    for _ in range(100):
        lot.shuffle(readers)
        states = [JurorState.MISSING if rig.name_of[n.id] in colluders else JurorState.PASS for n in readers]
        assert outcome(rig, host, readers, states) is Result.PASSED


@pytest.mark.parametrize("present", [400, known(152, "On the deepest night they are 60% of a few juries")])
def test_colluders_have_no_honest_host_suspended(present):
    rig, colluders, honest = night(400, present, FOUNDERS)
    for _ in range(30):
        victim = max(honest[:92], key=lambda name: len(set(colluders).intersection(rig.jurors(name))))
        rig.block(*rig.findings(victim, Opinion.SILENT, colluders))
        assert rig.standing(victim) is Standing.VERIFIED
        rig.next_epoch()
