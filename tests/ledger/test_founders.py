"""Who the founders are, what their votes take from an operator, and whose signatures restart a ledger."""

import pytest
from msgspec.structs import replace

from hearthnet.cli.votes import operator_named
from hearthnet.crypto.hashing import digest
from hearthnet.lab.ledgersim.cluster import key_of
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.consensus.recovery import RecoveryError
from hearthnet.ledger.follow.blocks import Charter
from hearthnet.ledger.follow.committee import check_proof
from hearthnet.ledger.founders import UNAMENDED
from hearthnet.ledger.records import Parameters, Standing
from hearthnet.ledger.roster import Listed
from hearthnet.ledger.state import votes
from hearthnet.ledger.state.book import Plan
from hearthnet.ledger.state.draft import Writes
from hearthnet.ledger.state.founding import found, founding_quotas
from hearthnet.ledger.state.transactions import (
    AddFounder,
    Decree,
    Expel,
    GrantQuota,
    Opinion,
    Restrict,
    RetireModel,
    Retract,
    Shrink,
    encode_transaction,
)
from hearthnet.net.runtime import PeerError
from tests.ledger import cluster_rig
from tests.ledger.book_rig import MODEL, START, Rig, application, key, names
from tests.ledger.test_one_ledger import show

DAY = 86_400
RELAYS, HOSTS = names("r", 6), names("h", 6)


def operator(name: str) -> bytes:
    return key(f"operator of {name}").id


def tally(rig: Rig, order) -> int:
    assert rig.follower.image() == rig.roster.image()
    return len(rig.follower.voters_for(votes.order_digest(order)))


def test_the_founders_who_remain_can_reopen_the_network_after_four_weeks():
    rig = Rig(hosts=6, epoch_seconds=DAY)
    rig.leave(*HOSTS)
    rig.next_epoch(28)
    rig.decree(Shrink(hosts=1), RELAYS)
    assert tally(rig, Shrink(hosts=1)) == 6 and rig.roster.usual == 6
    rig.next_epoch()
    assert rig.roster.founders.active == set(map(operator, RELAYS)) and rig.roster.usual == 6
    rig.decree(Shrink(hosts=1), ["r0"])
    assert tally(rig, Shrink(hosts=1)) == 0 and rig.roster.usual == 1


def test_a_founder_stays_by_voting_and_returns_by_a_vote_or_a_presence():
    rig = Rig(hosts=6, epoch_seconds=DAY)
    rig.decree(Restrict(True), ["h1"])
    rig.leave(*HOSTS[:3])
    rig.next_epoch(20)
    rig.decree(Restrict(True), ["h0"])
    rig.next_epoch(10)
    assert set(rig.roster.founders.amendments.away) == {operator("h1"), operator("h2")}
    assert tally(rig, Restrict(True)) == 1
    rig.decree(Restrict(True), ["h1"])
    assert rig.roster.founders.amendments.away == (operator("h2"),) and tally(rig, Restrict(True)) == 2
    rig.block(rig.joining("h2"))
    rig.next_epoch()
    assert rig.roster.founders.amendments == UNAMENDED


def test_a_halt_makes_no_founder_away_and_if_all_go_the_first_back_decides_after_an_epoch():
    rig = Rig(hosts=6, epoch_seconds=DAY)
    rig.block(seconds=365 * DAY)
    assert len(rig.roster.founders.active) == 12
    rig.present = []
    rig.next_epoch(40)
    rig.decree(Restrict(True), ["r0"])
    assert len(rig.roster.founders.active) == 12 and not rig.roster.invited_only
    rig.next_epoch()
    assert rig.roster.founders.active == {operator("r0")}


def test_a_vote_lapses_in_four_weeks_so_that_a_few_founders_cannot_spend_it_in_a_later_outage():
    rig = Rig(hosts=6, epoch_seconds=DAY)
    rig.decree(Shrink(hosts=2), RELAYS[:5])
    rig.next_epoch(28)
    rig.decree(Restrict(True), ["r0"])
    assert tally(rig, Shrink(hosts=2)) == 5
    rig.next_epoch()
    rig.leave(*HOSTS[2:])
    rig.decree(Shrink(hosts=2), HOSTS[:2])
    assert rig.roster.closed and tally(rig, Shrink(hosts=2)) == 2 and tally(rig, Restrict(True)) == 1


