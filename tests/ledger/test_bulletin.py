"""The bulletin: who can list, widen and replace a text, how far, and that all nodes agree on it."""

import random
from itertools import pairwise

import pytest
from msgspec.structs import replace

from hearthnet.ledger import ring
from hearthnet.ledger.bulletin import (
    HALF_LIFE_SECONDS,
    LIFE_SECONDS,
    NOTICE_SECONDS,
    SLOT_BURST,
    SLOT_COST_MS,
    Allowance,
    Widened,
    Wish,
)
from hearthnet.ledger.roster import CHANGES, offering
from hearthnet.ledger.state import slots
from hearthnet.ledger.state.book import Book
from hearthnet.ledger.state.transactions import FRESH_MS, Expel, Reserve, Wishes
from hearthnet.net.wire import encode
from hearthnet.routing.hosts import Pool
from hearthnet.routing.slots import Slots, counters
from tests.ledger.book_rig import MODEL, Rig, key, names

TAG, TEXT = b"part", b"the text"
LIST, WIDEN, RIVAL = Wish(TAG, TEXT), Wish(TAG, TEXT, 1), Wish(TAG, b"a variant")


def width(rig, later=0):
    return rig.roster.bulletin[TAG].width_at(rig.time + later * 1000)


def in_use(rig):
    entry = rig.roster.bulletin.get(TAG)
    return entry.text if entry and entry.live_at(rig.time) else None


def asking(rig, host, *wishes, time=None):
    return rig.signed(host, Wishes(time or rig.time, wishes))


def listed(epoch_seconds=1e6):
    rig = Rig(epoch_seconds=epoch_seconds)
    rig.block(asking(rig, "h0", LIST))
    return rig


def pool(rig):
    return Pool(list(filter(offering, rig.roster.hosts())))


def slot_names(rig, tag=TAG, further=0, hosts=8):
    dealt, named = (
        Slots(pool(rig), rig.roster.bulletin[tag], rig.roster, rig.time),
        {key(h).id: h for h in names("h", hosts)},
    )
    return [named[dealt.slot(number).id] for number in range(dealt.width + further)]


def widener(rig):
    *present, coming = slot_names(rig, further=1)
    return next(host for host in present if host != coming)


def test_each_wish_adds_one_slot_once():
    rig = listed()
    rig.block(request := asking(rig, widener(rig), Wish(TAG, TEXT, SLOT_BURST)))
    assert width(rig) == 3
    assert not rig.block(request).changes and width(rig) == 3


def test_no_members_wishes_raise_its_share_of_a_texts_slots():
    rig = Rig(hosts=40, epoch_seconds=1e6)
    for number, host in enumerate(3 * names("h", 40)):
        rig.block(asking(rig, host, Wish(tag := number.to_bytes(4), TEXT, 4)), seconds=20)
        assert len(before := slot_names(rig, tag, hosts=40)) == 2
        rig.block(asking(rig, host, *[Wish(tag, TEXT, 1)] * 4), seconds=20)
        assert slot_names(rig, tag, hosts=40).count(host) == before.count(host)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A slot can see who would be the next")
def test_a_colluder_that_is_a_slot_cannot_tell_whom_its_wish_will_add():
    rig, foreseen = Rig(hosts=40, epoch_seconds=1e6), 0
    for number, host in enumerate(names("h", 20)):
        rig.block(asking(rig, host, Wish(tag := number.to_bytes(4), TEXT)), seconds=20)
        guess = ring.slot(rig.book._draft(rig.time).ring(MODEL.name), tag, 2)
        rig.block(asking(rig, slot_names(rig, tag, hosts=40)[0], Wish(tag, TEXT, 1)), seconds=20)
        foreseen += slot_names(rig, tag, hosts=40)[2:] == [rig.name_of[guess.id]]
    assert foreseen < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The tag alone decides the first deal")
def test_an_author_who_tries_many_tags_cannot_choose_a_texts_first_slots():
    rig, chosen = Rig(hosts=40, epoch_seconds=1e6), 0
    members, friends = pool(rig), {key(name).id for name in names("h", 6)}
    tags = (number.to_bytes(4) for number in range(2000))
    for tag in [each for each in tags if {host.id for host in counters(members, each)} <= friends][:10]:
        rig.block(asking(rig, "h0", Wish(tag, TEXT)), seconds=20)
        chosen += set(slot_names(rig, tag, hosts=40)) <= set(names("h", 6))
    assert chosen < 3


def test_the_epoch_in_which_a_text_is_listed_does_not_decide_its_first_slots():
    def first_slots(epochs):
        (rig := Rig()).next_epoch(epochs)
        rig.block(asking(rig, "h0", LIST))
        return tuple(slot_names(rig))

    assert len(set(map(first_slots, range(1, 5)))) == 1


