"""How blocks spread: in pieces among the seats, and down the levels of other relays."""

from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.ledger import seating
from hearthnet.ledger.consensus import feeders, pieces
from hearthnet.ledger.consensus.member import Member
from hearthnet.ledger.consensus.mempool import MAX_ROOTS_PER_RELAY
from hearthnet.ledger.consensus.simplex import VIEWS_AHEAD
from hearthnet.ledger.follow.blocks import MAX_BLOCK_BYTES, MAX_TRANSACTIONS, Block, Body, Head, Kind
from hearthnet.ledger.follow.messages import MESSAGES, Blocks, Offer, Piece, Proposal, Vote
from hearthnet.ledger.records import quorum_of
from hearthnet.net.wire import encode
from tests.ledger.cluster_rig import Rig, restart

ROOTS = 1000


@pytest.fixture
def large_blocks(monkeypatch):
    fresh = Member._fresh_body

    def padded(member, date):
        body = fresh(member, date)
        return replace(body, roots=(*body.roots, *(member._runtime.random(32) for _ in range(ROOTS))))

    monkeypatch.setattr(Member, "_fresh_body", padded)


def sent_bytes(rig, kinds, seconds):
    """The most that any node sends of these kinds for one height."""
    sent = Counter()

    def count(sender, receiver, message):
        if isinstance(message, kinds):
            sent[sender, message.height] += len(MESSAGES.encode(message))
        return message

    rig.meddle = count
    rig.run(seconds)
    return max(sent.values(), default=0)


def code_of(weights):
    """That of a committee whose relays have so many seats each."""
    seats = [relay for relay, weight in enumerate(weights) for _ in range(weight)]
    chain = SimpleNamespace(
        seats=seats,
        relay_count=len(weights),
        book=SimpleNamespace(open_calls=dict),
        seat_of={relay: seats.index(relay) for relay in range(len(weights))},
        seats_of=lambda relay: range(weights[relay]),
        voters=SimpleNamespace(quorum=quorum_of(len(seats))),
    )
    return pieces.Code(chain), list(chain.seat_of.values())


@pytest.mark.parametrize("seats", [10, 25])
def test_no_seat_uploads_much_over_two_bodies_however_many_sit(large_blocks, seats):
    rig = Rig(seats).start().run(3)
    height = rig.referee.height
    assert sent_bytes(rig, Proposal | Piece, 6) < 2.5 * 34 * ROOTS
    assert rig.referee.height >= height + 3


def test_a_clubs_small_blocks_take_no_further_trip():
    rig = Rig(10).start()
    assert sent_bytes(rig, Piece, 20) == 0 and rig.referee.height > 10


@pytest.mark.parametrize(
    "weights", [[1] * 7, [1] * 151, [1] * 256, [1] * 257, [1] * 451, [1] * 1024, [9, 8, *[1] * 20]], ids=len
)
def test_the_worst_quorum_rebuilds_a_block(weights):
    (code, seats), random = code_of(weights), Random(1)
    body = Body(bytes(32), b"", (random.randbytes(30_000),))
    block = Block(Head(1, 1, b"", body.digest(), b""), body)
    # The heaviest relays, and of the others those that hold the same pieces.
    order = sorted(range(len(weights)), key=lambda relay: (-weights[relay], seats[relay] % 256))
    quorum = []
    while sum(weights[relay] for relay in quorum) < quorum_of(sum(weights)):
        quorum.append(order[len(quorum)])
    leader, own, *others = (seats[relay] for relay in quorum)
    parcels, assembly = code.parcels(block, leader), pieces.Assembly(code)
    assert assembly.begin(own, parcels[own]) and len(parcels[own].data) < len(encode(body)) / 2
    for seat in others:
        assembly.add(seat, Piece(1, 0, parcels[seat].data, parcels[seat].path))
    assert assembly.take() == block and assembly.take() is None