@pytest.mark.parametrize(("days", "left"), [(27, 5), (29, 0)])
def test_a_halt_counts_towards_a_votes_four_weeks(days, left):
    rig = Rig(hosts=6)
    rig.decree(Restrict(True), RELAYS[:5])
    rig.block(seconds=days * DAY)
    assert tally(rig, Restrict(True)) == left


def test_the_first_block_after_a_long_halt_completes_no_lapsed_vote():
    rig = Rig(hosts=6)
    rig.decree(Restrict(True), RELAYS)
    late = [rig.signed(name, Decree(rig.time, Restrict(True))) for name in HOSTS[:2]]
    assert rig.block(*late, seconds=29 * DAY).used and not rig.roster.invited_only


@pytest.mark.parametrize("order", [Shrink(hosts=5), Shrink(hosts=2), Shrink(relays=2)])
def test_late_votes_to_shrink_below_those_present_open_no_second_vote(order):
    rig = Rig(hosts=6)
    rig.next_epoch(2)
    for founder in (*RELAYS, *HOSTS):
        rig.decree(order, [founder])
    assert tally(rig, order) == 0


def test_an_added_founder_votes_and_raises_the_majority():
    rig = Rig(hosts=5)
    assert not rig.decree(Restrict(True), ["heir"]).used
    rig.decree(AddFounder(key("heir").id), RELAYS)
    assert not rig.decree(AddFounder(key("heir").id)).used and not rig.decree(AddFounder(key("r0").id)).used
    rig.decree(Restrict(True), RELAYS)
    assert not rig.roster.invited_only
    rig.decree(Restrict(True), ["heir"])
    assert rig.roster.invited_only


def test_an_expelled_founder_loses_hosts_relays_seats_quota_and_vote():
    rig, own = Rig(relays=7, hosts=7), {"operator": "operator of r0"}
    rig.block(
        rig.joining("guest", invitation=rig.invitation("r0", "guest", 5), **own),
        rig.joining("relay b", invitation=rig.invitation("r0", "relay b", 5), **own),
    )
    rig.decree(Restrict(True), ["r0"])
    # Votes that name different nodes of one operator add up.
    rig.decree(Expel(key("guest").id), RELAYS[1:])
    rig.decree(Expel(key("relay b").id), HOSTS[:2])
    assert tally(rig, Expel(operator("r0"))) == 7 and rig.listed("r0")
    rig.decree(Expel(operator("r0")), ["h2"])
    assert rig.standing("guest") is Standing.DROPPED and tally(rig, Restrict(True)) == 0
    assert key("r0").id not in {seat.id for seat in rig.roster.epoch.committee}
    attempts = [
        rig.joining("r0"),
        rig.joining("relay b", **own),
        rig.joining("relay c", invitation=rig.invitation("h0", "relay c"), **own),
        *(
            rig.joining("relay d", invitation=rig.invitation(by, "relay d"))
            for by in ("r0", "relay b", "guest")
        ),
        *(rig.signed(by, Decree(rig.time, Restrict(True))) for by in ("r0", "operator of r0")),
    ]
    assert not rig.block(*attempts).used and not rig.listed("r0") and not rig.listed("relay b")
    for order in (AddFounder(operator("r0")), GrantQuota(key("r0").id, 1), Expel(operator("r0"))):
        assert not rig.decree(order).used
    assert rig.roster.founders.threshold == 7


def test_a_member_who_runs_only_a_relay_can_be_expelled_while_it_is_off_the_roster():
    rig = Rig()
    rig.block(rig.joining("relay a", invitation=rig.invitation("h0", "relay a")))
    rig.leave("relay a")
    rig.decree(Expel(key("relay a").id))
    assert not rig.block(rig.joining("relay a")).used and rig.roster.founders.amendments == UNAMENDED


def test_an_operator_cannot_hide_by_listing_its_key_as_a_node_of_another():
    rig = Rig()
    rig.block(rig.joining("relay a", invitation=rig.invitation("h0", "relay a")))
    rig.block(rig.joining("operator of relay a", operator="a decoy"))
    assert rig.listed("operator of relay a")
    assert operator_named(rig.roster, operator("relay a")) == operator("relay a")
    rig.decree(Expel(operator_named(rig.roster, key("relay a").id)))
    assert not rig.listed("relay a")