def test_the_ledger_draws_slots_from_the_same_members_as_gateways_do():
    rig = listed(epoch_seconds=600.0)
    for step in (
        lambda: rig.leave("h3"),
        lambda: rig.block(rig.joining("uninvited")),
        rig.next_epoch,
        lambda: rig.decree(Expel(rig.node("h5").operator)),
        lambda: rig.block(rig.joining("h3")),
        lambda: rig.next_epoch(4),
    ):
        step()
        drawn, seen = rig.book._draft(rig.time).ring(MODEL.name), pool(rig).members
        assert [(h.id, h.position) for h in drawn] == [(h.id, h.position) for h in seen] != []


def test_only_a_serving_member_host_is_heard_and_only_with_a_fresh_wish():
    rig = Rig()
    rig.block(rig.joining("uninvited"))
    rig.leave("h7")
    stale, early = rig.time - FRESH_MS, rig.time + 1
    others = [asking(rig, name, LIST) for name in ("r0", "uninvited", "stranger", "h7")]
    rig.block(*others, asking(rig, "h0", LIST, time=stale), asking(rig, "h1", LIST, time=early))
    assert not rig.roster.bulletin


def test_only_hosts_of_its_model_widen_or_renew_a_text():
    rig = listed()
    before, outsider = rig.roster.bulletin[TAG], replace(rig.node("h1"), model="another")
    after, _ = slots.grant(
        rig.roster, [outsider], outsider, Allowance(), WIDEN, rig.time + 600 * LIFE_SECONDS
    )
    assert after == replace(before, ends=after.ends) and after.ends < before.ends


def test_a_host_adds_only_its_allowance_however_often_it_asks():
    (rig := Rig(hosts=100, epoch_seconds=1e6)).block(asking(rig, "h0", LIST))
    first, second, *further = slot_names(rig, further=30, hosts=100)
    began, host = rig.time, second if first in further else first
    for _ in range(200):
        rig.block(asking(rig, host, *[Wish(TAG, TEXT, 3)] * SLOT_BURST), seconds=5)
    added = (rig.book._tables.accounts[rig.node(host).id].slots_paid - began) // SLOT_COST_MS
    assert SLOT_BURST < width(rig) <= added <= SLOT_BURST + (rig.time - began) // SLOT_COST_MS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="All of a member's wishes share one allowance")
def test_junk_that_a_slot_is_made_to_list_keeps_no_text_from_widening():
    rig = listed()
    junk = (Wish(number.to_bytes(4), b"junk") for number in range(SLOT_BURST))
    rig.block(asking(rig, host := widener(rig), *junk))
    rig.block(asking(rig, host, WIDEN))
    assert width(rig) == 3


def test_a_member_that_lists_all_the_junk_it_can_still_renews(monkeypatch):
    monkeypatch.setattr(slots, "MAX_LISTINGS", 8 * 40)
    rig = listed()
    for hour in range(13):
        rig.block(
            asking(rig, "h1", *(Wish(bytes([hour, n, 0, 0]), b"junk") for n in range(16))), seconds=3600
        )
    assert len(rig.roster.bulletin) == 1 + 20
    rig.block(asking(rig, "h1", Wish(bytes(4), b"junk", SLOT_BURST), LIST))
    assert rig.roster.bulletin[TAG].ends == rig.time // 1000 + LIFE_SECONDS


