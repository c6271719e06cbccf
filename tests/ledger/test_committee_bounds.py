"""What colluders, latecomers and one founder's invitations can get of the committee, at every size."""

from collections import Counter
from fractions import Fraction
from functools import cache
from math import comb
from random import Random
from types import SimpleNamespace

import pytest

from hearthnet.crypto import bls
from hearthnet.ledger import seating
from hearthnet.ledger.records import quorum_of
from hearthnet.ledger.roster import EpochSet
from hearthnet.ledger.state.book import Book
from hearthnet.ledger.state.founding import sized_quotas
from hearthnet.ledger.state.transactions import Exempt, GrantQuota
from hearthnet.node.condition import _place
from tests.ledger.book_rig import Rig, key, names
from tests.ledger.test_epochs import votes
from tests.ledger.test_seating import bring, held, relays_of
from tests.ledger.test_trees import operator


@pytest.fixture(autouse=True)
def each_pairing_once(monkeypatch):
    monkeypatch.setattr(bls, "verify_possession", cache(bls.verify_possession))


def grown(shape: tuple[int, ...], **parameters) -> tuple[Rig, list[list[str]]]:
    rig = Rig(relays=len(shape), founder_quota=max(shape), **parameters)
    trees = [bring(rig, f"r{tree}", size - 1) for tree, size in enumerate(shape)]
    rig.next_epoch(3)
    return rig, trees


