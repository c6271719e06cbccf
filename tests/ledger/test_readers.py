"""In the smallest networks too, a host is served only if those who may read its answers can suspend it."""

import pytest

from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import hindrance
from hearthnet.ledger.state.transactions import Abstain, Opinion
from tests.ledger.book_rig import MODEL, Rig, names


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


@pytest.mark.parametrize("abstainer", ["", "h1", "h5"])
def test_two_of_six_people_suspend_no_host_unless_a_third_has_no_vote(abstainer):
    rig = Rig(hosts=6, shared_operators=True)
    rig.block(*[rig.signed(abstainer, Abstain(rig.time, (MODEL.name,)))] if abstainer else ())
    rig.block(*rig.findings("h0", Opinion.FAIL, ["h1", "h2"]))
    assert rig.standing("h0") is (Standing.SUSPENDED if abstainer == "h5" else Standing.VERIFIED)


@pytest.mark.parametrize("people", [14, 20, 27, 40])
def test_colluders_who_are_15_percent_of_usual_suspend_no_host_however_few_voters_are_left(people):
    rig, everyone = Rig(relays=people, hosts=people, shared_operators=True), names("h", people)
    colluders = everyone[1 : 1 + 3 * people // 20]
    rig.leave(*everyone[rig.roster.needed :])
    for abstainer in reversed(everyone[1 + len(colluders) : rig.roster.needed]):
        rig.block(rig.signed(abstainer, Abstain(rig.time, (MODEL.name,))))
        rig.block(*rig.findings("h0", Opinion.FAIL, colluders))
    assert rig.standing("h0") is Standing.VERIFIED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="One person's word can't be told from a lie.")
def test_among_four_people_with_two_hosts_each_a_served_hosts_readers_can_suspend_it():
    rig = Rig(relays=4, hosts=4, shared_operators=True)
    for n in range(4):
        rig.present.append(name := f"h{n + 4}")
        rig.block(rig.joining(name, operator=f"operator of r{n}", invitation=rig.invitation(f"r{n}", name)))
        rig.rule(name, Opinion.ADMIT)
    rig.next_epoch(2)
    served = hindrance(rig.follower, rig.node("h0")) is None
    rig.block(*rig.findings("h0", Opinion.FAIL, ["h1", "h5"]))  # The other two people carried the query.
    assert not served or rig.standing("h0") is Standing.SUSPENDED