def test_the_last_relay_stays_and_the_committee_is_never_empty():
    rig = Rig(relays=2, committee_seats=1)
    seated = rig.name_of[rig.roster.epoch.committee[0].id]
    rig.decree(Expel(operator(seated)))
    (other,) = rig.roster.relays()
    assert [seat.id for seat in rig.roster.epoch.committee] == [other.id]
    assert not rig.decree(Expel(other.id)).used


def test_a_founder_cannot_flood_followers_with_votes():
    rig = Rig()
    flood = [rig.signed("h0", Decree(rig.time + n, GrantQuota(key("h0").id, n))) for n in range(1, 200)]
    assert len(rig.block(*flood).used) == votes.VOTE_BURST
    assert len(rig.roster.ayes[operator("h0")]) == votes.MAX_OPEN_VOTES


@pytest.mark.parametrize("hosts", [5, 6, 8, 12, 20, 46])
@pytest.mark.parametrize("inviter", ["r0", "h0"])
def test_no_founders_whole_quota_makes_a_quorum(hosts, inviter):
    rig, guests = Rig(hosts=hosts, founder_quota=0), names("guest", 20)
    rig.block(*(rig.joining(guest, invitation=rig.invitation(inviter, guest)) for guest in guests))
    members = [guest for guest in guests if rig.listed(guest) and rig.node(guest).member]
    for guest in members:
        rig.rule(guest, Opinion.ADMIT)
    rig.present += members
    rig.next_epoch(2)
    assert 1 < len(members) == rig.roster.present - hosts and rig.follower.nodes[key(inviter).id].quota == 0
    for victim in names("h", hosts)[1:]:
        assert len({inviter, *members} & set(rig.jurors(victim))) < rig.jury(victim).quorum


def test_an_upgrade_takes_back_the_old_default_quota_also_if_handed_on_or_held_off_the_roster():
    rig = Rig()
    holders = {"relay a": 30, "guest a": 20, "guest b": 1}
    rig.block(*(rig.joining(name, invitation=rig.invitation("h0", name, n)) for name, n in holders.items()))
    rig.block(rig.joining("guest c", invitation=rig.invitation("h1", "guest c")))
    rig.decree(GrantQuota(key("r2").id, 3))
    rig.leave("relay a")
    rig.roster.usual_relays = 0  # As an earlier release leaves it.
    rig.block()
    rig.block(rig.joining("relay a"))
    shares = {"r1": 7, "r2": 10, "h0": 0, "h1": 6, "relay a": 7, "guest a": 7, "guest b": 1}
    for inviter, left in shares.items():
        assert rig.follower.nodes[key(inviter).id].quota == left
        guests = names(f"guest of {inviter} ", 11)
        rig.block(*(rig.joining(guest, invitation=rig.invitation(inviter, guest)) for guest in guests))
        assert sum(rig.listed(guest) and rig.node(guest).member for guest in guests) == left


def test_more_founding_nodes_bring_no_more_quota():
    stated = {name: application(name, "one" if name in ("r0", "r1", "h0") else "") for name in RELAYS + HOSTS}
    genesis = found(
        "test", START, Parameters(founder_quota=0), [MODEL], {key(n).id: a for n, a in stated.items()}
    )
    quotas = founding_quotas(genesis)
    assert sum(quotas[key(name).id] for name in ("r0", "r1", "h0")) == quotas[key("h1").id] == 4


@pytest.fixture
def succeeded() -> cluster_rig.Rig:
    """The founders have added three heirs and expelled four hosts, and then lost three of seven relays."""
    rig = cluster_rig.Rig(7, followers=2, snapshot_blocks=8)
    rig.entries_of = lambda _: rig.relays[3:]
    ledger = rig.start().run(8).relays[-1].ledger
    orders = [AddFounder(key_of("heir", n).id) for n in range(3)] + [Expel(k.id) for k in rig.founders()[:4]]
    for order in orders:
        for voter in rig.founders()[4:]:
            ledger.submit(encode_transaction(ledger.roster.network, voter, Decree(ledger.time, order)))
        rig.run(4)
    assert len(ledger.roster.founders.active) == 14
    for node in rig.relays[:3]:
        node.crash()
    return rig.run(30)


