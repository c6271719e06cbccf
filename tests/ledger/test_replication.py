"""Promise 3 among relays: verdicts survive, in one order, and the ledger comes back by itself."""

from collections import Counter
from functools import partial
from itertools import pairwise

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import CheapUsurper, Node
from hearthnet.lab.ledgersim.forgery import forge
from hearthnet.lab.ledgersim.mutants import MUTANTS
from hearthnet.lab.ledgersim.referee import Violation
from hearthnet.ledger.consensus import chain, feed, member
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.blocks import Head, Kind
from hearthnet.ledger.follow.committee import Committee
from hearthnet.ledger.follow.messages import (
    MESSAGES,
    Blocks,
    Certified,
    Follow,
    Heads,
    Heartbeat,
    Offer,
    Present,
    Proposal,
    Vote,
)
from hearthnet.ledger.state.transactions import Finding, decode_transaction
from tests.ledger.cluster_rig import Rig, restart


def silence(rig: Rig, abstainers) -> None:
    def meddle(sender, receiver, message):
        abstains = sender in abstainers and isinstance(message, Proposal | Vote | Certified | Present)
        return None if abstains else message

    rig.meddle = meddle


@pytest.mark.parametrize("relays", [1, 4, 10])
def test_a_new_network_serves_within_three_seconds(relays):
    assert Rig(relays).start().serves_within(3)


@pytest.mark.parametrize("seed", range(2))
def test_verdicts_survive_all_nodes_crashing_with_lost_disks_and_abstainers(seed):
    rig = Rig(13, seed=seed).start().run(8)
    old = dict(rig.relays[0].machine.store.synced)
    rig.convict()
    silence(rig, rig.relays[-2:])
    for node in rig.nodes:
        node.crash()
    rig.run(30)
    for node, contents in zip(rig.relays, (old, {}, {}), strict=False):
        node.machine.store.replace(contents)
    assert rig.start().serves_within(15)
    assert all(map(rig.lists_all_verdicts, rig.nodes))


def blackout() -> tuple[Rig, list[Node], list[Node]]:
    """Of ten seats: three never saw the verdict, four lost their disks, and the three who know are down."""
    rig = Rig(10, followers=0).start().run(8)
    absent, erased, knowing = rig.relays[:3], rig.relays[3:7], rig.relays[7:]
    backups = [dict(node.machine.store.synced) for node in erased]
    for node in absent:
        node.crash()
    rig.convict()
    for node in erased + knowing:
        node.crash()
    for node, backup in zip(erased + absent, backups + [None] * 3, strict=True):
        restart(node, backup)
    return rig, absent + erased, knowing


def test_a_bare_quorum_of_restarted_members_waits_rather_than_overwrite_a_verdict():
    rig, ignorant, knowing = blackout()
    assert not rig.serves_within(30, ignorant[:1])
    knowing[0].start()
    assert rig.serves_within(15)
    assert all(map(rig.lists_all_verdicts, ignorant))


def test_resuming_on_a_bare_quorum_would_fork():
    rig, _, _ = blackout()
    with MUTANTS["roll-of-bare-quorum"].apply(), pytest.raises(Violation):
        rig.run(30)


def test_resuming_without_catching_up_would_fork():
    rig, _, knowing = blackout()
    rig.meddle = lambda by, _, sent: None if by in knowing and not isinstance(sent, Present) else sent
    knowing[0].start()
    with MUTANTS["roll-without-catching-up"].apply(), pytest.raises(Violation):
        rig.run(30)


def test_one_restart_that_restores_the_majority_is_enough():
    rig = Rig(10, followers=0).start().run(8)
    for node in rig.relays[:4]:
        node.crash()
    rig.run(30)
    assert not any(node.ledger.leased() for node in rig.relays[4:])
    rig.relays[0].start()
    assert rig.serves_within(15)


def test_a_restarted_member_votes_only_above_the_block_with_its_nonce():
    rig = Rig(4).start().run(10)
    member, heights = rig.relays[0], []
    restart(member, disk={})
    height = rig.referee.height

    def record(sender, receiver, message):
        if sender is member and isinstance(message, Vote):
            heights.append(message.height)
        return message

    rig.meddle = record
    rig.run(10)
    assert min(heights) > height + 1


