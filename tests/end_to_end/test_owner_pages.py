"""What the pages of a real club say while its hosts are paused, killed and expelled."""

import signal

import pytest
from playwright.sync_api import expect

from hearthnet.lab.devnet import wait_for
from hearthnet.node import client
from tests.devnet import Devnet
from tests.end_to_end.test_main_job import client_of, request
from tests.gateway.api.conftest import browser  # noqa: F401
from tests.gateway.api.test_page import page  # noqa: F401

pytestmark = pytest.mark.real


@pytest.fixture
def net(tmp_path):
    with Devnet(tmp_path, "--hosts", 5, "--relays", 4, "--set", "block_seconds=0.5") as net:
        yield net


def pause(host):
    client.fetch(f"{host.url}/pause", 10, body={})
    wait_for(lambda: host.status()["at_rest"], 60, "the host to rest")


def test_a_paused_host_s_page_tells_that_the_network_has_closed_and_keeps_the_focus(net, page):  # noqa: F811
    page.goto(net.hosts[0].url)
    page.get_by_role("button", name="Pause").click()
    (button := page.get_by_role("button", name="Resume")).focus()
    page.evaluate("window.first = true")
    pause(net.hosts[1])
    expect(page.get_by_role("heading").filter(has_text="refused")).to_be_visible()
    expect(button).to_be_focused()
    assert page.evaluate("window.first")


def test_a_frozen_host_s_page_says_so_until_it_answers_again(net, page):  # noqa: F811
    host, silence = net.hosts[0], page.get_by_role("heading").filter(has_text="not answering")
    page.goto(host.url)
    net.send(host, signal.SIGSTOP)
    try:
        expect(silence).to_be_visible()
        expect(page.get_by_role("heading", level=2)).to_have_count(1)
        expect(page.get_by_role("button")).to_have_count(0)
    finally:
        net.send(host, signal.SIGCONT)
    expect(page.get_by_role("button", name="Pause")).to_be_visible()
    expect(silence).to_have_count(0)


def test_a_pause_keeps_its_date_and_its_host_follows_the_ledger_after_a_restart(net):
    pause(host := net.hosts[0])
    before = host.status()
    net.kill(host)
    host = net.restart(host)
    wait_for(lambda: host.status()["height"] > before["height"], 60, "a newer block")
    assert host.status()["problems"][0]["since"] == before["problems"][0]["since"]


def test_a_host_that_is_killed_keeps_the_answers_that_it_has_shown(net):
    answer = client_of(net).chat.completions.create(**request(net, "Hello", max_tokens=5))
    (host,) = (each for each in net.hosts if each.status()["id"] == answer.hearthnet["hosts"][-1])
    shown = host.status()["totals"]["answers"]
    net.kill(host)
    host = net.restart(host)
    wait_for(lambda: host.status()["ready"], 60, "the host to serve")
    assert host.status()["totals"]["answers"] >= shown > 0


def test_only_a_relay_that_was_never_a_member_is_sent_for_an_invitation(tmp_path):
    def invitations(relay):
        return [each for each in relay.status()["problems"] if "invit" in str(each)]

    def listed():
        return net.relays[0].metrics()["hearthnet_roster_nodes"]

    with Devnet(tmp_path, "--hosts", 5, "--relays", 5, "--set", "block_seconds=0.5") as net:
        before, member, stranger = listed(), net.add("relay"), net.add("relay", invited=False)
        wait_for(lambda: member.ready() and invitations(stranger), 90, "the newcomers")
        net.leave(member)
        wait_for(lambda: listed() == before, 60, "its departure")
        member, told = net.restart(member), []
        wait_for(lambda: told.extend(invitations(member)) or member.ready(), 90, "its return")
        assert not told
