"""A node says that it is ready for a release only while it could really switch to it."""

import argparse
import asyncio
import sys
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from hearthnet.cli import upgrade
from hearthnet.ledger import readiness
from hearthnet.ledger.state.switch import PREPARED_GAP_MS
from hearthnet.ledger.state.transactions import RetireModel, UpgradeTo
from hearthnet.node import programs, upgrading
from hearthnet.node.config import make_config
from hearthnet.node.folder import Folder
from tests.ledger.book_rig import MODEL, Rig, key
from tests.ledger.test_switch import LATER, LATEST

pytestmark = pytest.mark.real


class Host:
    """A member on a ledger that is driven by hand. Its program passes each trial once that `may_end`."""

    def __init__(self, path, monkeypatch):
        self.rig, self.may_end, self._sent = Rig(both_models=True), asyncio.Event(), []
        folder, self.rests, self.trials = Folder(path), False, 0
        folder.key, folder.config = key("h0"), make_config({"role": "host", "model": MODEL.name}, "a test")
        programs.name(folder, LATER, "program")
        monkeypatch.setattr(programs, "rehearse", self._rehearse)
        monkeypatch.setattr(upgrading, "WAITING_SECONDS", 0)
        monkeypatch.setattr(upgrading, "IDLE_SECONDS", 0)
        self._ledger = Mock(roster=self.rig.follower, time=self.rig.time, submit=self._sent.append)
        self.upgrading = upgrading.Upgrading(folder, self._ledger, (), lambda: self.rests)
        self._attending = asyncio.create_task(self.upgrading.attend(lambda: True))
        self.may_end.set()

    async def _rehearse(self, *_):
        self.trials += 1
        await self.may_end.wait()
        return LATER

    async def after(self, order):
        assert self.rig.decree(order).used
        await self.run()

    async def run(self):
        for _ in range(3):
            await asyncio.sleep(0)
            self._ledger.time = self.rig.time
            self._ledger.watch.call_args.args[0](())
            self.rig.block(*self._sent, seconds=PREPARED_GAP_MS / 1000)
            self._sent.clear()

    @property
    def counts(self):
        return readiness.is_ready(self.rig.roster, self.rig.node("h0"))


def test_a_member_whose_model_is_retired_is_not_ready_since_it_could_not_start_again(tmp_path, monkeypatch):
    async def scene():
        await (host := Host(tmp_path, monkeypatch)).after(UpgradeTo(LATER))
        assert host.counts
        await host.after(RetireModel(MODEL.name))
        assert host.rig.node("h0").sealing_key and not host.counts
        (problem,) = host.upgrading.problems()
        assert "a listed model" in problem.text and not problem.command

    asyncio.run(scene())


def test_a_host_at_rest_that_lacks_the_release_says_what_to_install(tmp_path, monkeypatch):
    async def scene():
        (host := Host(tmp_path, monkeypatch)).rests = True
        await host.after(UpgradeTo(LATEST))
        (problem,) = host.upgrading.problems()
        assert "stops serving" in problem.text and problem.command

    asyncio.run(scene())


def test_a_host_at_rest_puts_its_trial_off(tmp_path, monkeypatch):
    async def scene():
        (host := Host(tmp_path, monkeypatch)).rests = True
        await host.after(UpgradeTo(LATER))
        (problem,) = host.upgrading.problems()
        assert not host.trials and "its rest is over" in problem.text
        host.rests = False
        await host.run()
        assert host.counts

    asyncio.run(scene())


@pytest.mark.parametrize("between", ["", LATEST])
def test_a_second_vote_for_a_release_waits_for_a_new_trial(tmp_path, monkeypatch, between):
    """Owners may have deleted a release that was called off."""

    async def scene():
        await (host := Host(tmp_path, monkeypatch)).after(UpgradeTo(LATER))
        await host.after(UpgradeTo(between))
        host.may_end.clear()
        await host.after(UpgradeTo(LATER))
        assert not host.counts
        host.may_end.set()
        await host.after(RetireModel("large"))
        assert host.counts

    asyncio.run(scene())


def test_the_command_covers_a_host_beside_a_hidden_gateway_and_names_what_it_leaves_out(
    tmp_path, monkeypatch, capsys
):
    monkeypatch.setenv("HEARTHNET_HOME", str(tmp_path))
    monkeypatch.setattr(programs, "rehearse", AsyncMock(return_value=LATER))
    monkeypatch.setattr(Folder, "hidden_by", property(lambda it: it.config.role == "host"))
    folders = [Folder(tmp_path / role) for role in ("host", "gateway", "relay")]
    for folder in folders:
        folder.path.mkdir()
        folder.config_path.write_text(f'role = "{folder.path.name}"')
    for folder in folders[:2]:
        folder.genesis_path.touch()
    upgrade.run(argparse.Namespace(program=sys.executable, dir=None))
    assert [LATER in programs.named(folder) for folder in folders] == [True, True, False]
    assert f"{folders[2].path} is left out" in capsys.readouterr().out


def test_a_node_that_starts_during_a_commands_trial_leaves_its_copy_alone(tmp_path, monkeypatch):
    (folder := Folder(tmp_path)).write_config(make_config({"role": "gateway"}, "a test"))
    kept = []

    async def run(_program, _seconds, _action, copy):
        upgrading.Successor(Folder(tmp_path), ())
        kept.append(Folder(Path(copy)).config_path.exists())
        return LATER

    monkeypatch.setattr(programs, "_run", run)
    asyncio.run(programs.rehearse(folder, "program"))
    assert kept == [True]
