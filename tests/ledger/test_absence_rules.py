"""Absence hands no one power: the rules, on a book driven by hand."""

import pytest

from hearthnet.ledger.jury import jury, pass_mark
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import closure, missing, refusal
from hearthnet.ledger.roster import serving
from hearthnet.ledger.state.book import Priority
from hearthnet.ledger.state.transactions import (
    AddModel,
    Exempt,
    Expel,
    Finding,
    Leave,
    Opinion,
    Restrict,
    RetireModel,
    Shrink,
)
from hearthnet.ledger.thresholds import HELD_LEAD
from tests.ledger.book_rig import CASE, MODEL, OTHER_MODEL, Rig, key, names

HOSTS = names("h", 100)
COLLUDERS, HONEST = HOSTS[:15], HOSTS[15:]


@pytest.fixture
def rig():
    return Rig(relays=20, hosts=100)


@pytest.fixture
def slow():
    """Four epochs make a day."""
    return Rig(relays=20, hosts=100, epoch_seconds=21_600)


def fall_silent(rig, absent):
    rig.present = [name for name in rig.present if name not in absent]


def come_back(rig, returning):
    rig.present += returning
    rig.block(*map(rig.joining, returning))


def grown(after=0, **parameters):
    """Ten founding hosts have just been joined by ninety members, `after` so many epochs alone."""
    rig, newcomers = Rig(hosts=10, founder_quota=90, **parameters), HOSTS[10:]
    rig.next_epoch(after)
    rig.present += newcomers
    rig.block(*(rig.joining(name, invitation=rig.invitation("h0", name)) for name in newcomers))
    for name in newcomers:
        rig.rule(name, Opinion.ADMIT)
    while rig.roster.present < 100:
        rig.next_epoch()
    return rig


def visited(count):
    """Forty founding hosts, and one member's guests who have sat for an epoch of an hour."""
    rig, guests = Rig(hosts=40, epoch_seconds=3600), names("guest", count)
    rig.present += guests
    rig.block(*(rig.joining(name, invitation=rig.invitation("h0", name)) for name in guests))
    for name in guests:
        rig.rule(name, Opinion.ADMIT)
    rig.next_epoch(2)
    assert rig.roster.present == 40 + count
    return rig, guests


def test_a_network_closes_at_two_fifths_of_usual_and_reopens_when_one_more_returns(rig):
    rig.lose(*HONEST[:59])
    assert refusal(rig.roster, MODEL.name) is None and rig.roster.present == rig.roster.needed
    rig.lose(HONEST[59])
    assert "only 40 of the usual 100 member hosts" in refusal(rig.follower, MODEL.name)
    assert {rig.name_of[host.id] for host in missing(rig.follower)} == set(HONEST[:60])
    come_back(rig, HONEST[:1])
    assert refusal(rig.follower, MODEL.name) is None


def test_relays_close_nothing_and_expire_while_hosts_are_missing(rig):
    fall_silent(rig, names("r", 6))
    rig.next_epoch(4)
    assert closure(rig.roster) is None and len(rig.roster.relays()) == 14
    closed = Rig(relays=20, hosts=100)
    closed.leave(*HONEST)
    fall_silent(closed, names("r", 6))
    closed.next_epoch(4)
    assert closure(closed.roster) and len(closed.roster.epoch.committee) == 14


def test_the_first_founders_to_start_are_not_taken_for_all():
    rig = Rig(relays=20, hosts=100, started=names("r", 20) + COLLUDERS)
    rig.next_epoch(10)
    assert "only 15 of the usual 100" in closure(rig.roster)


def test_a_closed_network_never_forgets_its_size(slow):
    slow.lose(*HONEST)
    slow.next_epoch(120)
    assert closure(slow.roster) and slow.roster.usual == 100 and len(missing(slow.roster)) == 85
    come_back(slow, HONEST[:26])
    assert refusal(slow.roster, MODEL.name) is None


