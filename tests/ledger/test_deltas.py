"""A follower is sent only what it can't work out. `book_rig` checks that every change survives that."""

from hearthnet.ledger.deltas import DELTAS, expand, shorten
from hearthnet.ledger.follow.messages import MESSAGES
from hearthnet.ledger.roster import EpochSet, Judged, Listed, Rehoused, Roster
from hearthnet.ledger.state.transactions import Opinion
from tests.ledger import cluster_rig
from tests.ledger.book_rig import Rig


def test_only_a_newcomers_first_record_and_a_ban_travel_whole():
    rig = Rig(relays=12)
    follower = Roster(rig.genesis, rig.roster.image())

    def whole(plan) -> list[type]:
        deltas = DELTAS.decode(DELTAS.encode(shorten(plan.changes, follower)))
        follower.apply(expand(deltas, follower))
        assert follower.image() == rig.roster.image()
        return [type(each) for each in deltas if isinstance(each, Listed | Judged | Rehoused | EpochSet)]

    assert whole(rig.block(rig.joining("new", invitation=rig.invitation("h0", "new")))) == [Listed]
    assert whole(rig.rule("new", Opinion.ADMIT)) == [] and rig.verdicts
    assert whole(rig.block(seconds=600)) == [] and follower.epoch.number == 1
    doors = rig.node("new").doors
    assert whole(rig.block(rig.renewal("new"))) == [] and rig.node("new").doors != doors
    assert Judged in whole(rig.rule("new", Opinion.FAIL))


def test_a_page_gives_back_its_heads_across_verdicts_and_hand_overs():
    rig = cluster_rig.Rig(8, committee_seats=4, epoch_seconds=20)
    assert rig.start().serves_within(5)
    rig.convict()
    relay = rig.run(50).relays[0].ledger
    archive = relay.chain.archive
    assert relay.head.past.verdicts and relay.head.past.handover
    for after in range(1, relay.height):
        sent = MESSAGES.encode(archive.heads(after, relay.height))
        page = MESSAGES.decode(sent).whole(parent := archive.head(after))
        heights = range(after + 1, after + 1 + len(page.steps))
        assert [step.head for step in page.steps] == list(map(archive.head, heights))
        assert page.proof == archive.proof(heights[-1])
        known = parent.past.chain, parent.past.handover, page.proof.head, page.steps[0].head.changes
        assert not any(each in sent for each in known if each)
