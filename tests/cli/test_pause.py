"""`pause` says what the network has lost by it."""

import asyncio
import json
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from hearthnet.cli import pause, resume
from hearthnet.cli.status import Status
from hearthnet.node.errors import SetupError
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


@pytest.mark.parametrize("end", ["serves", "stops", "hangs"])
def test_resume_outwaits_a_host_that_starts_itself_again(monkeypatch, capsys, end):
    """It closes its page at 1 s, and lets go of its folder from 2 s to 6 s."""
    clock, folder = Mock(now=0.0), Mock()
    clock.monotonic = lambda: clock.now
    clock.sleep = lambda seconds: setattr(clock, "now", clock.now + seconds)
    folder.lock.holder = lambda: clock.now < 2 or (clock.now > 6 and end != "stops")

    def read_status(folder, details):
        if clock.now < 1 or (clock.now > 30 and end == "serves"):
            return Status("", "Serving." if clock.now > 1 else "Loading.", [], ready=clock.now > 1)
        raise SetupError("it does not answer")

    monkeypatch.setattr(pause, "time", clock)
    monkeypatch.setattr(pause, "read_status", read_status)
    monkeypatch.setattr(pause, "host_folder", lambda _: folder)
    monkeypatch.setattr(resume, "command", Mock())
    if end == "hangs":
        with pytest.raises(SetupError, match="does not answer"):
            resume.run(Mock())
    else:
        assert resume.run(Mock()) == 0
    said = capsys.readouterr().out
    assert ("Serving." in said, "not running" in said) == (end == "serves", end == "stops")