@pytest.mark.parametrize("epochs", [0, 1, 2, 30])
def test_members_who_left_in_good_order_sit_again_the_moment_they_return(rig, epochs):
    rig.next_epoch()
    rig.leave(*HONEST[:35])
    rig.next_epoch(2)
    rig.leave(*HONEST[35:])
    rig.next_epoch(epochs)
    assert closure(rig.roster)
    come_back(rig, HONEST)
    assert refusal(rig.roster, MODEL.name) is None
    assert sum(juror in COLLUDERS for host in HOSTS for juror in rig.jurors(host)) < 0.17 * 45 * 100


def test_no_finding_counts_while_the_network_is_closed(rig):
    rig.leave(*HONEST[1:])
    rig.next_epoch(2)
    victim = HONEST[0]
    assert set(rig.jurors(victim)) == set(COLLUDERS)
    for opinion in Opinion:
        assert not rig.block(*rig.findings(victim, opinion, COLLUDERS)).used


def test_a_block_cannot_count_findings_before_it_counts_those_who_left_in_it(rig):
    leaves = [rig.signed(name, Leave(rig.time)) for name in HONEST]
    rig.block(*leaves, *rig.findings("h0", Opinion.FAIL, rig.jurors("h0")))
    assert not rig.verdicts


def test_colluders_cannot_reopen_a_network_with_hosts_that_they_invite(rig):
    rig.leave(*HONEST)
    rig.next_epoch(2)
    sybils = names("sybil", 60)
    rig.present += sybils
    rig.block(*(rig.joining(name, invitation=rig.invitation("h0", name)) for name in sybils))
    rig.next_epoch(3)
    assert closure(rig.roster) and not rig.verdicts


def test_colluders_cannot_reopen_a_network_by_inviting_hosts_that_are_verified_already():
    rig, sybils = Rig(hosts=20), names("sybil", 8)
    rig.present += sybils
    rig.block(*map(rig.joining, sybils))
    for name in sybils:
        rig.rule(name, Opinion.ADMIT)
    rig.lose(*names("h", 20)[3:])
    rig.block(*(rig.invitation("h0", name) for name in sybils))
    rig.next_epoch(3)
    assert all(rig.node(name).member and serving(rig.node(name)) for name in sybils)
    assert rig.roster.present == 3 and closure(rig.roster)


def test_a_member_seated_in_the_epoch_of_an_outage_keeps_its_seat():
    rig = Rig(hosts=5)
    rig.leave("h4")
    rig.block(rig.joining("friend", invitation=rig.invitation("r0", "friend")))
    rig.leave("h1", "h2", "h3", "friend")
    rig.next_epoch(3)
    come_back(rig, ["h1", "friend"])
    assert closure(rig.roster) is None


def test_members_who_were_away_for_days_reopen_a_network_at_once(slow):
    slow.leave(*HONEST[:55])
    slow.next_epoch(12)
    slow.lose(*HONEST[55:])
    assert closure(slow.roster) and not slow.listed(HONEST[0])
    come_back(slow, HONEST[:55])
    assert refusal(slow.roster, MODEL.name) is None


def test_a_pool_keeps_seats_for_the_absent_up_to_one_and_a_half_times_usual(rig):
    rig.leave(*HONEST)
    rig.decree(Shrink(hosts=15))
    sizes = []
    for _ in range(20):
        rig.next_epoch()
        sizes.append(len(rig.roster.pooled))
        assert {rig.node(name).number for name in COLLUDERS} <= rig.roster.pooled
    assert 15 < sum(sizes) / 20 <= 15 + 1.5 * 15


@pytest.mark.parametrize("calling_in", [False, True])
def test_guests_that_colluders_hold_back_do_not_reopen_a_network(calling_in):
    rig, guests = visited(20)
    rig.leave(*guests)
    for _ in range(33):
        rig.next_epoch()
        if calling_in:
            come_back(rig, guests)
            rig.leave(*guests)
    rig.lose(*names("h", 40)[6:])
    come_back(rig, guests)
    for _ in range(50):
        assert closure(rig.roster)
        rig.next_epoch()
    come_back(rig, names("h", 40)[6:20])
    assert closure(rig.roster) is None


