"""Colluders who are 15% of the peak pass at most 1 forged held answer in 25,000, whoever else is present."""

from fractions import Fraction
from itertools import combinations
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.audit.escalation import JurorState, Result, reading
from hearthnet.audit.lineup import Lineup
from hearthnet.ledger.jury import may_spare, most_readers, pass_mark
from hearthnet.ledger.odds import Draw, safe_lead
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import hindrance, lack_of_readers, refusal
from hearthnet.ledger.state.transactions import Abstain, AddModel, Opinion, RetireModel, Shrink
from hearthnet.ledger.thresholds import HELD_LEAD, MAX_READERS, colluders_among, drawn_evenly
from hearthnet.node.needs import census
from tests.ledger.book_rig import MODEL, Rig, key, names
from tests.ledger.day import (
    FOUNDERS,
    Day,
    bench_of,
    forgery_odds,
    forges,
    gathered,
    mark_for,
    outcome,
    pool_of,
    readers_of,
    releases,
    with_models,
)
from tests.ledger.test_founders import with_one_founders_guests
from tests.ledger.test_hindrance import bring_in, night
from tests.ledger.test_readers import club

TARGET = Fraction(1, 25_000)


def result(rig, host, passing, barred=(), others=JurorState.FAIL):
    """What a gateway makes of a held answer if `passing` come first in its order, and all readers reply."""
    readers = sorted(readers_of(rig, host, barred), key=lambda each: rig.name_of[each.id] not in passing)
    states = [JurorState.PASS if rig.name_of[each.id] in passing else others for each in readers]
    return outcome(rig, host, readers, states)


def test_the_odds_are_those_of_counting_every_order():
    lot = Random(1)
    for _ in range(200):
        members = lot.randint(1, 11)
        draw = Draw(members, lot.randint(0, members), lot.randint(0, members))
        lead, passes = lot.randint(1, 5), lot.randint(1, 7)
        placings = list(combinations(range(members), draw.colluders))
        seated = [[place for place in places if place < draw.seats] for places in placings]
        forged = sum(
            any(2 * n - (place + 1) >= lead or n >= passes for n, place in enumerate(places, 1))
            for places in seated
        )
        assert draw.forgery(lead, passes) == Fraction(forged, len(placings))
        assert draw.at_least(passes) == Fraction(sum(len(each) >= passes for each in seated), len(placings))


@pytest.mark.parametrize(("members", "trough"), [(12, 0.4), (40, 0.25), (100, 0.25), (200, 0.27)])
def test_forged_calls_pass_at_most_1_in_25_000_at_every_hour(members, trough):
    day, released = Day(members, trough), 0
    for hour in day.hours():
        for host in [name for name in sorted(day.colluders) if releases(day.rig, name)][:2]:
            assert forgery_odds(day.rig, host, day.colluders) <= TARGET, hour
        released += any(releases(day.rig, name) for name in day.colluders)
    assert released >= 20


@pytest.mark.parametrize(("peak", "present"), [(200, 120), (200, 86), (200, 76), (100, 43), (60, 26)])
def test_held_answers_are_released_at_night_and_forgeries_are_not(peak, present):
    (rig, colluders, honest), lot = night(peak, present), Random(peak + present)
    assert all(releases(rig, name) for name in (*colluders, *honest))
    assert result(rig, honest[0], passing=honest) is Result.PASSED
    assert forgery_odds(rig, colluders[0], colluders) <= TARGET
    # At those odds, three of under a thousand pass once in 100,000 samples.
    assert sum(forges(rig, host, colluders, lot) for host in colluders for _ in range(30)) < 3


@pytest.mark.parametrize(("present", "readers"), [(200, 2), (120, 3), (86, 5), (76, 6)])
def test_a_check_with_a_lead_of_two_keeps_its_odds_at_night(present, readers):
    rig, colluders, _ = night(200, present)
    assert forgery_odds(rig, colluders[0], colluders, lead=2) <= Fraction(1, 24)
    assert mark_for(rig, colluders[0], readers_of(rig, colluders[0]), lead=2).least == readers


@pytest.mark.parametrize("present", [200, 120, 76])
def test_liars_withhold_a_checked_answer_no_sooner_than_they_could_pass_a_held_one(present):
    rig, _, (host, *_) = night(200, present)
    readers = readers_of(rig, host)
    checked, held = mark_for(rig, host, readers, lead=2), mark_for(rig, host, readers)
    for liars in held.lead - 1, held.lead:
        states = [JurorState.FAIL] * liars + [JurorState.UNASKED] * 50
        assert reading(states, checked).result is (Result.FAILED if liars == held.lead else None)


