"""A relay that has just started shows what its store holds, and not the checkpoint that it starts from."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from hearthnet.node.routes import add_routes
from hearthnet.node.service import wait_until
from hearthnet.relay.service import RelayService
from tests.relay import rig

pytestmark = pytest.mark.real


@pytest.mark.parametrize("path", ["/status", "/network", "/relays", "/metrics"])
def test_the_first_status_after_a_restart_has_the_stored_blocks(tmp_path, path):
    async def run():
        with rig.ledger_process(folder := rig.found(tmp_path)) as ledger:
            assert await wait_until(lambda: ledger.height > 5, 60)
        with rig.ledger_process(folder, rig.slow_to_load) as ledger:
            service = object.__new__(RelayService)
            service._ledger, service.program = ledger, SimpleNamespace(ledger=ledger)
            service.status = lambda: {"height": ledger.height}
            service.condition, service.figures = lambda: {"ready": False, "problems": []}, dict
            add_routes(app := web.Application(), service)
            async with TestClient(TestServer(app)) as client:
                reply = await client.get(path)
                assert reply.ok and ledger.height >= 5
                assert path != "/status" or (await reply.json())["height"] >= 5

    asyncio.run(run())
