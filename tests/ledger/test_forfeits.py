"""A recovery forfeits all that it loses, though rolled-back relays have enacted things of their own."""

import asyncio
import re
from unittest.mock import Mock

import pytest

from hearthnet.cli import recover
from hearthnet.lab.ledgersim.cluster import Node
from hearthnet.ledger.consensus.feed import LINK_BURST_BYTES, REQUEST_BYTES
from hearthnet.ledger.follow.receipts import Receipts
from hearthnet.ledger.state.transactions import Restrict
from hearthnet.node.seen import Seen
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_branches import leased
from tests.ledger.test_lost_decrees import revoke, unrefereed
from tests.ledger.test_one_ledger import drafted, show
from tests.ledger.test_provable_losses import stranger
from tests.ledger.test_witness_limits import carry, given, limit, network, roll_back
from tests.ledger.test_witnesses import Witnessed


def ban(rig: Witnessed) -> None:
    """Of a host that this branch still lists. The first two are kept as witnesses."""
    roster = rig.relays[0].ledger.roster
    count = roster.verdict_count
    listed = [node for node in rig.hosts[2:] if node.host_key.id in {each.id for each in roster.hosts()}]
    rig.accuse(rig.relays[0], listed[-1 - count].host_key.id)
    given(rig.world.run_until(lambda: rig.relays[0].ledger.roster.verdict_count == count + 1, 25))


def revocation(rig: Witnessed) -> None:
    revoke(rig, times=1)


def decree(rig: Witnessed) -> None:
    carry(rig, Restrict(not rig.relays[0].ledger.roster.invited_only))


def enact(rig: Witnessed, events) -> Witnessed:
    for event in events:
        event(rig)
    return rig.run(25)


def lose(rig: Witnessed, events, witnesses: list[Node]) -> Witnessed:
    """Only the `witnesses` see them, and are off when the relays resume from `old` disks."""
    others = rig.hosts[2:]
    before = rig.stop([node for node in rig.hosts if node.ledger and node not in witnesses]).disks()
    enact(rig.go([node for node in witnesses if not node.ledger]), events)
    given(all(leased(roll_back(rig, before, others).run(60).relays)))
    return rig


def asked_for(rig: Witnessed, forfeits: int = 0) -> set[int]:
    show(rig, drafted(rig, [], forfeits=forfeits))
    said = [re.search(r"--forfeit (\d+)", node.ledger.obstacle() or "") for node in rig.run(30).relays]
    return {int(each[1]) if each else 0 for each in said}


def counted_by_recover(rig: Witnessed, witness: Node) -> int:
    relay = rig.relays[0]
    halt = recover._Halt.of(relay.ledger.chain, relay.machine.store)
    receipts = Receipts(witness.machine.store, relay.ledger.chain.head).within(0, 2**53, anonymous=False)
    heads = [each.head for each in receipts] + [witness.ledger.head, *witness.ledger.handovers()]
    return sum(halt.loses(Seen(0, 0, [], heads=heads)))


@pytest.mark.parametrize("shared", [[], [decree, ban, revocation]])
@pytest.mark.parametrize(
    ("lost", "since"),
    [
        ([decree], [decree]),
        ([decree], [revocation, revocation]),
        ([revocation, decree], [decree, revocation, decree]),
        ([ban, ban], [ban, ban]),
        ([ban, ban], [ban]),
        ([ban, decree], [ban, decree, ban]),
    ],
)
def test_what_the_new_branch_enacts_makes_up_for_nothing_that_was_lost(shared, lost, since):
    witness = (rig := enact(network().start().run(12), shared)).hosts[0]
    enact(lose(rig, lost, [witness]), since)
    given(not any(leased(rig.go([witness]).run(40).relays)))
    assert asked_for(rig, len(lost) - 1) == {len(lost)}
    assert counted_by_recover(rig, witness) == len(lost)
    show(rig, drafted(rig, [], forfeits=len(lost)))
    assert all(leased(rig.run(40).relays))


def test_no_earlier_head_of_our_own_branch_counts_as_a_loss():
    relay, heads = (rig := network().start().run(12)).relays[0], []
    relay.ledger.watch(lambda _: heads.append(relay.ledger.head))
    enact(rig, [ban, revoke, revoke, decree, revoke, ban, decree, revoke])
    ours = recover._Halt.of(relay.ledger.chain, relay.machine.store).branch()
    assert {head.decrees for head in heads} == set(range(11))
    assert {ours.lacks_of(head) for head in heads} == {(0, 0)}
    # A testimony names the hand-over before its head, and may have the time of a later verdict.
    as_told = {ours.lacks_as_of(head.time + late, head.past) for head in heads for late in (0, 10**6)}
    assert as_told == {(0, 0)}


@pytest.mark.parametrize("between", [[], [ban, ban]])
@pytest.mark.parametrize("member", [False, True])
def test_an_older_proof_of_more_counts_too(member, between):
    rig = network().start().run(12)
    early = rig.hosts[0] if member else stranger(rig)
    lose(enact(lose(rig, [ban, ban], [early]), between), [decree], rig.hosts[1:2])
    given(not any(leased(rig.go(rig.hosts[1:2]).run(40).relays)))
    assert min(asked_for(rig.go([early]).run(30), 1)) >= 2


