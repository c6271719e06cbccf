"""How a starting host finds the description of its model."""

import asyncio
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from hearthnet.cli import host as host_command
from hearthnet.cli.host import _find_model
from hearthnet.host.service import HostService, placeholder
from hearthnet.lab.devnet import wait_for
from hearthnet.ledger.follow import checkpoints
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.node.config import make_config
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from tests.cli.person import Person
from tests.devnet import Devnet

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


def test_a_host_starts_though_its_saved_model_has_been_replaced(tmp_path, monkeypatch):
    roster = SimpleNamespace(models={STANDIN_SMALL.name: STANDIN_SMALL})
    visitor = SimpleNamespace(ledger=SimpleNamespace(roster=roster), catch_up=AsyncMock())
    monkeypatch.setattr(host_command, "visit", lambda _, errand: asyncio.run(errand(visitor)))
    (folder := Folder(tmp_path)).write_config(make_config({"role": "host", "model": STANDIN.name}, "a test"))
    refusal = ""
    try:
        host_command.check_start(folder, folder.config, SimpleNamespace(join=None, model=None), may_wait=True)
    except SetupError as error:
        refusal = str(error)
    assert "choose one of this network's models" not in refusal


@pytest.fixture
def no_model(tmp_path):
    """A network that has retired its only model, and then lost its power."""
    quick = "--set", "block_seconds=0.5", "--set", "epoch_seconds=4"
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 5, *quick) as net:
        person, folders = Person(tmp_path, net), [Folder(Path(host.dir)) for host in net.hosts]
        nodes = [*net.relays, *net.hosts]
        assert any(
            "carried" in person.run("network", "retire-model", "standin", "--dir", n.dir) for n in nodes
        )

        def saved_no_model():
            return not any(checkpoints.read(each.genesis, each.checkpoint)[1].models for each in folders)

        wait_for(saved_no_model, 120, "the hosts to save the roster")
        person.run("network", "invite", "--out", tmp_path / "link", "--dir", net.relays[0].dir)
        for node in nodes:
            net.kill(node)
        yield net, person, folders


def test_hosts_end_the_halt_after_a_power_cut_though_the_network_has_no_model(no_model):
    net, person, folders = no_model
    for relay in net.relays:
        net.restart(relay)
    with ExitStack() as running:
        for folder in folders:
            running.callback(running.enter_context(person.start("host", "--dir", folder.path)).kill)
        wait_for(lambda: (net.relays[0].status() or {}).get("leased"), 90, "the ledger to resume")


def test_status_says_that_a_host_waits_as_a_witness(no_model):
    _, person, (folder, *_) = no_model
    with ExitStack() as running:
        running.callback(running.enter_context(person.start("host", "--dir", folder.path)).kill)
        wait_for(folder.lock.holder, 60, "the host to start")
        assert "as a witness" in person.run("status", "--dir", folder.path, status=1)


def test_a_card_does_not_wait_as_a_witness(no_model):
    _, person, (folder, *_) = no_model
    said = person.run("card", "host", "--dir", folder.path, "--join", person.home / "link")
    assert "stays unused" in said and '"role": "host"' in said


def test_a_member_serves_the_model_that_replaces_its_own(tmp_path):
    """One whose owner has said where its weights are is left to that owner."""
    quick = "--set", "block_seconds=0.5", "--set", "epoch_seconds=4"
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 6, *quick) as net, ExitStack() as running:
        person, nodes = Person(tmp_path, net), [*net.relays, *net.hosts]
        *movers, pinned = net.hosts

        def vote(*words):
            assert any("carried" in person.run("network", *words, "--dir", node.dir) for node in nodes)

        def start(host, *words):
            net.kill(host)
            process = running.enter_context(person.start("host", "--dir", host.dir, *words))
            running.callback(process.kill)
            return process

        processes = [*map(start, movers), start(pinned, "--weights", tmp_path)]
        vote("add-model", STANDIN_SMALL.name)
        assert {Folder(Path(host.dir)).config.model for host in net.hosts} == {STANDIN.name}
        vote("retire-model", STANDIN.name)

        def serves(host):
            return Folder(Path(host.dir)).config.model == STANDIN_SMALL.name and host.status()["ready"]

        wait_for(lambda: all(map(serves, movers)), 60, "the hosts to serve the new model")
        assert [process.poll() for process in processes] == [None] * 6
        told = person.run("status", "--dir", pinned.dir, status=1)
        assert "--model standin-small" in told and "invite more" not in told
        assert f"Its operator is {Folder(Path(pinned.dir)).operator.id.hex()[:8]}." in told


