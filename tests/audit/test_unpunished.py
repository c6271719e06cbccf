"""Cheats that the ledger does not yet punish."""

import pytest

from hearthnet.ledger.jury import seated
from hearthnet.models.engine import Grade
from tests.audit.support import Town
from tests.gateway.rig import request


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A stall leaves nothing that jurors can check")
def test_a_host_that_stalls_users_and_answers_probes_is_suspended():
    town = Town("picky", hosts=6)
    assert town.load(60, until=lambda: town.is_out(town.cheats[0]), rate=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Honest jurors often have no finding either")
def test_a_juror_that_never_gives_a_finding_loses_its_seat():
    town = Town("swap", "honest+mute", audit_rate=1.0)
    cheat, silent = town.cheats
    if not town.load(60, until=lambda: town.is_out(cheat), rate=2):
        pytest.fail("there was no conviction to be silent in")
    assert town.load(20, until=lambda: not seated(town.node(silent)), rate=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Probes ask for no logprobs")
def test_a_host_whose_logprobs_are_only_ever_doubted_is_suspended():
    """Jurors doubt them here as a real model's do in a short answer. The stand-in's would fail them."""
    town = Town("invent", audit_rate=1.0)
    for host in town.hosts.values():

        def leniently(job, done, grade=host.juror._grade):
            return grade(job, lambda found: done(Grade.DOUBT if found is Grade.FAIL else found))

        host.juror._grade = leniently
    for seed in range(120):
        town.ask(request(f"Question {seed}", seed, max_tokens=8, logprobs=3))
        town.world.run(0.5)
    if not town.total("audit_probes"):
        pytest.fail("it was never probed")
    assert town.is_out(town.cheats[0])