def test_a_members_proof_still_counts_once_a_strangers_fuller_one_does_not():
    """The stranger's counts only while its signers have over a third of the seats."""
    rig = network().start().run(12)
    member, late, old = rig.hosts[0], stranger(rig), rig.stop(rig.hosts[1:]).disks()
    enact(rig, [ban]).stop([member, rig.relays[0]])
    rig.relays.append(rig.relays.pop(0))
    enact(rig, [ban])
    rig.relays.insert(0, rig.relays.pop())
    given(all(leased(roll_back(rig, old, rig.hosts[1:]).run(120).relays)))
    rig.go([member]).run(30).stop([member]).go([late]).run(30)
    given(rig.relays[0].ledger.voter.witnesses.loss(rig.relays[0].ledger._rival) == 2)
    gone, rig.relays = rig.relays[1:], rig.relays[:1]
    rig.entries_of = lambda _: rig.relays
    show(rig, drafted(rig.stop(gone).run(30), gone))
    assert not any(leased(rig.run(60).relays)) and "--forfeit 1" in rig.relays[0].ledger.obstacle()


@limit("a relay counts the fullest lost branch, and can't tell what two of them share")
def test_the_losses_of_two_rollbacks_add_up():
    rig = network().start().run(12)
    lose(lose(rig, [ban, ban], rig.hosts[:1]), [decree], rig.hosts[1:2])
    given(not any(leased(rig.go(rig.hosts[:2]).run(40).relays)))
    assert asked_for(rig, 2) == {3}


@pytest.mark.parametrize(
    "first", [[decree, ban], pytest.param([ban], marks=limit("the lost head seems to follow from ours"))]
)
def test_relays_that_get_back_the_disks_of_an_abandoned_branch_count_all_of_the_other(first):
    """No host saw the `first` events, which relays lose and then get back."""
    rig = network().start().run(12)
    old = rig.stop(rig.hosts).disks()
    newer = enact(rig, first).disks()
    given(all(leased(roll_back(rig, old, rig.hosts[:6]).run(60).relays)))
    rig.stop(rig.hosts[1:6])
    for node in rig.hosts[1:3]:
        rig.accuse(rig.relays[0], node.host_key.id)
        rig.run(25)
    given(rig.hosts[0].ledger.roster.verdict_count == 2)
    assert asked_for(roll_back(rig, newer, rig.hosts[:1]).run(30)) == {2}


@limit("its head looks like that of a host which stopped between the other two")
def test_a_lost_revocation_counts_though_two_others_have_followed():
    rig = enact(unrefereed(), [decree])
    enact(lose(rig, [revocation], rig.hosts[:1]), [revocation] * 2)
    given(rig.hosts[0].ledger is None and rig.relays[0].ledger.head.decrees == 3)
    assert counted_by_recover(rig.stop(rig.hosts[2:]).go(rig.hosts[:1]), rig.hosts[0]) == 1


def test_a_recovery_takes_no_floor_down_past_a_ban_though_the_new_branch_has_as_many():
    rig = Rig(7, followers=0).start().run(8)
    rig.on_start = rig.on_accusation = lambda *_: None
    *others, marked = rig.relays
    backups = [dict(node.machine.store.synced) for node in rig.relays]
    rig.convict()
    rig.run(120)
    marked.crash()
    for node, backup in zip(others, backups, strict=False):
        restart(node, backup)
    given(rig.world.run_until(lambda: all(leased(others)), 60))
    rig.accuse(others[0])
    given(rig.world.run_until(lambda: others[0].ledger.roster.verdict_count == 1, 15))
    for node in others[1:]:
        node.crash()
    marked.lose_disk(backups[-1])
    marked.start()
    survivors = others[0], marked

    def resumes(forfeits: int) -> bool:
        show(rig, drafted(rig.run(25), others[1:], forfeits=forfeits))
        return rig.world.run_until(lambda: all(leased(survivors)), 30)

    assert not resumes(0) and resumes(1)


def test_a_stopped_relay_counts_no_more_heads_than_a_links_allowance_pays_for(monkeypatch):
    rig = Rig(4, followers=0).start().run(8)
    ledger, counted, link = rig.relays[0].ledger, [], Mock()
    ledger._rival = shown = ledger.chain.archive.block(ledger.height)
    monkeypatch.setattr(ledger, "_outdoes_rival", counted.append)
    for _ in range(many := 2 * LINK_BURST_BYTES // REQUEST_BYTES):
        ledger._on_branch(link, shown)
    assert 0 < len(counted) < many


@pytest.mark.real
@pytest.mark.parametrize("served", [145, 140])
def test_recover_waits_for_the_blocks_after_the_snapshot_while_they_come(served):
    ledger = Mock(leaping=False, height=128)

    async def wait(condition, seconds):
        ledger.height = min(served, ledger.height + 4)
        return condition()

    asyncio.run(recover._fetch_history(Mock(ledger=ledger, wait=wait), 145))
    assert ledger.height == served
