"""Consensus under a committee of 0.5.0, where a relay may have several seats. All is counted in votes."""

from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim import storm
from hearthnet.ledger import seating
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.consensus.member import EXTRA_TURNS
from hearthnet.ledger.consensus.restart import Roll
from hearthnet.ledger.follow.messages import Loss, Present, Proposal
from hearthnet.ledger.state import committee
from hearthnet.node.needs import is_needed
from tests.lab.test_ledgersim import events_of
from tests.ledger.cluster_rig import Rig


@pytest.fixture(autouse=True)
def seats_of_0_5(monkeypatch):
    """As it seated trees of 6, 1, 1, 1 and 1 relays. An upgraded ledger keeps that until its epoch ends."""

    def draw(draft, *_):
        relays = draft.relays()
        trees = Counter(relay.tree for relay in relays)
        single = sorted((relay for relay in relays if trees[relay.tree] == 1), key=lambda relay: relay.tree)
        return committee._seats(relays + (single * 3)[:9] * (len(relays) == 10))

    monkeypatch.setattr(committee, "draw", draw)


def lopsided() -> Rig:
    """With five guests of the first relay there are 19 seats, and each other founder has 3 or 4."""
    rig = Rig(5, epoch_seconds=10, lease_seconds=8)
    for _ in range(5):
        rig.invite_relay(tree=0)
    assert rig.start().world.run_until(lambda: rig.referee.committee.total() == 19, 120)
    return rig.run(20)


def by_weight(rig: Rig) -> list:
    return sorted(rig.relays, key=lambda node: -rig.referee.committee[node.id])


def test_a_few_relays_with_many_seats_commit_blocks_and_many_with_few_do_not():
    rig = lopsided()
    for node in by_weight(rig)[4:]:
        node.crash()
    assert rig.serves_within(15, rig.relays)
    rig = lopsided()
    for node in by_weight(rig)[:2]:
        node.crash()
    assert not rig.run(1).serves_within(30, rig.relays)


def test_those_few_resume_by_roll_call_after_a_power_cut():
    rig = lopsided()
    for node in rig.relays:
        node.crash()
    for node in by_weight(rig)[:6]:
        node.start()
    assert rig.serves_within(30, rig.relays)


def test_a_relay_gets_each_proposal_once_and_leads_once_in_a_round():
    rig, sent = lopsided(), Counter()

    def count(sender, receiver, message):
        if isinstance(message, Proposal):
            sent[receiver, message.height, message.view] += 1
        return message

    rig.meddle = count
    chain = rig.run(10).relays[0].ledger.chain
    assert set(sent.values()) == {1} and sorted(chain.leaders()) == sorted(chain.seat_of.values())


def test_every_node_counts_spare_seats_in_votes():
    rig = lopsided()
    heaviest, heavy, *_, light = by_weight(rig)
    assert {node.ledger.spare_seats() for node in rig.nodes} == {6}
    heaviest.crash()
    assert {node.ledger.spare_seats() for node in rig.run(25).nodes if node.ledger} == {2}
    roster = light.ledger.roster
    assert is_needed(roster, 2, heavy.id) and not is_needed(roster, 2, light.id)
    assert [seating.losses_survived(roster, down) for down in (0, 2, 4)] == [1, 1, 0]


def test_the_seats_date_is_the_middle_of_the_votes():
    """Six relays of ten are 1.9 s fast, and have under a third of the seats."""
    rig = lopsided()
    for node in by_weight(rig)[4:]:
        node.machine.skew = 1.9
    for node in rig.run(20).relays:
        assert abs(node.ledger.voter.pulse.date() / 1000 - rig.relays[1].machine.wall()) < 0.3


def test_caretakers_keep_their_seats_only_while_their_quorum_meets_the_committees():
    rig = lopsided()
    heaviest, heavy, *rest = by_weight(rig)
    ledger = heaviest.ledger

    def draft(gone):
        return recovery.propose(rig.genesis, ledger.roster, ledger.height, [node.id for node in gone], 0)

    assert (len(draft(rest).caretakers), draft(rest).quorum) == (7, 7)
    assert (len(draft([heavy, *rest[:-1]]).caretakers), draft([heavy, *rest[:-1]]).quorum) == (2, 2)


def test_a_new_leader_gets_votes_however_few_seats_have_led():
    """The count can fall by many seats at once, when one relay's last block becomes too old."""
    rig = Rig(7, followers=0).start().run(8)
    for node in rig.relays:
        node.ledger.voter.leaders.clear()
        node.ledger.voter.leaders.extend([rig.relays[0].id] * (7 + EXTRA_TURNS))
    height = rig.referee.height
    assert rig.run(30).referee.height > height + 5


def roll_call(*answers: tuple[int, Present]) -> Roll:
    """Of 13 seats, three relays have three each. Each answer comes with its sender's seats."""
    roll = Roll(SimpleNamespace(recovery=None, keys="aaabbbcccdefg", quorum=9), b"", 0, False)
    roll.present = dict(enumerate(answer for seats, answer in answers for _ in range(seats)))
    return roll


def test_a_roll_call_allows_for_a_colluder_with_as_many_seats_as_any_relay_has():
    """Four seats are down. With three that lie and two that lost their disks, they may have made a block."""
    running, restarted = (Present(b"", 5, rejoining, ()) for rejoining in (False, True))
    rolled_back, wiped = roll_call((7, running), (2, restarted)), replace(restarted, loss=Loss.BLOCKS)
    assert not rolled_back.settled(60) and not rolled_back.ran_through
    assert not roll_call((7, running), (3, wiped)).settled(60)
    assert not roll_call((3, running)).reassures(60)
    enough = roll_call((8, running), (2, wiped))
    assert enough.settled(60) and enough.ran_through and roll_call((4, running)).reassures(60)


def test_twins_with_under_a_third_of_the_votes_fork_no_ledger_in_a_storm(monkeypatch):
    def await_seats(story):
        assert story.world.run_until(
            lambda: all(len(node.replica.roster.epoch.committee) == 19 for node in story.relays), 120
        )

    monkeypatch.setattr(storm, "await_seats", await_seats)
    monkeypatch.setattr(storm.Lopsided, "trees", [(6, 1, 1, 1, 1)])
    assert events_of("lopsided", range(4))["twins"]
