"""A recovery looks beyond the one folder that it is given: for survivors, and for verdicts."""

import asyncio
import shutil
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from hearthnet.cli import recover
from hearthnet.cli.links import short_link
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.follow import checkpoints
from hearthnet.ledger.follow.blocks import genesis_head
from hearthnet.node.config import HostConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.files import ensure_key, write_json
from hearthnet.node.folder import Folder
from hearthnet.node.joining import JoinFile
from hearthnet.node.seen import Seen
from tests.ledger.book_rig import Rig
from tests.node.test_checkpoint import GENESIS, checkpoint

pytestmark = pytest.mark.real


def test_apply_asks_the_relays_of_its_own_store_if_those_of_its_checkpoint_are_dead(monkeypatch):
    rig = Rig()
    rig.block(rig.joining("rogue", invitation=rig.invitation("r0", "rogue")))
    newcomer, draft = rig.node("rogue"), recovery.propose(rig.genesis, rig.roster, 9, [], rig.time)

    async def look(visitor, blocks, more={}):  # noqa: B006
        return recover._Halt(9, rig.roster) if more.get(newcomer.id) == newcomer.address else None

    monkeypatch.setattr(recover, "_look", look)
    monkeypatch.setattr(recover, "_read", lambda _: draft)
    monkeypatch.setattr(recover, "open_state", MagicMock())
    monkeypatch.setattr(
        recover, "Chain", Mock(return_value=MagicMock(roster=rig.roster, head=Mock(height=9)))
    )
    monkeypatch.setattr(recover, "_check_current", Mock(side_effect=InterruptedError("the halt is found")))
    visitor = Mock()
    visitor.folder.permitted = dict
    with pytest.raises(InterruptedError):
        asyncio.run(recover._apply(SimpleNamespace(file=["signed"]), visitor))


@pytest.mark.parametrize("place", ["nodes", "home"])
def test_a_step_that_is_given_one_folder_loses_no_verdict_of_the_machines_other_node(
    monkeypatch, tmp_path, place
):
    monkeypatch.setenv("HEARTHNET_HOME", str(tmp_path / "home"))
    rig, relay, host = Rig(), Folder(tmp_path / "nodes" / "relay"), Folder(tmp_path / place / "host")
    for folder in (relay, host):
        folder.path.mkdir(parents=True)
        write_json(folder.genesis_path, rig.genesis)
    monkeypatch.setattr(recover, "seen_by", lambda folder, *_: Seen(9, int(folder.path == host.path), []))
    with pytest.raises(SetupError, match="--forfeit 1"):
        recover._check_losses(SimpleNamespace(dir=relay.path), relay, recover._Halt(9, rig.roster), 0)


@pytest.mark.parametrize("place", ["nodes", "home"])
@pytest.mark.parametrize("shared", [["operator.key"], [], ["operator.key", "node.key"]])
def test_a_folder_of_any_name_counts_unless_it_is_a_copy_or_another_persons(
    monkeypatch, tmp_path, place, shared
):
    monkeypatch.setenv("HEARTHNET_HOME", str(tmp_path / "home"))
    rig, used, other = Rig(), Folder(tmp_path / "nodes" / "first"), Folder(tmp_path / place / "second")
    for folder in (used, other):
        folder.path.mkdir(parents=True)
        write_json(folder.genesis_path, rig.genesis)
        ensure_key(folder.key_path)
        ensure_key(folder.operator_path)
        folder.write_config(HostConfig())
    (tmp_path / place / "notes.txt").touch()
    for name in shared:
        shutil.copy(used.path / name, other.path)
    monkeypatch.setattr(recover, "seen_by", lambda folder, *_: Seen(9, int(folder.path == other.path), []))
    with pytest.raises(SetupError, match="--forfeit 1") if len(shared) == 1 else nullcontext():
        recover._check_losses(SimpleNamespace(dir=used.path), used, recover._Halt(9, rig.roster), 0)


def test_a_signer_whose_node_knows_no_survivor_asks_the_relays_of_a_link(tmp_path, monkeypatch):
    """Its node followed a later recovery of the other branch, and so would ignore that link if it joined."""
    rig, folder = Rig(), Folder(tmp_path)
    rig.block(rig.joining("rogue", invitation=rig.invitation("r0", "rogue")))
    write_json(folder.genesis_path, rig.genesis)
    folder.write_config(HostConfig())
    survivor = rig.node("rogue")
    file = JoinFile.of(rig.genesis, checkpoints.pack(genesis_head(rig.genesis), rig.roster))
    link, short = file.link(), short_link(file, Mock(operator=Mock(id=survivor.operator)))

    async def look(visitor, blocks, more):
        return recover._Halt(9, rig.roster) if (more or {}).get(survivor.id) == survivor.address else None

    monkeypatch.setattr(recover, "_look", look)
    monkeypatch.setattr(recover, "_read", Mock())
    monkeypatch.setattr(recover, "_check_current", Mock(side_effect=InterruptedError("the halt is found")))
    monkeypatch.setattr(Folder, "permitted", lambda _, relays: relays)
    for given, error in ((None, SetupError), (link, InterruptedError), (short, InterruptedError)):
        with pytest.raises(error):
            asyncio.run(recover._sign(SimpleNamespace(file="draft", link=given), Mock(folder=folder)))


def own_hosts(monkeypatch, place):
    monkeypatch.setenv("HEARTHNET_HOME", str(place))
    used, other = Folder(place / "host"), Folder(place / "myhost")
    for folder in used, other:
        folder.path.mkdir()
        write_json(folder.genesis_path, GENESIS)
        ensure_key(folder.key_path)
        folder.write_config(HostConfig())
    ensure_key(used.operator_path)
    shutil.copy(used.operator_path, other.path)
    return used, other


@pytest.mark.parametrize("name", ["backup", "z-backup"])
def test_an_older_copy_does_not_hide_a_nodes_folder(monkeypatch, tmp_path, name):
    used, live = own_hosts(monkeypatch, tmp_path)
    live.checkpoint_path.write_bytes(checkpoint(800, age=200))
    shutil.copytree(live.path, tmp_path / name)
    live.checkpoint_path.write_bytes(checkpoint(900))
    assert [each.path for each in recover._this_networks(None, used)] == [used.path, live.path]


def test_a_folder_that_cannot_be_read_is_named_with_a_way_on(monkeypatch, tmp_path):
    used, damaged = own_hosts(monkeypatch, tmp_path)
    damaged.checkpoint_path.write_bytes(b"junk")
    halt = recover._Halt(9, checkpoints.read(GENESIS, b"")[1])
    with pytest.raises(SetupError, match=r"myhost has seen.*move that folder away"):
        recover._check_losses(SimpleNamespace(dir=None), used, halt, 0)


def test_an_older_copy_hides_no_folder_that_is_damaged_or_has_moved(monkeypatch, tmp_path):
    used, live = own_hosts(monkeypatch, tmp_path)
    live.checkpoint_path.write_bytes(checkpoint(800, age=200))
    shutil.copytree(live.path, tmp_path / "relay")
    for newer in checkpoint(900), b"junk":
        live.checkpoint_path.write_bytes(newer)
        assert live.path in [each.path for each in recover._this_networks(None, used)]
