"""A caretaker's own pause must not use up its wait for the other relays."""

import pytest

from tests.ledger.cluster_rig import restart
from tests.ledger.test_lapsed_recoveries import lapsed


@pytest.mark.parametrize("pause", [0, 10, 40])
def test_a_caretaker_that_is_paused_as_it_starts_commits_no_lapsed_recovery(pause):
    rig, disk = lapsed()
    # A real link needs a running process for its handshake. Here that takes one second of running.
    rig.world.isolate([machine := rig.relays[0].machine])
    restart(rig.relays[0], disk)
    rig.run(0.5)
    machine.pause()
    rig.run(pause)
    machine.resume()
    rig.run(0.5).world.heal()
    assert not any(node.ledger.forked_at() for node in rig.run(40).relays)
