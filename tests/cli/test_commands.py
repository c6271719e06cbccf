"""The commands of a first day beside a running network: mistakes are named, and lose nothing."""

import gc
import json
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.lab.launch.plan import Plan
from hearthnet.net.sockets import split_address
from hearthnet.node.client import fetch
from hearthnet.node.files import write_json
from hearthnet.node.folder import Folder
from hearthnet.node.visit import visit
from hearthnet.relay.checkup import Reach, check_reach
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("net"), "--hosts", 6, "--set", "block_seconds=0.5") as net:
        yield net


@pytest.fixture
def person(tmp_path, net):
    return Person(tmp_path, net)


def test_a_refused_first_start_writes_nothing(person):
    assert "--join" in person.run("gateway", status=1)
    assert "--address" in person.run("relay", *person.join, status=1)
    assert "max_streams" in person.run("host", *person.join, "--max-streams", 0, status=1)
    assert not list(person.home.iterdir())


def test_a_gateway_keeps_its_port_and_network_through_later_mistakes(person, net):
    assert "api_key" in person.run("gateway", *person.join, "--http", "192.0.2.1:8470", status=1)
    assert "192.0.2.1" not in (person.home / "gateway" / "config.toml").read_text()
    with person.running("gateway", *person.join):
        assert "in use by process" in person.run("gateway", status=1)
        assert "Ready for queries" in person.run("status")
    other = Plan(seed="other", sizes={"relay": 4, "host": 5, "gateway": 0}, first_port=2000).genesis()
    write_json(person.home / "other.json", other)
    assert "belongs to the network" in person.run("gateway", "--join", person.home / "other.json", status=1)
    taken = net.gateway.url.removeprefix("http://")
    assert "already in use" in person.run("gateway", "--http", taken, status=1)
    assert "Not running" in person.run("status", status=1)
    with person.running("gateway") as gateway:
        gateway.send_signal(signal.SIGINT)
        assert f"http://{person.http}/v1" in gateway.communicate(timeout=30)[0]
        assert gateway.returncode == 0


def test_requests_are_on_show_only_in_the_run_that_asks(person):
    def shown():
        person.run("chat", "--system", "Be brief.", "Hi")
        (query,) = json.loads(fetch(f"http://{person.http}/hearthnet/queries", 5))
        return query["has_request"]

    with person.running("gateway", *person.join, "--show-requests"):
        assert shown()
    with (person.home / "gateway" / "config.toml").open("a") as settings:
        settings.write("show_requests = true\n")
    with person.running("gateway"):
        assert not shown()


def test_a_mistyped_entry_is_named_although_the_other_still_serves(person, net):
    with person.running("gateway", *person.join, "--entries", net.relays[0].address, person.unused):
        assert "Only one operator's relay in the setting `entries`" in person.run("status", status=1)


def test_a_genesis_that_was_changed_on_its_way_is_told_from_an_outage(person, net):
    changed = person.home / "changed.json"
    changed.write_text((net.folder / "genesis.json").read_text().replace("test network", "Test network"))
    person.run("card", "host", "--join", changed)
    assert "relays that it names are in the network 'test" in person.run("status", "--network", status=1)


def test_no_network_is_made_with_two_relays_at_one_address(person):
    cards = [person.home / f"{name}.json" for name in "ab"]
    for card in cards:
        words = ("--dir", card.with_suffix(""), "--address", person.address)
        card.write_text(person.run("card", "relay", *words))
    told = person.run("network", "create", "--name", "n", "--model", "standin", *cards, status=1)
    assert f"cards have the address {person.address}" in told


def test_doctor_names_a_key_that_others_can_read(person):
    person.run("card", "host", *person.join)
    person.run("doctor")
    (person.home / "host" / "node.key").chmod(0o644)
    assert "chmod 600" in person.run("doctor", status=1)


def test_a_relay_is_stopped_by_a_closed_port_and_by_anothers_invitation(person, net):
    words = ("relay", *person.join, "--listen", person.address)
    assert "can't reach" in person.run(*words, "--address", person.unused, status=1)
    assert "network invite" in person.run(*words, "--address", person.address, status=1)
    invitation = person.home / "invitation.json"
    person.run("network", "invite", "ab" * 32, "--dir", net.relays[0].dir, "--out", invitation)
    assert "invites another node" in person.run("relay", "--join", invitation, status=1)


def test_a_reach_check_frees_its_port_with_no_help_from_the_collector(person, caplog):
    person.run("card", "relay", *person.join, "--address", person.address, "--listen", person.address)
    folder = Folder(person.home / "relay")
    gc.disable()
    try:
        reach, _ = visit(folder, lambda visitor: check_reach(visitor, folder.config, listening=False))
        socket.create_server(split_address(person.address)).close()
    finally:
        gc.enable()
    assert reach is Reach.YES
    assert not caplog.records


def test_a_stranger_can_host_but_not_invite_or_vote_until_it_is_invited(person, net):
    with person.running("host", *person.join):
        assert "only a member" in person.run("network", "invite", "ab" * 32, status=1)
        assert "only founders" in person.run("network", "retire-model", "standin", status=1)
        host_id = person.status()["id"]
        assert "member now" in person.run("network", "invite", host_id, "--dir", net.hosts[0].dir)
    assert "has left" in person.run("leave")


def test_leave_at_an_old_copy_says_that_the_node_runs_elsewhere(person, net, tmp_path):
    copy = shutil.copytree(net.hosts[-1].dir, tmp_path / "copy", ignore=shutil.ignore_patterns("state"))
    assert "runs elsewhere" in person.run("leave", "--force", "--dir", copy, status=1)


