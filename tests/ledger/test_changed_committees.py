"""Branches and old copies whose committee is no longer the one that the other side knows."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import key_of
from hearthnet.ledger.consensus import branches, recovery
from hearthnet.ledger.follow import disk, marks
from hearthnet.ledger.follow.messages import Loss
from hearthnet.ledger.state.transactions import AddFounder, Decree, Order, encode_transaction
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_branches import cure, leased
from tests.ledger.test_longer_branch import block_of
from tests.ledger.test_one_ledger import drafted, show


def parted(**parameters):
    """Two relays of seven are cut off, and the others go on."""
    rig = Rig(7, followers=0, **parameters)
    rig.on_start = rig.on_accusation = lambda *_: None
    rig.start().run(9).world.isolate(node.machine for node in rig.relays[:2])
    return rig, rig.relays[:2], rig.relays[2:]


def decree(rig, through, order: Order) -> None:
    ledger = through.ledger
    before, vote = ledger.committee.founders, Decree(ledger.time, order)
    for key in rig.founders():
        ledger.submit(encode_transaction(ledger.roster.network, key, vote))
    assert rig.world.run_until(lambda: ledger.committee.founders != before, 30)


def heir(number: int) -> AddFounder:
    return AddFounder(key_of("heir", number).id)


def hand_over(rig, through, number: int) -> None:
    decree(rig, through, heir(number))


@pytest.mark.parametrize(("before", "after"), [(1, 0), (2, 1)])
def test_a_running_branch_that_has_changed_its_committee_stops_the_recovered_one(before, after):
    rig, survivors, others = parted()
    for number in range(before):
        hand_over(rig, others[0], number)
    show(rig, drafted(rig.run(5), others), survivors)
    for number in range(after):
        hand_over(rig.run(5), others[0], before + number)
    assert all(leased(rig.run(30).relays))
    rig.world.heal()
    for node in rig.run(30).relays:
        restart(node)
    assert all(node.ledger.forked_at() for node in rig.run(30).relays)
    for node in others:
        node.crash()
    show(rig, drafted(rig.run(5), others), survivors)
    assert all(leased(rig.run(20).relays[:2]))
    cure(rig, others, survivors[0])


def test_a_running_branch_that_has_expired_the_survivors_stops_them():
    rig, survivors, others = parted(epoch_seconds=12)
    assert len(rig.run(100).relays[2].ledger.chain.seats) == 5
    show(rig, drafted(rig, others), survivors)
    rig.run(30).world.heal()
    assert all(node.ledger.forked_at() for node in rig.run(30).relays)


def test_a_dead_branch_that_had_changed_its_committee_stops_no_survivor():
    rig, survivors, gone = parted()
    hand_over(rig, gone[0], 0)
    for node in rig.run(10).relays[2:]:
        node.crash()
    rig.world.heal()
    show(rig, drafted(rig.run(5), gone), survivors)
    restart(rig.run(30).relays[2])
    assert all(leased(rig.run(40).relays[:2])) and gone[0].ledger.forked_at()


def test_a_branch_counts_only_with_every_hand_over_that_leads_to_it():
    rig, survivors, others = parted()
    for number in range(2):
        hand_over(rig, others[0], number)
    show(rig, drafted(rig.run(5), others), survivors)
    ours = rig.run(30).relays[0].ledger.chain
    rival = branches.sign_of_life(others[0].ledger.chain, ours.archive.recovered)
    first, second = rival.lineage.handovers
    assert branches.contradicts(ours, rival)
    for handovers in [(), (first,), (second,), (replace(first, proof=second.proof), second)]:
        lineage = replace(rival.lineage, handovers=handovers)
        assert not branches.contradicts(ours, replace(rival, lineage=lineage))


def applied(rig, draft, relays):
    for node in relays:
        node.crash()
        recovery.install(rig.genesis, node.machine.store, draft, now=node.machine.wall())
        node.machine.store.replace(node.machine.store.items)
        restart(node)


@pytest.mark.parametrize("deliver", [show, applied])
@pytest.mark.parametrize("ahead", [590, 1200, 10**7])
def test_a_postdated_recovery_hides_no_running_branch(ahead, deliver):
    rig, survivors, others = parted()
    deliver(rig, drafted(rig, others, time=int(1000 * (others[0].machine.wall() + ahead))), survivors)
    rig.run(30).world.heal()
    assert all(leased(rig.run(60).relays))
    assert not any(node.ledger.chain.archive.recovered for node in survivors)


@pytest.mark.parametrize("deliver", [show, applied])
def test_a_postdated_recovery_gives_way_to_one_with_the_right_date(deliver):
    rig, survivors, gone = parted()
    for node in gone:
        node.crash()
    applied(rig, drafted(rig.run(5), gone, time=int(1000 * (gone[0].machine.wall() + 86_400))), survivors)
    assert "have it drafted again" in rig.run(30).relays[0].ledger.obstacle()
    deliver(rig, right := drafted(rig, gone), survivors[:1])
    assert all(leased(rig.run(30).relays[:2]))
    assert all(node.ledger.chain.archive.recovered.recovery == right for node in survivors)


def test_a_relay_that_has_leapt_takes_no_block_that_it_skipped_for_a_rival():
    """The same relays sit after the recovery, so their certificates are also the replaced committee's."""
    rig = Rig(7, followers=0, snapshot_blocks=16).start().run(20)
    show(rig, drafted(rig, []))
    behind, ahead = rig.run(8).relays[:2]
    rig.world.isolate([behind.machine])
    skipped = block_of(ahead, rig.run(20).relays[1].ledger.height)
    rig.run(120).world.heal()
    chain = behind.ledger.chain
    assert rig.world.run_until(lambda: chain.head.height > skipped.head.height, 30)
    assert chain.archive.head(chain.archive.recovered.head.height)
    assert not chain.archive.head(skipped.head.height)
    assert not branches.contradicts(chain, skipped)


