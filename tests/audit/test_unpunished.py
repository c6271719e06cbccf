"""Cheats that the ledger does not yet punish."""

import pytest

from hearthnet.ledger.jury import seated
from tests.audit.support import Town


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