def test_a_text_narrows_with_time_and_then_leaves_the_bulletin():
    rig = listed(epoch_seconds=LIFE_SECONDS / 4)
    for _ in range(16):
        rig.block(asking(rig, widener(rig), WIDEN))
    widths = [
        width(rig, later=seconds) for seconds in range(0, 8 * HALF_LIFE_SECONDS, HALF_LIFE_SECONDS // 10)
    ]
    assert widths == sorted(widths, reverse=True) and (widths[0], widths[10], widths[-1]) == (18, 10, 2)
    rig.next_epoch(3)
    assert in_use(rig)
    rig.next_epoch(2)
    assert not rig.roster.bulletin and not rig.follower.bulletin


def test_a_rival_replaces_a_text_only_after_an_hour_in_which_nobody_renews_it():
    rig = listed()
    for renewals, winner in ([LIST], TEXT), ([], RIVAL.text):
        rig.block(asking(rig, "h1", RIVAL))
        rig.block(asking(rig, "h1", RIVAL), asking(rig, "h2", *renewals), seconds=NOTICE_SECONDS - 10)
        assert in_use(rig) == TEXT
        rig.block(asking(rig, "h1", RIVAL), seconds=10)
        assert in_use(rig) == winner


@pytest.mark.parametrize("pause", [NOTICE_SECONDS, 0], ids=["in its time", "missed in a halt"])
def test_the_lasting_deal_depends_on_reveals_of_a_later_epoch_and_no_wish_changes_it(pause):
    def seed(reveal):
        rig = listed(epoch_seconds=2.0 * NOTICE_SECONDS)
        rig.next_epoch()
        rig.apply(rig.book.plan((), rig.time, rig.node("r1").id, reveal))
        rig.block(seconds=pause)
        assert bool(rig.roster.bulletin[TAG].seed) == bool(pause)
        rig.next_epoch()
        dealt = rig.roster.bulletin[TAG].seed
        for wish in WIDEN, RIVAL, RIVAL, LIST, LIST, WIDEN:
            rig.block(asking(rig, "h1", wish))
            rig.next_epoch()
            assert rig.roster.bulletin[TAG].seed == dealt
        return dealt

    assert seed(b"one") != seed(b"another")


@pytest.mark.parametrize("seed", range(5))
def test_a_text_gets_one_seed_in_time_whatever_halts_recoveries_and_snapshots_come(seed):
    rig, lot, seeds = Rig(epoch_seconds=60.0), random.Random(seed), {}
    for _ in range(120):
        wish = asking(rig, f"h{lot.randrange(8)}", Wish(lot.randbytes(4), TEXT))
        rig.block(wish, *map(rig.renewal, rig.present), seconds=lot.choice((2, 2, 2, 2, 2, 2, 13, 70)))
        if lot.random() < 0.05:
            rig.apply(rig.book.plan_recovery((), rig.time))
        if lot.random() < 0.2:
            rig.book.restore(*rig.book.dump())
        assert rig.roster.bulletin == rig.follower.bulletin
        for entry in rig.roster.bulletin.values():
            left = entry.deal - rig.roster.epoch.number
            assert (left == 1 or not entry.moving) and bool(entry.seed) == (entry.moving or left < 1)
            assert not entry.seed or seeds.setdefault(entry.tag, entry.seed) == entry.seed
    assert len(set(seeds.values())) > 3


def test_slots_that_are_dealt_anew_move_one_by_one_and_their_hosts_know_them_throughout():
    rig, tags = Rig(hosts=40, epoch_seconds=600.0), [number.to_bytes(4) for number in range(200)]
    rig.block(*(asking(rig, f"h{n}", *(Wish(tag, TEXT) for tag in tags[n::40])) for n in range(40)))
    members = pool(rig)

    def dealt():
        texts = [Slots(members, rig.roster.bulletin[tag], rig.roster, rig.time) for tag in tags]
        assert all(each.slot(0) in each and each.slot(1) in each for each in texts)
        return [(each.slot(0).id, each.slot(1).id) for each in texts]

    def moved(before, after):
        return [(a != c) + (b != d) for (a, b), (c, d) in zip(before, after, strict=True)]

    steps = [dealt()]
    for _ in range(100):
        rig.block(seconds=20)
        steps.append(dealt())
    assert sum(moved(steps[0], steps[60])) > 0.9 * 400
    assert steps[60] == steps[-1], "what an author can choose lasts two epochs at most"
    assert all(sum(moved(*pair)) < 0.1 * 400 for pair in pairwise(steps))
    assert all(max(moved(*pair)) < 2 for pair in zip(steps, steps[8:], strict=False))


def test_ten_times_the_peak_has_room_for_two_texts_a_host_though_chance_picks_who_lists_each(monkeypatch):
    monkeypatch.setattr(slots, "MAX_LISTINGS", slots.MAX_LISTINGS * 100 // 30_000)
    rig, lots = Rig(hosts=100, epoch_seconds=1e6), random.Random(3)
    for number in range(200):
        rig.block(*(asking(rig, h, Wish(number.to_bytes(4), TEXT)) for h in lots.sample(names("h", 100), 2)))
    assert len(rig.roster.bulletin) > 195


def test_founders_replace_a_squatters_text_and_no_member_undoes_that_until_they_release_it():
    rig = listed(epoch_seconds=LIFE_SECONDS / 2)

    def besieged():
        for _ in range(3):
            rig.block(asking(rig, "h1", LIST))
            rig.next_epoch()
        return rig.roster.bulletin[TAG].text

    rig.decree(Reserve(MODEL.name, TAG, b"the true text"))
    assert in_use(rig) == b"the true text" == besieged()
    rig.decree(Reserve(MODEL.name, TAG, b""))
    assert not besieged() and not in_use(rig)
    for text in TEXT, b"", None:
        rig.decree(Reserve(MODEL.name, TAG, text))
    rig.block(asking(rig, "h1", LIST))
    assert in_use(rig) == TEXT


def test_the_entries_that_the_last_release_stored_list_nothing():
    rig, (stored,) = Rig(), CHANGES.decode(encode([[20, TAG, 64, 1000, 126]]))
    rig.follower.apply([stored])
    assert stored == Widened(TAG, 64, 1000) and not rig.follower.bulletin


def test_followers_and_restored_books_hold_the_same_bulletin():
    rig, lots = Rig(epoch_seconds=2000.0), random.Random(26)

    def wish():
        return Wish(bytes([lots.randrange(9)]) * 4, lots.choice([b"", b"one", b"two"]), lots.randrange(3))

    for _ in range(60):
        rig.block(*(asking(rig, host, wish()) for host in lots.sample(names("h", 8), 3)))
        if lots.random() < 0.1:
            rig.next_epoch()
    restored = Book(rig.genesis)
    restored.restore(*rig.book.dump())
    assert rig.roster.bulletin and rig.roster.bulletin == rig.follower.bulletin == restored.roster.bulletin
