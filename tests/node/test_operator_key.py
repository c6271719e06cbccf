"""One person has one operator key, and a node is never given another in silence."""

import os
import shutil

import pytest

from hearthnet.cli import doctor
from hearthnet.node import files
from hearthnet.node.errors import SetupError
from tests.node.test_failed_starts import LINK, home, prepare  # noqa: F401


def test_nodes_that_are_set_up_together_get_one_operator(home, monkeypatch):  # noqa: F811
    sync, others = files.sync_file, []

    def overtaken(descriptor):
        """The relay is set up while the host's key has yet to be put in place."""
        monkeypatch.setattr(files, "sync_file", sync)
        others.append(prepare("relay", "--join", LINK, "--address", "127.0.0.1:7").operator.id)

    monkeypatch.setattr(files, "sync_file", overtaken)
    assert [prepare("host", "--join", LINK).operator.id] == others
    assert sorted(each.name for each in home.iterdir()) == ["host", "operator.key", "relay"]


@pytest.mark.parametrize("stray_default", [False, True])
def test_a_new_node_takes_the_operator_of_the_node_beside_it(home, tmp_path, stray_default):  # noqa: F811
    mine = prepare("host", "--join", LINK).operator.id
    (home / "operator.key").unlink()
    if stray_default:
        files.ensure_key(home / "operator.key")
    assert prepare("relay", "--join", LINK, "--address", "127.0.0.1:7").operator.id == mine


def test_doctor_finds_one_persons_two_operators(tmp_path):
    files.ensure_key(other := tmp_path / "other.key")
    host = prepare("host", "--join", LINK)
    relay = prepare("relay", "--join", LINK, "--address", "127.0.0.1:7", "--operator", other)
    assert doctor._keys(host, [host])
    with pytest.raises(SetupError, match="two people"):
        doctor._keys(host, [host, relay])


def test_a_key_is_made_where_there_are_no_hard_links(tmp_path, monkeypatch):
    def refuse(*paths):
        raise PermissionError

    monkeypatch.setattr(os, "link", refuse)
    assert files.ensure_key(tmp_path / "key").id == files.ensure_key(tmp_path / "key").id


def test_a_node_that_is_restored_without_its_operator_key_asks_for_it(home, tmp_path):  # noqa: F811
    old = prepare("host", "--join", LINK)
    mine, backup = old.operator.id, home.rename(tmp_path / "backup")
    old.path.mkdir(parents=True)
    shutil.copy(backup / "host" / "node.key", old.path)
    with pytest.raises(SetupError, match="give that key with --operator"):
        prepare("host", "--join", LINK)
    assert prepare("host", "--join", LINK, "--operator", backup / "operator.key").operator.id == mine


def test_a_node_that_was_given_a_wrong_operator_key_can_be_given_the_right_one(home, tmp_path):  # noqa: F811
    folder, right = prepare("host", "--join", LINK), files.ensure_key(tmp_path / "right.key")
    with pytest.raises(SetupError, match=f"move {folder.operator_path} away"):
        prepare("host", "--operator", tmp_path / "right.key")
    folder.operator_path.unlink()
    assert prepare("host", "--operator", tmp_path / "right.key").operator.id == right.id


@pytest.mark.parametrize("lost", [("operator.key",), ("node.key",), ("operator.key", "node.key")])
def test_a_lost_key_is_not_replaced_in_silence_and_its_remedy_works(home, tmp_path, lost):  # noqa: F811
    old = prepare("host", "--join", LINK)
    first = old.key.id
    for path in (home / "operator.key", *(old.path / name for name in lost)):
        path.unlink()
    with pytest.raises(SetupError, match=f"move {old.path} away"):
        prepare("host", "--join", LINK)
    assert not any((old.path / name).exists() for name in lost)
    old.path.rename(tmp_path / "old")
    assert prepare("host", "--join", LINK).key.id != first
