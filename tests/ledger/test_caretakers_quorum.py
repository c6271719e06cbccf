"""The caretakers' quorum shares an honest seat with the committee's, where enough of them are left."""

from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_branches import leased
from tests.ledger.test_one_ledger import drafted, show


def test_three_colluders_of_twenty_fork_no_ledger_whose_nine_missing_relays_return():
    """Those reach two honest caretakers who have yet to hear of the recovery, and the colluders' copies."""
    rig = Rig(20, followers=0)
    rig.on_start = rig.on_accusation = lambda *_: None
    told, away = rig.relays[:9], rig.relays[11:]
    rig.start().run(9).world.isolate(node.machine for node in told)
    backups = {node: dict(node.machine.store.synced) for node in rig.run(10).relays[:3]}
    show(rig, drafted(rig, away), told)
    twins = {rig.add_relay(f"twin of {node.name}", node.key): backup for node, backup in backups.items()}
    rig.world.heal()
    rig.world.isolate(node.machine for node in told)
    for twin, backup in twins.items():
        restart(twin, backup)
    rig.run(40)
    assert all(leased(away)) and not any(leased(told))


def test_caretakers_need_more_than_three_quarters_only_where_that_stops_a_fork_and_gives_no_veto():
    rig = Rig(20, followers=0).start().run(3)
    quorums = {left: drafted(rig, rig.relays[left:]).quorum for left in (9, 10, 11, 12, 13, 20)}
    assert quorums == {9: 7, 10: 8, 11: 10, 12: 10, 13: 10, 20: 15}