@pytest.mark.parametrize("seed", range(2))
def test_service_returns_within_15_seconds_of_a_heal_despite_abstainers(seed):
    rig = Rig(13, seed=seed).start().run(8 + seed / 3)
    silence(rig, rig.relays[-2:])
    rig.world.isolate(node.machine for node in rig.relays[:6])
    rig.run(40)
    assert not any(node.ledger.leased() for node in rig.nodes)
    rig.world.heal()
    assert rig.serves_within(15)


def test_a_member_with_a_full_disk_casts_no_vote_but_keeps_its_lease():
    rig = Rig(4).start().run(8)
    member, votes = rig.relays[0], []
    member.machine.store.full = True
    rig.meddle = lambda sender, _, sent: (
        votes.append(sent) if sender is member and isinstance(sent, Vote) else sent
    )
    rig.run(30)
    assert member.ledger.leased() and not votes


def test_a_finding_commits_although_most_leaders_censor_it():
    rig = Rig(7).start().run(8)
    rig.meddle = lambda _, to, sent: None if to in rig.relays[:4] and isinstance(sent, Offer) else sent
    rig.convict(rig.followers[0])
    assert len(rig.referee.verdicts) == 1


def test_a_dead_leader_costs_a_whole_timeout_only_once():
    rig = Rig(4, followers=0).start().run(10)
    rig.relays[0].crash()
    height = rig.run(30).referee.height
    times = [head.time for head in rig.run(60).referee.heads.values() if head.height > height]
    assert 2200 < max(later - earlier for earlier, later in pairwise(times)) < 2500


def test_a_leader_remembers_a_forger_across_committees(monkeypatch):
    rig, searches = Rig(5, followers=0, committee_seats=4, epoch_seconds=6), []
    liar, search = rig.relays[0], Committee.forgers
    monkeypatch.setattr(Committee, "forgers", lambda *each: searches.append(len(each[2])) or search(*each))
    rig.meddle = lambda by, _, sent: forge(by.ledger, sent) if by is liar and isinstance(sent, Vote) else sent
    rig.start().run(200)
    assert sum(bool(head.successor) for head in rig.referee.heads.values()) > 10
    assert 0 < searches.count(3) <= 4


def test_a_flood_of_requests_is_answered_only_up_to_the_links_allowance():
    rig, answers = Rig(4).start().run(10), []
    relay, link = rig.relays[0].ledger, rig.relays[0].link_to(rig.followers[0])
    link.send = answers.append
    for _ in range(5000):
        relay.on_message(link, MESSAGES.encode(Follow(0, whole=True)))
    assert 0 < len(answers) <= feed.LINK_BURST_BYTES // feed.REQUEST_BYTES


def test_relays_without_a_seat_spread_over_the_committee():
    rig = Rig(40, followers=0, committee_seats=10).start().run(10)
    served: Counter[str] = Counter()

    def count(sender, receiver, message):
        served[sender.name] += isinstance(message, Blocks)
        return message

    rig.meddle = count
    assert rig.run(20).serves_within(5)
    assert max(served.values()) < served.total() / 3


def test_a_late_block_does_not_arrive_from_everyone_who_was_asked_for_it():
    rig, copies = Rig(16, committee_seats=4).start().run(10), Counter()
    height = rig.referee.height
    rig.meddle = lambda _, to, sent: None if isinstance(sent, Proposal) else sent
    rig.run(12)

    def count(sender, receiver, message):
        if isinstance(message, Blocks | Heads):
            news = message.commits if isinstance(message, Blocks) else message.steps
            copies[receiver] += news[0].head.height == stalled + 1
        return message

    stalled, rig.meddle = rig.referee.height, count
    assert stalled <= height + 1 and rig.serves_within(10)
    assert max(copies.values()) <= 2


