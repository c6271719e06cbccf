"""A node's open page, while the node at its address is swapped for one that is late or wants a key."""

import asyncio
import threading
from contextlib import AsyncExitStack
from unittest.mock import Mock

import pytest
from aiohttp import web
from msgspec.structs import replace
from playwright.sync_api import expect

from hearthnet.node import page as owners_page
from hearthnet.node import programs
from hearthnet.node.access import OWNERS_BUTTON, OWNERS_PAGE
from hearthnet.node.condition import Cause, Problem
from hearthnet.node.config import make_config
from hearthnet.node.folder import Folder
from hearthnet.node.late import LateNode
from hearthnet.node.process import _serve_http
from tests.gateway.api.conftest import browser, front, open_front  # noqa: F401
from tests.gateway.api.test_page import ask, page, visit  # noqa: F401
from tests.ledger.test_switch import LATER

pytestmark = pytest.mark.real

SERVING = "It is serving."
REMEDY = f"Install release {LATER}"


class Address:
    """Serves one node after another, at the address of a gateway that has stopped."""

    def __init__(self, folder, port):
        self.folder, self._http = Folder(folder), f"127.0.0.1:{port}"
        self.folder.key = Mock(id=bytes(32))
        self._loop, self._open = asyncio.new_event_loop(), AsyncExitStack()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def _run(self, work):
        asyncio.run_coroutine_threadsafe(work, self._loop).result()

    def stop(self):
        self._run(self._open.aclose())

    def close(self):
        self.stop()
        self._loop.call_soon_threadsafe(self._loop.stop)

    def _serve(self, role, routes, api_key=""):
        self.stop()
        self.folder.config = replace(self.config(role), http=self._http, api_key=api_key)
        self._run(_serve_http(self.folder.config, routes, self._open))

    def config(self, role):
        return make_config({"role": role} | ({"address": self._http} if role == "relay" else {}), "a test")

    def serving(self, role, *problems, api_key=""):
        node = Mock(
            folder=Mock(key=self.folder.key), all_well=SERVING, problems=lambda: problems, details=list
        )
        node.folder.config.role = role

        async def reply(request):
            return owners_page.render(node, "pause")

        routes = [web.get("/", reply, name=OWNERS_PAGE), web.post("/pause", reply, name=OWNERS_BUTTON)]
        self._serve(role, lambda app: app.add_routes(routes), api_key)

    def late(self, role, api_key=""):
        self.folder.config = self.config(role)
        programs.note_switch(self.folder, LATER)
        self._serve(role, LateNode(self.folder, ()).add_routes, api_key)


