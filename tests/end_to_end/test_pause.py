"""`pause` and `resume` on real processes, from the command line and from the host's page."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.node import client
from tests.cli.person import Person
from tests.devnet import Devnet
from tests.end_to_end.test_main_job import client_of, reference, request
from tests.gateway.api.conftest import browser  # noqa: F401

pytestmark = pytest.mark.real


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("net"), "--hosts", 8, "--set", "block_seconds=0.5") as net:
        yield net


@pytest.fixture
def person(tmp_path, net):
    return Person(tmp_path, net)


def test_a_pause_under_load_costs_no_answer_and_no_reputation(net, person):
    done, numbers = Event(), itertools.count()

    def ask(headers):
        answers = []
        while not done.is_set():
            body = request(net, f"Question {next(numbers)}", max_tokens=120)
            answers.append((body, client_of(net).chat.completions.create(**body, extra_headers=headers)))
        return answers

    with ThreadPoolExecutor(8) as pool:
        users = [pool.submit(ask, headers) for headers in ({}, {"Hearthnet-Audit": "always"}) * 4]
        try:
            host = net.hosts[0]
            wait_for(lambda: host.status()["streams"], 120, "an answer under way")
            reputation = host.status()["reputation"]
            assert "Its memory is free" in person.run("pause", "--dir", host.dir)
            paused, asked = host.status(), next(numbers)
            assert (paused["streams"], paused["ready"], paused["progress"]) == (0, False, "Paused.")
            for text in range(asked, asked + 30):
                client_of(net).chat.completions.create(**request(net, str(text), max_tokens=1))
            assert host.status()["queries"] == paused["queries"]
            assert "Verified and serving." in person.run("resume", "--dir", host.dir)
            wait_for(lambda: host.status()["queries"] > paused["queries"], 120, "a query")
        finally:
            done.set()
    bodies, answers = zip(*(each for user in users for each in user.result()), strict=True)
    assert [answer.choices[0].message.content for answer in answers] == reference(net, bodies)
    assert all(len(answer.hearthnet["hosts"]) == 1 for answer in answers)
    assert host.status()["reputation"] >= reputation
    assert all(verdict["standing"] == "verified" for verdict in client.read_verdicts(net.gateway.url, 10))


def test_a_pause_outlasts_a_restart(net, person):
    net.kill(host := net.hosts[1])
    assert "will start paused" in person.run("pause", "--dir", host.dir)
    host = net.restart(host)
    wait_for(lambda: host.status()["at_rest"], 60, "the host to rest")
    assert "hearthnet resume" in person.run("status", "--dir", host.dir, status=1)
    assert "Verified and serving." in person.run("resume", "--dir", host.dir)


def test_only_a_host_can_be_paused(net, person):
    assert "is a relay's folder" in person.run("pause", "--dir", net.relays[0].dir, status=1)


def test_the_page_s_button_pauses_and_resumes(person, browser, monkeypatch):  # noqa: F811
    monkeypatch.setitem(person.environment, "HEARTHNET_API_KEY", "secret")
    password = {"username": "me", "password": "secret"}
    with person.running("host", *person.join), browser.new_context(http_credentials=password) as window:
        (page := window.new_page()).goto(f"http://{person.http}/")
        page.get_by_role("button", name="Pause").click()
        page.get_by_role("heading", name="Paused.").wait_for()
        assert (person.home / "host" / "paused").exists()
        page.get_by_role("button", name="Resume").click()
        page.get_by_role("button", name="Pause").wait_for()
        assert not (person.home / "host" / "paused").exists()


@pytest.mark.parametrize("origin", ["https://example.org", "null"])
def test_another_site_s_form_cannot_pause_a_host(net, origin):
    host, headers = net.hosts[2], {"Origin": origin, "Sec-Fetch-Dest": "document"}
    with client.request(f"{host.url}/pause", 10, "", {}, headers) as reply:
        assert reply.status == 403
    assert not host.status()["paused"]


def test_the_pause_that_closes_the_network_says_so(net, person):
    try:
        said = [person.run("pause", "--dir", host.dir) for host in net.hosts[3:]]
    finally:
        for host in net.hosts[3:]:
            client.fetch(f"{host.url}/resume", 10, body={})
    assert ["refuses queries for standin" in each for each in said] == [False] * 4 + [True]
