"""A recovery whose caretakers lack a quorum holds up no committee that has one again."""

import pytest

from hearthnet.ledger.follow import checkpoints
from tests.ledger.test_branches import leased
from tests.ledger.test_one_ledger import drafted, rejoin, show
from tests.ledger.test_witness_limits import make_a_verdict, network, roll_back
from tests.ledger.test_witnesses import Witnessed


def stuck(seed: int = 1, **options) -> Witnessed:
    """The first two relays of four are the caretakers, and only the first runs."""
    rig = Witnessed(4, seed=seed).start().run(12)
    draft = drafted(rig.stop(rig.relays[2:]).run(30), rig.relays[2:], **options)
    show(rig.stop([rig.relays[1]]), draft, rig.relays[:1])
    return rig.run(10).stop(rig.relays[:1]).go(rig.relays[:1]).run(20)


@pytest.mark.parametrize("seed", range(4))
def test_a_committee_that_returns_resumes_beside_a_recovery_that_cannot_commit(seed):
    rig = stuck(seed)
    assert rig.go(rig.relays[2:]).serves_within(25, rig.relays)
    rig.convict()
    assert rig.go([rig.relays[1]]).serves_within(20) and all(map(rig.lists_all_verdicts, rig.relays))


def test_a_relay_says_that_its_recovery_waits():
    assert "holds a recovery" in stuck().relays[0].ledger.obstacle()


def test_the_committee_still_needs_its_witnesses_and_the_recovery_goes_on_once_it_can():
    """The recovery's lower number is not the committee's."""
    rig = stuck(witnesses=1)
    first, second, *away = rig.relays
    assert not any(leased([first, *rig.stop(rig.hosts[1:]).go(away).run(60).relays[2:]]))
    assert rig.go([second]).serves_within(40, [first, second])
    assert first.ledger.chain.archive.recovered


def test_a_relay_whose_votes_a_recovery_has_voided_does_not_vote_with_the_committee():
    rig = stuck(afresh=True)
    assert not rig.go(rig.relays[2:]).serves_within(60, rig.relays)


def test_a_committee_that_returns_resumes_beside_a_recovery_that_forfeits_a_verdict():
    rig = stuck(forfeits=1)
    assert rig.go(rig.relays[2:]).serves_within(60, rig.relays)


def test_a_relay_that_has_forfeited_its_links_verdict_does_not_vote_with_the_committee():
    rig = network().start().run(12)
    (first, second, *away), old = rig.relays, rig.stop(rig.hosts).disks()
    make_a_verdict(rig, [first])
    link = checkpoints.pack(first.ledger.head, first.ledger.roster)
    rejoin(roll_back(rig, old, rig.hosts).stop([second, *away]), first, link)
    show(rig, drafted(rig.run(30), away, forfeits=1), [first])
    assert not any(leased([first, *rig.run(5).go(away).run(60).relays[2:]]))


def test_a_committee_that_returns_with_the_missing_block_resumes_beside_an_afresh_recovery():
    rig = network().start().run(12)
    first, second, *away = rig.relays
    rig.world.isolate([first.machine])
    assert rig.world.run_until(lambda: all(node.ledger.height > first.ledger.height for node in away), 10)
    draft = drafted(rig.run(0.3).stop([second, *away]).run(30), away, afresh=True)
    show(rig, draft, [first])
    rig.run(5).world.heal()
    assert rig.go(away).world.run_until(lambda: all(leased([first, *away])), 40)
