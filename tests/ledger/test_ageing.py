"""What ages an uninvited host's key, and what doesn't."""

from math import ceil

import pytest

from hearthnet.ledger.records import Age, Standing
from hearthnet.ledger.state.ageing import OLD_ANSWERS, YOUNG_ANSWERS, lead_by_age, most_answers, young
from hearthnet.ledger.state.transactions import Opinion, Vouch
from tests.ledger.book_rig import Rig, names

PEAK = 400
EPOCHS = OLD_ANSWERS // PEAK
WARY_EPOCHS = ceil(7 * 24 * 6 / 20)


def admit(rig, guest):
    rig.block(rig.joining(guest), seconds=20)
    rig.rule(guest, Opinion.ADMIT)
    rig.present.append(guest)


def with_guests(*guests, hosts=20):
    rig = Rig(hosts=hosts)
    for guest in guests:
        admit(rig, guest)
    return rig


def serve(rig, guests, answers, epochs, speaking=slice(None)):
    """Each epoch's jurors vouch in the next. The last word has been counted when this returns."""
    for _ in range(epochs):
        epoch, juries = rig.roster.epoch.number, {guest: rig.jurors(guest)[speaking] for guest in guests}
        rig.next_epoch()
        for guest, jurors in juries.items():
            word = Vouch(epoch, ((rig.node(guest).number, answers),))
            rig.block(*(rig.signed(juror, word) for juror in jurors))
    rig.next_epoch()


