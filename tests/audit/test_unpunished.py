"""Cheats that the ledger does not yet punish."""

import pytest

from tests.audit.support import Town


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A stall leaves nothing that jurors can check")
def test_a_host_that_stalls_users_and_answers_probes_is_suspended():
    town = Town("picky", hosts=6)
    assert town.load(60, until=lambda: town.is_out(town.cheats[0]), rate=2)