@pytest.mark.parametrize("size", [MAX_BLOCK_BYTES // MAX_TRANSACTIONS, 256])
def test_the_largest_honest_body_is_passed_on_and_one_a_tenth_larger_is_not(size):
    code, _ = code_of([1] * 151)
    digests, transactions = (bytes(32),) * 151, (bytes(size),) * (MAX_BLOCK_BYTES // size)
    body = Body(bytes(32), bytes(96), transactions, digests * MAX_ROOTS_PER_RELAY, digests)
    for each in body, replace(body, roots=body.roots * 2):
        parcel = code.parcels(Block(Head(1, 1, b"", b"", b""), each), 0)[1]
        assert pieces.Assembly(code).begin(1, parcel) == (each is body)


def test_a_seat_that_lacks_pieces_does_not_vote_and_still_follows(large_blocks):
    rig, votes = Rig(10).start().run(3), []
    deaf = rig.relays[0]

    def starve(sender, receiver, message):
        if sender is deaf and isinstance(message, Vote) and message.kind is Kind.NOTARIZE:
            votes.append(message)
        return None if receiver is deaf and isinstance(message, Piece) else message

    rig.meddle = starve
    rig.run(1)
    votes.clear()
    assert rig.run(20).serves_within(4) and not votes


def test_blocks_go_on_while_a_third_of_the_seats_is_down_and_a_link_between_others_too(large_blocks):
    rig = Rig(10).start().run(10)
    for node in rig.relays[:3]:
        node.crash()
    cut = set(rig.relays[3:5])
    rig.meddle = lambda one, other, sent: None if {one, other} == cut and isinstance(sent, Piece) else sent
    height = rig.referee.height
    assert rig.run(30).referee.height >= height + 10


@pytest.mark.parametrize("delay", [1.0, 2.0])
def test_the_further_trip_lapses_no_lease_on_slow_links(large_blocks, delay):
    rig = Rig(10).start().run(5)
    rig.fate = lambda sender, receiver, encoded: [(delay, encoded)]
    rig.run(60)
    assert not rig.world.run_until(lambda: not all(node.ledger.leased() for node in rig.relays), 60)


def test_a_seat_keeps_few_pieces_for_which_it_has_no_proposal():
    rig = Rig(7).start().run(8)
    assert rig.serves_within(4, rig.relays)  # No proposal is under way.
    victim, hostile = rig.relays[:2]
    member = victim.ledger.member
    for view in range(50):
        for size in (MAX_BLOCK_BYTES, 1000, 1000):
            rig.deliver(hostile, victim, MESSAGES.encode(Piece(member.height, view, bytes(size), ())))
    held = [piece for each in member._assemblies.values() for piece in each._early.values()]
    assert sum(len(piece.data) for piece in held) == 1000 * (VIEWS_AHEAD + 1)
    assert rig.serves_within(4)


@pytest.fixture
def layered(monkeypatch):
    """Among so few relays, only a committee that is too small leaves two levels."""
    monkeypatch.setattr(seating, "safe_size", lambda least, _: least)
    monkeypatch.setattr("hearthnet.ledger.consensus.member.OPENING_BLOCKS", 0)
    rig = Rig(60, followers=0, committee_seats=4).start().run(12)
    chain = rig.relays[0].ledger.chain
    return rig, {node: feeders.level(chain, node.id) for node in rig.relays}


def test_seats_feed_only_the_first_level_and_that_feeds_the_next(layered):
    (rig, levels), fed = layered, set()
    rig.meddle = lambda one, other, sent: (isinstance(sent, Blocks) and fed.add((one, other))) or sent
    assert rig.run(10).serves_within(3)
    pairs = Counter((levels[one], levels[other]) for one, other in fed if levels[other])
    assert pairs.keys() == {(0, 1), (1, 2)} and pairs[0, 1] < 2 * 4 * feeders.FAN_OUT


def test_relays_that_start_together_leave_the_seats_to_the_first_level(monkeypatch):
    monkeypatch.setattr(seating, "safe_size", lambda least, _: least)
    rig, fed = Rig(60, followers=0, committee_seats=4), []
    rig.meddle = lambda one, other, sent: (isinstance(sent, Blocks) and fed.append((one, other))) or sent
    chain = rig.start().relays[0].ledger.chain
    assert rig.world.run_until(lambda: all(node.ledger.height for node in rig.relays), 5)
    levels = Counter(tuple(feeders.level(chain, node.id) for node in pair) for pair in fed)
    assert levels[1, 2] and not levels[0, 2]


def test_a_relay_keeps_a_feeder_whose_blocks_are_slow_but_in_time(layered):
    (rig, levels), fed = layered, Counter()

    def slow_pages(sender, receiver, encoded):
        if isinstance(MESSAGES.decode(encoded), Blocks):
            fed[levels[sender], levels[receiver]] += 1
            return [(0.78, encoded)]
        return rig.prompt_delivery(sender, receiver, encoded)

    rig.fate = slow_pages
    rig.run(20)
    assert fed[1, 2] and not fed[0, 2]


def test_no_lease_lapses_when_the_whole_first_level_withholds_blocks(layered):
    rig, levels = layered
    rig.meddle = lambda one, _, sent: None if levels[one] == 1 and isinstance(sent, Blocks) else sent
    rig.convict(next(node for node in rig.relays if levels[node] == 2))
    assert not rig.world.run_until(lambda: not all(node.ledger.leased() for node in rig.relays), 40)


@pytest.mark.parametrize("delay", [0.27, 0.5, 1.0])
def test_a_relay_whose_blocks_come_too_late_for_its_offers_gets_bans_and_leases(layered, monkeypatch, delay):
    monkeypatch.setattr(pieces, "SPARE_BYTES", 0)
    rig, levels = layered
    rig.fate = lambda sender, receiver, encoded: [(delay, encoded)]
    rig.run(20)
    door, restarted, *_ = (node for node in rig.relays if levels[node] == 2)
    restart(restarted)
    rig.accuse(door)
    assert rig.world.run_until(lambda: rig.referee.verdicts, 30)
    assert rig.world.run_until(restarted.ledger.leased, 30)


def test_no_seat_passes_on_a_piece_of_a_view_that_it_has_left(large_blocks):
    """A leader could let its turn pass, and then fill every uplink as the next one proposes."""
    rig, held, passed = Rig(10).start().run(10), [], []

    def hold_back(sender, receiver, message):
        first = held[0][2].height if held else None
        if isinstance(message, Proposal) and first in (None, message.height) and not message.view:
            held.append((sender, receiver, message))
            return None
        if isinstance(message, Piece) and message.height == first:
            passed.append(message.view)
        return message

    rig.meddle = hold_back
    assert rig.world.run_until(lambda: held, 5)
    assert rig.world.run_until(lambda: all(each.ledger.member.core.view for _, each, _ in held), 5)
    for leader, seat, proposal in held:
        rig.deliver(leader, seat, MESSAGES.encode(proposal))
    assert rig.serves_within(4) and set(passed) == {1}


def test_a_far_seat_that_misses_the_first_block_after_a_power_cut_soon_has_a_lease():
    """Those blocks follow each other at once, so only the nearest seats' offers are in time."""
    rig = Rig(25, followers=0).start().run(10)
    far, first = rig.relays[:4], rig.referee.height + 1

    def fate(sender, receiver, encoded):
        message = MESSAGES.decode(encoded)
        lost = sender in far and isinstance(message, Offer) and message.height == first
        return [] if lost else [(0.25 if receiver in far else 0.12, encoded)]

    for node in rig.relays:
        node.crash()
    rig.run(30).fate = fate
    for node in rig.relays:
        node.start()
    assert rig.world.run_until(lambda: all(node.ledger.leased() for node in far), 30)
    assert rig.referee.height <= first + 3
