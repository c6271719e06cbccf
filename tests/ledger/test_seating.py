"""The limit on each tree's seats, the founders' exemptions, and the size at which a draw is safe."""

from collections import Counter
from fractions import Fraction
from itertools import combinations, product
from random import Random
from types import SimpleNamespace

import pytest

from hearthnet.ledger import seating
from hearthnet.ledger.founders import Exemption
from hearthnet.ledger.records import Node, Parameters, Role, quorum_of
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.book import Plan, genesis_image
from hearthnet.ledger.state.draft import Writes
from hearthnet.ledger.state.transactions import Exempt, Expel
from hearthnet.node.trees import tree_notices
from tests.ledger.book_rig import Rig, names
from tests.ledger.test_epochs import invite, seats, votes
from tests.ledger.test_trees import operator


def bring(rig: Rig, inviter: str, count: int) -> list[str]:
    """The inviter's tree: its own relay, and so many new ones."""
    rig.present += (guests := names(f"relay of {inviter} ", count))
    rig.block(*(rig.joining(name, invitation=rig.invitation(inviter, name)) for name in guests))
    return [inviter, *guests]


def held(rig: Rig, relays: list[str]) -> int:
    return sum(votes(rig)[name] for name in relays)


def has_a_third(rig: Rig, tree: list[str]) -> bool:
    return 3 * held(rig, tree) >= votes(rig).total()


def seated_by_an_earlier_release(rig: Rig, guests: int) -> list[str]:
    """All of r0's guests sit, and then the ledger is upgraded."""
    rig.decree(Exempt(operator("r0"), True))
    tree = bring(rig, "r0", guests)
    rig.next_epoch(3)
    rig.decree(Exempt(operator("r0"), False))
    rig.apply(Plan((), Writes({}, {}, {}, {}, {}, {"trees_shown": 0})))
    rig.block()
    return tree


