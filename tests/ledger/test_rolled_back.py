"""Relays whose disks are rolled back can't tell, but a host or gateway that has run on can."""

import pytest

from hearthnet.ledger.follow import checkpoints, disk
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_branches import leased
from tests.ledger.test_changed_committees import hand_over
from tests.ledger.test_one_ledger import drafted, rejoin, show


def stopped(rig: Rig) -> bool:
    """Whether every relay says that blocks are lost: before it has resumed, or after."""
    ledgers = [node.ledger for node in rig.relays]
    told = (each.forked_at() or "their disks are old" in (each.obstacle() or "") for each in ledgers)
    return all(told) and not any(leased(rig.relays))


@pytest.mark.parametrize(("seconds", "handovers"), [(5, 0), (60, 2), (400, 0)])
def test_a_follower_that_has_later_blocks_stops_relays_whose_disks_were_rolled_back(seconds, handovers):
    rig = Rig(6, followers=1)
    snapshots = {node: dict(node.machine.store.synced) for node in rig.start().run(8).relays}
    rig.convict()
    for heir in range(handovers):
        hand_over(rig, rig.relays[0], heir)
    rig.run(seconds + 10).on_start = rig.on_accusation = lambda *_: None
    for node, snapshot in snapshots.items():
        restart(node, snapshot)
    assert not any(leased(rig.run(30).nodes))
    assert stopped(rig)
    show(rig, drafted(rig, [], forfeits=1 + handovers))
    assert all(leased(rig.run(60).relays))


@pytest.mark.parametrize("away", [0, 60])
@pytest.mark.parametrize(("seconds", "handovers"), [(5, 0), (60, 2), (400, 0)])
def test_a_follower_that_went_down_with_them_stops_them_too(seconds, handovers, away):
    rig = Rig(6, followers=1)
    (follower,) = rig.followers
    snapshots = {node: dict(node.machine.store.synced) for node in rig.start().run(8).relays}
    rig.convict()
    for heir in range(handovers):
        hand_over(rig, rig.relays[0], heir)
    rig.run(seconds + 10).on_start = rig.on_accusation = lambda *_: None
    follower.crash()
    for node, snapshot in snapshots.items():
        restart(node, snapshot)
    rig.run(away)
    follower.start()
    assert not any(leased(rig.run(60).nodes))
    assert stopped(rig)
    show(rig, drafted(rig, [], forfeits=1 + handovers))
    rig.run(30)
    restart(follower)
    assert all(leased(rig.run(60).relays))


@pytest.mark.parametrize(("off", "by_link"), [(False, False), (True, True), (True, False)])
def test_a_forfeited_verdict_stops_no_relay_that_joined_after_the_recovery(off, by_link):
    rig = Rig(6, followers=1, snapshot_blocks=8)
    (follower,) = rig.followers
    snapshots = {node: dict(node.machine.store.synced) for node in rig.start().run(8).relays}
    rig.run(200).convict()
    rig.run(15).on_start = rig.on_accusation = lambda *_: None
    follower.crash()
    for node, snapshot in snapshots.items():
        restart(node, snapshot)
    follower.start()
    assert stopped(rig.run(30))
    if off:
        follower.crash()
    show(rig, drafted(rig, [], forfeits=1))
    rig.run(40)
    for node in rig.relays[:2]:
        link = checkpoints.pack(rig.relays[-1].ledger.head, rig.relays[-1].ledger.roster)
        restart(node, {disk.CHECKPOINT: link})
        rig.run(20)
    rig.run(20)
    if by_link:
        checkpoints.trust(rig.genesis, follower.machine.store, link)
    if off:
        follower.start()
    else:
        restart(follower)
    assert all(leased(rig.run(60).nodes))


def test_a_newer_link_leaves_a_follower_the_proof_of_a_verdict():
    rig = Rig(6, followers=1)
    (follower,) = rig.followers
    snapshots = {node: dict(node.machine.store.synced) for node in rig.start().run(8).relays}
    rig.convict()
    hand_over(rig, rig.relays[0], 0)
    ledger = rig.run(30).relays[0].ledger
    rejoin(rig, follower, checkpoints.pack(ledger.head, ledger.roster))
    rig.run(30).on_start = rig.on_accusation = lambda *_: None
    follower.crash()
    for node, snapshot in snapshots.items():
        restart(node, snapshot)
    follower.start()
    assert stopped(rig.run(60))