def grown_and_copied_back():
    """Four founders' relays return to copies from before nine more had joined."""
    rig = Rig(4, followers=0, epoch_seconds=40, snapshot_blocks=32)
    rig.on_start = rig.on_accusation = lambda *_: None
    founders = list(rig.start().run(32).relays)
    backups = {node: dict(node.machine.store.synced) for node in founders}
    for _ in range(9):
        rig.invite_relay().start()
    assert len(rig.run(200).relays[0].ledger.chain.seats) == 13
    for node, backup in backups.items():
        node.crash()
        backup[disk.MARK] = marks.pack(replace(marks.read(backup[disk.MARK]), loss=Loss.VOTES))
    rig.world.isolate(node.machine for node in founders)
    for node, backup in backups.items():
        restart(node, backup)
    return rig, founders


def test_old_copies_of_a_whole_former_committee_wait_for_todays_relays_to_dial():
    rig, founders = grown_and_copied_back()
    height = max(node.ledger.height for node in founders)
    assert all(node.ledger.height <= height for node in rig.run(6).relays[:4])
    rig.world.heal()
    assert all(leased(rig.run(30).relays)) and not any(node.ledger.forked_at() for node in rig.relays)


def test_old_copies_that_went_on_alone_stop_when_they_meet_a_ledger_that_has_dropped_their_heights():
    rig, founders = grown_and_copied_back()
    assert all(leased(rig.run(66).relays[:4]))
    rig.world.heal()
    assert all(leased(rig.run(20).relays[4:])) and all(node.ledger.forked_at() for node in founders)


@pytest.mark.parametrize("lead", [0, 60])
@pytest.mark.parametrize("seed", range(3))
def test_seats_that_restart_together_follow_a_recovery_by_relays_without_seats(seed, lead):
    """With a `lead`, they had gone on for so many seconds, and the recovery gave those blocks up."""
    rig = Rig(12, followers=0, seed=seed, committee_seats=6)
    rig.on_start = rig.on_accusation = lambda *_: None
    seat_of = rig.start().run(9).relays[0].ledger.chain.seat_of
    seats = [node for node in rig.relays if node.id in seat_of]
    survivors = [node for node in rig.relays if node not in seats]
    rig.world.isolate(node.machine for node in survivors if lead)
    rig.run(lead)
    for node in seats:
        node.crash()
    rig.world.heal()
    show(rig, drafted(rig.run(10), seats), survivors)
    assert rig.world.run_until(lambda: all(leased(survivors)), 30)
    for node in seats:
        node.start()
    rig.run(60)
    assert all(leased(survivors))
    assert all(node.ledger.forked_at() if lead else node.ledger.leased() for node in seats)
