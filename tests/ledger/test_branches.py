"""A ledger that has two branches stops, and the founders can choose one."""

import pytest

from hearthnet.lab.ledgersim.cluster import Node
from hearthnet.ledger.follow import checkpoints
from hearthnet.ledger.follow.messages import MESSAGES, Branch
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_one_ledger import drafted, grown, rejoin, show


def leased(nodes: list[Node]) -> list[bool]:
    return [node.ledger.leased() for node in nodes]


@pytest.mark.parametrize("paused", [True, False])
def test_relays_that_wake_after_a_recovery_follow_it(paused):
    """One that was only cut off from all others sees no gap in its dates, so only the silence warns it."""
    rig = Rig(7, followers=0).start().run(9)
    survivors, away = rig.relays[:2], rig.relays[2:]
    rig.world.isolate(node.machine for node in survivors)
    for node in away:
        rig.referee.excuse_absence(node)
        if paused:
            node.machine.pause()
        else:
            rig.world.isolate([node.machine])
    show(rig, drafted(rig.run(30), away), survivors)
    assert rig.serves_within(15, survivors)
    rig.convict()
    if paused:
        for node in away:
            node.machine.resume()
    else:
        rig.world.heal()
        rig.world.isolate(node.machine for node in survivors)
    rig.run(3).world.heal()  # Their links to the survivors must be dialled again.
    assert rig.serves_within(20) and all(map(rig.lists_all_verdicts, rig.relays))


def forked(seconds: float, **parameters) -> tuple[Rig, list[Node], list[Node]]:
    """Two relays recover while five, which are only cut off, go on. Each side has a follower, listed last."""
    rig = Rig(7, followers=2, **parameters)
    rig.on_start = rig.on_accusation = lambda *_: None
    rig.entries_of = lambda _: rig.relays
    recovered, others = [*rig.relays[:2], rig.followers[0]], [*rig.relays[2:], rig.followers[1]]
    rig.start().run(9).world.isolate(node.machine for node in recovered)
    show(rig, drafted(rig.run(5), others[:-1]), recovered[:-1])
    assert all(leased(rig.run(seconds).nodes))
    rig.world.heal()
    return rig, recovered, others


def cure(rig: Rig, nodes: list[Node], friend: Node) -> None:
    for node in nodes:
        rejoin(rig, node, checkpoints.pack(friend.ledger.head, friend.ledger.roster))
    assert rig.world.run_until(lambda: all(leased(rig.nodes)), 45)
    assert rig.world.run_until(lambda: len({node.ledger.head for node in rig.relays}) == 1, 5)
    assert all(leased(rig.run(30).nodes))


def test_nodes_that_are_shown_two_branches_stop_until_the_founders_choose():
    rig, recovered, others = forked(20)
    rig.run(30)
    for node in rig.relays:
        restart(node)
    assert not any(leased(rig.run(30).nodes))
    assert all(node.ledger.forked_at() for node in rig.relays)
    show(rig, drafted(rig, others[:-1]), recovered[:1])
    rig.run(30)
    assert all(leased(recovered)) and not any(leased(others))
    cure(rig, others, recovered[0])


def test_relays_that_come_back_long_after_a_recovery_stop_and_it_goes_on():
    rig, recovered, others = forked(60, snapshot_blocks=8)
    rig.run(30)
    assert all(leased(recovered)) and not any(leased(others))
    assert all(node.ledger.forked_at() for node in others[:-1])
    cure(rig, others, recovered[0])


def test_a_follower_that_has_blocks_which_a_recovery_gave_up_says_so():
    rig = Rig(7, followers=1)
    rig.on_start, rig.entries_of = lambda *_: None, lambda _: rig.relays
    survivors, gone, (follower,) = rig.relays[:2], rig.relays[2:], rig.followers
    rig.start().run(9).world.isolate(node.machine for node in survivors)
    rig.run(20)
    for node in gone:
        node.crash()
    rig.world.heal()
    rig.on_accusation = lambda *_: None
    show(rig, draft := drafted(rig, gone))
    rig.run(60)
    assert follower.ledger.forked_at() == draft.after + 1 and leased([*survivors, follower]) == [
        True,
        True,
        False,
    ]
    restart(follower)
    assert rig.world.run_until(follower.ledger.leased, 15)


