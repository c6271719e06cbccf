"""On a running network, every view of a node gives the true cause of its trouble, and a remedy that works."""

import base64
import html
import json
import re
import shlex
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import openai
import pytest

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.devnet import wait_for
from hearthnet.lab.impaired import Impairments, impair
from hearthnet.node.client import fetch, request
from hearthnet.node.files import write_key
from hearthnet.node.folder import Folder
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real

QUICK = ("--set", "block_seconds=0.5", "--set", "lease_seconds=10")
HELLO = {"model": "standin", "messages": [{"role": "user", "content": "Hello"}]}


class Owner:
    """Looks at one node in every way that there is."""

    def __init__(self, person, folder):
        self.person, self.dir = person, Path(folder)
        self.url = f"http://{Folder(self.dir).config.http}"

    def health(self):
        with request(f"{self.url}/health", 10, "") as reply:
            return reply.status, [problem["cause"] for problem in json.load(reply)["problems"]]

    def page(self):
        """Its text, with each block on a line of its own."""
        body = fetch(f"{self.url}/", 20).decode().partition("</h1>")[2]
        return html.unescape(re.sub("(<[^>]*>)+", "\n", body)).strip()

    def sees(self, cause, words, health=503):
        """Returns the command that the page and `status` give for it, if any, as words after `hearthnet`."""
        wait_for(lambda: self.health()[1][:1] == [cause] and words in self.page(), 90, cause)
        page, told = self.page(), self.person.run("status", "--dir", self.dir, status=1)
        assert words in page.splitlines()[0] and words in told.split("\n\n")[1].splitlines()[0]
        assert "Since 20" in page and "Since 20" in told and "serving." not in page + told
        assert self.health()[0] == health
        assert f'hearthnet_problem{{cause="{cause}"}} 1'.encode() in fetch(f"{self.url}/metrics", 10)
        shown, printed = (re.findall(r"^ *hearthnet (.*)", text, re.MULTILINE)[:1] for text in (page, told))
        assert shown == printed
        return shlex.split("".join(shown))

    def is_well(self):
        wait_for(lambda: self.health() == (200, []), 90, "all to be well")


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    folder = tmp_path_factory.mktemp("net") / "with a space"
    with Devnet(folder, "--relays", 4, "--hosts", 6, "--faultable", *QUICK) as net:
        yield net


@pytest.fixture
def person(tmp_path, net):
    return Person(tmp_path, net)


def client_of(net):
    return openai.OpenAI(base_url=f"{net.gateway.url}/v1", api_key="any", max_retries=0)


def test_pages_count_what_was_carried_and_only_whole_answers(person, net):
    def answers():
        return sum(host.status()["totals"]["answers"] for host in net.hosts)

    def carried(relay):
        page = Owner(person, relay.dir).page()
        return list(
            map(int, re.search(r"(\d+) sealed shares .* (\d+) to hosts, and (\d+) frames", page).groups())
        )

    before = answers()
    with client_of(net).chat.completions.create(**HELLO, max_tokens=5000, stream=True) as stream:
        next(chunk for chunk in stream if chunk.choices[0].delta.content)
    wait_for(lambda: not any(host.status()["streams"] for host in net.hosts), 30, "the cancellation")
    assert answers() == before
    client_of(net).chat.completions.create(**HELLO, max_tokens=5)
    assert answers() > before
    assert all(sum(column) >= 4 for column in zip(*map(carried, net.relays), strict=True))


def test_a_page_with_an_api_key_opens_with_that_as_its_password(person, monkeypatch):
    def get(path, password):
        basic = f"Basic {base64.b64encode(f'me:{password}'.encode()).decode()}"
        with request(f"http://{person.http}{path}", 10, "", headers={"Authorization": basic}) as reply:
            return reply.status, reply.getheader("WWW-Authenticate", "").partition(" ")[0]

    monkeypatch.setitem(person.environment, "HEARTHNET_API_KEY", "pass:wörd")
    with person.start("host", *person.join) as host:
        try:
            wait_for(lambda: get("/", "pass:wörd") == (200, ""), 60, "the page")
            assert get("/", "pass") == (401, "Basic")
            assert get("/status", "pass:wörd") == (401, "Bearer")
        finally:
            host.kill()


def test_a_resting_host_says_so_and_shows_no_stale_figures(person, net):
    def shown():
        return max(map(int, re.findall(r"at block (\d+)", owner.page())), default=0)

    later = (time.localtime().tm_hour + 12) % 24
    with person.start("host", *person.join, "--hours", f"{later}:00-{later}:30") as host:
        try:
            wait_for(person.status, 60, "the host")
            owner = Owner(person, person.home / "host")
            remedy = owner.sees("resting", "Resting, since its hours are")
            past_a_lease = json.loads(fetch(f"{net.relays[0].url}/status", 10))["height"] + 30
            wait_for(lambda: shown() > past_a_lease, 60, "its figures to keep up")
            assert owner.health()[1] == ["resting"]
        finally:
            host.kill()
    with person.running(*remedy):
        owner.is_well()


def test_a_host_that_is_cut_off_is_not_told_of_a_halt(person, net):
    owner, everyone = Owner(person, net.hosts[0].dir), frozenset(relay.address for relay in net.relays)
    impair(owner.dir, Impairments(mute=everyone, deaf=everyone))
    remedy = owner.sees("cut_off", "Cut off: it reaches no relay")
    assert "figures are unknown" in owner.page() and "halted" not in owner.page()
    impair(owner.dir, Impairments())
    assert "4 of 4 seats can vote" in person.run(*remedy)
    owner.is_well()