def test_members_come_back_that_missed_a_change_of_model_or_whose_command_names_the_old_one(tmp_path):
    quick = "--set", "block_seconds=0.5", "--set", "epoch_seconds=4"
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 8, *quick) as net, ExitStack() as running:
        person, (resting, named, *others) = Person(tmp_path, net), net.hosts
        folders = [Folder(Path(host.dir)) for host in (resting, named)]

        def vote(*words):
            nodes = [*net.relays, *net.hosts]
            assert any("carried" in person.run("network", *words, "--dir", node.dir) for node in nodes)

        def start(host, *words):
            net.kill(host)
            log = running.enter_context((Path(host.dir) / "log").open("a"))
            running.callback(
                running.enter_context(person.start("host", "--dir", host.dir, *words, log=log)).kill
            )

        def serves(host):
            return Folder(Path(host.dir)).config.model == STANDIN_SMALL.name and host.status()["ready"]

        def saved_the_vote():
            return STANDIN.name not in checkpoints.read(folders[0].genesis, folders[0].checkpoint)[1].models

        for host in others:
            start(host)
        start(named, "--model", STANDIN.name)
        person.run("pause", "--dir", resting.dir)
        vote("add-model", STANDIN_SMALL.name)
        vote("retire-model", STANDIN.name)
        wait_for(lambda: all(map(serves, [named, *others])), 90, "the hosts to serve the new model")
        wait_for(saved_the_vote, 120, "the resting host to save the roster")

        start(named, "--model", STANDIN.name)
        start(resting)
        wait_for(lambda: resting.status()["at_rest"] and resting.status()["leased"], 60, "a witness")
        person.run("resume", "--dir", resting.dir)
        wait_for(lambda: serves(resting) and serves(named), 90, "both to serve the new model")
        assert f"has no model {STANDIN.name}" in (folders[1].path / "log").read_text()


def test_a_model_that_is_named_while_no_relay_answers_is_taken_if_it_turns_out_to_be_listed(tmp_path):
    """The host whose name is not listed goes back to its saved model, though the network has two."""
    quick = "--set", "block_seconds=0.5", "--set", "epoch_seconds=4"
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 8, *quick) as net, ExitStack() as running:
        person, (told, mistaken, *others) = Person(tmp_path, net), net.hosts
        for host in told, mistaken:
            net.kill(host)
        words = "network", "add-model", STANDIN_SMALL.name
        assert any("carried" in person.run(*words, "--dir", node.dir) for node in (*net.relays, *others))
        for relay in net.relays:
            net.kill(relay)
        for host, name in (told, STANDIN_SMALL.name), (mistaken, "unknown"):
            running.callback(
                running.enter_context(person.start("host", "--dir", host.dir, "--model", name)).kill
            )
        wait_for(lambda: told.status() and mistaken.status(), 90, "both to start")
        for relay in net.relays:
            net.restart(relay)

        def settled():
            """A listed host changes its model only once its last answers can't be judged."""
            problems = [problem["text"] for problem in told.status()["problems"]]
            return problems == [f"Still listed for {STANDIN.name}."] and mistaken.status()["ready"]

        wait_for(settled, 120, "one to move, and the other to serve")
        models = [Folder(Path(host.dir)).config.model for host in (told, mistaken)]
        assert models == [STANDIN_SMALL.name, STANDIN.name]


@pytest.mark.parametrize("resting", [False, True])
def test_a_host_without_a_model_starts_again_once_its_name_is_listed_unless_it_rests(resting):
    service, roster = object.__new__(HostService), SimpleNamespace(models={})
    service.stopping, service._earlier, service._model = False, "", placeholder(STANDIN_SMALL.name)
    service._host = SimpleNamespace(ledger=SimpleNamespace(roster=roster, leased=lambda: True))
    service._config, service._rests = SimpleNamespace(weights=""), SimpleNamespace(off=resting)
    assert not service.renew_settings()
    roster.models[STANDIN_SMALL.name] = STANDIN_SMALL
    assert service.renew_settings() != resting
