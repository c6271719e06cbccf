"""A follower is sent only what it can't work out. `book_rig` checks that every change survives that."""

import zlib
from collections import Counter
from functools import partial
from random import Random

import pytest
from msgspec import Raw
from msgspec.structs import replace

from hearthnet.ledger.bulletin import Listing, Widened
from hearthnet.ledger.deltas import DELTAS, DoorSwapped, Grown, Relisted, expand, shorten
from hearthnet.ledger.follow import squeeze
from hearthnet.ledger.follow.blocks import Step, genesis_head
from hearthnet.ledger.follow.messages import MESSAGES, Heads
from hearthnet.ledger.roster import Awaited, Called, EpochSet, Judged, Listed, Rehoused, Rekeyed, Roster
from hearthnet.ledger.state.transactions import Opinion
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import encode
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
        sent = MESSAGES.encode(archive.heads(after, relay.height).squeezed())
        page = MESSAGES.decode(sent).whole(parent := archive.head(after))
        heights = range(after + 1, after + 1 + len(page.steps))
        assert [step.head for step in page.steps] == list(map(archive.head, heights))
        assert page.proof == archive.proof(heights[-1])
        known = parent.past.chain, parent.past.handover, page.proof.head, page.steps[0].head.changes
        assert not any(each in sent for each in known if each)


def test_a_widening_travels_as_its_rank_and_expands_as_it_always_has():
    roster, tag = Rig().roster, b"tag!"
    roster.apply([Listing(tag, b"text", "standin", b"", 0, grains=6400, time=1000)])
    widenings = Widened(tag, 4864, 1900), Widened(tag, 4928, 1900), Widened(tag, 7, 1900)
    deltas = shorten(widenings, roster)
    assert deltas == (Grown(0, 1900), Grown(0, 1900), widenings[2]) and expand(deltas, roster) == widenings


def test_ranks_are_alike_on_a_roster_that_has_followed_and_on_one_that_was_restored():
    rig, random = Rig(), Random(1)
    roster = rig.roster
    for step in range(200):
        tag, lapses = bytes([random.randrange(60)]) * 4, random.choice((0, 2**40))
        turn = EpochSet(replace(roster.epoch, number=roster.epoch.number + 1), 0)
        roster.apply([turn if step % 20 == 19 else Listing(tag, b"text", "standin", b"", 0, lapses=lapses)])
        if random.random() < 0.3:
            assert roster.sorted_tags() == Roster(rig.genesis, roster.image()).sorted_tags()


def busy_block(random: Random) -> bytes:
    """In the proportions of 30,000 hosts."""
    number = partial(random.randrange, 40_000)
    deltas = [Grown(number(), 1_800_000_000) for _ in range(76)]
    deltas += [DoorSwapped(number(), 0, number()) for _ in range(33)]
    deltas += [Rekeyed(number(), random.randbytes(random.choice((0, *[32] * 9)))) for _ in range(15)]
    deltas += [Relisted(number(), {3: Raw(encode(-1.5))}), Awaited(lost=(number(),)), Called(number(), True)]
    return DELTAS.encode(tuple(random.sample(deltas, len(deltas))))


@pytest.mark.parametrize("seed", range(5))
def test_a_large_networks_page_shrinks_by_two_fifths_and_comes_back_whole(seed):
    blocks = [busy_block(Random(4 * seed + each)) for each in range(4)] + [DELTAS.encode(())]
    packed = squeeze.pack(blocks)
    assert squeeze.unpack(packed, 1 << 20) == blocks and len(packed) < 0.6 * sum(map(len, blocks))


@pytest.mark.parametrize("seed", range(20))
def test_a_damaged_table_is_a_peers_fault_or_gives_bytes(seed):
    random = Random(seed)
    table = zlib.decompress(squeeze.pack([busy_block(random)]))
    outcomes = Counter()
    for _ in range(300):
        damaged = bytearray(table)
        damaged[random.randrange(len(table))] = random.randrange(256)
        try:
            outcomes.update(map(type, squeeze.unpack(zlib.compress(damaged), 1 << 20)))
        except PeerError:
            outcomes[PeerError] += 1
    assert outcomes.keys() == {bytes, PeerError}


def test_a_small_message_cannot_inflate_far_and_honest_data_need_not():
    with pytest.raises(PeerError):
        squeeze.inflate(zlib.compress(bytes(100_000)), 1 << 20)
    with pytest.raises(PeerError):
        squeeze.inflate(squeeze.deflate(bytes(100_000)), 99_999)
    assert squeeze.inflate(squeeze.deflate(bytes(100_000)), 100_000) == bytes(100_000)


def test_a_forged_page_unpacks_to_no_more_than_a_page():
    """This one took a gateway 4 s and 550 MB."""
    padding = {2: (squeeze._Strings(b"", Random(1).randbytes(800_000)),)}
    table = squeeze._Table((1,), b"\1", padding | {1: (squeeze._Others(([],) * 5_000_000),)})
    head = genesis_head(Rig().genesis)
    with pytest.raises(PeerError):
        Heads((Step(head, b""),), None, False, packed=squeeze.deflate(encode(table))).whole(head)


@pytest.mark.parametrize(("blocks", "packed"), [(160, True), (400, False)])
def test_a_full_page_is_packed_and_a_larger_one_goes_plain(blocks, packed):
    head = genesis_head(Rig().genesis)
    page = Heads(tuple(Step(head, busy_block(Random(each))) for each in range(blocks)), None, False)
    assert bool(page.squeezed().packed) is packed and page.squeezed().whole(head) == page.whole(head)