def test_a_folder_with_another_roles_key_says_so(person, net, tmp_path):
    copy = shutil.copytree(net.hosts[-1].dir, tmp_path / "copy", ignore=shutil.ignore_patterns("state"))
    shutil.copy(Path(net.relays[0].dir, "node.key"), copy)
    assert "knows that as a relay's" in person.run("doctor", "--dir", copy, status=1)


def test_a_short_link_brings_a_gateway_in_and_an_edit_of_its_genesis_is_named(person, net):
    link = person.short_link(net.relays[0].dir)
    assert len(link) < 200
    with person.running("gateway", "--join", f"'{link}'", "--http", person.http):
        assert Folder(person.home / "gateway").checkpoint
    genesis = person.home / "gateway" / "genesis.json"
    genesis.write_text(genesis.read_text().replace("test network", "my network"))
    assert "was edited" in person.run("gateway", status=1)


def test_no_command_goes_round_a_proxy_that_is_down(person, net):
    link = person.short_link(net.relays[0].dir)
    proxy = ("--proxy", f"socks5://{person.unused}")
    assert "proxy" in person.run("gateway", "--join", link, *proxy, status=1)
    assert "proxy" in person.run("gateway", "--join", "https://localhost/network.json", *proxy, status=1)
    with person.start("gateway", *person.join, *proxy) as gateway:
        try:
            wait_for(lambda: "The proxy at" in person.status()["progress"], 60, "the cause")
            assert "no answer. The proxy at" in person.run("status", "--network", status=1)
        finally:
            gateway.kill()


@pytest.fixture
def terminal():
    """Children inherit an ignored SIGHUP, as under nohup, but one that is handled becomes the default."""
    ignored = signal.getsignal(signal.SIGHUP) == signal.SIG_IGN
    if ignored:
        signal.signal(signal.SIGHUP, lambda *_: None)
    yield
    if ignored:
        signal.signal(signal.SIGHUP, signal.SIG_IGN)


def test_a_host_keeps_its_totals_through_a_closed_terminal_and_rests_at_its_cap(person, terminal):
    with person.running("host", *person.join) as host:
        host.send_signal(signal.SIGHUP)
        assert host.wait(60) == 0
    with person.start("host", "--daily-gb", 1e-6) as host:
        try:
            wait_for(lambda: "Resting until midnight" in person.status()["progress"], 60, "the rest")
            assert b"Resting until midnight" in fetch(f"http://{person.http}/", 5)
            assert person.status()["totals"]["tokens"] > 0, "its challenge was in the first run"
            wait_for(
                lambda: b"hearthnet_doors 0" in fetch(f"http://{person.http}/metrics", 5), 60, "no links"
            )
        finally:
            host.kill()


def test_a_second_copy_of_a_folder_is_noticed(person):
    with person.running("host", *person.join):
        shutil.copytree(person.home / "host", person.home / "copy", ignore=shutil.ignore_patterns("state"))
        with person.start("host", "--dir", person.home / "copy", "--http", person.unused) as copy:
            try:
                wait_for(lambda: "Another copy" in person.status()["progress"], 90, "the copy to be noticed")
            finally:
                copy.kill()
        assert "Another copy" in person.run("status", status=1)


def test_one_loss_from_a_halt_is_told_by_every_command(tmp_path):
    with Devnet(tmp_path / "net", "--relays", 7, "--hosts", 6, "--set", "block_seconds=0.5") as net:
        founder, mine = Person(tmp_path / "home", net), ("--dir", net.relays[0].dir)
        assert "7 of 7 seats can vote, and a block takes 5. It can lose 2 more" in founder.run(
            "status", "--network", *mine
        )
        for relay in net.relays[-2:]:
            net.kill(relay)
        wait_for(lambda: net.relays[0].status()["spare_seats"] == 0, 60, "the losses to be noticed")
        for words in (["status"], ["doctor"], ["status", "--network"]):
            assert "one loss from halting" in founder.run(*words, *mine, status=1)
        assert "would halt" in founder.run("leave", *mine, status=1)
        assert net.relays[0].status()["ready"]


def test_founders_can_shut_out_uninvited_hosts_and_expel_a_member(tmp_path):
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 6, "--set", "block_seconds=0.5") as net:
        person = Person(tmp_path / "home", net)

        def vote(*words):
            with ThreadPoolExecutor(len(net.hosts)) as founders:
                said = founders.map(lambda host: person.run("network", *words, "--dir", host.dir), net.hosts)
                assert "carried" in "".join(said)

        with person.running("host", *person.join):
            vote("restrict")
            wait_for(lambda: "only invited hosts" in person.status()["progress"], 60, "the host to be told")
            assert "needs an invitation" in person.run("doctor", status=1)
        assert "so already" in person.run("network", "restrict", "--dir", net.relays[0].dir, status=1)
        vote("expel", net.hosts[0].id)
        wait_for(lambda: net.hosts[0].status()["standing"] == "dropped", 60, "the verdict")


def test_no_recovery_is_drafted_while_the_ledger_lives(person, net):
    net.kill(relay := net.relays[-1])
    output = person.run("recover", "draft", person.home / "r", "--dir", relay.dir, status=1)
    assert "needs no recovery" in output
    net.restart(relay)


def test_a_host_that_is_stopped_finishes_its_answer_first(net):
    client = openai.OpenAI(base_url=f"{net.gateway.url}/v1", api_key="any", max_retries=0)
    body = {"model": "standin", "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 300}
    with ThreadPoolExecutor(1) as user:
        reply = user.submit(client.chat.completions.create, **body)
        wait_for(lambda: any(host.status()["streams"] for host in net.hosts), 30, "an answer to begin")
        (busy,) = (host for host in net.hosts if host.status()["streams"])
        net.send(busy, signal.SIGTERM)
        assert reply.result().hearthnet["hosts"] == [busy.id]