def test_guests_that_take_seats_by_coming_for_each_epochs_end_count_towards_usual():
    rig, guests = visited(20)
    rig.leave(*guests)
    taken = []
    for _ in range(96):
        seated = {rig.name_of[node.id] for node in rig.roster.hosts() if node.number in rig.roster.pooled}
        come_back(rig, unseated := [name for name in guests if name not in seated])
        rig.next_epoch()
        rig.leave(*unseated)
        taken.append(len(unseated))
    assert rig.roster.usual >= 40 + sum(taken[-24:]) / 24 - 1 > 44


def test_unseated_guests_do_not_reopen_a_network_by_waiting():
    rig, guests = visited(12)
    liars = [name for name in rig.jurors("h20") if name in guests]
    rig.block(*rig.findings("h20", Opinion.FAIL, liars))
    rig.block(*rig.findings("h20", Opinion.PASS, [name for name in rig.jurors("h20") if name not in guests]))
    rig.lose(*names("h", 40)[6:])
    rig.next_epoch(4)
    assert liars and rig.roster.present == 18 - len(liars) and closure(rig.roster)


def test_a_shift_of_new_members_keeps_a_network_open_if_it_overlaps_the_other_by_two_epochs():
    (rig, night), day = visited(40), names("h", 40)
    for _ in range(3):
        for going in (day, night):
            rig.leave(*going)
            rig.next_epoch(11)
            assert closure(rig.roster) is None
            come_back(rig, going)
            rig.next_epoch(2)


def test_a_closed_network_keeps_its_pool_as_it_was(rig):
    rig.leave(*HONEST[:50])
    rig.decree(Shrink(hosts=50))
    rig.next_epoch(3)
    rig.leave(*HONEST[50:])
    pool = rig.roster.pooled
    for _ in range(3):
        rig.next_epoch()
        assert closure(rig.roster) and rig.roster.pooled == pool and len(pool) < 100


def test_a_network_that_has_had_no_model_for_epochs_reopens_with_a_new_one():
    rig = Rig()
    rig.decree(RetireModel(MODEL.name))
    rig.next_epoch(3)
    rig.decree(AddModel(OTHER_MODEL))
    rig.block(*(rig.joining(name, model=OTHER_MODEL.name) for name in names("h", 8)))
    assert refusal(rig.roster, OTHER_MODEL.name) is None


def test_two_shifts_that_never_meet_each_keep_a_network_open():
    rig, shifts = Rig(hosts=40, epoch_seconds=21_600), (names("h", 40)[:20], names("h", 40)[20:])
    for turn in range(60):
        rig.leave(*shifts[turn % 2])
        come_back(rig, shifts[1 - turn % 2] if turn else [])
        assert closure(rig.roster) is None
        rig.next_epoch(2)


def test_usual_follows_growth_within_days_and_a_decline_within_weeks(slow):
    slow.next_epoch(120)
    slow.leave(*HONEST[:50])
    slow.next_epoch(28)
    assert slow.roster.usual == 68
    come_back(slow, HONEST[:50])
    slow.next_epoch(14)
    assert slow.roster.usual >= 98


def test_a_slow_decline_closes_a_network_before_colluders_are_alone_in_it(rig):
    for left in (35, 55, 70):
        assert closure(rig.roster) is None
        rig.leave(*HONEST[:left])
        rig.next_epoch(8)
    assert "only 30 of the usual 9" in closure(rig.roster)


def test_colluders_cannot_close_a_steady_network_by_leaving_with_their_guests(rig):
    guests = names("guest", 64)
    rig.present += guests
    rig.block(*(rig.joining(name, invitation=rig.invitation("h0", name)) for name in guests))
    for name in guests:
        rig.rule(name, Opinion.ADMIT)
    rig.next_epoch(8)
    assert rig.roster.present == 164
    rig.leave(*guests, *COLLUDERS)
    assert refusal(rig.roster, MODEL.name) is None


