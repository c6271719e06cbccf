"""Known issues of recoveries and witnesses. Each test passes with its fault left out."""

import pytest

from hearthnet.ledger.follow.messages import MESSAGES, Branch, WantReceipts
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_branches import leased
from tests.ledger.test_one_ledger import drafted, show
from tests.ledger.test_open_collusion import known
from tests.ledger.test_witness_limits import given, make_a_verdict, network


@pytest.mark.parametrize("colludes", [False, known(True, "The two quorums may share only a colluder")])
def test_one_colluder_of_seven_forks_no_ledger_whose_missing_relays_return(colludes):
    """It is a caretaker, and also runs a copy from before the recovery beside the four that return."""
    rig = Rig(7, followers=0)
    rig.on_start = rig.on_accusation = lambda *_: None
    survivors, away = rig.relays[:3], rig.relays[3:]
    rig.start().run(9).world.isolate(node.machine for node in survivors)
    backup = dict(rig.run(30).relays[0].machine.store.synced)
    show(rig, drafted(rig, away), survivors)
    given(all(leased(rig.run(20).relays[:3])))
    if colludes:
        twin = rig.add_relay("twin", survivors[0].key)
        rig.world.heal()
        rig.world.isolate(node.machine for node in survivors)
        restart(twin, backup)
    rig.run(40)
    assert not (any(leased(survivors)) and any(leased(away)))


@pytest.mark.parametrize("questions", [10, 2000])
def test_a_door_cannot_have_its_host_sign_receipts_without_limit(questions):
    rig, shown = network().start().run(30), []
    make_a_verdict(rig, rig.hosts)
    host, question = rig.hosts[0], MESSAGES.encode(WantReceipts(0, rig.relays[0].ledger.time + 1, False))

    def count(sender, receiver, message):
        if sender is host and isinstance(message, Branch):
            return shown.append(message)
        return message

    rig.meddle = count
    for relay in rig.relays * (questions // len(rig.relays)):
        rig.deliver(relay, host, question)
    rig.run(1)
    given(shown)
    assert len(shown) < 500
