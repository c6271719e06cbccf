"""The founders recover both sides of a partition, and each side goes on and saves a verdict."""

import pytest

from hearthnet.lab.ledgersim.cluster import Node
from hearthnet.ledger.follow.messages import MESSAGES, PAGE_PROOFS, Branch
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_branches import cure, leased
from tests.ledger.test_changed_committees import hand_over
from tests.ledger.test_one_ledger import drafted, show

# With snapshots this close, relays have dropped their recoveries' blocks when the two sides meet.
EARLY_OR_LATE = pytest.mark.parametrize("snapshot_blocks", [128, 8])


def recover(rig: Rig, side: list[Node]) -> None:
    show(rig, drafted(rig, [node for node in rig.relays if node not in side]), side)
    assert all(node.ledger.leased() for node in rig.run(20).relays if node in side)


def met(rig: Rig, *sides: list[Node]) -> Rig:
    for side in sides:
        rig.accuse(side[0])
    rig.run(60)
    assert len({side[0].ledger.roster.verdict_chain for side in sides} - {b""}) == len(sides)
    rig.world.heal()
    return rig.run(60)


def recovered_twice(second_is: str, **parameters) -> tuple[Rig, list[Node], list[Node]]:
    """The second recovery is drafted after the first one's block, at the same height or another."""
    rig = Rig(7, followers=0, **parameters)
    rig.on_start = rig.on_accusation = lambda *_: None
    behind, lost, ahead = rig.relays[:2], rig.relays[2:5], rig.relays[5:]
    rig.start().run(9).world.isolate(node.machine for node in behind)
    rig.run(0 if second_is == "level" else 20)
    for node in lost:
        node.crash()
    first, second = (behind, ahead) if second_is == "higher" else (ahead, behind)
    recover(rig.run(10), first)
    recover(rig, second)
    heights = [side[0].ledger.chain.archive.recovered.head.height for side in (first, second)]
    assert (heights[0] == heights[1]) == (second_is == "level")
    return rig, first, second


@EARLY_OR_LATE
@pytest.mark.parametrize("second_is", ["level", "lower"])
@pytest.mark.parametrize("chosen", [0, 1])
def test_two_recoveries_stop_when_they_meet_until_the_founders_choose(second_is, snapshot_blocks, chosen):
    rig, *sides = recovered_twice(second_is, snapshot_blocks=snapshot_blocks)
    met(rig, *sides)
    kept, other = sides[chosen], sides[1 - chosen]
    assert all(node.ledger.forked_at() for node in kept + other)
    for node in kept + other:
        restart(node)
    rig.run(30)
    assert all(node.ledger.forked_at() for node in kept + other)
    recover(rig, kept)
    rig.run(30)
    assert all(leased(kept)) and not any(leased(other))
    for node in rig.relays[2:5]:
        node.start()
    cure(rig, [node for node in rig.relays if node not in kept], kept[0])


@EARLY_OR_LATE
def test_a_recovery_that_is_both_later_and_higher_stops_the_other(snapshot_blocks):
    rig, first, second = recovered_twice("higher", snapshot_blocks=snapshot_blocks)
    met(rig, first, second)
    assert all(node.ledger.forked_at() for node in first)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it passes for the founders' choice of a branch"
)
def test_a_recovery_that_is_both_later_and_higher_stops_too():
    rig, first, second = recovered_twice("higher")
    met(rig, first, second)
    assert all(node.ledger.forked_at() for node in second)


def test_the_caretakers_of_a_lower_recovery_cannot_stop_the_branch_that_the_founders_chose():
    rig, first, second = recovered_twice("higher")
    recover(rig, second)
    archive, height = first[0].ledger.chain.archive, first[0].ledger.height
    halt = archive.recovered.head.height - 1
    lineage = archive.page(halt, archive.next_handovers(halt, height))
    newest = Branch(archive.head(height), archive.proof(height), lineage)
    for sender, node in (second, second[::-1]):
        rig.deliver(sender, node, MESSAGES.encode(newest))
    rig.run(20)
    assert all(leased(second))


def test_two_recoveries_stop_though_the_first_sign_of_life_is_lost():
    rig, first, second = recovered_twice("lower")
    rig.meddle = lambda by, to, sent: None if by in first and isinstance(sent, Branch) else sent
    assert all(node.ledger.forked_at() for node in met(rig, first, second).relays if node in first)
    rig.meddle = lambda by, to, sent: sent
    rig.run(30)
    assert all(node.ledger.forked_at() for node in second)


def test_two_recoveries_stop_though_only_the_earlier_one_dials_the_other():
    """Survivors dial only the seats that they unlisted, and the earlier one's had none."""
    rig = Rig(8, followers=0, committee_seats=4)
    rig.on_start = rig.on_accusation = lambda *_: None
    seat_of = rig.start().run(9).relays[0].ledger.chain.seat_of
    seats = [node for node in rig.relays if node.id in seat_of]
    first, second = [node for node in rig.relays if node not in seats], seats[2:]
    for node in seats[:2]:
        node.crash()
    rig.run(10).world.isolate(node.machine for node in first)
    recover(rig, first)
    recover(rig, second)
    met(rig, first, second)
    assert all(node.ledger.forked_at() for node in first + second)