def test_whoever_is_there_sits_and_the_missing_count_against_a_drop(rig):
    rig.lose(*HONEST[:25])
    jurors = rig.jurors("h0")
    assert len(jurors) == 45 and not set(jurors) & set(HONEST[:25])
    rig.block(*rig.findings("h0", Opinion.FAIL, jurors[:35]))
    assert [each.standing for each in rig.verdicts] == [Standing.SUSPENDED]
    rig.block(*rig.findings("h0", Opinion.FAIL, jurors[35:36]))
    assert rig.standing("h0") is Standing.DROPPED


def test_with_half_of_usual_missing_no_jury_drops_or_unseats(rig):
    rig.lose(*HONEST[:50])
    voucher, *others = rig.jurors("h0")
    rig.block(*rig.findings("h0", Opinion.FAIL, others), *rig.findings("h0", Opinion.PASS, [voucher]))
    framer, *others = rig.jurors("h1")
    rig.block(*rig.findings("h1", Opinion.FAIL, [framer]), *rig.findings("h1", Opinion.PASS, others))
    assert [(each.host, each.standing) for each in rig.verdicts] == [(key("h0").id, Standing.SUSPENDED)]


@pytest.mark.parametrize("days", [0, 3])
def test_an_outage_just_after_growth_closes_a_network_before_colluders_are_a_quorum(days):
    rig = grown()
    rig.leave(*HONEST[12:])
    assert closure(rig.roster) is None
    rig.block(*rig.findings(HONEST[0], Opinion.FAIL, COLLUDERS))
    rig.leave(HONEST[11])
    rig.next_epoch(144 * days)
    assert "only 26 of the usual 67" in closure(rig.roster)
    assert not rig.block(*rig.findings(HONEST[1], Opinion.FAIL, COLLUDERS)).used and not rig.verdicts[90:]
    come_back(rig, HONEST[40:41])
    assert closure(rig.roster) is None


@pytest.mark.parametrize("decree", [True, False])
def test_juries_drop_again_after_a_crowd_has_gone_by_decree_or_in_two_weeks(decree):
    rig = grown(epoch_seconds=3600)
    rig.leave(*HOSTS[30:])
    assert rig.jury("h0").bar > 29
    if decree:
        rig.decree(Shrink(hosts=30))
    else:
        rig.next_epoch(14 * 24)
    assert rig.jury("h0").bar == 18


def test_a_fifth_of_a_crowd_drops_hosts_again_by_decree_and_never_by_waiting():
    """Three quarters of them could be the crowd's colluders."""
    rig = grown(epoch_seconds=3600)
    rig.leave(*HOSTS[20:])
    rig.next_epoch(14 * 24)
    assert rig.jury("h0").bar > 19 and closure(rig.roster)
    rig.decree(Shrink(hosts=20))
    assert rig.jury("h0").bar == 12 and not closure(rig.roster)


def test_the_few_who_are_left_of_an_earlier_epochs_pool_convict_no_one():
    rig, ring, earlier = grown(after=1), HOSTS[:3], 0
    rig.leave(*HOSTS[3:10])
    few = jury(rig.roster, earlier, rig.node("h99"))
    assert len(few.jurors) == len(ring)
    assert pass_mark(rig.roster, earlier, rig.node("h99"), few, few.jurors).least == HELD_LEAD
    rig.block(*(rig.signed(name, Finding(earlier, key("h99").id, CASE, Opinion.FAIL)) for name in ring))
    assert rig.standing("h99") is Standing.VERIFIED


@pytest.mark.parametrize("opinion", [Opinion.FAIL, Opinion.SILENT])
def test_those_who_are_up_at_night_cannot_suspend_the_sleepers(rig, opinion):
    rig.leave(*HONEST[:50])
    rig.block(*rig.findings(HONEST[0], opinion, rig.jurors(HONEST[0])))
    assert not rig.verdicts


