"""A whole committee that restarts loses no committed block, whatever became of its disks and its release."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import Node
from hearthnet.ledger.consensus import chain
from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.blocks import Kind
from hearthnet.ledger.follow.messages import MESSAGES, Blocks, Certified, Loss, Present, Proposal, RollCall
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_one_ledger import drafted, rejoin, show


def power_cut_after_one_commit(rig: Rig) -> Node:
    """Return the one relay that has committed the last block. All are off."""
    leaders = []

    def withhold(sender, receiver, message):
        final = isinstance(message, Certified) and message.certificates[0].kind is Kind.FINALIZE
        return leaders.append(sender) if final else None if isinstance(message, Blocks) else message

    rig.meddle = withhold
    assert rig.world.run_until(lambda: leaders, 5)
    for node in rig.run(0.05).relays:
        node.crash()
    rig.meddle = lambda sender, receiver, message: message
    return leaders[0]


def test_a_release_that_runs_blocks_otherwise_commits_the_block_that_the_last_had_voted_for(monkeypatch):
    rig = Rig(6, followers=0).start().run(8)
    leader = power_cut_after_one_commit(rig)
    effects = chain.Effects
    build = chain.Chain.build

    def build_otherwise(*arguments):
        with monkeypatch.context() as patched:
            patched.setattr(chain, "Effects", lambda *fields: replace(effects(*fields), filled=1))
            return build(*arguments)

    monkeypatch.setattr(chain.Chain, "build", build_otherwise)
    for node in rig.relays:
        if node is not leader:
            node.start()
    assert rig.serves_within(15)
    leader.start()
    assert rig.serves_within(15)


def test_a_relay_answers_no_roll_call_before_it_has_read_its_votes():
    rig, answers = Rig(4, followers=0).start().run(8), []
    leader = power_cut_after_one_commit(rig)
    slow = next(node for node in rig.relays if node is not leader)
    rig.meddle = lambda by, _, sent: answers.append(sent) if isinstance(sent, Present) else sent
    slow.start()
    for _ in range(2):
        rig.deliver(leader, slow, MESSAGES.encode(RollCall(bytes(32), slow.ledger.height + 1, 0)))
        rig.run(0.1)
    assert answers and all(answer.certificates[0].kind is Kind.NOTARIZE for answer in answers)


def put_back(rig: Rig, nodes: list[Node], stores: list[dict[bytes, bytes]]) -> None:
    """Cut all power, and start these relays with these `state` folders."""
    for node in rig.relays:
        node.crash()
    for node, store in zip(nodes, stores, strict=True):
        node.lose_disk(store)
        node.start()


@pytest.mark.parametrize("stores", ["empty", "old"])
def test_relays_that_lose_their_stores_in_the_first_epoch_wait_for_the_one_that_has_the_verdict(stores):
    rig = Rig(6, followers=0).start().run(8)
    *restored, whole = rig.relays
    backups = [dict(node.machine.store.synced) if stores == "old" else {} for node in restored]
    rig.convict()
    put_back(rig.run(1), restored, backups)
    assert not rig.serves_within(60, restored[:1])
    assert "until a relay shows it the rest" in restored[0].ledger.obstacle()
    whole.start()
    assert rig.serves_within(15) and all(map(rig.lists_all_verdicts, rig.relays))


def test_a_relay_whose_store_lacks_only_its_last_block_still_knows_that_block_to_be_final():
    rig = Rig(4, followers=0).start().run(8)
    leader = power_cut_after_one_commit(rig)
    height = rig.referee.height
    backup = {
        key: value for key, value in leader.machine.store.synced.items() if key != disk.STEPS.key(height)
    }
    put_back(rig, [leader], [backup])
    assert leader.ledger.height == height - 1
    rig.run(1)
    assert leader.ledger.member.core.finalization.head == rig.referee.heads[height].digest()


def restore_from_keys(node: Node) -> None:
    restart(node, {disk.MARK: marks.pack(marks.Mark(Loss.BLOCKS))})


@pytest.mark.parametrize(("founders", "restored"), [(1, 1), (4, 3)])
def test_relays_that_are_restored_from_their_keys_start_no_second_ledger(founders, restored):
    rig = Rig(founders, followers=0, epoch_seconds=6, founder_quota=16).start().run(3)
    joiners = [rig.invite_relay() for _ in range(9)]
    for node in joiners:
        node.start()
    rig.run(25).convict()
    rig.world.isolate(node.machine for node in rig.relays[:founders])
    for node in rig.relays[:founders]:
        node.crash()
    lost = rig.relays[:restored]
    for node in lost:
        rig.referee.excuse_absence(node)
        restore_from_keys(node)
    assert not any(node.ledger.height for node in rig.run(40).relays[:restored])
    assert "have lost their stores" in lost[0].ledger.obstacle()
    rig.world.heal()
    assert rig.serves_within(20) and all(map(rig.lists_all_verdicts, lost))
    assert rig.world.run_until(
        lambda: all(node.ledger.present(bytes(32)).loss is Loss.NONE for node in lost), 10
    )


def test_a_committee_that_has_lost_too_much_halts_until_the_founders_recover_it():
    rig = Rig(4, followers=0).start().run(8)
    rig.convict()
    for node in rig.run(1).relays[:3]:
        restore_from_keys(node)
    assert not rig.serves_within(30)
    show(rig, drafted(rig, []))
    assert rig.serves_within(15) and all(map(rig.lists_all_verdicts, rig.relays))


@pytest.mark.parametrize("floor", ["mark", "link"])
@pytest.mark.parametrize("verdicts", [0, 1])
def test_a_recovery_takes_no_floor_down_past_a_verdict_unless_it_forfeits_it(floor, verdicts):
    rig = Rig(7, followers=0).start().run(8)
    survivors, gone = rig.relays[:2], rig.relays[2:]
    backups = [dict(node.machine.store.synced) for node in survivors]
    if verdicts:
        rig.convict()
    last = rig.run(6).relays[2].ledger
    rig.on_start = lambda *_: None  # The founders give up blocks that the referee has seen.
    put_back(rig, survivors, backups)
    for node, backup in zip(survivors, backups, strict=True) if floor == "link" else ():
        restart(node, backup)
        rejoin(rig, node, checkpoints.pack(last.head, last.roster))

    def resumes() -> bool:
        return rig.world.run_until(lambda: all(node.ledger.leased() for node in survivors), 20)

    show(rig, drafted(rig.run(5), gone))
    assert resumes() == (not verdicts)
    if verdicts:
        show(rig, drafted(rig, gone, forfeits=verdicts))
        assert resumes()


def test_a_block_that_only_a_join_link_names_is_not_decided_anew():
    rig = Rig(4, followers=0).start().run(8)
    backups = [dict(node.machine.store.synced) for node in rig.relays]
    height = rig.referee.height
    assert rig.world.run_until(lambda: rig.referee.height > height, 5)
    leader = max((node.ledger for node in rig.relays), key=lambda ledger: ledger.height)
    link = checkpoints.pack(leader.head, leader.roster)
    for node, backup in zip(rig.relays, backups, strict=True):
        restart(node, backup)
    for node in rig.relays[:2]:
        rejoin(rig, node, link)
    assert not any(node.ledger.height > height for node in rig.run(30).relays)


def test_a_recovery_that_is_drafted_afresh_gets_past_a_decided_block_that_no_survivor_has():
    rig = Rig(7, followers=0).start().run(9)
    rig.on_start = lambda *_: None  # The founders give up a block that the referee has seen.
    leader = rig.relays[0].ledger.chain.seats[next(rig.relays[0].ledger.chain.leaders())].id
    survivors = [node for node in rig.relays if node.id != leader][:2]
    gone, height = [node for node in rig.relays if node not in survivors], rig.referee.height
    rig.meddle = lambda _, to, sent: None if to in survivors and isinstance(sent, Proposal | Blocks) else sent
    assert rig.world.run_until(lambda: rig.referee.height > height, 5)
    for node in rig.run(0.1).relays:
        restart(node) if node in survivors else node.crash()
    rig.meddle = lambda sender, receiver, message: message
    show(rig, drafted(rig.run(5), gone), survivors[:1])
    rig.run(30)
    assert "draft --afresh" in survivors[0].ledger.obstacle()
    show(rig, drafted(rig, gone, afresh=True), survivors[:1])
    assert rig.world.run_until(lambda: all(node.ledger.leased() for node in survivors), 20)


def test_a_block_survives_when_its_voters_lose_their_stores_in_the_instant_that_it_commits():
    rig = Rig(4, followers=0).start().run(9)
    backups, height = [dict(node.machine.store.synced) for node in rig.relays], rig.referee.height + 1
    rig.world.run_until(lambda: rig.referee.height == height, 5)
    for node in rig.relays:
        node.machine.store.full = True  # So that the power cut takes every write that isn't synced.
        node.crash()
        node.machine.store.full = False
    rig.on_start = lambda *_: None
    put_back(rig, rig.relays, [backups[0], {}, {}, {}])
    rig.run(30)
    assert rig.relays[0].ledger.chain.archive.head(height) is None
    assert "draft --afresh" in rig.relays[0].ledger.obstacle()
    show(rig, drafted(rig, [], afresh=True))
    assert rig.world.run_until(lambda: all(node.ledger.leased() for node in rig.relays), 20)


def test_a_relay_that_is_catching_up_does_not_answer_for_a_height_at_which_it_has_voted():
    rig, answers = Rig(4, followers=0).start().run(8), []
    leader = power_cut_after_one_commit(rig)
    voter = next(node for node in rig.relays if node is not leader)
    rig.meddle = lambda by, _, sent: answers.append(sent) if isinstance(sent, Present) else sent
    put_back(rig, [voter], [{}])
    for height, answered in ((rig.referee.height, False), (rig.referee.height + 1, True)):
        rig.run(0.1).deliver(leader, voter, MESSAGES.encode(RollCall(bytes(32), height, 0)))
        assert bool(answers) == answered