def relays_of(sizes: list[int]) -> list[Node]:
    trees = [tree.to_bytes(1 + tree // 256, "big") for tree, size in enumerate(sizes) for _ in range(size)]
    return [Node(b"%d" % number, number, Role.RELAY, tree, True) for number, tree in enumerate(trees)]


@pytest.mark.parametrize("seed", range(8))
def test_any_trees_get_the_largest_safe_committee_in_which_none_has_more_than_it_must(seed):
    """Against a search of every limit."""
    random = Random(seed)
    for _ in range(200):
        sizes = [random.choice((1, 1, 2, 3, 9, 39)) for _ in range(random.randint(1, 8))]
        order, colluders, exempt = relays_of(sizes), 16 * sum(sizes) // 100, random.random() < 0.3
        random.shuffle(order)
        size = seating.safe_size(random.choice((4, 7, 20, 151)), colluders)
        options = []
        for limit in range(1, 40):
            each = [*sizes[:exempt], *(min(count, limit) for count in sizes[exempt:])]
            if (total := min(size, sum(each))) > 3 * colluders and total >= min(4, len(order)):
                share = Fraction(min(total, max(each[exempt:], default=0)), total)
                options.append((share if 3 * share >= 1 else 0, -total))
        share, total = min(options)
        rule = seating.Rule(size, colluders, {b"\0": Exemption(b"\0")} if exempt else {})
        held = Counter(relay.tree for relay in set(seating.seated(order, rule)))
        most = max((count for tree, count in held.items() if tree not in rule.exemptions), default=0)
        assert held.total() == -total and (3 * most < held.total() or most <= share * held.total())


def test_relays_that_have_never_renewed_get_no_seat_and_take_no_ones():
    rig = Rig(relays=5)
    bring(rig, "r0", 20), bring(rig, "r1", 20)
    rig.next_epoch(3)
    before = votes(rig)
    for name in (*bring(rig, "h0", 1)[1:], *bring(rig, "r2", 9)[1:]):
        rig.present.remove(name)
    for _ in range(2):
        rig.next_epoch()
        assert before <= votes(rig) and seats(rig) <= set(rig.present)


@pytest.mark.parametrize("own_key", [True, False])
def test_a_chain_of_one_founders_invitations_buys_no_quorum_of_the_committee(own_key):
    rig, guests = Rig(relays=5, hosts=60, founder_quota=0), names("relay new", 20)
    rig.present += guests
    for name, inviter, quota in zip(guests, ["r0", *guests], range(19, -1, -1), strict=False):
        invitation = rig.invitation(inviter, name, quota)
        rig.block(rig.joining(name, operator="operator of r0" * own_key, invitation=invitation))
    assert len(rig.roster.relays()) == 24
    rig.next_epoch()
    for _ in range(4):
        rig.next_epoch()
        assert (held(rig, ["r0", *guests]), votes(rig).total()) == (6, 10)


@pytest.mark.parametrize("quota", [0, 64])
@pytest.mark.parametrize(("founders", "share"), [(4, (4, 7)), (5, (3, 7)), (6, (2, 7)), (9, (3, 11))])
def test_one_founders_invitations_buy_a_third_only_where_fewer_seats_would_be_unsafe(founders, share, quota):
    rig = Rig(relays=founders, hosts=40, founder_quota=quota)
    tree = bring(rig, "r0", 12)
    rig.next_epoch()
    assert not has_a_third(rig, tree)
    for _ in range(3):
        rig.next_epoch()
        assert (held(rig, tree), votes(rig).total()) == share


def test_neither_of_two_founders_who_bring_most_relays_gets_a_third_of_the_committee():
    rig = Rig(hosts=60, founder_quota=0)
    trees = [bring(rig, inviter, 8) for inviter in ("r0", "r1")]
    for _ in range(4):
        rig.next_epoch()
        assert not any(has_a_third(rig, tree) for tree in trees)
    assert len(seats(rig)) == votes(rig).total() == 10


def test_colluders_gain_no_seat_by_waiting_where_trees_keep_a_committee_small():
    rig = Rig()
    bring(rig, "r0", 60), bring(rig, "r1", 60)
    rig.next_epoch(3)
    first = votes(rig)
    assert first.total() == len(first) == 62
    for _ in range(20):
        rig.next_epoch()
        assert votes(rig) == first


def test_a_relay_gets_its_lasting_lot_from_a_seed_that_was_made_after_it_joined():
    seated = set()
    for reveal in range(8):
        rig = Rig()
        bring(rig, "r0", 60)
        rig.block(seconds=600)
        rig.block(*map(rig.renewal, rig.present), reveal=bytes([reveal]))
        rig.next_epoch()
        seated.add(frozenset(seats(rig)))
    assert len(seated) > 4


def test_a_relays_lot_makes_it_no_juror():
    rig = Rig()
    bring(rig, "r0", 3)
    rig.next_epoch(4)
    assert rig.follower.pooled == {host.number for host in rig.follower.hosts()}


def test_among_three_trees_none_gets_a_quorum_if_the_others_run_three_relays():
    rig = Rig(relays=3)
    tree, _ = bring(rig, "r0", 12), bring(rig, "r1", 1)
    rig.next_epoch(5)
    assert (len(seats(rig).intersection(tree)), len(seats(rig))) == (4, 7)
    assert "these founders have so many" in tree_notices(rig.follower)[0]


@pytest.mark.parametrize("how", ["leave", "expel"])
def test_a_departure_in_mid_epoch_leaves_no_founder_a_third_while_that_is_safe(how):
    rig = Rig(relays=8)
    tree = bring(rig, "r0", 8)
    rig.next_epoch(3)
    assert votes(rig).total() == 10
    for name in ("r7", "r6", "r5"):
        assert not has_a_third(rig, tree)
        rig.leave(name) if how == "leave" else rig.decree(Expel(operator(name)))
    assert seats(rig).isdisjoint({"r7", "r6"}) and len(seats(rig)) == 7


def test_a_founder_with_two_of_five_founding_relays_has_one_seat_from_the_first_block():
    rig = Rig(relays=5, owners=(("r4", "r0"),))
    founded = Roster(rig.genesis, genesis_image(rig.genesis))
    assert len(founded.epoch.committee) == 5 and len(seats(rig)) == 4
    assert seating.losses_survived(founded) == seating.losses_survived(rig.follower) == 1


@pytest.mark.parametrize(("relays", "losses"), [(1, 0), (2, 0), (3, 0), (4, 1), (6, 1), (7, 2), (10, 3)])
def test_the_losses_that_a_ledger_survives_are_counted(relays, losses):
    assert seating.losses_survived(Rig(relays=relays).follower) == losses


def test_losses_are_counted_in_people():
    assert seating.losses_survived(Rig(relays=7, owners=(("r6", "r0"),)).follower) == 1


def test_founders_can_exempt_a_tree_and_take_that_back():
    rig = Rig()
    tree = bring(rig, "r0", 12)
    rig.decree(Exempt(operator("r0"), True), names("r", 6))
    rig.next_epoch(3)
    assert not has_a_third(rig, tree) and tree_notices(rig.follower)[0].startswith("Only 7 of 18 relays")
    rig.decree(Exempt(operator("r0"), True))
    rig.next_epoch(2)
    (notice,) = tree_notices(rig.follower)
    assert len(seats(rig)) == 18 and "has 13 of 18 seats" in notice and "voted to allow" in notice
    rig.decree(Exempt(operator("r0"), False))
    rig.next_epoch()
    assert (held(rig, tree), votes(rig).total()) == (2, 7)


def test_only_a_founder_is_exempted_and_an_expelled_one_is_no_longer():
    rig = Rig()
    tree = bring(rig, "r0", 12)
    assert not rig.decree(Exempt(operator(tree[1]), True)).used
    assert not rig.decree(Exempt(operator("r0"), False)).used
    rig.decree(Exempt(operator("r0"), True))
    rig.next_epoch(3)
    rig.decree(Expel(operator("r0")))
    assert not has_a_third(rig, tree) and not rig.follower.exemptions


@pytest.mark.parametrize("guests", [2, 3, 4, 11])
def test_a_founder_who_has_a_third_of_the_seats_loses_them_a_week_after_the_upgrade(guests):
    rig = Rig(hosts=40, epoch_seconds=86_400)
    tree = seated_by_an_earlier_release(rig, guests)
    assert f"exempt {operator('r0').hex()}" in tree_notices(rig.follower)[0]
    invite(rig, "relay more")
    for _ in range(7):
        rig.next_epoch()
        assert held(rig, [*tree, "relay more"]) == 1 + guests and max(votes(rig).values()) == 1
    rig.next_epoch()
    assert not has_a_third(rig, [*tree, "relay more"]) and not rig.follower.exemptions
    assert seats(rig) > set(names("r", 6))


@pytest.mark.parametrize(("founders", "loss"), [(3, 4), (8, 3)])
def test_that_weeks_notice_says_what_the_founder_will_lose(founders, loss):
    rig = Rig(relays=founders, hosts=40, epoch_seconds=86_400)
    bring(rig, "r1", 1)
    rig.next_epoch(3)
    tree = seated_by_an_earlier_release(rig, 12)
    assert f"it is cut to as few as {loss}, unless" in tree_notices(rig.follower)[0]
    rig.next_epoch(8)
    assert held(rig, tree) < quorum_of(votes(rig).total()) and has_a_third(rig, tree) == (founders < 4)


def test_a_departure_in_that_week_gives_no_founder_a_quorum():
    rig = Rig(relays=5)
    tree = seated_by_an_earlier_release(rig, 7)
    rig.leave("r4")
    rig.next_epoch()
    assert (len(seats(rig).intersection(tree)), len(seats(rig))) == (6, 9)


def test_a_vote_in_that_week_makes_the_exemption_last():
    rig = Rig(epoch_seconds=86_400)
    seated_by_an_earlier_release(rig, 12)
    rig.decree(Exempt(operator("r0"), True))
    rig.next_epoch(10)
    assert votes(rig).total() == 18


@pytest.mark.parametrize("guests", range(2, 8))
def test_an_upgrade_halts_no_committee_that_has_a_bare_quorum(guests):
    rig = Rig(hosts=40, founder_quota=0)
    seated_by_an_earlier_release(rig, guests)
    for name in names("r", 6)[-((5 + guests) // 3) :]:
        rig.present.remove(name)
    for _ in range(3):
        rig.next_epoch()
        assert held(rig, rig.present) >= quorum_of(votes(rig).total())


def chance_of_a_third(seats: int, listed: int, colluders: int) -> Fraction:
    """Worked out seat by seat, as the draw goes."""
    chances = {0: Fraction(1)}
    for left in range(listed, listed - seats, -1):
        after = Counter()
        for theirs, chance in chances.items():
            hit = Fraction(colluders - theirs, left)
            after.update({theirs + 1: chance * hit, theirs: chance * (1 - hit)})
        chances = +after
    return sum(chance for theirs, chance in chances.items() if 3 * theirs >= seats)


def test_that_chance_is_the_share_of_all_committees():
    committees = list(combinations(range(11), 6))
    taken = sum(sum(relay < 3 for relay in each) >= 2 for each in committees)
    assert chance_of_a_third(6, 11, 3) == Fraction(taken, len(committees))


@pytest.mark.parametrize("peak", [20, 60, 300, 320, 400, 1000, 3000])
def test_the_shortest_list_is_the_least_that_gives_colluders_a_third_once_in_a_million(peak):
    listed = seating.shortest_list(151, colluders := 16 * peak // 100)
    seats = seating.safe_size(151, colluders)
    odds = [chance_of_a_third(min(seats, length), length, colluders) for length in (listed, listed - 1)]
    assert odds[0] <= Fraction(1, 10**6) < odds[1]


@pytest.mark.parametrize(
    ("least", "listed", "colluders"), [(4, 20, 3), (25, 28, 9), (7, 100, 16), (31, 600, 96)]
)
def test_a_committee_grows_until_its_draw_is_safe_whoever_leaves(least, listed, colluders):
    size, shortest = seating.safe_size(least, colluders), seating.shortest_list(least, colluders)
    assert all(chance_of_a_third(size, left, colluders) <= Fraction(1, 10**6) for left in (listed, shortest))
    assert chance_of_a_third(size - 1, shortest, colluders) > Fraction(1, 10**6)


def test_a_committee_grows_no_further_than_it_has_been_run():
    assert seating.safe_size(4, 480) == seating.safe_size(151, 480) == 253
    assert seating.safe_size(300, 480) == 300
    assert seating.safe_size(151, seating.colluders_among(300)) == 151


@pytest.mark.parametrize("peak", [300, 400, 600, 1000, 2000, 3000])
def test_a_night_with_three_fifths_of_the_relays_halts_one_epoch_in_a_million_at_most(peak):
    colluders = seating.colluders_among(peak)
    roster = SimpleNamespace(
        colluding_relays=colluders, usual_relays=peak * 4 // 5, parameters=Parameters(), exemptions={}
    )
    listed = max(seating.shortest_list(151, colluders), seating.usual_list(roster))
    seats, up = seating.safe_size(151, colluders), seating.least_up(roster)
    halts = [chance_of_a_third(seats, listed, listed - awake) for awake in (up, up - 1)]
    assert up <= 0.6 * peak and halts[0] <= Fraction(1, 10**6) < halts[1]


def test_a_committee_that_an_earlier_release_drew_sits_on_and_grows_safely(monkeypatch):
    rig = Rig(relays=12)
    with monkeypatch.context() as earlier:
        earlier.setattr(seating, "MOST_SEATS", 151)
        earlier.setattr(seating, "shortest_list", seating.shortest_list.__wrapped__)
        relays = [name for founder in names("r", 12) for name in bring(rig, founder, 49)]
        rig.next_epoch(3)
    drawn = seats(rig)
    rig.block()
    assert len(drawn) == 151 and seats(rig) == drawn
    rig.leave(*(leavers := sorted(drawn)[:26]))
    assert len(seats(rig)) == 253 and drawn - seats(rig) == set(leavers)
    rig.leave(*(name for name in relays[::2] if name not in leavers))
    for _ in range(3):
        assert chance_of_a_third(len(seats(rig)), len(rig.roster.relays()), 90) <= Fraction(1, 10**6)
        rig.next_epoch()


@pytest.mark.parametrize(("founders", "staying", "least"), [(8, 60, 151), (12, 90, 253)])
def test_colluders_never_draw_a_third_of_the_largest_committee_at_night(founders, staying, least):
    """Of 400 or 600 relays all leave but 15%."""
    rig = Rig(relays=founders)
    relays = [name for founder in names("r", founders) for name in bring(rig, founder, 49)]
    rig.next_epoch(2)
    colluders = set(Random(1).sample(relays, staying))
    rig.leave(*(name for name in relays if name not in colluders))
    for _ in range(3):
        assert least <= (size := len(seats(rig))) <= 253 and not has_a_third(rig, sorted(colluders))
        assert chance_of_a_third(size, len(rig.roster.relays()), staying) <= Fraction(1, 10**6)
        rig.next_epoch()


def test_newcomers_do_not_let_the_list_that_the_next_draw_uses_become_unsafe():
    rig = Rig(relays=20)
    bring(rig, "r0", 5), bring(rig, "r1", 5)
    rig.leave(*names("r", 20))
    assert sum(map(rig.listed, names("r", 20))) == 13


def test_seats_that_leavers_give_up_go_to_other_relays():
    rig = Rig(relays=30, committee_seats=13)
    rig.next_epoch()
    leavers = sorted(seats(rig))[:3]
    staying = seats(rig) - set(leavers)
    rig.leave(*leavers)
    assert len(seats(rig)) == 13 and staying < seats(rig) and seats(rig).isdisjoint(leavers)


def test_a_founder_gets_no_third_when_anothers_relay_dies():
    rig = Rig(hosts=40, founder_quota=0)
    tree = bring(rig, "r0", 6)
    rig.next_epoch(4)
    assert "r4" in seats(rig)
    rig.present.remove("r4")
    for _ in range(6):
        rig.next_epoch()
        assert not has_a_third(rig, tree)
    assert "r4" not in seats(rig)


def test_two_founders_with_one_relay_each_have_no_third_beside_a_large_tree():
    rig = Rig(relays=4)
    bring(rig, "r0", 20)
    rig.next_epoch(3)
    assert not has_a_third(rig, ["r1", "r2"])


def test_a_fourth_trees_relay_that_was_started_once_and_stopped_takes_no_ones_seat():
    rig = Rig(relays=3)
    bring(rig, "r0", 15), bring(rig, "r1", 15)
    rig.next_epoch(3)
    before = seats(rig)
    rig.present.remove(bring(rig, "h0", 1)[1])
    for _ in range(2):
        rig.next_epoch()
        assert before <= seats(rig) and len(before) == 17


def at_dusk(leavers: int) -> Rig:
    """Two large trees and two single relays. So many guests leave, and then the large trees' founders."""
    rig = Rig(relays=4, epoch_seconds=86_400)
    trees = bring(rig, "r0", 15)[1:], bring(rig, "r1", 15)[1:]
    rig.next_epoch(4)
    rig.leave(*(name for tree in trees for name in tree[: leavers // 2]), "r0", "r1")
    assert rig.listed("r0") and rig.listed("r1")
    rig.next_epoch()
    return rig


def test_a_relay_that_has_left_but_stays_listed_keeps_no_seat_from_a_live_one_of_its_tree():
    rig = at_dusk(leavers=14)
    assert seats(rig) <= set(rig.present) and len(seats(rig)) == 16


def test_a_trees_seats_do_not_pass_to_the_few_who_stay():
    """Of a peak of 34, the 14 who are left may hold all 5 colluders."""
    rig = at_dusk(leavers=18)
    assert {"r0", "r1"} < seats(rig) and len(seats(rig)) > 3 * 5


def test_an_upgraded_club_that_will_lose_no_seat_is_not_asked_to_vote():
    rig = Rig(relays=3)
    rig.apply(Plan((), Writes({}, {}, {}, {}, {}, {"trees_shown": 0})))
    rig.block()
    assert len(rig.follower.exemptions) == 3
    assert tree_notices(rig.follower) == tree_notices(Rig(relays=3).follower)
    assert "exempt" not in "".join(tree_notices(rig.follower))


def test_three_relays_of_new_trees_get_no_quorum_beside_a_large_tree():
    rig = Rig(relays=1)
    bring(rig, "r0", 30)
    rig.next_epoch(3)
    strangers = {bring(rig, inviter, 1)[1] for inviter in names("h", 3)}
    rig.next_epoch(2)
    assert (held(rig, sorted(strangers)), votes(rig).total()) == (3, 16)
    assert "(13 of 16, enough to commit blocks alone)" in tree_notices(rig.follower)[0]


def test_one_small_founder_and_a_guest_of_each_large_tree_have_no_third():
    rig = Rig(relays=5)
    trees = bring(rig, "r0", 20), bring(rig, "r1", 20)
    rig.next_epoch(3)
    assert not has_a_third(rig, ["r2", *(min(seats(rig).intersection(tree[1:])) for tree in trees)])


def test_safety_is_the_exact_tail_at_every_small_size():
    for listed, size, colluders in product(range(1, 60, 3), range(1, 60, 2), range(25)):
        chance = chance_of_a_third(min(size, listed), listed, min(colluders, listed))
        assert seating.is_safe(size, listed, colluders) == (chance <= Fraction(1, 10**6))
