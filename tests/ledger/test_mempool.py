"""Queues are bounded, and a flood delays only its own source."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hearthnet.crypto.hashing import digest, u64
from hearthnet.ledger.consensus import mempool
from hearthnet.ledger.consensus.mempool import Capacity, Inbox, Outbox, Queue, fitting
from hearthnet.ledger.consensus.stamps import NonceDesk
from hearthnet.ledger.follow.blocks import MAX_BLOCK_BYTES, Body, Effects, Head
from hearthnet.ledger.follow.merkle import Tree, climb
from hearthnet.ledger.follow.messages import OFFER_BYTES, Offer
from hearthnet.ledger.state.book import Priority
from hearthnet.ledger.state.transactions import MAX_TRANSACTION_BYTES
from hearthnet.net.subscriber import subscriber
from tests.ledger.book_rig import Rig


def filler(number: int) -> bytes:
    return u64(number) * 100


def test_a_flood_neither_fills_the_outbox_nor_delays_another_source():
    outbox = Queue(bool, relays=1)
    for number in range(4 * mempool.MAX_WAITING):
        outbox.add(number % 20, filler(number), height=1)
    outbox.add("juror", b"finding", height=1)
    assert len(outbox) == mempool.MAX_WAITING
    offered = outbox.take_new()
    assert b"finding" in offered and sum(map(len, offered)) <= OFFER_BYTES


def test_more_sources_than_fit_one_offer_take_turns():
    outbox, seen = Queue(bool, relays=1), set()
    for number in range(100):
        outbox.add(number, filler(number), height=1)
    for height in range(2, 5):
        seen.update(outbox.take_new())
        outbox.on_block(height, False, 1)
    assert len(seen) == 100


def test_a_transaction_is_offered_once_a_height_until_it_commits_or_ages():
    outbox = Queue(lambda each: each != b"committed", relays=1)
    for transaction in (b"censored", b"committed"):
        outbox.add(None, transaction, height=1)
    assert (outbox.take_new(), outbox.take_new()) == ((b"censored", b"committed"), ())
    outbox.on_block(2, False, 1)
    assert outbox.take_new() == (b"censored",)
    outbox.on_block(2 + mempool.MAX_AGE_BLOCKS, False, 1)
    assert not outbox


@pytest.mark.parametrize(("filled", "late"), [(0, False), (MAX_BLOCK_BYTES, False), (1000, True)])
def test_a_relay_offers_more_than_its_fair_share_only_while_blocks_are_timely_and_have_room(filled, late):
    outbox, capacity, sizes = Queue(bool, relays=3000), Capacity(), []
    for number in range(400):
        outbox.add(number, filler(number), height=1)
    for block in [(1000, False)] * 8 + [(filled, late)] * 8:
        sizes.append(len(outbox.take_new()))
        capacity.on_block(*block)
        outbox.on_block(2, capacity.roomy, 3000)
    assert (sizes[0], max(sizes), sizes[-1]) == (1, OFFER_BYTES // len(filler(0)), 1)


def test_late_blocks_shrink_but_always_hold_a_transaction_and_timely_ones_grow_back():
    capacity = Capacity()
    for late, room in ((True, 32_768), (False, MAX_BLOCK_BYTES)):
        for _ in range(10):
            capacity.on_block(capacity.room, late)
        assert capacity.room == room > MAX_TRANSACTION_BYTES


def test_a_leader_wastes_few_checks_on_junk_and_takes_each_transaction_once(monkeypatch):
    rig, inbox, checked = Rig(), Inbox(), []
    rig.block()
    renewal, join = rig.renewal("h0"), rig.joining("h99")
    inbox.add(b"liar", Offer(1, (tuple(map(u64, range(500))),), None))
    for relay in (b"a", b"b"):
        inbox.add(relay, Offer(1, ((), (renewal,), (join,)), None))
    priority = rig.book.priority
    monkeypatch.setattr(rig.book, "priority", lambda each: checked.append(each) or priority(each))
    assert tuple(inbox.transactions(b"seed", rig.book, rig.time)) == (renewal, join)
    assert len(checked) == 2 + mempool.MAX_DUDS_PER_RELAY


def test_no_number_of_newcomers_takes_the_place_of_a_finding():
    outbox = Outbox(lambda each: Priority.URGENT if each == b"finding" else Priority.RATIONED, relays=3000)
    outbox.add("juror", b"finding", height=1)
    for number in range(2 * mempool.MAX_WAITING):
        outbox.add(number, filler(number), height=1)
    for height in range(2, 6):
        urgent, _, newcomers = outbox.take_new()
        assert (urgent, len(newcomers)) == ((b"finding",), 1)
        outbox.on_block(height, True, 3000)


def test_a_leader_takes_no_join_beyond_the_ration_however_it_is_labelled():
    rig, inbox = Rig(), Inbox()
    rig.block()
    joins = tuple(rig.joining(f"h{number}") for number in range(100, 140))
    inbox.add(b"liar", Offer(1, (joins, joins, joins), None))
    taken = fitting(inbox.transactions(b"seed", rig.book, rig.time), MAX_BLOCK_BYTES)
    assert 0 < len(taken) == rig.book.ration(rig.time) < len(joins)


def test_an_ipv6_subscriber_has_one_lane():
    assert subscriber("2001:db8::1") == subscriber("2001:db8::ffff:2") != subscriber("2001:db8:0:1::1")
    assert subscriber("::ffff:192.0.2.1") == subscriber("192.0.2.1") != subscriber("::ffff:192.0.2.2")


@given(st.integers(1, 70))
def test_every_nonce_and_no_other_climbs_to_its_trees_root(count):
    nonces = [digest(b"nonce", u64(index)) for index in range(count)]
    tree = Tree(nonces)
    for index, nonce in enumerate(nonces):
        assert climb(nonce, tree.path(index)) == tree.root != climb(bytes(32), tree.path(index))


@given(st.integers(0, 300), st.integers(0, 300))
def test_a_stamp_climbs_to_the_head_wherever_its_batch_stands_in_the_block(before, after):
    desk, nonce = NonceDesk(), digest(b"nonce")
    desk.add(None, nonce)
    others = [digest(b"root", u64(index)) for index in range(before + after)]
    roots = [*others[:before], desk.take_root(relays=1), *others[before:]]
    tree = Tree(roots)
    effects = Effects(b"", b"", b"".join(roots), tree.crowns(), 0)
    ((_, stamp),) = desk.on_block(Head(1, 0, b"", b"", b""), effects)
    assert climb(nonce, stamp.path) == tree.root


def test_what_the_last_block_took_of_an_early_offer_does_not_hold_up_the_rest():
    inbox, taken = Inbox(), tuple(map(filler, range(mempool.MAX_DUDS_PER_RELAY)))
    inbox.add(b"relay", Offer(2, ((*taken, b"finding"),), digest(b"taken")))
    inbox.add(b"relay", Offer(2, (), digest(b"left")))
    inbox.discard(Body(b"", b"", taken, (digest(b"taken"),)))
    assert (list(inbox.urgent()), inbox.roots()) == ([b"finding"], (digest(b"left"),))
