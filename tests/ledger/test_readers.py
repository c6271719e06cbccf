"""In the smallest networks too, a host is served only if those who may read its answers can suspend it."""

import pytest

from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import hindrance
from hearthnet.ledger.state.transactions import Opinion
from tests.ledger.book_rig import Rig

ONE_AWAY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="two readers are too few of six")


@pytest.mark.parametrize("people", [5, pytest.param(6, marks=ONE_AWAY)])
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
    assert not served or rig.standing("h0") is Standing.SUSPENDED
