"""Founders change while a ledger has two branches. Those who stay can still stop it, and no others."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import Node, key_of
from hearthnet.ledger.consensus.branches import contradicts
from hearthnet.ledger.consensus.recovery import signed
from hearthnet.ledger.follow.committee import recovery_statement
from hearthnet.ledger.follow.messages import Branch
from hearthnet.ledger.founders import Amendments
from hearthnet.ledger.state.transactions import Expel, Order
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_branches import leased
from tests.ledger.test_changed_committees import decree, heir, parted
from tests.ledger.test_one_ledger import drafted, halted, show
from tests.ledger.test_two_recoveries import (
    last_recovery,
    met,
    recover,
    recovered_twice,
    signed_by_caretakers,
)


def bare_majority(rig: Rig) -> dict:
    return {"signers": len(rig.founders()) // 2 + 1}


def met_after(rig: Rig, orders: dict[Node, list[Order]]) -> None:
    """Each of these relays' branches saves a verdict, and then carries these orders."""
    for node in orders:
        rig.accuse(node)
    rig.run(60)
    assert len({node.ledger.roster.verdict_chain for node in orders} - {b""}) == len(orders)
    for node, its_orders in orders.items():
        for order in its_orders:
            decree(rig, node, order)
    rig.run(40).world.heal()
    rig.run(60)


@pytest.mark.parametrize("change", ["adds a founder", "expels a signer"])
@pytest.mark.parametrize("second_is", ["level", "lower", "higher"])
def test_two_recoveries_stop_though_each_side_has_since_changed_its_founders(second_is, change):
    """A bare majority signed each, and the relays have dropped those blocks when they meet."""
    fewest = bare_majority(Rig(7, followers=0))
    rig, *sides = recovered_twice(second_is, fewest, fewest, snapshot_blocks=8)
    order = heir(0) if change == "adds a founder" else Expel(rig.founders()[0].id)
    met_after(rig, {side[0]: [order] for side in sides})
    assert all(node.ledger.forked_at() for side in sides for node in side)


def test_a_branch_that_ran_on_and_changed_its_founders_stops_for_a_recovery():
    rig, survivors, others = parted(snapshot_blocks=8)
    recover(rig.run(5), survivors, **bare_majority(rig))
    decree(rig, others[0], heir(0))
    met(rig, survivors, others)
    assert all(node.ledger.forked_at() for node in others)


def test_two_recoveries_stop_though_one_is_by_founders_who_changed_after_the_branches_parted():
    rig, behind, ahead = parted(snapshot_blocks=8)
    decree(rig, ahead[0], heir(0))
    for node in ahead[:3]:
        node.crash()
    recover(rig.run(10), ahead := ahead[3:])
    recover(rig, behind)
    met(rig, behind, ahead)
    assert all(node.ledger.forked_at() for node in behind + ahead)
    recover(rig, ahead)
    assert all(leased(rig.run(60) and ahead)) and not any(leased(behind))


def test_half_of_the_founders_cannot_stop_a_ledger_by_inventing_a_time_when_they_were_more():
    rig = Rig(7, followers=0).start().run(9)
    decree(rig, rig.relays[0], heir(0))
    show(rig, drafted(rig.run(5), []))
    chain, true = rig.run(20).relays[0].ledger.chain, last_recovery(rig.relays[0])
    half, odd = divmod(len(chain.roster.founders.active), 2)
    assert not odd

    def invented(signers: int) -> Branch:
        absent = tuple(sorted(key.id for key in rig.founders()[signers:]))
        draft = replace(true.recovery, time=true.recovery.time + 1, founders=Amendments(away=absent))
        statement = recovery_statement(rig.genesis, draft)
        signatures = tuple((key.id, key.sign(statement)) for key in rig.founders()[:signers])
        proof = replace(true.proof, recovery=replace(draft, signatures=signatures))
        return signed_by_caretakers(rig, replace(true, proof=proof), time=true.head.time + 1)

    assert [contradicts(chain, invented(signers)) for signers in (half, half + 1)] == [False, True]


def test_an_old_recovery_stops_no_one_once_its_signers_are_under_half_of_the_founders():
    rig = halted()
    lapsed = drafted(rig, rig.relays[:3], signers=8)
    backups = {node: dict(node.machine.store.synced) for node in rig.relays}
    rig.on_start = rig.on_accusation = lambda *_: None
    for node in rig.relays[3:]:
        restart(node)
    show(rig, lapsed)
    rival = rig.run(20).relays[-1].ledger.chain.archive.recovered
    for node, backup in backups.items():
        restart(node, backup)
    for node in rig.followers:
        node.crash()
    ledger = rig.run(90).relays[0].ledger
    assert ledger.leased() and not ledger.chain.archive.head(rival.head.height)
    for order in (Expel(rig.founders()[0].id), heir(0)):  # That leaves 7 of 14, and then 7 of 15.
        assert contradicts(ledger.chain, rival)
        decree(rig, rig.relays[0], order)
    assert not contradicts(ledger.chain, rival)


def test_two_recoveries_stop_though_most_founders_on_each_side_are_not_their_signers():
    fewest = bare_majority(Rig(7, followers=0))
    rig, *sides = recovered_twice("level", fewest, fewest, snapshot_blocks=8)
    met_after(rig, {side[0]: [heir(0), heir(1)] for side in sides})
    assert all(node.ledger.forked_at() for side in sides for node in side)


def test_the_signers_of_a_recovery_lose_their_say_at_the_next():
    fewest = bare_majority(Rig(7, followers=0))
    rig, ours, theirs = recovered_twice("level", fewest, fewest, snapshot_blocks=8)
    chain, rival = ours[0].ledger.chain, last_recovery(theirs[0])
    for number in range(2):
        decree(rig.run(30), ours[0], heir(number))
    assert contradicts(chain, rival)
    recover(rig, ours)
    assert not last_recovery(ours[0]).recovery.lists(rival.recovery) and not contradicts(chain, rival)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="former founders' keys could forge either")
def test_branches_that_have_replaced_their_founders_and_recovered_again_stop_when_they_meet():
    fewest = bare_majority(Rig(7, followers=0))
    rig, *sides = recovered_twice("level", fewest, fewest, snapshot_blocks=8)
    for first, side in zip((0, 2), sides, strict=True):
        for number in first, first + 1:
            decree(rig.run(30), side[0], heir(number))
        draft = drafted(rig, [node for node in rig.relays if node not in side], fewest["signers"] - 1)
        for number in first, first + 1:
            draft = signed(rig.genesis, draft, key_of("heir", number))
        show(rig, draft, side)
        rig.run(20)
    if not all(leased(relays := [*sides[0], *sides[1]])):
        pytest.fail("the branches don't both run")
    rig.world.heal()
    rig.run(60)
    assert not all(leased(relays))
