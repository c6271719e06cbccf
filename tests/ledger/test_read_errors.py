"""A read that fails finds nothing, which is no evidence for a fork or against one."""

from unittest.mock import Mock

from hearthnet.ledger.follow.messages import Branch
from hearthnet.ledger.state.transactions import Restrict
from tests.ledger.cluster_rig import Rig
from tests.ledger.test_given_up_blocks import recovered_without_a_ban
from tests.ledger.test_witness_limits import carry


def spoil_reads(node):
    store = node.machine.store
    store.misread, store.get, store.scan = True, lambda key: None, lambda *_: []


def test_a_relay_does_not_take_its_own_recovery_for_a_fork():
    _, survivor, _, _ = recovered_without_a_ban()
    spoil_reads(survivor)
    survivor.ledger._on_branch(Mock(), survivor.ledger.chain.archive.recovered)
    assert not survivor.ledger.forked_at()


def test_a_follower_does_not_take_its_own_hand_over_for_a_fork():
    rig = Rig(4, followers=1).start().run(15)
    relay, follower = rig.relays[0], rig.followers[0]
    carry(rig, Restrict(True))
    rig.run(20)
    block = relay.ledger.chain.archive.last_handover(relay.ledger.height)
    follower.ledger._recent.clear()
    spoil_reads(follower)
    follower.ledger._on_branch(Branch(block.head, block.proof))
    assert not follower.ledger.forked_at()


def test_a_relay_that_has_stopped_at_a_fork_stays_stopped():
    rig = Rig(4, followers=0).start().run(15)
    other = Rig(4, followers=0).run(1).start().run(15)
    (relay := rig.relays[0]).ledger._on_branch(Mock(), other.relays[0].ledger.chain.archive.block(3))
    assert relay.ledger.forked_at() == 3
    spoil_reads(relay)
    relay.ledger._review_rival()
    assert relay.ledger.forked_at() == 3


def test_a_relay_that_has_stopped_at_a_fork_holds_no_lease_once_it_has_read_its_store_again():
    """The others go on, since they don't hear of the fork."""
    rig = Rig(4, followers=0).start().run(15)
    other = Rig(4, followers=0).run(1).start().run(15)
    rig.meddle = lambda sender, receiver, message: None if isinstance(message, Branch) else message
    (relay := rig.relays[0]).ledger._on_branch(Mock(), other.relays[0].ledger.chain.archive.block(3))
    relay.ledger._start_over()
    assert not rig.world.run_until(relay.ledger.leased, 30)
    assert relay.ledger.forked_at() == 3 and relay.ledger.height > 20
