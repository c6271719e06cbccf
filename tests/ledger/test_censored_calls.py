"""Colluders whom every certificate needs can lead every block, and leave the doors' calls out of each."""

from functools import partial

import pytest

from hearthnet.lab.ledgersim.cluster import CheapUsurper
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.own_calls import LATE_INTERVALS
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.refusals import refusal
from hearthnet.ledger.state.transactions import Call, decode_transaction, encode_transaction
from tests.ledger.cluster_rig import Rig


class CallCensor(CheapUsurper):
    vetoes = False

    def censors(self, data):
        return isinstance(decode_transaction(data).body, Call)


def serves(ledger):
    return ledger.leased() and not all(refusal(ledger.roster, model) for model in ledger.roster.models)


def call_all(rig, doors):
    for door in doors:
        roster = door.ledger.roster
        call = Call(door.ledger.time, tuple(roster.nodes[host].number for host in rig.host_keys))
        door.ledger.submit(encode_transaction(roster.network, door.key, call))


def last_served(monkeypatch, seats, colluders, off, lucky, seed=1):
    """All hosts die. Returns the last second of the next minute in which a gateway would not refuse."""
    rig = Rig(seats, followers=0, seed=seed, hosts=8, doors=7)
    ring, honest = rig.relays[:colluders], rig.relays[colluders + off :]
    for relay in ring:
        relay.build = partial(CallCensor, ring={each.id for each in ring})
    rig.start().run(12)
    for relay in rig.relays[colluders : colluders + off]:
        relay.crash()
    if lucky:
        ids = [relay.id for relay in rig.relays]
        monkeypatch.setattr(Chain, "leaders", lambda chain, ahead=1: map(chain.seat_of.get, ids))
    rig.run(10)
    for relay in ring:
        relay.ledger.vetoes = True
    ledger, rig.present_hosts, height, last = honest[-1].ledger, [], 0, 0
    assert serves(ledger)
    for second in range(1, 61):
        if ledger.height > height and ledger.leased():
            height = ledger.height
            call_all(rig, honest)
        rig.run(1)
        last = second if serves(ledger) else last
    for relay in ring:
        relay.ledger.vetoes = False
    assert rig.serves_within(30, honest)
    return last


@pytest.mark.parametrize("lucky", [False, True], ids=["leaders by lot", "they are drawn first every time"])
@pytest.mark.parametrize(("seats", "colluders", "off"), [(7, 1, 2), (20, 3, 5)])
def test_needed_colluders_hide_an_outage_little_longer_than_a_halt(monkeypatch, seats, colluders, off, lucky):
    limit = Parameters().lease_seconds + LATE_INTERVALS * Parameters().block_seconds
    assert last_served(monkeypatch, seats, colluders, off, lucky) <= limit
