"""`pause` says what the network has lost by it."""

import asyncio
import json
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from hearthnet.cli import pause
from hearthnet.node.routes import add_routes
from tests.gateway.rig import lost_to, tool_request
from tests.gateway.test_true_causes import pause_a_reader
from tests.overlay.test_choice import club

pytestmark = pytest.mark.real


def test_the_second_of_six_hosts_to_pause_is_told_that_tool_calls_have_stopped(monkeypatch, capsys):
    network, app = club(6, 4), web.Application()
    add_routes(app, Mock(program=network.gateway, until_loaded=AsyncMock()))
    handlers = {route.resource.canonical: route.handler for route in app.router.routes()}
    monkeypatch.setattr(pause, "_ask", lambda _, path: json.loads(asyncio.run(handlers[path](None)).text))
    monkeypatch.setattr(pause, "switch", Mock(return_value=[Mock(problems=[])]))
    monkeypatch.setattr(pause, "host_folder", Mock())
    monkeypatch.setattr(pause, "command", Mock())
    for stops in (False, True):
        pause_a_reader(network)
        pause.run(Mock())
        assert ("tool calls for standin" in capsys.readouterr().out) == stops
        assert lost_to("no_jury", network, network.ask(tool_request(seed=stops + 1))) == stops