def best_placed_have_a_third(rig: Rig, peak: int) -> bool:
    return 3 * sum(seats for _, seats in votes(rig).most_common(15 * peak // 100)) >= votes(rig).total()


@pytest.mark.parametrize(
    ("shape", "seats"),
    [
        ((7, 1, 1, 1), [1, 1, 1, 1]),
        ((21, 1, 1, 1), [7, 1, 1, 1]),
        ((31, 1, 1, 1), [13, 1, 1, 1]),
        ((16, 16, 1, 1), [7, 7, 1, 1]),
        ((40, 20, 3, 2), [13, 13, 3, 2]),
        ((8, 1, 1), [2, 1, 1]),
    ],
)
def test_the_best_placed_15_percent_have_no_third(shape, seats):
    rig, trees = grown(shape)
    assert not best_placed_have_a_third(rig, sum(shape))
    assert [held(rig, tree) for tree in trees] == seats


@pytest.mark.parametrize("seed", range(12))
def test_nor_do_they_as_relays_leave_stop_and_come(seed):
    random = Random(seed)
    shape = tuple(random.choice((1, 1, 2, 6, 25)) for _ in range(random.randint(2, 6)))
    rig, _ = grown(shape, committee_seats=random.choice((4, 13, 151)))
    for step in range(40):
        relays, act = [name for name in rig.present if name.startswith("r")], random.random()
        if act < 0.3:
            rig.leave(*random.sample(relays, len(relays) // 4))
        elif act < 0.5 and relays:
            rig.present.remove(random.choice(relays))
        elif act < 0.7:
            name = f"relay late {step}"
            rig.block(rig.joining(name, invitation=rig.invitation(f"h{step % 8}", name)))
            rig.present += [name] * (step % 2)
        else:
            rig.next_epoch()
        assert not best_placed_have_a_third(rig, sum(shape))


@pytest.mark.parametrize("peak", [319, 340, 400, 1000, 3000])
@pytest.mark.parametrize("night", [False, True])
def test_a_large_draw_reaches_only_as_many_places_as_colluders_cannot_fill(peak, night):
    """Colluders have at most the places that they hold up to the last seat, whichever trees they are in."""
    presumed, random = seating.colluders_among(peak), Random(peak)
    rule = seating.Rule(seating.safe_size(151, presumed), presumed, {})
    listed, colluders = seating.shortest_list(151, rule.colluders) if night else peak, 15 * peak // 100
    for small in ([colluders // 3] * 3, [1] * colluders, [1, 1, 1], [listed // 3, colluders]):
        order = relays_of([listed - sum(small), *small])
        random.shuffle(order)
        seats = seating.seated(order, rule)
        places, third = order.index(seats[-1]) + 1, -(-len(seats) // 3)
        shares = range(third, min(places, colluders) + 1)
        ways = sum(comb(colluders, theirs) * comb(listed - colluders, places - theirs) for theirs in shares)
        assert len(seats) == rule.size and Fraction(ways, comb(listed, places)) <= Fraction(1, 10**6)


@pytest.mark.parametrize("hosts", [8, 30, 60, 200])
def test_one_founders_default_invitations_buy_no_quorum(hosts):
    """They are 7 beside few founding hosts, and at most 64."""
    for founders in range(3, 16):
        rig = Rig(relays=founders, hosts=hosts, founder_quota=0)
        tree = bring(rig, "r0", sized_quotas(rig.genesis)[key("r0").id])
        for _ in range(3):
            rig.next_epoch()
            assert held(rig, tree) < quorum_of(votes(rig).total())
        assert not best_placed_have_a_third(rig, len(rig.roster.relay_numbers))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other trees' relays would have it instead")
def test_one_founders_default_invitations_buy_no_third():
    rig = Rig(relays=4, hosts=60, founder_quota=0)
    tree = bring(rig, "r0", 14)
    rig.next_epoch(3)
    assert 3 * held(rig, tree) < votes(rig).total()


@pytest.mark.parametrize("cure", ["another tree's relay", "exempt", "grant"])
def test_a_relay_that_would_buy_a_quorum_is_told_so_and_listed_once_it_may(cure):
    rig = Rig(relays=4, hosts=60, founder_quota=0)
    *others, last = bring(rig, "r0", 15)
    assert all(map(rig.listed, others)) and not rig.listed(last)
    invitation = rig.invitation("r0", last)
    folder = SimpleNamespace(config=SimpleNamespace(role="relay"), key=key(last), invitation=invitation)
    folder.operator = key(f"operator of {last}")
    (problem,) = _place(folder, rig.follower, None)
    assert f"network exempt {operator('r0').hex()}" in problem.lines()[-1]
    if cure == "another tree's relay":
        bring(rig, "r1", 1)
    else:
        rig.decree(Exempt(operator("r0"), True) if cure == "exempt" else GrantQuota(key("r0").id, 1))
    rig.block(rig.joining(last, invitation=invitation))
    assert rig.listed(last)


@pytest.mark.parametrize("least", [4, 31, 151])
@pytest.mark.parametrize("inviters", [("r0", "r1", "r2", "r3"), ("r0",)])
def test_late_joins_move_no_seat_at_any_size_from_4_relays_to_300(least, inviters):
    rig, late = Rig(relays=4, founder_quota=400, committee_seats=least), names("relay late", 10)

    def drawn(book: Book, *transactions: bytes) -> Counter[bytes]:
        plan = book.plan(transactions, rig.time + 600_000, key("r0").id, b"reveal")
        return next(each.epoch.votes() for each in reversed(plan.changes) if isinstance(each, EpochSet))

    for relays in range(4, 301):
        sponsors = zip(late, [*names("h", 6), *names("r", 4)], strict=True)
        joins = [rig.joining(name, invitation=rig.invitation(inviter, name)) for name, inviter in sponsors]
        (steered := Book(rig.genesis)).restore(*rig.book.dump())
        steered.apply(steered.plan(joins[:7], rig.time + 2000, key("r0").id, b"reveal"))
        assert len(steered.roster.relay_numbers) == relays + 7
        plain, other = drawn(rig.book), drawn(steered, *joins[7:])
        assert plain <= other and set(other - plain) <= {key(name).id for name in late}, relays
        assert quorum_of(plain.total()) == quorum_of(other.total()), relays
        rig.present.append(name := f"relay {relays}")
        rig.block(rig.joining(name, invitation=rig.invitation(inviters[relays % len(inviters)], name)))
        rig.next_epoch()