def test_a_stranger_who_forges_has_every_colluder_for_a_juror_and_gains_nothing():
    rig, colluders, _ = night(60, 20)
    rig.present.append("stranger")
    rig.block(rig.joining("stranger"))
    assert set(colluders) <= set(rig.jurors("stranger"))
    assert forgery_odds(rig, "stranger", colluders) <= TARGET


def test_colluders_gain_nothing_by_having_honest_jurors_barred():
    rig, colluders, honest = night(100, 40)
    for barred in range(len(honest) + 1):
        readers = readers_of(rig, colluders[0], honest[:barred])
        mark = mark_for(rig, colluders[0], readers)
        assert Draw(len(readers), len(colluders) - 1, len(readers)).forgery(mark.lead, mark.passes) <= TARGET


@pytest.mark.parametrize(("peak", "present", "barred"), [(200, 86, 6), (400, 160, 15)])
def test_nor_do_they_in_a_large_network(peak, present, barred):
    rig, colluders, _ = night(peak, present)
    assert forgery_odds(rig, colluders[0], colluders, barred=barred) <= TARGET


@pytest.mark.parametrize(("peak", "present"), [(60, 60), (200, 200), (200, 180), (400, 400), (400, 160)])
def test_colluders_gain_nothing_when_slow_jurors_are_asked_last(peak, present):
    rig, colluders, _ = night(peak, present)
    host, roster = colluders[0], rig.follower
    readers, spared = readers_of(rig, host), may_spare(roster, MODEL.name)
    assert spared == max(0, present - peak + (peak - 1) // 7)
    mark = pass_mark(roster, roster.epoch.number, rig.node(host), bench_of(rig, host), readers, spared=spared)
    first, seats = present - spared, min(present - spared - 1, most_readers(roster))
    assert Draw(first - 1, len(colluders) - 1, seats).forgery(mark.lead, mark.passes) <= TARGET
    # Nor by choosing which of a circle writes, in any of a conversation's steps.
    assert Draw(first, len(colluders), seats + 1).forgery(mark.lead + 1, mark.passes + 1) <= TARGET
    assert mark.lead <= HELD_LEAD + 1 or not spared


@pytest.mark.parametrize("peak", [*range(14, 48), 60, 80, 100, 200, 1000, 3000])
def test_by_day_colluders_are_in_at_most_81_percent_of_circles(peak):
    first, colluders = drawn_evenly(peak), colluders_among(peak)
    others = Draw(first - 1, colluders - 1, min(first - 1, MAX_READERS))
    size = 1 + max(HELD_LEAD, safe_lead(others, first, TARGET))
    assert Draw(first, colluders, size).at_least(1) <= Fraction(81, 100)


@pytest.mark.parametrize("members", [40, 200, 400])
def test_colluders_who_gather_for_one_model_pass_no_forgery_however_few_others_hold_it(members):
    (rig, colluders, holders), released = gathered(members, members), []
    while holders:
        released.append(releases(rig, "h0"))
        assert forgery_odds(rig, "h0", colluders) <= TARGET or not released[-1]
        rig.lack(holders[: members // 20], MODEL.name)
        del holders[: members // 20]
    assert all(released[:10]) and not any(released[-3:])


@pytest.mark.parametrize(("holders", "staying"), [(170, 145), (170, 70), (60, 50), (60, 18), (170, 18)])
def test_an_outage_of_one_models_honest_jurors_hides_no_colluders_for_a_week(holders, staying):
    rig, colluders, honest = gathered(holders)
    rig.leave(*honest[staying:])
    for _ in range(7 * 4):
        assert releases(rig, "h0") == (staying > 18)
        assert forgery_odds(rig, "h0", colluders) <= TARGET or not releases(rig, "h0")
        rig.next_epoch(6)


def halved(days):
    """Of 200 members, 100 honest ones have been away for so long. Returns the two groups that are left."""
    rig, colluders, honest = gathered(170)
    rig.leave(*honest[70:])
    rig.next_epoch(days * 24)
    return rig, colluders, honest[:70]


def test_an_outage_of_any_length_hides_no_colluders():
    rig, colluders, _ = halved(days=10)
    for _ in range(3):
        assert releases(rig, "h0") and forgery_odds(rig, "h0", colluders) <= TARGET
        rig.next_epoch(10 * 24)
    assert rig.roster.peak < 105


def test_queries_are_refused_after_a_long_decline_until_the_founders_accept_it():
    rig, _, honest = halved(days=28)
    rig.leave(*honest[40:])
    roster, vote = rig.follower, f"hearthnet network shrink --hosts {rig.roster.peak}"
    assert (cause := refusal(roster, MODEL.name)).endswith(vote) and cause in census(roster).advice
    rig.decree(Shrink(0, roster.peak))
    assert not refusal(roster, MODEL.name)
    assert releases(rig, "h0") and not any("shrink" in line for line in census(roster).advice)


@pytest.mark.parametrize("members", [8, 14, 20, 40])
def test_a_club_that_slowly_loses_most_members_is_served_or_told_to_shrink_and_passes_no_forgery(members):
    rig, everyone, count = Rig(hosts=members, epoch_seconds=86_400), names("h", members), 3 * members // 20
    colluders, honest = everyone[:count], everyone[count:]
    while len(honest) > 4:
        rig.leave(honest.pop())
        rig.next_epoch(7)
        cause = refusal(rig.follower, MODEL.name)
        assert "network shrink" in cause if 10 * rig.roster.present <= 3 * members else cause is None
        for host in colluders[:1]:
            assert forgery_odds(rig, host, colluders) <= TARGET or not releases(rig, host)
    rig.decree(Shrink(0, rig.roster.present))
    assert releases(rig, honest[0]) and not refusal(rig.follower, MODEL.name)


def test_the_highest_peak_outlasts_a_restart_and_a_recovery_and_holds_for_conversations():
    rig, colluders, _ = halved(days=10)
    rig.book.restore(*rig.book.dump())
    rig.apply(rig.book.plan_recovery([key("r5").id], rig.time + 1000))
    assert rig.roster.peak < rig.roster.highest == rig.follower.highest == 200
    readers, no_one_left = readers_of(rig, "h0"), Lineup(members=(), lead=HELD_LEAD, pool=200)
    mark = mark_for(rig, "h0", readers)
    mark = no_one_left.raised(mark, rig.follower, rig.node("h0"), bench_of(rig, "h0"), readers)
    assert mark.least_lead == len(colluders)


def test_colluders_who_outlast_a_long_decline_keep_no_cheat_listed():
    rig, _, honest = halved(days=28)
    rig.leave(*honest[25:])
    rig.block(*rig.findings("h0", Opinion.FAIL, honest[:25]))
    assert hindrance(rig.follower, rig.node("h0")) or rig.standing("h0") is not Standing.VERIFIED


def test_no_wait_hands_a_refused_model_to_the_colluders_who_hold_it():
    rig, _, honest = gathered(90)
    rig.leave(*honest[18:])
    for _ in range(28):
        rig.next_epoch(24)
        assert refusal(rig.follower, MODEL.name) and not refusal(rig.follower, "model-1")


def test_the_first_epoch_of_two_models_has_one_pool_though_it_is_stored_in_two_lists():
    rig = Rig(hosts=200, both_models=True)
    assert len(rig.roster.epoch.jurors[MODEL.name]) < 120 and len(pool := sorted(pool_of(rig, "h0"))) == 199
    assert releases(rig, "h0") and forgery_odds(rig, "h0", pool[:29]) <= TARGET


@pytest.mark.parametrize("models", [2, 3, 4, 17])
def test_with_several_models_colluders_are_in_at_most_81_percent_of_circles_by_day(models):
    rig = with_models(200, models)
    roster, readers = rig.follower, readers_of(rig, "h0")
    spared = may_spare(roster, MODEL.name)
    mark = pass_mark(roster, roster.epoch.number, rig.node("h0"), bench_of(rig, "h0"), readers, spared=spared)
    pool = len(roster.pooled)
    assert Draw(pool - spared, colluders_among(pool), 1 + mark.least).at_least(1) <= Fraction(81, 100)


@pytest.mark.parametrize("seed", range(2))
def test_with_two_models_colluders_gain_nothing_by_their_choice_of_guests_hours_or_model(seed):
    rig, lot = with_models(120, 2), Random(seed)
    colluders, honest = names("h", 120)[:18], names("h", 120)[18:]
    lot.shuffle(honest)
    for turn in range(8):
        rig.leave(*colluders[-4:], *honest[-8:])
        colluders[-4:], honest[-8:] = names(f"guest {turn} ", 4), []
        bring_in(rig, colluders[-4:], wait=0, inviters=FOUNDERS)
        rig.next_epoch(turn % 3)
        rig.block(rig.joining(colluders[1 + turn], model="model-1"))
        rig.block(rig.signed(lot.choice(colluders), Abstain(rig.time, (MODEL.name,))))
        assert pool_of(rig, "h0") >= set(honest)
        assert all(forgery_odds(rig, "h0", colluders, barred=barred) <= TARGET for barred in (0, 6))


def at_night(models, present):
    rig = with_models(200, models)
    rig.leave(*names("h", 200)[present:])
    return rig


def withheld_at_night(models, present):
    """Of twenty held answers, on which the colluders are silent."""
    rig, lot, passed = at_night(models, present), Random(1), 0
    readers = readers_of(rig, "h0")
    colluders = sorted(pool_of(rig, "h0"))[: 30 * len(readers) // (present - 1)]
    assert releases(rig, "h0")
    for _ in range(20):
        lot.shuffle(readers)
        states = [JurorState.MISSING if rig.name_of[n.id] in colluders else JurorState.PASS for n in readers]
        passed += outcome(rig, "h0", readers, states) is Result.PASSED
    return 20 - passed


@pytest.mark.parametrize(("models", "present"), [(2, 86), (3, 86), (4, 86), (17, 86), (4, 100)])
def test_with_several_models_silent_colluders_withhold_no_held_answer_at_night(models, present):
    assert not withheld_at_night(models, present)


def test_with_several_models_held_answers_are_taken_deep_in_the_night():
    rig = at_night(4, 86)
    assert not lack_of_readers(rig.follower, rig.node("h0"), lambda _: True)


@pytest.mark.parametrize("present", [200, 100])
def test_colluders_who_have_gathered_pass_no_more_forgeries_as_a_third_model_goes_and_comes(present):
    rig, colluders, _ = gathered(present - 30, models=3)
    for order in RetireModel("model-2"), AddModel(replace(MODEL, name="new", digest="22")):
        rig.decree(order)
        for _ in range(2):
            assert releases(rig, "h0") and forgery_odds(rig, "h0", colluders) <= TARGET
            rig.next_epoch()


@pytest.mark.parametrize("before", [0, 190], ids=["first", "as it is outgrown"])
def test_colluders_who_join_a_growing_network_pass_no_more_forgeries_and_condemn_no_one(before):
    """Newcomers who outnumber the seated sit at once."""
    rig, colluders, honest = with_models(190, 4), names("colluder", 78), names("newcomer", 268)
    mixed = [name for pair in zip(colluders, honest[before:], strict=False) for name in pair]
    bring_in(rig, [*honest[:before], *mixed, *honest[before + 78 :]], wait=0, inviters=FOUNDERS)
    assert 20 * len(colluders) <= 3 * rig.roster.peak
    for host in names("h", 20):
        rig.block(*rig.findings(host, Opinion.FAIL, colluders))
    assert {verdict.standing for verdict in rig.verdicts} == {Standing.VERIFIED}
    assert releases(rig, "h0") and forgery_odds(rig, "h0", colluders) <= TARGET


def test_by_day_six_jurors_read_a_held_answer_and_only_their_lead_releases_it():
    rig, *_ = night(200, 200)
    readers = readers_of(rig, "h0")
    assert mark_for(rig, "h0", readers).lead == HELD_LEAD
    states = [JurorState.MISSING] * 43 + [JurorState.PASS] * (len(readers) - 43)
    assert outcome(rig, "h0", readers, states) is not Result.PASSED


@pytest.mark.parametrize(("peak", "present"), [(400, 400), (400, 160), (200, 86), (200, 76)])
def test_a_cheat_gains_nothing_by_waiting_for_a_jury_of_its_friends(peak, present):
    rig, colluders, _ = night(peak, present)
    friends = [*rig.jurors("h0"), *sorted(pool_of(rig, "h0") - set(rig.jurors("h0")))][: len(colluders) - 1]
    assert releases(rig, "h0") and forgery_odds(rig, "h0", friends) <= TARGET
    assert sum(forges(rig, "h0", friends, Random(lot)) for lot in range(300)) < 2


def test_held_answers_are_refused_where_no_threshold_is_safe_and_plain_ones_go_on():
    rig = club(12)
    rig.leave(*names("h", 12)[7:])
    assert refusal(rig.follower, MODEL.name) is None and hindrance(rig.follower, rig.node("h0")) is None
    may_read = set(map(rig.node, ("h5", "h6"))).__contains__
    assert "passes of 4 jurors, and only 2" in lack_of_readers(rig.follower, rig.node("h0"), may_read)
    assert not releases(rig, "h0", barred=("h1", "h2", "h3")) and releases(rig, "h0", barred=("h1", "h2"))


@pytest.mark.parametrize("people", range(3, 19))
def test_most_readers_pass_a_held_answer_and_no_tie_does(people):
    rig = club(people)
    barred, readers = rig.jurors("h0")[: people // 3], rig.jurors("h0")[people // 3 :]
    assert releases(rig, "h0", barred)
    for others in JurorState.FAIL, JurorState.MISSING:
        assert result(rig, "h0", readers[: len(readers) // 2 + 1], barred, others) is Result.PASSED
        assert result(rig, "h0", readers[: len(readers) // 2], barred, others) is not Result.PASSED


@pytest.mark.parametrize("people", range(4, 19))
def test_absence_lowers_what_a_held_answer_needs_only_to_deny_colluders_a_veto(people):
    rig, everyone = club(people), names("h", people)
    barred = everyone[-(people // 3) :]
    needed = mark_for(rig, "h0", readers_of(rig, "h0", barred)).least
    for leaver in everyone[needed : -len(barred)]:
        rig.leave(leaver)
        passed = result(rig, "h0", everyone[1:needed], barred, JurorState.MISSING) is Result.PASSED
        assert passed == (needed <= len(readers_of(rig, "h0", barred)) < needed + 3 * people // 20)
        readers, colluders = readers_of(rig, "h0", barred), 3 * people // 20
        least = mark_for(rig, "h0", readers).least
        assert least >= max(min(needed, len(readers) - colluders), len(readers) // 2 + 1, colluders + 1)


@pytest.mark.parametrize("peak", [12, 14, 20, 27, 40, 60])
def test_in_a_small_network_the_honest_alone_pass_a_held_answer_or_it_is_refused_at_once(peak):
    (rig, colluders, honest), served = night(peak, peak), 0
    while len(honest) > 1:
        for barred in (honest[1 : 1 + count] for count in (0, 3, 6)):
            released = releases(rig, honest[0], barred)
            assert released == releases(rig, colluders[0], barred)
            if released:
                served += 1
                readers = sorted(
                    readers_of(rig, honest[0], barred), key=lambda n: rig.name_of[n.id] in honest
                )
                for lie in JurorState.MISSING, JurorState.FAIL, JurorState.DOUBT:
                    states = [JurorState.PASS if rig.name_of[n.id] in honest else lie for n in readers]
                    # Beyond one jury, liars who come first can win by a lead, at a forgery's odds.
                    if lie is JurorState.MISSING or rig.jury(honest[0]).whole:
                        assert outcome(rig, honest[0], readers, states) is Result.PASSED
                assert forgery_odds(rig, colluders[0], colluders, barred=len(barred)) <= TARGET
        rig.leave(honest.pop())
    assert served > peak // 2


@pytest.mark.parametrize("host", ["guest0", "stranger"])
@pytest.mark.parametrize("others", [JurorState.FAIL, JurorState.MISSING, JurorState.ABSENT])
def test_one_founders_guests_pass_no_held_answer(host, others):
    rig, guests = with_one_founders_guests()
    for barred in range(5):
        assert result(rig, host, guests, names("h", barred), others) is not Result.PASSED
    assert result(rig, host, [*guests, "h5"], others=others) is Result.PASSED


def test_the_one_host_that_an_organiser_did_not_invite_has_no_veto():
    rig, guests = Rig(relays=5, hosts=1, min_jurors=1), names("guest", 6)
    bring_in(rig, guests)
    assert result(rig, "guest0", passing=guests) is Result.PASSED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A second founder's pass is enough")
def test_two_founders_guests_pass_no_held_answer_in_a_small_network():
    rig, guests = Rig(hosts=6), names("guest", 5)
    bring_in(rig, guests, inviters=("r0", "r1"))
    rig.next_epoch(2)
    assert result(rig, "guest0", guests, barred=names("h", 3)) is not Result.PASSED
