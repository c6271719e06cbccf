"""The rules of Simplex, on one seat that is fed by hand."""

import pytest

from hearthnet.crypto.bls import VotingKey
from hearthnet.crypto.hashing import u64
from hearthnet.ledger.consensus.simplex import VIEWS_AHEAD, Simplex
from hearthnet.ledger.follow.blocks import Certificate, Kind
from hearthnet.ledger.follow.committee import BLS, Committee
from hearthnet.ledger.follow.messages import Certified, Vote
from hearthnet.ledger.records import Genesis, Parameters
from hearthnet.net.runtime import PeerError

HEIGHT = 7
X, Y = b"x" * 32, b"y" * 32
KEYS = [VotingKey(u64(seat) * 4) for seat in range(4)]
GENESIS = Genesis(name="network", time=0, parameters=Parameters(), models=(), founders=())
COMMITTEE = Committee(BLS, GENESIS, [key.public for key in KEYS])


def seat_zero(voting: bool = True) -> Simplex:
    """Seat 0 leads view 0, seat 1 view 1, and so on."""
    core = Simplex(COMMITTEE, 0, KEYS[0], HEIGHT, lambda view: view % 4, {})
    if voting:
        core.start_voting()
    return core


def vote(seat: int, view: int, kind: Kind, head: bytes = b"", height: int = HEIGHT) -> Vote:
    return Vote(height, view, kind, head, KEYS[seat].sign(COMMITTEE.statement(height, view, kind, head)))


def certificate(view: int, kind: Kind, head: bytes = b"", seats=(1, 2, 3), height=HEIGHT) -> Certificate:
    signature = BLS.aggregate(vote(seat, view, kind, head, height).signature for seat in seats)
    return Certificate(view, kind, head, COMMITTEE.bitmap(seats), signature)


def votes_of(core: Simplex) -> list[tuple[int, Kind, bytes]]:
    effects = core.take_effects()
    sent = [message for _, message in effects.sends if isinstance(message, Vote) and not message.again]
    assert all(each in effects.journal for each in sent), "a vote was sent without being journaled"
    return [(each.view, each.kind, each.head) for each in sent]


def test_a_leader_commits_in_two_rounds_of_votes():
    core = seat_zero()
    core.on_proposal(0, (), X)
    assert votes_of(core) == [(0, Kind.NOTARIZE, X)]
    for seat in range(3):
        core.on_vote(seat, vote(seat, 0, Kind.NOTARIZE, X))
    assert votes_of(core) == [(0, Kind.FINALIZE, X)]
    for seat in range(3):
        assert core.finalization is None
        core.on_vote(seat, vote(seat, 0, Kind.FINALIZE, X))
    assert core.take_effects().sends == [(None, Certified(HEIGHT, (core.finalization,)))]
    assert COMMITTEE.certifies(HEIGHT, core.finalization)


def test_a_seat_notarizes_once_in_a_view():
    core = seat_zero()
    core.on_proposal(0, (), X)
    core.on_proposal(0, (), Y)
    assert votes_of(core) == [(0, Kind.NOTARIZE, X)]


def test_a_seat_never_finalizes_a_view_that_it_nullified_even_after_a_restart():
    core = seat_zero()
    core.on_timeout()
    restarted = seat_zero(voting=False)
    restarted.restore(core.take_effects().journal)
    restarted.start_voting()
    for each in (core, restarted):
        each.on_certificates([certificate(0, Kind.NOTARIZE, X)])
        assert (votes_of(each), each.view) == ([], 1)


def test_a_notarized_head_is_proposed_again_whatever_block_comes_with_it():
    core = seat_zero()
    core.on_proposal(2, (certificate(0, Kind.NOTARIZE, X), certificate(1, Kind.NULLIFY)), Y)
    assert votes_of(core)[-1] == (2, Kind.NOTARIZE, X)


@pytest.mark.parametrize(
    "grounds",
    [
        (),
        (certificate(0, Kind.NULLIFY),),
        (certificate(0, Kind.NOTARIZE, X),),
    ],
)
def test_a_proposal_cannot_skip_a_view(grounds):
    with pytest.raises(PeerError):
        seat_zero().on_proposal(2, grounds, Y)


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("notarized", [False, True])
def test_a_proposal_gets_no_vote_until_every_view_that_it_skips_is_nullified(notarized, copies):
    core = seat_zero()
    core.on_certificates([certificate(0, Kind.NOTARIZE, X)] * notarized)
    core.take_effects()
    core.on_proposal(2, (certificate(1, Kind.NULLIFY),) * copies, Y)
    assert (votes_of(core), core.unproven(2)) == ([], 0)
    core.on_certificates([certificate(0, Kind.NULLIFY)])
    assert votes_of(core) == [(2, Kind.NOTARIZE, Y)]


@pytest.mark.parametrize(
    "forged",
    [
        certificate(0, Kind.FINALIZE, X, seats=(1, 2)),
        certificate(0, Kind.FINALIZE, X, height=HEIGHT - 1),
        Certificate(0, Kind.FINALIZE, X, b"\x0e", certificate(0, Kind.NOTARIZE, X).signature),
        Certificate(0, Kind.FINALIZE, X, b"\x16", certificate(0, Kind.FINALIZE, X, seats=(1, 2)).signature),
    ],
)
def test_only_a_quorum_on_this_very_statement_commits(forged):
    core = seat_zero()
    with pytest.raises(PeerError):
        core.on_certificates([forged])
    assert core.finalization is None


def test_a_forged_vote_delays_nothing():
    core = seat_zero()
    core.on_vote(1, Vote(HEIGHT, 0, Kind.NULLIFY, b"", b"junk"))
    for seat in (0, 2, 3):
        core.on_vote(seat, vote(seat, 0, Kind.NULLIFY))
    assert core.view == 1


def test_votes_for_far_views_are_not_kept():
    core, far = seat_zero(), VIEWS_AHEAD + 1
    for seat in (1, 2, 3):
        core.on_vote(seat, vote(seat, far, Kind.NULLIFY))
    core.on_certificates([certificate(view, Kind.NULLIFY) for view in range(far)])
    assert core.view == far


def test_a_rejoining_seat_follows_but_casts_no_vote():
    core = seat_zero(voting=False)
    core.on_proposal(0, (), X)
    core.on_timeout()
    core.on_certificates([certificate(0, Kind.NOTARIZE, X)])
    assert (votes_of(core), core.view) == ([], 1)