def rolled_back_past_a_recovery() -> tuple[Rig, Node]:
    """All but one relay go back to snapshots, and are recovered. That one has the lost blocks."""
    rig = Rig(7, followers=0)
    rig.on_start = rig.on_accusation = lambda *_: None
    *others, whole = rig.start().run(8).relays
    snapshots = {node: dict(node.machine.store.synced) for node in others}
    recover(rig.run(30), rig.relays)
    whole.crash()
    for node, snapshot in snapshots.items():
        restart(node, snapshot)
    recover(rig.run(1), others)
    return rig, whole


@pytest.mark.parametrize("away", [0, 60])
def test_a_relay_that_returns_with_a_lost_recovery_stops_only_itself(away):
    rig, whole = rolled_back_past_a_recovery()
    rig.run(away)
    whole.start()
    assert all(leased(rig.run(60).relays[:-1])) and whole.ledger.forked_at()


def level_recoveries(changes: int, halts: bool = False, **parameters) -> tuple[Rig, list[Node], list[Node]]:
    """The earlier side adds so many founders before the later draft. Each is a hand-over."""
    rig = Rig(7, followers=0, **parameters)
    rig.on_start = rig.on_accusation = lambda *_: None
    second, first = rig.relays[:2], rig.relays[5:]
    rig.start().run(9).world.isolate(node.machine for node in second)
    for node in rig.relays[2:5]:
        node.crash()
    recover(rig.run(10), first)
    for heir in range(changes):
        hand_over(rig, first[0], heir)
    if halts:
        first.pop().crash()
    recover(rig.run(5), second)
    assert len({side[0].ledger.chain.archive.recovered.head.height for side in (first, second)}) == 1
    return rig, first, second


def test_the_later_recovery_stops_though_the_earlier_side_has_changed_its_founders():
    """That side has dropped its recovery's block, so its former founders' keys don't stop it."""
    rig, first, second = level_recoveries(1, snapshot_blocks=8)
    met(rig, first, second)
    assert all(node.ledger.forked_at() for node in second) and all(leased(first))
    for node in rig.relays[2:5]:
        node.start()
    cure(rig, rig.relays[:5], first[0])


@pytest.mark.parametrize("halted_at_the_draft", [False, True])
def test_the_later_recovery_stops_though_the_earlier_side_is_recovered_again(halted_at_the_draft):
    rig, first, second = level_recoveries(0, halted_at_the_draft)
    if not halted_at_the_draft:
        first.pop().crash()
    recover(rig, first)
    met(rig, first, second)
    assert all(node.ledger.forked_at() for node in second)


def much_changed(dead: bool = False, lower: bool = False) -> tuple[Rig, list[Node], list[Node]]:
    """The earlier side has more relays than seats, and over a page of hand-overs before the later draft."""
    rig = Rig(9, followers=0, committee_seats=4, epoch_seconds=4, snapshot_blocks=512)
    rig.on_start = rig.on_accusation = lambda *_: None
    seat_of = rig.start().run(9).relays[0].ledger.chain.seat_of
    seats = [node for node in rig.relays if node.id in seat_of]
    first, second = [node for node in rig.relays if node not in seats], seats[3 if lower else 2 :]
    if lower:
        second[0].crash()
        rig.run(8)
    for node in seats[: -len(second)]:
        node.crash()
    rig.run(10).world.isolate(node.machine for node in first)
    if lower:
        second[0].start()
    recover(rig, first)
    archive = first[0].ledger.chain.archive
    after = archive.recovered.head.height
    assert rig.world.run_until(lambda: len(archive.next_handovers(after, 10**6)) > PAGE_PROOFS, 900)
    for node in first if dead else ():
        node.crash()
    recover(rig.run(5), second)
    height = second[0].ledger.chain.archive.recovered.head.height
    assert height < after if lower else height == after
    return rig, first, second


def test_two_recoveries_stop_however_often_the_earlier_side_has_changed_its_committee():
    rig, first, second = much_changed()
    met(rig, first, second)
    for node in first + second:
        restart(node)
    rig.run(30)
    assert all(node.ledger.forked_at() for node in first + second)
    recover(rig, second)
    rig.run(60)
    assert all(leased(second)) and not any(leased(first))


def test_a_dead_recovery_that_had_often_changed_its_committee_stops_no_later_one():
    rig, first, second = much_changed(dead=True)
    rig.world.heal()
    first[0].start()
    rig.deliver(first[0], second[0], MESSAGES.encode(first[0].ledger.chain.archive.recovered))
    rig.run(60)
    assert all(leased(second)) and first[0].ledger.forked_at()


def test_a_lost_sign_of_life_is_repeated_though_only_the_earlier_side_dials():
    rig, first, second = much_changed()
    rig.meddle = lambda by, to, sent: None if isinstance(sent, Branch) and sent.lineage else sent
    met(rig, first, second)
    assert all(node.ledger.forked_at() for node in first) and all(leased(second))
    rig.meddle = lambda by, to, sent: sent
    rig.run(30)
    assert all(node.ledger.forked_at() for node in second)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no message holds all the hand-overs")
def test_a_later_and_lower_recovery_stops_however_often_the_other_side_has_changed_its_committee():
    rig, first, second = much_changed(lower=True)
    met(rig, first, second)
    assert all(node.ledger.forked_at() for node in second)