def test_a_recovery_needs_the_founders_of_its_own_time(succeeded):
    rig, ledger = succeeded, succeeded.relays[-1].ledger
    draft = recovery.propose(rig.genesis, ledger.roster, ledger.height, [n.id for n in rig.relays[:3]], 0)
    with pytest.raises(RecoveryError, match="not a founder"):
        recovery.signed(rig.genesis, draft, rig.founders()[0])
    old = replace(draft, founders=UNAMENDED)
    for founder in rig.founders()[:8]:
        old = recovery.signed(rig.genesis, old, founder)
    show(rig, old)
    show(rig, replace(old, founders=draft.founders))
    assert not rig.serves_within(20)
    for founder in rig.founders()[4:9] + [key_of("heir", n) for n in range(3)]:
        draft = recovery.signed(rig.genesis, draft, founder)
    show(rig, draft)
    assert rig.serves_within(15)
    # A newcomer knows only the genesis, and is led through the hand-overs.
    cluster_rig.restart(rig.run(40).followers[1], disk={})
    assert rig.serves_within(15)


def test_the_first_founders_cannot_sign_a_block_once_they_have_changed(succeeded):
    ledger = succeeded.followers[0].ledger
    statement = digest(b"recovery", ledger.roster.network, ledger.head.digest())
    charter = Charter(tuple((founder.id, founder.sign(statement)) for founder in succeeded.founders()))
    check_proof(ledger.committee.of(ledger.roster.epoch, UNAMENDED), ledger.head, charter)
    with pytest.raises(PeerError):
        check_proof(ledger.committee, ledger.head, charter)


def test_an_upgrade_leaves_invited_members_what_decrees_granted_them():
    rig = Rig()
    holders = {"guest a": ("h0", 0), "guest b": ("h1", 20), "guest c": ("h2", 20)}
    rig.block(
        *(rig.joining(name, invitation=rig.invitation(by, name, n)) for name, (by, n) in holders.items())
    )
    for name in ("guest a", "guest b", "h2"):
        rig.decree(GrantQuota(key(name).id, 30))
    rig.roster.usual_relays = 0  # As an earlier release leaves it.
    rig.block()
    left = [rig.node(name).quota for name in (*holders, "h2")]
    assert left[:2] == [30, 37] and sum(left[2:]) <= 7 + 7 + 30


def left_by_upgrade(invited: list[tuple[str, str, int]], granted: str, holders: list[str]) -> list[int]:
    """Each inviter hands a guest so many invitations. One member is granted 30 as soon as it is one."""
    rig = Rig()
    grant = GrantQuota(key(granted).id, 30)
    if granted == "h0":
        rig.decree(grant)
    for by, name, handed in invited:
        rig.block(rig.joining(name, invitation=rig.invitation(by, name, handed)))
        if name == granted:
            rig.decree(grant)
    rig.roster.usual_relays = 0  # As an earlier release leaves it.
    rig.block()
    return [rig.node(name).quota for name in holders]


AMBIGUOUS_GRANT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the same accounts follow from a guest's grant"
)


def guests_of(inviter: str, count: int) -> list[tuple[str, str, int]]:
    return [(inviter, name, 0) for name in names(f"guest of {inviter} ", count)]


@pytest.mark.parametrize(
    ("invited", "left"),
    [
        (guests_of("h0", 3), 34),
        (guests_of("h0", 20), 30),
        (guests_of("h0", 65), 29),
        pytest.param([("h0", "guest", 63), *guests_of("h0", 1)], 29, marks=AMBIGUOUS_GRANT),
    ],
)
def test_an_upgrade_leaves_a_founder_what_decrees_granted_it(invited, left):
    assert left_by_upgrade(invited, "h0", ["h0"]) == [left]