def test_the_dropped_are_not_deducted_from_usual():
    rig = Rig(hosts=20)
    for name in names("h", 3):
        rig.block(*rig.findings(name, Opinion.FAIL, rig.jurors(name)))
        assert rig.standing(name) is Standing.DROPPED
    assert (rig.roster.present, rig.roster.usual, missing(rig.roster)) == (17, 20, [])


def test_suspending_jurors_wins_no_jury(rig):
    before = {host: rig.jurors(host) for host in HOSTS}
    for name in HONEST[:20]:
        rig.block(*rig.findings(name, Opinion.SILENT, rig.jurors(name)))
    assert len(rig.verdicts) == 20 and before == {host: rig.jurors(host) for host in HOSTS}
    rig.next_epoch(5)
    assert sum(juror in COLLUDERS for host in HOSTS for juror in rig.jurors(host)) < 0.17 * 45 * 100


def test_suspensions_leave_enough_jurors_to_take_the_suspended_back():
    rig = Rig(hosts=10)
    everyone = names("h", 10)
    rig.block(*(each for host in everyone for each in rig.findings(host, Opinion.SILENT, everyone)))
    assert rig.roster.present == 6 and closure(rig.roster) is None
    assert "Too few hosts can check" in refusal(rig.roster, MODEL.name)
    rig.next_epoch(2)
    rig.block(*(each for host in everyone for each in rig.findings(host, Opinion.ADMIT, everyone)))
    assert rig.roster.present == 10 and refusal(rig.roster, MODEL.name) is None


def test_a_silent_seat_lapses_a_day_after_the_suspension():
    rig = Rig(hosts=10, epoch_seconds=21_600)
    rig.rule("h0", Opinion.SILENT)
    rig.next_epoch(6)
    assert "h0" in rig.jurors("h1")
    rig.next_epoch(2)
    assert "h0" not in rig.jurors("h1")


@pytest.mark.parametrize("left", [4, 3], ids=["too few jurors", "closed"])
def test_no_suspended_host_is_verified_without_a_challenge(left):
    rig = Rig(hosts=8)
    rig.rule("h0", Opinion.SILENT)
    rig.leave(*names("h", 8)[1 + left :])
    rig.next_epoch(4)
    assert rig.standing("h0") is Standing.PENDING and bool(closure(rig.roster)) == (left == 3)


def test_a_network_that_replaces_its_only_model_reopens_as_its_hosts_move():
    rig = Rig()
    rig.decree(AddModel(OTHER_MODEL))
    rig.decree(RetireModel(MODEL.name))
    rig.block(*(rig.joining(name, model=OTHER_MODEL.name) for name in names("h", 8)))
    assert refusal(rig.roster, OTHER_MODEL.name) is None


def test_founders_reopen_a_network_by_accepting_its_size(rig):
    rig.lose(*HONEST[:60])
    rig.decree(Shrink(hosts=40), COLLUDERS)
    assert closure(rig.roster)
    rig.decree(Shrink(hosts=40))
    assert refusal(rig.roster, MODEL.name) is None and not set(rig.jurors("h0")) & set(HONEST[:60])
    rig.rule("h0", Opinion.FAIL)
    assert rig.standing("h0") is Standing.DROPPED


def test_founders_who_have_lost_every_host_can_start_again():
    rig, friends = Rig(), names("friend", 5)
    rig.lose(*names("h", 8))
    rig.decree(Shrink(hosts=1))
    rig.block(
        *(rig.joining(name, invitation=rig.invitation(f"r{at}", name)) for at, name in enumerate(friends))
    )
    assert refusal(rig.roster, MODEL.name) is None


@pytest.mark.parametrize(
    "epochs",
    [pytest.param(0, marks=pytest.mark.xfail(strict=True, reason="only a presence verifies a host")), 1],
)
def test_hosts_that_were_invited_before_the_vote_start_a_network_again(epochs):
    rig, friends = Rig(), names("friend", 5)
    rig.lose(*names("h", 8))
    rig.block(*(rig.joining(it, invitation=rig.invitation(f"r{at}", it)) for at, it in enumerate(friends)))
    rig.present += friends
    rig.decree(Shrink(hosts=1))
    rig.next_epoch(epochs)
    assert refusal(rig.roster, MODEL.name) is None


