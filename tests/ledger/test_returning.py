"""A relay that has been away catches up from the one relay that it knows, though that had no seat."""

from hearthnet.ledger.follow import leap
from tests.ledger.cluster_rig import Rig


def test_a_leap_goes_on_asking_the_only_relay_that_answers(monkeypatch):
    monkeypatch.setattr(leap, "PARTS_AT_ONCE", 1)
    rig = Rig(10, followers=0, committee_seats=4, snapshot_blocks=2).start().run(8)
    seats = rig.relays[0].ledger.chain.seat_of
    away, known, *_ = (node for node in rig.relays if node.id not in seats)
    away.crash()
    rig.run(40).world.partition([away.machine], [node.machine for node in rig.relays if node is not known])
    height = rig.referee.height
    away.start()
    assert rig.world.run_until(lambda: away.ledger.height >= height, 60)