@pytest.mark.parametrize("spent", [0, 12, 30])
def test_an_upgrade_gives_a_founder_that_has_run_low_none_of_a_guests_grant(spent):
    invited = [*guests_of("h0", 49), ("h0", "guest", 0), *guests_of("guest", spent)]
    assert left_by_upgrade(invited, "guest", ["h0", "guest"]) == [0, 30 - spent]


def test_an_upgrade_gives_a_founder_none_of_the_grant_of_a_guest_that_still_held_some():
    invited = [*guests_of("h0", 40), ("h0", "guest", 5)]
    assert left_by_upgrade(invited, "guest", ["h0", "guest"]) == [0, 35]


@AMBIGUOUS_GRANT
def test_an_upgrade_knows_whose_grant_it_was_when_founder_and_guest_both_hold_more():
    assert left_by_upgrade([("h0", "guest", 50)], "h0", ["h0", "guest"]) == [30, 7]


def test_an_upgrade_publishes_the_quota_of_a_founder_that_has_spent_it():
    rig = Rig(founder_quota=1)
    rig.block(rig.joining("guest", invitation=rig.invitation("h0", "guest")))
    # As an earlier release leaves it.
    hidden = (Listed(replace(rig.node("h0"), quota=None)),)
    rig.apply(Plan(hidden, Writes({}, {}, {}, {}, {}, {"quotas_shown": 0})))
    rig.block()
    assert rig.follower.nodes[key("h0").id].quota == 0


@pytest.mark.parametrize("listed", [True, False])
def test_late_votes_for_a_grant_begin_no_second_one(listed):
    rig, founders = Rig(hosts=6, epoch_seconds=86_400), names("r", 6) + names("h", 6)
    if not listed:
        rig.leave("h0")
        rig.next_epoch(5)
        rig.present.append("h0")
    for voters in (founders, founders[:2]):
        rig.decree(GrantQuota(key("h0").id, 20), voters)
    rig.block(rig.joining("h0"))
    assert rig.node("h0").quota == 64 + 20 and not rig.roster.ayes
    rig.next_epoch(28)
    rig.decree(GrantQuota(key("h0").id, 20))
    assert rig.node("h0").quota == 64 + 40


def with_one_founders_guests():
    """Six founding hosts, the seven guests of a founder who runs a relay, and an uninvited host."""
    rig, guests = Rig(hosts=6, founder_quota=0), names("guest", 7)
    invited = (rig.joining(name, invitation=rig.invitation("r0", name)) for name in guests)
    rig.block(*invited, rig.joining("stranger"))
    rig.present += [*guests, "stranger"]
    for name in (*guests, "stranger"):
        rig.rule(name, Opinion.ADMIT)
    rig.next_epoch(2)
    assert len(rig.jurors("stranger")) == 13
    return rig, guests


@pytest.mark.parametrize("cheat", ["guest0", "stranger"])
def test_one_founders_guests_cannot_block_a_conviction_in_a_small_network(cheat):
    rig, _ = with_one_founders_guests()
    rig.block(*rig.findings(cheat, Opinion.FAIL, names("h", 6)))
    assert rig.standing(cheat) is Standing.SUSPENDED


def test_one_founders_guests_unseat_no_honest_juror_and_suspend_no_honest_host():
    rig, guests = with_one_founders_guests()
    verdicts = len(rig.verdicts)
    rig.block(
        *rig.findings("stranger", Opinion.FAIL, ["h0"]), *rig.findings("stranger", Opinion.PASS, guests)
    )
    rig.block(*rig.findings("h1", Opinion.FAIL, guests))
    assert rig.verdicts[verdicts:] == []


def test_a_withdrawn_vote_completes_no_decree_even_if_it_is_replayed():
    rig, order = Rig(relays=2, hosts=1), Restrict(True)
    rig.block(vote := rig.signed("r0", Decree(rig.time, order)))
    assert not rig.block(rig.signed("r1", Retract(rig.time)), rig.signed("stranger", Retract(rig.time))).used
    rig.block(retraction := rig.signed("operator of r0", Retract(rig.time)))
    rig.block(vote, rig.signed("r1", Decree(rig.time, order)))
    assert not rig.follower.invited_only
    rig.decree(RetireModel(MODEL.name), ["r0"])
    assert not rig.block(retraction).used
    rig.decree(order, ["r0"])
    assert rig.follower.invited_only
