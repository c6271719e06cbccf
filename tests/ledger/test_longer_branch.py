"""A branch that went on after a recovery's draft stops the recovered one when they meet."""

import pytest

from tests.ledger.cluster_rig import Rig
from tests.ledger.test_one_ledger import drafted, show

LONGER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the longer branch stops")


@pytest.mark.parametrize("drafted_after", [5, pytest.param(150, marks=LONGER)])
def test_a_running_branch_stops_the_recovered_one_when_they_meet(drafted_after):
    rig = Rig(7, followers=0)
    rig.on_start = rig.on_accusation = lambda *_: None
    survivors, others = rig.relays[:2], rig.relays[2:]
    rig.start().run(9).world.isolate(node.machine for node in survivors)
    show(rig, drafted(rig.run(drafted_after), others), survivors)
    rig.run(30)
    assert all(node.ledger.leased() for node in rig.relays)
    rig.world.heal()
    rig.run(60)
    assert all(node.ledger.forked_at() for node in others)
    assert not any(node.ledger.leased() for node in survivors)