@pytest.fixture
def address(front, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(owners_page, "network_name", lambda _: "club")
    front.stop()
    yield (address := Address(tmp_path, front.port))
    address.close()
    front.start()  # Its own fixture stops it.


@pytest.fixture
def tab(page):  # noqa: F811
    """It refreshes itself without the long wait."""
    page.add_init_script("const every = setInterval; window.setInterval = (act) => every(act, 100)")
    return page


@pytest.mark.parametrize("role", ["host", "relay"])
@pytest.mark.parametrize("reloaded", [False, True])
def test_an_open_page_shows_the_remedy_while_its_node_lacks_the_release(address, front, page, role, reloaded):  # noqa: F811
    """Its clock moves only by the 5 s within which it must refresh."""
    (tab := page).clock.install(time=0)
    tab.clock.pause_at(3600)
    address.serving(role)
    tab.goto(front.url)
    address.late(role)
    if reloaded:
        assert tab.reload().status == 503
    tab.clock.run_for(5000)
    expect(tab.locator("body")).to_contain_text(REMEDY)
    expect(tab.locator("code")).to_contain_text("hearthnet upgrade PROGRAM")
    assert "stopped" not in tab.inner_text("body") and not tab.locator("button").count()
    address.serving(role)
    tab.clock.run_for(5000)
    expect(tab.locator("#condition")).to_have_text(SERVING)


def test_a_chat_page_shows_the_remedy_and_keeps_its_chat_while_its_gateway_is_late(address, front, tab):  # noqa: F811
    front.start()
    visit(tab, front)
    expect(ask(tab, "First")).to_have_class("complete")
    front.stop()
    address.late("gateway")
    expect(tab.locator("#cause")).to_contain_text(REMEDY)
    expect(tab.locator("#unkept")).to_contain_text("A reload would now lose your chats")
    address.stop()
    front.start()
    expect(tab.locator("#state")).to_have_text("Ready")
    expect(tab.locator("#unkept")).to_be_hidden()
    tab.reload()
    expect(tab.locator("#turns")).to_contain_text("First")
    front.stop()


def test_a_late_gateway_s_page_becomes_the_chat_once_it_has_the_release(address, front, tab):  # noqa: F811
    address.late("gateway")
    tab.goto(front.url)
    expect(tab.locator("body")).to_contain_text(REMEDY)
    address.stop()
    front.start()
    expect(tab.locator("#state")).to_have_text("Ready")
    front.stop()


def test_a_slow_reload_is_not_begun_again(address, front, tab):  # noqa: F811
    address.late("gateway")
    tab.goto(front.url)
    reloads = []
    tab.route(
        "**/",
        lambda route: reloads.append(route) if route.request.is_navigation_request() else route.continue_(),
    )
    address.stop()
    with tab.expect_request(lambda request: request.is_navigation_request()):
        front.start()
    tab.wait_for_timeout(6000)  # Chromium ignores a repeat that comes soon.
    begun = len(reloads)
    reloads[-1].continue_()
    expect(tab.locator("#state")).to_have_text("Ready")
    front.stop()
    assert begun == 1


def test_a_chat_page_stops_asking_for_a_key_that_its_late_gateway_has_accepted(address, front, tab):  # noqa: F811
    front.start()
    visit(tab, front)
    front.stop()
    address.late("gateway", api_key="secret")
    tab.fill("#key", "wrong")
    tab.press("#key", "Enter")
    expect(tab.locator("#key-refused")).to_be_visible()
    tab.fill("#key", "secret")
    tab.press("#key", "Enter")
    expect(tab.locator("#cause")).to_contain_text(REMEDY)
    expect(tab.locator("#key-dialog")).to_be_hidden()


def test_an_open_page_says_that_its_node_needs_its_key_and_opens_no_dialog(address, front, tab):  # noqa: F811
    address.serving("host")
    tab.goto(front.url)
    with tab.expect_response(lambda reply: reply.status == 401) as refusal:
        address.serving("host", api_key="secret")
    assert refusal.value.headers["www-authenticate"] == "Bearer"
    expect(tab.locator("body > div").first).to_contain_text("It needs its key.Reload, and give")
    address.serving("host")
    expect(tab.locator("#condition")).to_have_text(SERVING)


def test_a_page_that_was_opened_with_its_password_stays_current(address, front, browser):  # noqa: F811
    address.serving("host", api_key="secret")
    with browser.new_context(http_credentials={"username": "me", "password": "secret"}) as context:
        (tab := context.new_page()).goto(front.url)
        address.serving("host", Problem(Cause.RESTING, "Paused."), api_key="secret")
        expect(tab.locator("#condition")).to_have_text("Paused.It is not ready.")


def test_the_button_asks_a_browser_for_the_password_and_a_program_for_its_key(address, front):  # noqa: F811
    address.serving("host", api_key="secret")
    for accept, scheme in ("text/html", "Basic"), ("*/*", "Bearer"):
        assert front.send("/pause", {}, Accept=accept).getheader("WWW-Authenticate").startswith(scheme)


def test_a_page_with_a_mere_warning_says_that_its_host_still_serves(address, front):  # noqa: F811
    warning = Problem(Cause.UPGRADE, "An upgrade is waiting.", "Install it.")
    address.serving("host", warning)
    assert SERVING in front.send("/").read().decode()
    address.serving("host", Problem(Cause.RESTING, "Paused."), warning)
    assert SERVING not in front.send("/").read().decode()