def test_a_user_who_asks_only_some_relays_is_told_of_no_halt(person, net):
    with person.running("gateway", *person.join, "--entries", *(relay.address for relay in net.relays[:3])):
        told = person.run("status", "--network")
    assert "2 of 4 seats say that they can vote" in told and "halt" not in told  # It uses two of the three.


def test_a_halted_ledger_is_told_with_who_is_missing(person, net):
    for relay in (gone := net.relays[2:]):
        net.kill(relay)
    host, relay = (Owner(person, node.dir) for node in (net.hosts[1], net.relays[0]))
    relay.sees("halted", "The ledger has halted")
    remedy = host.sees("halted", "The ledger has halted")
    with ThreadPoolExecutor(1) as beside:
        doctor = beside.submit(person.run, "doctor", "--dir", host.dir, status=1)
        told = person.run(*remedy, status=1)
    assert doctor.result().count("FAIL") == 1 and "FAIL  The ledger has halted" in doctor.result()
    assert "It resumes once" in told and "hearthnet status" not in told
    assert set(re.findall(r"^  (\w{8}) .* no answer", told, re.MULTILINE)) == {each.id[:8] for each in gone}
    for each in gone:
        net.restart(each)
    host.is_well()


def test_a_relay_that_hears_no_other_does_not_blame_the_ledger(person, net):
    wait_for(lambda: net.relays[0].status()["spare_seats"] == 1, 60, "it to count the seats")
    for relay in (gone := net.relays[1:]):
        net.kill(relay)
    owner, seen = Owner(person, net.relays[0].dir), []
    wait_for(lambda: seen.extend(owner.health()[1]) or "cut_off" in seen, 60, "it to be cut off")
    assert set(seen) <= {"catching_up", "cut_off"}
    for relay in gone:
        net.restart(relay)
    owner.is_well()


def test_cheats_are_told_their_verdicts_even_after_losing_their_state(tmp_path):
    cheats = ("--cheat", "junk=1", "--cheat", "stall=1", "--set", "audit_rate=1", "--set", "epoch_seconds=40")
    with Devnet(
        tmp_path / "net", "--relays", 6, "--hosts", 9, "--profile", "instant", *cheats, *QUICK
    ) as net:
        person, client = Person(tmp_path / "home", net), client_of(net)
        junk, stall = (next(host for host in net.hosts if host.cheat == kind) for kind in ("junk", "stall"))

        def ask(number):
            with suppress(openai.APIError):
                messages = [{"role": "user", "content": f"Question {time.time()} {number}"}]
                client.chat.completions.create(model="standin", messages=messages, max_tokens=20)

        def judged():
            with ThreadPoolExecutor(8) as users:
                list(users.map(ask, range(8)))
            return [host.status().get("standing") for host in (junk, stall)] == ["dropped", "suspended"]

        wait_for(judged, 120, "both verdicts")
        bans = [
            each
            for each in junk.verdicts() + stall.verdicts()
            if each["reason"].startswith(("Dropped", "Suspended"))
        ]
        reasons = {verdict["host"]: verdict["reason"] for verdict in bans}
        assert not Owner(person, stall.dir).sees("suspended", reasons[stall.id])
        assert person.run(*Owner(person, junk.dir).sees("dropped", reasons[junk.id])).endswith("has left.\n")

        shutil.rmtree(Path(junk.dir) / "state")
        assert reasons[junk.id] in person.run("doctor", "--dir", junk.dir, status=1)
        net.restart(junk)
        Owner(person, junk.dir).sees("dropped", reasons[junk.id])


def test_a_closed_network_names_the_missing_and_the_vote_that_reopens_it(tmp_path):
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 11, *QUICK) as net:
        person, left, gone = Person(tmp_path / "home", net), net.hosts[:4], net.hosts[4:]
        for host in gone:
            net.kill(host)
        cause = "The network is closed: only 4 of the usual 11"
        Owner(person, net.relays[0].dir).sees("closed", cause, health=200)
        wait_for(lambda: cause in net.gateway.status()["progress"], 30, "the gateway to hear of it")
        told = person.run("status", "--dir", net.gateway.dir, status=1)
        assert cause in told and "shrink" not in told, "a user has no vote"
        told = person.run(*shlex.split(re.findall(r"^ *hearthnet (.*)", told, re.MULTILINE)[0]), status=1)
        assert set(re.findall(r"^  (\w{8}) .* away$", told, re.MULTILINE)) == {each.id[:8] for each in gone}

        host = Owner(person, left[0].dir)
        *vote, _ = host.sees("closed", cause)
        voters = (*left, *net.relays)
        with ThreadPoolExecutor(4) as founders:
            assert "carried" in "".join(founders.map(lambda node: person.run(*vote, node.dir), voters))
        host.is_well()
        client_of(net).chat.completions.create(**HELLO, max_tokens=5)


def test_a_command_reaches_no_other_node_at_its_folders_address(net, person, tmp_path):
    starting = Folder(shutil.copytree(net.hosts[0].dir, tmp_path / "second", ignore=lambda *_: ["state"]))
    write_key(starting.key_path, SigningKey(bytes(32)))
    starting.lock.take()
    for command in ("status", "pause"):
        assert "another node has that address" in person.run(command, "--dir", starting.path, status=1)
    assert not Folder(Path(net.hosts[0].dir)).paused
