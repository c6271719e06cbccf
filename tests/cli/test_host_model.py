"""How a starting host finds the description of its model."""

import asyncio
from types import SimpleNamespace

import pytest

from hearthnet.cli.host import _find_model
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.node.errors import SetupError

pytestmark = pytest.mark.real


def test_a_host_takes_its_model_from_a_halted_ledger_which_may_be_waiting_for_it():
    roster = SimpleNamespace(models={STANDIN.name: STANDIN})

    async def catch_up():
        roster.models = {STANDIN_SMALL.name: STANDIN_SMALL}
        raise SetupError("The ledger has halted")

    visitor = SimpleNamespace(ledger=SimpleNamespace(roster=roster), catch_up=catch_up)
    assert asyncio.run(_find_model(STANDIN_SMALL.name, visitor)) == STANDIN_SMALL
    with pytest.raises(SetupError, match=f"halted\n.*--model.*{STANDIN_SMALL.name}"):
        asyncio.run(_find_model("unknown", visitor))


def test_the_only_model_is_the_networks_and_not_an_old_join_files():
    roster = SimpleNamespace(models={STANDIN.name: STANDIN})

    async def catch_up():
        roster.models = {STANDIN_SMALL.name: STANDIN_SMALL}

    visitor = SimpleNamespace(ledger=SimpleNamespace(roster=roster), catch_up=catch_up)
    assert asyncio.run(_find_model("", visitor)) == STANDIN_SMALL