def test_a_new_models_pool_is_not_missed_by_the_old():
    rig = Rig(hosts=200)
    rig.decree(AddModel(OTHER_MODEL))
    for _ in range(3):
        rig.next_epoch()
        assert rig.roster.present == rig.roster.usual == 200


def test_an_outage_of_those_who_hold_one_model_closes_it():
    rig, holders = Rig(hosts=200, both_models=True), names("h", 100)
    rig.lack(names("h", 200)[100:], MODEL.name)
    rig.leave(*holders[82:])
    rig.block(*rig.findings("h0", Opinion.FAIL, rig.jurors("h0")))
    assert rig.standing("h0") is Standing.SUSPENDED and refusal(rig.roster, MODEL.name) is None
    rig.leave(holders[81])
    assert "Only 80 of the 180 member hosts that are present hold" in refusal(rig.roster, MODEL.name)
    assert not rig.block(*rig.findings("h1", Opinion.FAIL, holders)).used
    assert refusal(rig.roster, OTHER_MODEL.name) is None


def test_the_smallest_pool_can_lose_one_juror_but_not_two():
    rig = Rig(relays=4, hosts=5)
    rig.leave("h4", "r3")
    rig.next_epoch(20)
    assert refusal(rig.roster, MODEL.name) is None and rig.jury("h0").quorum == len(rig.jurors("h0")) == 3
    rig.leave("h3")
    assert "Fewer than 4 member hosts" in refusal(rig.roster, MODEL.name)


def test_a_relay_expires_only_if_it_is_overdue_and_the_block_names_it(rig):
    fall_silent(rig, ["r1", "r2"])
    rig.next_epoch(2)
    time = rig.time + 400_000
    assert not rig.book.overdue(rig.time) and set(rig.book.overdue(time)) == {key("r1").id, key("r2").id}
    plan = rig.apply(rig.book.plan((), time, key("r0").id, b"", (key("r2").id, key("r3").id)))
    assert plan.gone == (key("r2").id,) and rig.listed("r1") and rig.listed("r3") and not rig.listed("r2")


def test_censored_renewals_cannot_expire_more_than_a_third_of_the_relays(rig):
    fall_silent(rig, names("r", 20)[3:])
    rig.next_epoch(6)
    assert len(rig.roster.relays()) == len(rig.roster.epoch.committee) == 14


def colluding_seats(peak, epochs, **parameters):
    """Just after growth, all relays but 15% leave. For each epoch, the seats of those, and all seats."""
    rig, relays, colluders = (
        Rig(relays=6, founder_quota=peak, **parameters),
        names("r", peak),
        15 * peak // 100,
    )
    rig.decree(Exempt(key("operator of h0").id, True))
    rig.present += relays[6:]
    rig.block(*(rig.joining(name, invitation=rig.invitation("h0", name)) for name in relays[6:]))
    rig.next_epoch()
    rig.leave(*relays[colluders:])
    rig.next_epoch()
    for _ in range(epochs):
        rig.next_epoch()
        seats = [rig.name_of[seat.id] for seat in rig.roster.epoch.committee]
        yield len(set(relays[:colluders]).intersection(seats)), len(seats)


@pytest.mark.parametrize(("peak", "seats"), [(20, (3, 10)), (40, (6, 19)), (60, (9, 28))])
def test_relays_that_leave_just_after_growth_do_not_hand_the_rest_a_third_of_the_committee(peak, seats):
    assert list(colluding_seats(peak, 1)) == [seats]


def test_colluders_never_draw_a_third_of_the_committee_at_night():
    assert all(3 * theirs < seats for theirs, seats in colluding_seats(60, 24, committee_seats=25))


