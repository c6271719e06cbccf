"""What a recovery gives up stays given up, and only the founders' signatures say what that is."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.gateway.web.network import describe_network
from hearthnet.lab.ledgersim.cluster import Node
from hearthnet.ledger.consensus.recovery import RecoveryError, install
from hearthnet.ledger.consensus.restart import Roll
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.archive import keep_recovery
from hearthnet.ledger.follow.committee import signatures_lacking
from hearthnet.ledger.follow.messages import Branch, Loss
from hearthnet.net.runtime import PeerError
from hearthnet.node.visit import Visit
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_changed_committees import hand_over
from tests.ledger.test_one_ledger import drafted, halted, show


def test_a_relay_that_returns_with_given_up_blocks_stops_no_other():
    rig = Rig(7, followers=0)
    rig.on_start = rig.on_accusation = lambda *_: None
    survivors, gone = rig.relays[:2], rig.relays[2:]
    rig.start().run(9).world.isolate(node.machine for node in survivors)
    rig.run(20)
    for node in gone:
        node.crash()
    rig.world.heal()
    show(rig, drafted(rig.run(5), gone), survivors)
    rig.run(40)
    restart(gone[0])
    rig.run(40)
    assert all(node.ledger.leased() and not node.ledger.forked_at() for node in survivors)
    assert not gone[0].ledger.leased()


def test_one_afresh_recovery_commits_whatever_the_order_of_its_signatures():
    rig = halted(4)
    survivors, draft = rig.relays[4:], drafted(rig, rig.relays[:4], afresh=True)
    for turn, node in enumerate(survivors):
        show(rig, replace(draft, signatures=draft.signatures[turn:] + draft.signatures[:turn]), [node])
    assert rig.serves_within(30, survivors)


def test_applying_an_afresh_recovery_again_erases_no_votes(monkeypatch):
    rig = halted()
    store, draft = rig.relays[-1].machine.store, drafted(rig, rig.relays[:3], afresh=True)
    keep_recovery(store, draft)
    monkeypatch.setattr(type(disk.JOURNAL), "erasure", lambda *_: pytest.fail("votes were erased"))
    keep_recovery(store, replace(draft, signatures=draft.signatures[::-1]))


@pytest.mark.parametrize(
    "option", [{"forfeits": 1}, {"afresh": True}, {"witnesses": 1}, {"empty_hosts": (bytes(32),)}]
)
def test_no_option_can_be_added_to_a_signed_recovery(option):
    rig = Rig(7, followers=0).start().run(9)
    draft = drafted(rig, rig.relays[:3])
    assert not signatures_lacking(rig.genesis, draft)
    assert signatures_lacking(rig.genesis, replace(draft, **option))


def test_a_forged_branch_stops_no_follower():
    rig = Rig(4, followers=1).start().run(15)
    follower, archive = rig.followers[0].ledger, rig.relays[0].ledger.chain.archive
    forged = replace(follower.head, time=follower.head.time + 1)
    with pytest.raises(PeerError):
        follower._on_branch(Branch(forged, archive.proof(forged.height)))
    assert follower.forked_at() is None and follower.leased()


def test_an_earlier_recovery_is_not_installed_over_a_later():
    rig = halted()
    store, earlier = rig.relays[-1].machine.store, drafted(rig, rig.relays[:3])
    install(rig.genesis, store, drafted(rig.run(1), rig.relays[:3]))
    with pytest.raises(RecoveryError, match="later recovery"):
        install(rig.genesis, store, earlier)


def without_store(*kept: bytes):
    """The ledger of a relay that has just started with only these items."""
    relay = Rig(4, followers=0, epoch_seconds=4).start().run(20).relays[0]
    restart(relay, {key: relay.machine.store.get(key) for key in kept})
    return relay.ledger


def test_a_relay_that_has_lost_its_checkpoint_too_knows_no_block():
    assert without_store(disk.MARK, disk.CHECKPOINT)._floor.loss is Loss.VOTES
    assert without_store(disk.MARK)._floor.loss is Loss.BLOCKS


def test_relays_with_old_stores_that_have_lost_their_checkpoints_start_no_second_ledger():
    rig = Rig(4, followers=0, epoch_seconds=4).start().run(20)
    backups = {node: dict(node.machine.store.synced) for node in rig.relays}
    rig.convict()
    rig.on_start = lambda *_: None
    for node in rig.run(10).relays:
        restart(node, backups[node] | {disk.MARK: node.machine.store.get(disk.MARK)})
    assert not any(node.ledger.leased() for node in rig.run(30).relays)
    assert "hearthnet recover" in rig.relays[0].ledger.obstacle()


def test_a_floor_gives_way_only_to_a_recovery_that_is_later_than_its_block():
    replica = without_store(disk.MARK, disk.CHECKPOINT)
    floor, loss_of = replica._floor, replica._witnesses.loss_of
    floor.give_way(SimpleNamespace(time=floor.head.date, forfeits=0), loss_of)
    assert not floor.reached
    floor.give_way(SimpleNamespace(time=floor.head.date + 1, forfeits=0), loss_of)
    assert floor.reached


@pytest.mark.parametrize(("seats", "quorum", "whole"), [(10, 7, 5), (151, 101, 76)])
def test_an_incomplete_roll_allows_for_a_sixth_who_collude(seats, quorum, whole):
    roll = Roll(SimpleNamespace(recovery=None, keys=range(seats), quorum=quorum), b"", 0, False)
    for count in (whole - 1, whole):
        roll.present = {
            seat: SimpleNamespace(loss=Loss.NONE if seat < count else Loss.BLOCKS, rejoining=True)
            for seat in range(seats - 1)
        }
        assert roll.settled(60) == (count == whole)


def recovered_without_a_ban(handovers: int = 0):
    """Returns a survivor, a stopped relay that has the ban, and a stopped follower that saw neither."""
    rig = Rig(4, followers=1)
    rig.on_start = rig.on_accusation = lambda *_: None
    (survivor, *gone), follower = rig.start().run(15).relays, rig.followers[0]
    follower.crash()
    rig.run(3).world.isolate([survivor.machine])
    rig.accuse(gone[0])
    assert rig.world.run_until(lambda: gone[0].ledger.roster.verdict_count, 30)
    for number in range(handovers):
        hand_over(rig, gone[0], number)
    for node in rig.run(5).relays[1:]:
        node.crash()
    rig.world.heal()
    show(rig, drafted(rig.run(5), gone, afresh=True), [survivor])
    rig.run(60)
    assert survivor.ledger.leased()
    return rig, survivor, gone[0], follower


def behind_a_stopped_relay():
    """The follower has just started, and its only entry has stopped at the fork."""
    rig, _, late, follower = recovered_without_a_ban()
    late.start()
    assert rig.world.run_until(late.ledger.forked_at, 30)
    rig.entries_of = lambda _: [late]
    follower.start()
    return rig, late, follower


def test_a_stopped_relay_leads_no_one_onto_its_branch():
    rig, late, follower = behind_a_stopped_relay()
    assert not rig.world.run_until(lambda: follower.ledger.roster.verdict_count, 20)
    follower.ledger.recovering = True
    assert rig.world.run_until(lambda: follower.ledger.head == late.ledger.head, 20)


def test_a_follower_is_told_that_its_relay_has_stopped_at_a_fork_until_it_gets_a_block():
    rig, survivor, late, follower = recovered_without_a_ban()
    late.start()
    assert rig.world.run_until(late.ledger.forked_at, 30)
    rig.meddle = lambda sender, receiver, message: None if survivor in (sender, receiver) else message
    rig.entries_of = lambda _: [late, survivor]
    follower.start()
    assert rig.world.run_until(lambda: follower.ledger.withheld, 20)
    rig.meddle = lambda sender, receiver, message: message
    assert rig.world.run_until(lambda: follower.ledger.leased() and not follower.ledger.withheld, 30)


def test_a_command_shows_a_stopped_branch_to_its_end():
    rig, late, follower = behind_a_stopped_relay()
    rig.run(20)
    assert follower.ledger.height < late.ledger.height

    async def wait(condition, seconds):
        return rig.world.run_until(condition, seconds)

    with pytest.raises(StopIteration):
        Visit.take_stopped_branch(SimpleNamespace(ledger=follower.ledger, wait=wait)).send(None)
    assert follower.ledger.head == late.ledger.head and follower.ledger.withheld


@pytest.mark.parametrize("handovers", [0, 2])
def test_a_follower_that_a_returning_relay_has_misled_goes_back(handovers):
    rig, survivor, late, follower = recovered_without_a_ban(handovers)
    rig.meddle = lambda sender, receiver, message: None if survivor in (sender, receiver) else message
    rig.entries_of = lambda _: [late, survivor]
    late.start()
    follower.start()
    assert rig.world.run_until(lambda: follower.ledger.roster.verdict_count, 20)
    assert rig.world.run_until(lambda: follower.ledger.committee.digest == late.ledger.committee.digest, 20)
    rig.meddle = lambda sender, receiver, message: message
    assert rig.world.run_until(follower.ledger.leased, 20)
    assert rig.listed_verdicts(follower) == [] and not follower.ledger.forked_at()


def test_a_returning_relay_shows_no_forfeited_verdict_while_it_dials_a_survivor():
    rig, survivor, late, follower = recovered_without_a_ban()
    prompt = rig.fate

    def dialling(sender, receiver, message):
        slow = sender is survivor and receiver is late
        return [(delay + 3 * slow, each) for delay, each in prompt(sender, receiver, message)]

    rig.fate, rig.entries_of = dialling, lambda _: [late]
    late.start()
    follower.start()
    assert not rig.world.run_until(lambda: follower.ledger.roster.verdict_count, 20)
    assert late.ledger.forked_at()


def misled() -> tuple[Rig, Node]:
    """The follower has fetched the forfeited ban from a relay that reaches no survivor."""
    rig, survivor, late, follower = recovered_without_a_ban()
    rig.world.isolate([survivor.machine])
    rig.entries_of = lambda _: [late, survivor]
    late.start()
    follower.start()
    assert rig.world.run_until(lambda: follower.ledger.roster.verdict_count, 20)
    return rig, follower


@pytest.mark.parametrize("restarts", [False, True])
def test_a_returning_relay_never_shows_a_follower_a_forfeited_verdict(restarts):
    rig, follower = misled()
    if restarts:
        restart(follower)
    for _ in range(6):
        assert rig.listed_verdicts(follower) is None
    rig.world.heal()
    assert rig.world.run_until(follower.ledger.leased, 20)
    assert rig.listed_verdicts(follower) == []


def test_a_follower_that_loses_its_store_and_restarts_lists_no_forfeited_verdict():
    rig, follower = misled()
    disk.erase(follower.machine.store)
    follower.ledger._start_over()
    rig.run(10)
    restart(follower)
    assert rig.run(10).listed_verdicts(follower) is None


def test_a_gateways_page_shows_no_forfeited_ban():
    _, follower = misled()
    page = describe_network(SimpleNamespace(ledger=follower.ledger, ready=False, unready=lambda *_: None))
    assert page["dropped"] == [] and set(page["standings"]) == {"unknown"}


def test_a_node_that_restarts_in_a_halt_lists_the_verdicts_that_it_listed_before():
    rig = halted()
    for node in (nodes := [rig.relays[-1], rig.followers[0]]):
        restart(node)
    assert all(map(rig.run(10).lists_all_verdicts, nodes)) and not any(node.ledger.leased() for node in nodes)


def test_a_verdict_that_is_fetched_in_a_halt_is_listed_once_the_ledger_runs():
    rig = halted()
    restart(newcomer := rig.followers[0], disk={})
    assert rig.run(10).listed_verdicts(newcomer) is None and newcomer.ledger.roster.verdict_count
    for node in rig.relays[:3]:
        node.start()
    assert rig.serves_within(30) and rig.lists_all_verdicts(newcomer)