def test_followers_stop_no_relay_that_is_only_behind():
    rig = Rig(4, followers=3).start().run(8)
    behind, *others = rig.relays
    rig.entries_of = lambda _: rig.relays
    behind.crash()
    rig.convict()
    for node in rig.run(20).relays[1:]:
        node.crash()
    behind.start()
    assert not rig.run(40).relays[0].ledger.forked_at()
    for node in others:
        node.start()
    assert rig.serves_within(20)


def test_a_follower_that_a_link_takes_off_a_mistaken_recovery_stops_no_one():
    rig = Rig(7, followers=1)
    (follower,) = rig.followers
    rig.entries_of = lambda _: rig.relays
    mistaken, others = rig.relays[:2], rig.relays[2:]
    rig.start().run(9).convict()
    rig.run(15).on_start = rig.on_accusation = lambda *_: None
    for node in (*mistaken, follower):
        restart(node)  # The referee then lets them fork.
    rig.run(15).world.isolate(node.machine for node in (*mistaken, follower))
    show(rig, drafted(rig.run(5), others), mistaken)
    assert follower.ledger.height < rig.run(30).relays[-1].ledger.height and follower.ledger.leased()
    for node in (*mistaken, follower):
        node.crash()
    rig.run(30).world.heal()
    rejoin(rig, follower, checkpoints.pack(others[0].ledger.head, others[0].ledger.roster))
    assert all(leased(rig.run(60).relays[2:])) and follower.ledger.leased()


@pytest.mark.parametrize("had_recovered", [False, True])
def test_founders_can_recover_a_ledger_that_was_rolled_back_past_a_recovery(had_recovered):
    rig = Rig(6, followers=1)
    snapshots = {node: dict(node.machine.store.synced) for node in rig.start().run(8).relays}
    rig.run(30).on_start = rig.on_accusation = lambda *_: None
    if had_recovered:
        link = checkpoints.pack(rig.relays[0].ledger.head, rig.relays[0].ledger.roster)
        for node in rig.relays[1:]:
            restart(node, {disk.CHECKPOINT: link})
        show(rig, drafted(rig.run(30), []))
    rig.run(30).convict()
    rig.run(15)
    for node, snapshot in snapshots.items():
        restart(node, snapshot)
    if not stopped(rig.run(30)):
        pytest.fail("the follower stopped no one")
    show(rig, drafted(rig, [], forfeits=1))
    assert all(leased(rig.run(60).relays))


def went_down_together(rig: Rig, snapshots) -> bool:
    """Whether the follower stops the relays, once all have been killed and those have gone back."""
    (follower,) = rig.followers
    rig.run(15).on_start = rig.on_accusation = lambda *_: None
    follower.crash()
    for node, snapshot in snapshots.items():
        restart(node, snapshot)
    follower.start()
    return stopped(rig.run(60))


@pytest.mark.parametrize("restarts", [0, 1, 2])
def test_a_follower_that_restarted_between_a_hand_over_and_a_verdict_can_prove_both(restarts):
    rig = Rig(6, followers=1)
    snapshots = {node: dict(node.machine.store.synced) for node in rig.start().run(8).relays}
    hand_over(rig, rig.relays[0], 0)
    for _ in range(restarts):
        restart(rig.run(20).followers[0])
    rig.run(20).convict()
    assert went_down_together(rig, snapshots)


def test_a_follower_can_prove_a_verdict_however_many_hand_overs_have_followed():
    rig = Rig(6, followers=1)
    snapshots = {node: dict(node.machine.store.synced) for node in rig.start().run(8).relays}
    rig.convict()
    for heir in range(6):
        hand_over(rig.run(12), rig.relays[0], heir)
    assert went_down_together(rig, snapshots)
