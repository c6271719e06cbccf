"""What a host's or relay's page still says falsely, or leaves out."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from hearthnet.node import page as owners_page
from hearthnet.node import programs
from hearthnet.node.condition import Cause, Problem
from hearthnet.node.config import make_config
from hearthnet.node.folder import Folder
from hearthnet.node.late import LateNode
from tests.gateway.api.conftest import browser  # noqa: F401
from tests.gateway.api.test_page import page  # noqa: F401
from tests.ledger.test_switch import LATER

pytestmark = [pytest.mark.real, pytest.mark.xfail(strict=True, raises=AssertionError)]

SERVING = "It is serving."


@pytest.fixture
def render(monkeypatch):
    monkeypatch.setattr(owners_page, "network_name", lambda _: "club")

    def page_with(*problems):
        host = Mock(id=bytes(32), all_well=SERVING, problems=lambda: problems, details=list)
        host.folder.config.role = "host"
        return owners_page.render(host, "pause").text

    return page_with


@pytest.fixture
def late_reply(tmp_path):
    """What a host that lacks its network's release gives for its page."""
    folder = Folder(tmp_path)
    folder.config = make_config({"role": "host"}, "a test")
    programs.note_switch(folder, LATER)
    with ThreadPoolExecutor() as pool:  # The browser has this thread's loop.
        return pool.submit(asyncio.run, LateNode(folder, ())._reply(Mock(path="/"))).result()


def test_an_open_page_shows_the_remedy_once_its_node_lacks_the_release(render, late_reply, page):  # noqa: F811
    replies = [{"body": render(), "content_type": "text/html"}]
    page.route("**/*", lambda route: route.fulfill(**replies[-1]))
    page.clock.install()
    page.goto("http://127.0.0.1/")
    replies.append({"body": late_reply.text, "status": late_reply.status})
    page.clock.run_for(5000)
    page.get_by_text(SERVING).wait_for(state="detached")
    assert f"Install release {LATER}" in page.inner_text("body")


def test_a_page_with_a_mere_warning_says_that_its_host_still_serves(render):
    warning = Problem(Cause.UPGRADE, "An upgrade is waiting.", "Install it.")
    if warning.stops("host"):
        pytest.fail("That is no mere warning.")
    assert SERVING in render(warning)
