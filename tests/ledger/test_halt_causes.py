"""What followers are told of why the ledger has halted."""

from tests.ledger.test_witnesses import Witnessed


def test_a_seat_that_wakes_in_a_halt_blames_no_hosts_once_other_seats_have_vouched():
    rig = Witnessed(relays=13).start().run(12)
    sleeper = rig.relays[0]
    sleeper.machine.pause()
    rig.stop(rig.relays[8:]).run(30)
    sleeper.machine.resume()
    rig.run(30)
    rig.stop(rig.hosts).go(rig.hosts).run(60)
    assert not any(host.ledger.witness.waited_for for host in rig.hosts)
