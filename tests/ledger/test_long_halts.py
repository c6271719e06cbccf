"""However long views have failed, and whatever the clocks did meanwhile, the ledger goes on once it can."""

import pytest
from msgspec.structs import replace

from hearthnet.ledger.consensus.seat import VOTING
from hearthnet.ledger.follow.blocks import Head
from hearthnet.ledger.follow.messages import MESSAGES, Certified, Present, Proposal
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_one_ledger import drafted, halted, show


@pytest.mark.parametrize("in_a_recovery", [False, True])
def test_no_message_grows_with_the_views_that_have_failed(in_a_recovery):
    rig, sizes = halted() if in_a_recovery else Rig(4).start().run(8), []
    *running, away = (node for node in rig.relays if node.ledger)

    def measure(sender, receiver, message):
        if isinstance(message, Proposal | Certified | Present):
            bare = replace(message, parcel=None) if isinstance(message, Proposal) else message
            sizes.append(len(MESSAGES.encode(bare)))
        return message

    for index, node in enumerate(running):
        node.machine.skew = 5.0 * index
    rig.meddle = measure
    if in_a_recovery:
        show(rig, drafted(rig, rig.relays[:3]))
    away.crash()
    rig.run(600)
    core = running[0].ledger.member.core
    assert core.view > 150
    certificate = len(MESSAGES.encode(Certified(1, core.grounds()[-1:])))
    # The seat that has missed every view is now needed.
    for node in running:
        node.machine.skew = 0.0
        restart(node)
    away.start()
    assert rig.world.run_until(lambda: away.ledger.voter.state.memory in VOTING, 10)
    running[0].crash()
    assert rig.serves_within(20, [away])
    assert max(sizes) < 40 * certificate


def largest_messages(halt_seconds: float, views_fail: bool) -> dict[type, int]:
    """Of each kind, in a halt and in the minute after it."""
    rig, sizes = Rig(4).start().run(8), {}

    def measure(sender, receiver, message):
        sizes[type(message)] = max(sizes.get(type(message), 0), len(MESSAGES.encode(message)))
        return message

    rig.meddle, away = measure, rig.relays[: 1 if views_fail else 2]
    for index, node in enumerate(rig.relays):
        node.crash() if node in away else setattr(node.machine, "skew", 5.0 * index)
    for node in rig.run(halt_seconds).relays:
        node.machine.skew = 0.0
        restart(node)
    assert rig.run(60).serves_within(10)
    return sizes


@pytest.mark.parametrize("views_fail", [False, True])
def test_no_message_of_any_kind_is_larger_after_a_longer_halt(views_fail):
    short, long = (largest_messages(seconds, views_fail) for seconds in (300, 1800))
    # Which transactions share a block varies from run to run.
    assert len(long) > 8 and all(size < 2 * max(short.get(kind, 0), 1000) for kind, size in long.items())


def test_putting_slow_clocks_right_does_not_throw_ledger_time_ahead():
    now, year = 1_800_000_000_000, 365 * 86_400_000
    head = Head(1, now, b"", b"", b"")
    for date in (now - year, now - year + 2000, *range(now + 4000, now + 30_000, 2000)):
        time = head.next_time(date)
        head = replace(head, time=time, ahead=time - date)
    assert head.ahead == 0


@pytest.mark.parametrize("delay", [0.8, 1.1, 1.6, 2.2])
def test_slow_links_between_relays_stop_neither_blocks_nor_verdicts(delay):
    rig, samples = Rig(10).start().run(10), []
    prompt = rig.fate

    def slow(sender, receiver, message):
        between_relays = sender.key and receiver.key
        return [(delay, message)] if between_relays else prompt(sender, receiver, message)

    rig.fate = slow
    for second in range(200):
        if second == 40:
            rig.accuse(rig.relays[0])
        rig.run(1).referee.check_nodes()
        samples.append(rig.followers[0].ledger.leased())
    assert rig.referee.verdicts and not any(node.ledger.obstacle() for node in rig.relays)
    assert all(samples)


def test_a_recovery_does_not_wait_for_a_relay_that_left_in_the_same_epoch():
    rig = Rig(6, followers=0).start().run(10)
    survivors, dead, leaver = rig.relays[:2], rig.relays[2:5], rig.relays[5]
    rig.referee.excuse_absence(leaver)
    leaver.presence.leave()
    assert rig.world.run_until(lambda: leaver.id not in survivors[0].ledger.roster.nodes, 10)
    for node in (*dead, leaver):
        node.crash()
    show(rig, drafted(rig.run(10), dead))
    assert rig.serves_within(20)