@pytest.mark.parametrize("limit", [chain.MAX_CHANGES_BYTES, 200])
def test_a_relay_without_a_seat_executes_only_blocks_whose_effects_are_too_large(monkeypatch, limit):
    monkeypatch.setattr(chain, "MAX_CHANGES_BYTES", limit)
    rig, executed = Rig(7, followers=0, committee_seats=4).start().run(8), []
    seated, other = (
        next(n.ledger for n in rig.relays if bool(n.ledger.member) is has) for has in (True, False)
    )
    plan = other.chain.book.plan
    monkeypatch.setattr(other.chain.book, "plan", lambda *block: executed.append(block) or plan(*block))
    rig.convict()
    assert rig.world.run_until(lambda: other.roster.verdict_count and other.height == seated.height, 5)
    assert other.chain.book.dump() == seated.chain.book.dump()
    assert bool(executed) == (limit == 200)


def test_a_relay_that_was_away_runs_no_large_block_since_its_rules_may_have_changed(monkeypatch):
    rig = Rig(7, followers=0, committee_seats=4).start().run(8)
    away = next(node for node in rig.relays if not node.ledger.member)
    away.crash()
    with monkeypatch.context() as patch:
        patch.setattr(chain, "MAX_CHANGES_BYTES", 200)
        rig.convict()
        rig.run(6)
    rig.run(4)
    away.start()
    monkeypatch.setattr(away.ledger.chain.book, "plan", lambda *_: pytest.fail("it ran a block"))
    assert rig.serves_within(15) and rig.lists_all_verdicts(away)


def test_a_relay_that_was_away_for_many_committees_catches_up_and_can_lead_others_there():
    rig = Rig(7, committee_seats=4, epoch_seconds=4, snapshot_blocks=8).start().run(8)
    away, follower = rig.relays[0], rig.followers[0]
    away.crash()
    follower.crash()
    rig.convict()
    rig.run(200)
    assert sum(bool(head.successor) for head in rig.referee.heads.values()) > 32
    away.start()
    assert rig.serves_within(15) and rig.lists_all_verdicts(away)
    rig.entries_of = lambda _: [away]
    restart(follower, disk={})
    assert rig.serves_within(10) and rig.lists_all_verdicts(follower)


def test_a_relays_disk_does_not_grow_with_the_blocks():
    rig = Rig(4, followers=0, snapshot_blocks=8).start()

    def size_at(height: int) -> int:
        rig.world.run_until(lambda: rig.relays[0].ledger.height == height, 200)
        return sum(map(len, rig.relays[0].machine.store.items.values()))

    assert size_at(32) * 1.2 > size_at(96)


def test_a_store_of_another_network_is_refused():
    rig, other = Rig(4).start().run(3), Rig(4, seed=2)
    with pytest.raises(disk.ForeignStateError, match="another network"):
        restart(other.relays[0], rig.relays[0].machine.store.synced)


# The colluder gets its chance only if it leads while a living relay is overdue.
@pytest.mark.parametrize("epoch_seconds", [5, 6, 7, 8, 9])
def test_colluders_who_are_needed_for_a_quorum_cannot_expire_the_living(epoch_seconds):
    rig = usurped(epoch_seconds).run(130)
    assert all(node.id in rig.relays[-1].ledger.roster.nodes for node in rig.relays[3:])
    for node in rig.relays[1:3]:
        node.start()
    assert rig.serves_within(15)


def test_colluders_who_are_needed_for_a_quorum_cannot_keep_a_verdict_out_for_ever(monkeypatch):
    monkeypatch.setattr(CheapUsurper, "censors", lambda *_: True)
    rig = usurped(epoch_seconds=600)
    rig.accuse(rig.relays[-1])
    height = rig.referee.height
    rig.run(240)
    assert not any(node.ledger.leased() for node in rig.relays[3:])
    rig.run(160)
    assert not rig.referee.verdicts and rig.referee.height <= height + 7 + member.EXTRA_TURNS + 1
    rig.relays[0].ledger.vetoes = False
    assert rig.world.run_until(lambda: rig.referee.verdicts, 30)


