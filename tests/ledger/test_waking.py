"""How long seats that wake from a pause wait for word of a recovery, while some seat never answers."""

from unittest.mock import Mock

import pytest

from hearthnet.ledger.consensus.restart import Roll
from hearthnet.ledger.follow.messages import Present
from tests.ledger.cluster_rig import Rig
from tests.ledger.test_one_ledger import drafted, show


def pause(rig: Rig, nodes) -> None:
    for node in nodes:
        rig.referee.excuse_absence(node)
        node.machine.pause()


def test_a_dead_seat_does_not_hold_up_seats_that_wake_beside_others_that_stayed_in_touch():
    rig = Rig(10, followers=2).start().run(9)
    away = rig.relays[:5]
    pause(rig, [*away, rig.relays[-1]])
    rig.run(35)
    for node in away:
        node.machine.resume()
    assert rig.serves_within(10, rig.relays[:-1])


@pytest.mark.parametrize(("awake", "apart"), [(0, 7), (3, 3)])
def test_seats_that_wake_still_follow_a_recovery_whose_survivors_are_slow_to_reach(awake, apart):
    """The `awake` seats were cut off from the survivors, and know of no recovery."""
    rig = Rig(10, followers=0).start().run(9)
    survivors, others = rig.relays[:2], rig.relays[2:]
    rig.world.isolate(node.machine for node in survivors)
    for node in others[:awake]:
        rig.referee.excuse_absence(node)
    pause(rig, others[awake:])
    show(rig, drafted(rig.run(30), others), survivors)
    assert rig.serves_within(15, survivors)
    rig.convict()
    height = max(node.ledger.height for node in others)
    for node in others[awake:]:
        node.machine.resume()
    rig.run(apart)
    assert max(node.ledger.height for node in others) == height
    rig.world.heal()
    assert rig.serves_within(20) and all(map(rig.lists_all_verdicts, rig.relays))


@pytest.mark.parametrize(("in_touch", "reassured"), [(25, False), (26, True)])
def test_the_word_of_a_sixth_of_the_seats_ends_no_ones_wait(in_touch, reassured):
    roll = Roll(Mock(keys=range(151), quorum=101, recovery=None), b"", 0.0, unsettled=False)
    roll.present = {seat: Present(b"", 1, False, (), wary=seat >= in_touch) for seat in range(150)}
    assert roll.reassures(9.0) == reassured


def test_a_write_that_waited_through_a_pause_is_not_taken_for_a_full_disk():
    rig = Rig(4, followers=0).start().run(9)
    machine, pulse = rig.relays[0].machine, rig.relays[0].ledger.voter.pulse
    machine.store.full = True
    pulse.beats()
    pause(rig, rig.relays[:1])
    rig.run(10)
    machine.resume()
    assert not pulse.disk_stuck
    rig.run(3)
    assert pulse.disk_stuck


@pytest.mark.parametrize("seconds", [16, 35])
def test_heartbeats_that_waited_through_a_pause_do_not_make_links_look_slow(seconds):
    """Busy links are closed a few seconds into a pause, so the last heartbeats on them are old."""
    rig = Rig(10, followers=0).start().run(19)
    away, prompt = rig.relays[:4], rig.fate
    pause(rig, away)
    rig.run(6)
    rig.fate = lambda sender, receiver, message: [] if receiver in away else prompt(sender, receiver, message)
    rig.run(seconds - 6)
    rig.fate = prompt
    for node in away:
        node.machine.resume()
    for _ in range(100):
        rig.run(0.1)
        assert not any(node.ledger.voter.pulse.delay() for node in rig.relays)


def test_seats_that_are_slow_to_get_over_a_pause_leave_gateways_5_s_of_the_15():
    """Among 480 hosts on one machine, seats called the roll up to 3.4 s after they woke."""
    rig = Rig(10, followers=2).start().run(9)
    away = rig.relays[:5]
    pause(rig, rig.relays[-1:])
    for stopped in (35, 3):
        pause(rig, away)
        rig.run(stopped)
        for node in away:
            node.machine.resume()
        rig.run(0.1)
    assert rig.serves_within(10 - 3.2, rig.relays[:-1])
