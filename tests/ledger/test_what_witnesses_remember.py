"""A host counts as a witness just if it still knows what it has seen."""

from hearthnet.ledger.follow.messages import Heads
from tests.ledger.cluster_rig import restart
from tests.ledger.test_branches import leased
from tests.ledger.test_witness_limits import given, network


def test_a_founding_outlives_a_power_cut_at_its_first_block():
    rig = network()
    rig.meddle = lambda sender, receiver, message: None if isinstance(message, Heads) else message
    waiting = rig.start().relays
    given(rig.world.run_until(lambda: all(node.ledger.height for node in waiting), 30))
    given(not all(leased(rig.hosts)))
    rig.stop(rig.hosts).run(0.2).stop(rig.relays).meddle = lambda sender, receiver, message: message
    assert rig.run(30).go(rig.nodes).serves_within(60, rig.relays)


def test_a_restarted_host_knows_that_a_halt_has_ended():
    rig = network().start().run(12)
    halted_at = max(node.ledger.time for node in rig.relays)
    given(rig.stop(rig.relays).run(22).go(rig.relays).serves_within(15, rig.hosts))
    for host in rig.run(3).stop(rig.relays).hosts:
        restart(host)
        assert host.ledger.time > halted_at


def test_a_host_whose_store_starts_over_is_blank_until_the_next_block():
    rig = network().start().run(12)
    host = rig.stop(rig.relays).run(3).hosts[0]
    host.machine.store.replace({})
    host.ledger._start_over()
    assert rig.run(1).hosts[0].ledger.witness.is_blank
    rig.go(rig.relays).run(25)
    restart(host)
    assert not host.ledger.witness.is_blank
