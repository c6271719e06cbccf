"""A whole committee that restarts loses no committed block, whatever became of its disks and its release."""

from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import Node
from hearthnet.ledger.consensus import chain
from hearthnet.ledger.follow.blocks import Kind
from hearthnet.ledger.follow.messages import MESSAGES, Blocks, Certified, Present, RollCall
from tests.ledger.cluster_rig import Rig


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