def test_no_block_of_a_nodes_own_chain_stops_it():
    rig = Rig(5, committee_seats=4, epoch_seconds=4).start().run(120)
    relay, archive = rig.relays[0], rig.relays[0].ledger.chain.archive
    for height in range(1, relay.ledger.height + 1):
        for node in (rig.relays[1], rig.followers[0]):
            rig.deliver(relay, node, MESSAGES.encode(Branch(archive.head(height), archive.proof(height))))
    assert rig.serves_within(15)


@pytest.mark.parametrize("snapshot_blocks", [4, 128])
def test_a_link_from_further_on_takes_a_relay_off_a_lower_false_chain(snapshot_blocks):
    rig = grown(snapshot_blocks=snapshot_blocks)
    rig.on_start = rig.on_accusation = lambda *_: None
    false, true = rig.relays[:3], rig.relays[-1].ledger
    rig.world.isolate(node.machine for node in false)
    for node in false:
        restart(node, disk={})
    rig.run(30)
    for node in false:
        node.crash()
    rig.world.heal()
    rejoin(rig, false[0], checkpoints.pack(true.head, true.roster))
    assert 0 < false[0].ledger.height < true.height
    assert rig.world.run_until(false[0].ledger.leased, 30) and rig.lists_all_verdicts(false[0])


def serves_without_the_verdict(node: Node) -> bool:
    return node.ledger.leased() and not node.ledger.roster.verdict_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="relays that hear no survivor can't know of it")
def test_relays_that_return_out_of_reach_of_a_recovery_start_no_second_ledger():
    rig = Rig(7, followers=0).start().run(9)
    survivors, away = rig.relays[:2], rig.relays[2:]
    for node in away:
        rig.referee.excuse_absence(node)
        node.machine.pause()
    rig.world.isolate(node.machine for node in survivors)
    show(rig, drafted(rig.run(30), away), survivors)
    rig.run(15).accuse(survivors[0])
    rig.run(15)
    for node in away:
        node.ledger._watchers.clear()  # The referee would end the run at the fork.
        node.machine.resume()
    rig.run(40)
    assert not (rig.referee.verdicts and any(map(serves_without_the_verdict, away)))


def test_old_copies_of_whole_folders_start_no_second_ledger():
    (rig := Rig(6, followers=0)).add_hosts()
    rig.start().run(8)
    backups = {node: dict(node.machine.store.synced) for node in rig.relays[:5]}
    rig.accuse(rig.relays[0])
    rig.run(10).relays[5].crash()
    rig.on_start = lambda *_: None
    for node, backup in backups.items():
        restart(node, backup)
    rig.run(30)
    assert rig.referee.verdicts and not any(map(serves_without_the_verdict, backups))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="past committees' keys stay valid")
def test_a_past_committees_keys_cannot_show_a_returning_node_a_false_history():
    rig = grown()
    past, (follower,) = rig.relays[:3], rig.followers
    rig.on_start, rig.entries_of = lambda *_: None, lambda _: past
    rig.world.isolate(node.machine for node in (*past, follower))
    for node in (*past, follower):
        restart(node, disk={})
    rig.run(30)
    assert not serves_without_the_verdict(follower)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no one who is left can know of the block")
def test_a_recovery_keeps_a_verdict_that_only_the_lost_relays_have_seen():
    rig = Rig(7, followers=0).start().run(9)
    survivors, gone = rig.relays[:2], rig.relays[2:]
    rig.on_start = lambda *_: None
    rig.world.isolate(node.machine for node in survivors)
    rig.run(5).accuse(gone[0])
    for node in rig.run(15).relays:
        restart(node) if node in survivors else node.crash()
    show(rig, drafted(rig, gone), survivors)
    rig.run(20)
    assert not (rig.referee.verdicts and any(map(serves_without_the_verdict, survivors)))