@pytest.mark.parametrize(("answers", "epochs"), [(PEAK, EPOCHS), (PEAK // 4, 4 * EPOCHS), (10**9, EPOCHS)])
def test_a_key_is_old_after_90_minutes_of_the_peaks_load_and_never_sooner(answers, epochs):
    rig = with_guests("guest")
    assert (
        most_answers(rig.roster.parameters) == PEAK and EPOCHS * rig.roster.parameters.epoch_seconds == 5400
    )
    serve(rig, ["guest"], answers, epochs - 1)
    assert young(rig.node("guest"))
    serve(rig, ["guest"], answers, 1)
    assert not young(rig.node("guest")) and not young(rig.follower.nodes[rig.node("guest").id])


def test_waiting_ages_no_key():
    rig = with_guests("guest")
    rig.next_epoch(5 * EPOCHS)
    assert rig.node("guest").age is Age.NEW


def test_the_more_a_key_has_served_the_fewer_jurors_check_it():
    rig, leads = with_guests("guest"), []
    for answers, epochs in (YOUNG_ANSWERS - 1, 1), (1, 1), (PEAK, EPOCHS):
        serve(rig, ["guest"], answers, epochs)
        leads.append(lead_by_age(rig.node("guest")))
    assert leads == [6, 2, 0] and not lead_by_age(rig.node("h0"))


def test_under_a_quorum_of_its_jury_ages_no_key():
    rig = with_guests("guest")
    serve(rig, ["guest"], PEAK, 2 * EPOCHS, speaking=slice(rig.jury("guest").quorum - 1))
    assert rig.node("guest").age is Age.NEW


def test_only_a_jurors_first_word_on_the_last_epoch_is_heard():
    rig = with_guests("guest", hosts=70)
    epoch, jurors, served = rig.roster.epoch.number, rig.jurors("guest"), ((rig.node("guest").number, 9),)
    stranger = next(host for host in names("h", 70) if host not in jurors)
    word = rig.signed(jurors[0], Vouch(epoch, served))
    assert not rig.block(word).used
    rig.next_epoch()
    again = rig.signed(jurors[0], Vouch(epoch, served * 2))
    others = [rig.signed(name, Vouch(epoch, served)) for name in (stranger, "guest", "r0")]
    assert rig.block(word, again, *others).used == (word,)
    rig.next_epoch()
    assert not rig.block(word).used


def test_more_keys_age_no_more_of_them():
    guests = names("guest", 9)
    rig = with_guests(*guests)
    serve(rig, guests, PEAK, 2 * EPOCHS)
    assert sum(not young(rig.node(guest)) for guest in guests) == 2 * 3  # 15% of 20 members at a time.


def test_a_key_keeps_its_age_through_an_absence():
    rig = with_guests("guest")
    serve(rig, ["guest"], PEAK, EPOCHS)
    rig.leave("guest")
    rig.next_epoch(5)
    assert not rig.listed("guest")
    rig.block(rig.joining("guest"))
    assert not young(rig.node("guest"))


def test_a_suspension_makes_a_key_new_again():
    rig = with_guests("guest")
    serve(rig, ["guest"], PEAK, EPOCHS)
    rig.rule("guest", Opinion.PROBE_DOUBT)
    rig.next_epoch(3)
    rig.rule("guest", Opinion.ADMIT)
    assert rig.node("guest").age is Age.NEW
    rig.next_epoch(WARY_EPOCHS)
    serve(rig, ["guest"], PEAK, EPOCHS - 1)
    assert young(rig.node("guest"))
    serve(rig, ["guest"], PEAK, 1)
    assert not young(rig.node("guest"))


def test_a_free_keys_blunder_shields_no_old_key():
    rig = with_guests("old", "free")
    serve(rig, ["old"], PEAK, EPOCHS)
    for guest in ("free", "old"):
        rig.rule(guest, Opinion.BLUNDER)
        assert rig.standing(guest) is Standing.SUSPENDED


@pytest.mark.parametrize("opinion", [Opinion.FAIL, Opinion.BLUNDER, Opinion.PROBE_DOUBT])
def test_an_old_keys_conviction_has_the_others_checked_for_a_week_over_the_members(opinion):
    rig = with_guests(*(guests := ["spent", "saved", "away"]), "late")
    serve(rig, guests, PEAK, EPOCHS)
    rig.leave("away")
    rig.next_epoch(5)
    assert not rig.listed("away") and not young(rig.node("saved"))
    rig.rule("spent", opinion)
    end = rig.roster.epoch.number + WARY_EPOCHS
    rig.block(rig.joining("away"))
    rig.present.append("away")
    assert [lead_by_age(rig.follower.nodes[rig.node(name).id]) for name in guests[1:]] == [2, 2]
    serve(rig, others := ["saved", "away", "late"], PEAK, EPOCHS)
    rig.next_epoch(end - rig.roster.epoch.number)
    assert all(young(rig.node(name)) for name in others)
    rig.next_epoch()
    assert not any(young(rig.node(name)) for name in others)


@pytest.mark.parametrize(("answers", "lead"), [(YOUNG_ANSWERS - 1, 2), (YOUNG_ANSWERS, 6)])
def test_a_young_keys_conviction_has_young_keys_count_as_new_for_a_while_and_no_old_one(answers, lead):
    rig = with_guests("old", "spent", "saved", "late")
    serve(rig, ["old"], PEAK, EPOCHS)
    serve(rig, ["saved"], PEAK, 1)
    serve(rig, ["spent"], answers, 1)
    rig.rule("spent", Opinion.FAIL)
    assert [lead_by_age(rig.node(name)) for name in ("old", "saved")] == [0, lead]
    serve(rig, ["late"], PEAK, 1)
    assert [lead_by_age(rig.node(name)) for name in ("old", "saved", "late")] == [0, lead, lead]
    rig.next_epoch(2)
    assert [lead_by_age(rig.node(name)) for name in ("old", "saved", "late")] == [0, 2, 2]


def test_keys_that_are_spent_together_each_add_their_time_up_to_two_days():
    rig = with_guests(*(guests := names("guest", 4)), hosts=7)
    serve(rig, guests, PEAK, 4 * EPOCHS)
    for guest in guests[1:]:
        rig.rule(guest, Opinion.FAIL)
    rig.next_epoch(2 * 24 * 6)
    assert young(rig.node(guests[0]))
    rig.next_epoch()
    assert not young(rig.node(guests[0]))


@pytest.mark.parametrize(
    ("accused", "opinion"), [("free", Opinion.FAIL), ("h0", Opinion.FAIL), ("old", Opinion.SILENT)]
)
def test_no_other_verdict_has_old_keys_checked(accused, opinion):
    rig = with_guests("guest", "old", "free")
    serve(rig, ["guest", "old"], PEAK, EPOCHS)
    rig.rule(accused, opinion)
    assert rig.standing(accused) is not Standing.VERIFIED and not young(rig.node("guest"))


@pytest.mark.parametrize("escape", ["leaves", "falls silent", "has its operator banned"])
def test_an_old_key_that_forestalls_its_verdict_has_the_others_checked_too(escape):
    rig = with_guests("spent", "saved")
    serve(rig, ["spent", "saved"], PEAK, EPOCHS)
    if escape == "leaves":
        for host in (*names("h", 11), "spent"):  # At night, too few are left to condemn one who is away.
            rig.leave(host)
    elif escape == "falls silent":
        rig.rule("spent", Opinion.SILENT)
    else:
        rig.block(rig.joining("free", operator="operator of spent"), seconds=20)
        rig.rule("free", Opinion.ADMIT)
        rig.rule("free", Opinion.FAIL)
    verdicts = rig.roster.verdict_count
    rig.rule("spent", Opinion.BLUNDER)
    assert rig.roster.verdict_count == verdicts
    assert young(rig.node("saved")) and rig.node("spent").age is Age.NEW


def keys_spent(members, days):
    """By a cheat that ages them at the peak's pace."""
    rig, spent = Rig(hosts=members), 0
    while rig.roster.epoch.number < days * 24 * 6:
        if not rig.listed(guest := f"guest{spent}"):
            admit(rig, guest)
        serve(rig, [guest], PEAK, EPOCHS)
        if not young(rig.node(guest)):
            rig.rule(guest, Opinion.FAIL)
            rig.present.remove(guest)
            spent += 1
    return spent


def test_a_cheat_that_ages_keys_at_the_peaks_pace_spoils_under_1_in_1000_at_a_tenth_of_the_load():
    members, days = 7, 3
    assert 0 < 20 * keys_spent(members, days) < members * days * 24 * 6 * PEAK / 10 / 1000
