"""In the smallest networks too, a host is served only if those who may read its answers can suspend it."""

import pytest

from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import hindrance
from hearthnet.ledger.roster import Judged
from hearthnet.ledger.state.transactions import Abstain, Opinion
from tests.ledger.book_rig import MODEL, Rig, key, names


@pytest.mark.parametrize("people", [5, 6])
def test_among_five_people_who_are_left_a_host_is_served_only_if_its_readers_can_suspend_it(people):
    rig = Rig(relays=people, hosts=0)
    for n in range(people):
        rig.present.append(name := f"h{n}")
        rig.block(rig.joining(name, operator=f"operator of r{n}", invitation=rig.invitation(f"r{n}", name)))
    if people == 6:
        rig.rule("h5", Opinion.ADMIT)
    rig.next_epoch(3)
    assert rig.roster.usual == people or rig.roster.peak == people
    while rig.roster.usual < people:
        rig.next_epoch()
    rig.leave(*["h5"] * (people - 5))
    served = hindrance(rig.follower, rig.node("h0")) is None
    readers = rig.jurors("h0")[2:]  # The other two carried the query.
    rig.block(*rig.findings("h0", Opinion.FAIL, readers))
    assert served and rig.standing("h0") is Standing.SUSPENDED


def club(people, hosts_each=1):
    """Everyone runs a relay and so many hosts. Person 1 runs "h1" and "h{1 + people}"."""
    owners = tuple((f"h{n}", f"r{n % people}") for n in range(people * hosts_each))
    return Rig(relays=people, hosts=len(owners), owners=owners, min_jurors=min(people, 5))


def suspends(rig, jurors):
    plan = rig.book.plan(rig.findings("h0", Opinion.FAIL, jurors), rig.time + 1, key("r0").id, b"")
    return any(isinstance(each, Judged) for each in plan.changes)


@pytest.mark.parametrize("people", range(4, 19))
def test_most_of_any_gateways_readers_suspend_a_host_and_under_a_third_of_the_people_do_not(people):
    rig = club(people)
    readers = rig.jurors("h0")[people // 3 :]
    assert suspends(rig, readers[: len(readers) // 2 + 1])
    assert not suspends(rig, readers[: len(readers) // 2])
    assert not suspends(rig, readers[: max(1, (people - 1) // 3)])


@pytest.mark.parametrize("people", range(7, 19))
def test_absence_does_not_let_under_a_third_of_the_people_suspend_a_host_without_a_quorum(people):
    rig = club(people)
    liars = names("h", people)[1 : 1 + (people - 1) // 3]
    for leaver in reversed(names("h", people)[1 + len(liars) :]):
        rig.leave(leaver)
        assert not suspends(rig, liars) or len(liars) >= rig.jury("h0").quorum


def test_among_three_people_one_reader_suspends_no_host():
    rig = club(3)
    assert not suspends(rig, ["h1"]) and suspends(rig, ["h1", "h2"])


@pytest.mark.parametrize("people", [14, 20, 27, 40])
def test_colluders_who_are_15_percent_of_usual_suspend_no_host_however_few_voters_are_left(people):
    rig, everyone = Rig(relays=people, hosts=people, shared_operators=True), names("h", people)
    colluders = everyone[1 : 1 + 3 * people // 20]
    rig.leave(*everyone[rig.roster.needed :])
    for abstainer in reversed(everyone[1 + len(colluders) : rig.roster.needed]):
        rig.block(rig.signed(abstainer, Abstain(rig.time, (MODEL.name,))))
        rig.block(*rig.findings("h0", Opinion.FAIL, colluders))
    assert rig.standing("h0") is Standing.VERIFIED


@pytest.mark.parametrize("hours", [5, 20])
def test_colluders_who_are_15_percent_of_the_days_peak_suspend_no_host_late_in_its_night(hours):
    rig, everyone = Rig(relays=40, hosts=40, shared_operators=True, epoch_seconds=3600), names("h", 40)
    rig.next_epoch(12)
    rig.leave(*everyone[18:])
    rig.next_epoch(hours)
    for honest in everyone[6:18]:
        rig.block(*rig.findings(honest, Opinion.FAIL, everyone[:6]))
    assert not rig.verdicts and hindrance(rig.follower, rig.node("h6")) is None


def test_the_peak_outlasts_a_week_and_then_fades_if_days_fall_short_of_it():
    rig, everyone = Rig(hosts=40, epoch_seconds=21_600), names("h", 40)
    rig.leave(*everyone[20:])
    rig.next_epoch(4 * 7)
    assert rig.roster.peak == 40
    rig.next_epoch(4 * 7)
    assert 26 <= rig.roster.peak <= 29


def test_among_four_people_with_two_hosts_each_a_served_hosts_readers_can_suspend_it():
    rig = club(4, hosts_each=2)
    assert hindrance(rig.follower, rig.node("h0")) is None
    assert not suspends(rig, ["h1", "h5"])  # One person's word can't be told from a lie.
    assert suspends(rig, ["h1", "h5", "h2"])  # The fourth person is the gateway's entry.