def test_no_one_expires_until_a_whole_epoch_has_run_after_a_recovery(rig):
    rig.next_epoch()
    rig.block(seconds=600)
    rig.apply(rig.book.plan_recovery({key(name).id for name in names("r", 10)}, rig.time + 1))
    rig.block(seconds=3600)
    assert closure(rig.roster) is None
    assert len(rig.roster.epoch.committee) == 10 and all(map(serving, rig.roster.hosts()))


def test_founders_can_shut_uninvited_hosts_out(rig):
    rig.block(rig.joining("guest"))
    rig.rule("guest", Opinion.ADMIT)
    rig.decree(Restrict(True))
    assert rig.follower.invited_only and not serving(rig.node("guest"))
    assert not rig.block(rig.joining("guest"), rig.renewal("guest"), rig.joining("stranger")).used
    assert rig.block(rig.joining("friend", invitation=rig.invitation("h0", "friend"))).used
    rig.decree(Restrict(False))
    rig.block(rig.joining("guest"))
    assert serving(rig.node("guest"))


def test_founders_can_expel_a_host_with_its_operator(rig):
    rig.decree(Expel(key("h0").id))
    rig.block(rig.joining("again", operator="operator of h0"))
    assert rig.standing("h0") is rig.standing("again") is Standing.DROPPED


def test_findings_come_first_and_joins_that_wait_for_their_ration_last(rig):
    rig.block(*map(rig.joining, names("flood", 20)))
    waiting = rig.joining("late")
    assert rig.book.ration(rig.time) == 0 < rig.book.ration(rig.time + 60_000)
    finding = rig.findings("h0", Opinion.FAIL, rig.jurors("h0"))[0]
    transactions = (finding, rig.calling("h0"), rig.renewal("h0"), waiting, b"junk")
    expected = [Priority.URGENT, Priority.URGENT, Priority.ROUTINE, Priority.RATIONED, None]
    assert [rig.book.priority(each) for each in transactions] == expected


def crowd(rig, guests):
    rig.present += guests
    rig.block(*(rig.joining(name, invitation=rig.invitation("r0", name)) for name in guests))
    for name in guests:
        rig.rule(name, Opinion.ADMIT)


@pytest.mark.parametrize("away", range(1, 9))
def test_new_members_who_raised_usual_reopen_a_network_when_they_return(away):
    rig, guests = Rig(hosts=6), names("guest", 6)
    crowd(rig, guests)
    rig.next_epoch(3)
    rig.leave(*guests)
    rig.next_epoch(away)
    rig.leave(*names("h", 3))
    assert "only 3 of the usual 8" in closure(rig.roster)
    come_back(rig, guests)
    assert refusal(rig.roster, MODEL.name) is None


def test_colluders_who_take_turns_in_a_crowd_keep_no_more_seats_for_that():
    rig, shifts = Rig(hosts=6, founder_quota=99), [names(f"shift {n} guest ", 6) for n in range(5)]
    crowd(rig, honest := names("guest", 28))
    for shift in shifts:
        crowd(rig, shift)
        rig.next_epoch(2)
        rig.leave(*shift)
    rig.next_epoch()
    rig.leave(*honest, *names("h", 6))
    come_back(rig, [name for shift in shifts for name in shift])
    assert closure(rig.roster)


@pytest.mark.parametrize("halted", [False, True])
def test_colluders_who_invite_verified_hosts_as_an_outage_begins_do_not_keep_a_network_open(halted):
    rig, sybils = Rig(hosts=20), names("sybil", 8)
    rig.present += sybils
    rig.block(*map(rig.joining, sybils))
    for name in sybils:
        rig.rule(name, Opinion.ADMIT)
    rig.block(*(rig.invitation("h0", name) for name in sybils))
    if halted:
        rig.time += 60_000
        rig.apply(rig.book.plan((), rig.time, key("r0").id, b"reveal", halted=True))
    else:
        rig.block(*rig.calls(*names("h", 20)[3:]))
    fall_silent(rig, names("h", 20)[3:])
    rig.answer_calls()
    rig.block(seconds=60)
    assert rig.roster.present == 3 and closure(rig.roster)