def test_seats_stop_voting_for_a_needed_colluder_that_censors_nothing_but_findings(monkeypatch):
    monkeypatch.setattr(
        CheapUsurper, "censors", lambda _, data: isinstance(decode_transaction(data).body, Finding)
    )
    rig = usurped(epoch_seconds=600)
    rig.accuse(rig.relays[-1])
    height = rig.referee.height
    rig.run(400)
    assert not rig.referee.verdicts and rig.referee.height <= height + 7 + member.EXTRA_TURNS + 1


def usurped(epoch_seconds: float = 6) -> Rig:
    """Of seven seats one colludes and two are off, so that no block commits without the colluder."""
    rig = Rig(7, followers=0, epoch_seconds=epoch_seconds, lease_seconds=8)
    rig.relays[0].build = partial(CheapUsurper, ring={rig.relays[0].id})
    rig.start().run(8)
    for node in rig.relays[1:3]:
        node.crash()
    return rig


def test_a_dead_relay_expires_and_one_that_speaks_to_only_some_halts_nothing():
    rig = Rig(7, followers=0, epoch_seconds=6, lease_seconds=8).start().run(8)
    dead, sly, witness = rig.relays[0], rig.relays[1], rig.relays[2].ledger
    dead.crash()
    rig.meddle = lambda by, to, sent: (
        None if by is sly and not (isinstance(sent, Heartbeat) and to in rig.relays[2:5]) else sent
    )
    assert not rig.world.run_until(lambda: not witness.leased(), 150)
    assert dead.id not in witness.roster.nodes and sly.id in witness.roster.nodes


def test_every_node_learns_how_many_more_seats_can_be_lost():
    rig = Rig(11, committee_seats=10).start().run(30)
    assert {node.ledger.spare_seats() for node in rig.nodes} == {3}
    dead, skewed, full, *well = (node for node in rig.relays if node.ledger.member)
    rig.entries_of = lambda _: well
    restart(rig.followers[0])
    dead.crash()
    skewed.machine.skew, full.machine.store.full = 30, True
    rig.run(45)
    assert {node.ledger.spare_seats() for node in rig.nodes if node.ledger} == {0}
    assert "+30 s" in skewed.ledger.obstacle() and "disk" in full.ledger.obstacle()
    assert not any(node.ledger.obstacle() for node in well)
    rig.referee.check_nodes()


@pytest.mark.parametrize("jump", [3600, -3600])
def test_service_returns_when_clocks_that_jumped_together_are_put_right(jump):
    rig = Rig(4).start().run(10)
    rig.referee.clock_errors.add(jump)
    for skew in (jump, 0):
        for node in rig.relays:
            node.machine.skew = skew
        assert rig.run(3).serves_within(15)
    restart(rig.relays[0])
    rig.convict()
    assert rig.serves_within(10)


def test_ledger_time_that_is_ahead_falls_back_into_step():
    head = Head(1, 3_600_000, b"", b"", b"")
    for date in range(2000, 7_300_000, 2000):
        time = head.next_time(date)
        assert time > head.time
        head = replace(head, time=time, ahead=time - date)
    assert head.ahead == 0


@pytest.mark.parametrize("late", [False, True], ids=["silent", "proposing late"])
@pytest.mark.parametrize("seed", range(4))
def test_colluders_who_let_views_pass_during_a_halt_do_not_slow_the_return_from_it(seed, late):
    rig = Rig(13, seed=seed).start().run(10)
    colluders, down, withheld = rig.relays[:2], rig.relays[2:6], []

    def only_nullify(sender, receiver, message):
        if sender in colluders and isinstance(message, Proposal):
            withheld.append((sender, receiver, MESSAGES.encode(message)))
            return None
        helps = isinstance(message, Vote) and message.kind is not Kind.NULLIFY
        return None if helps and sender in colluders else message

    rig.meddle = only_nullify
    for node in down:
        node.crash()
    rig.run(120)
    assert rig.relays[-1].ledger.member.core.view > 10
    for sender, receiver, proposal in list(withheld) if late else ():
        if receiver.ledger:
            rig.deliver(sender, receiver, proposal)
    rig.run(5)
    for node in down:
        node.start()
    assert rig.serves_within(10)
