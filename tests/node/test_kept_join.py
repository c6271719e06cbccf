"""A `--join` that was left in a node's command neither stops its start nor chooses a branch for it."""

import asyncio
import errno
import os
import shutil
import tempfile
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from hearthnet.cli import links
from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.service import GatewayService
from hearthnet.lab.ledgersim.cluster import Cluster
from hearthnet.ledger.follow import disk, marks
from hearthnet.ledger.follow.messages import Loss
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state.transactions import Invite, encode_transaction
from hearthnet.net.relay_links import RelayLinks
from hearthnet.node import files
from hearthnet.node.errors import SetupError
from hearthnet.node.joining import JoinFile
from hearthnet.node.state import open_state
from hearthnet.node.visit import Visit
from hearthnet.relay.reach import Founding
from tests.node.test_checkpoint import GENESIS, RUNTIME, checkpoint
from tests.node.test_failed_starts import GENESIS as OTHER
from tests.node.test_failed_starts import home, prepare, short_link  # noqa: F401

pytestmark = pytest.mark.real

RELAY = ("relay", "--address", "127.0.0.1:7", "--join")
USUAL = short_link(GENESIS.network())


def lead_to(monkeypatch, offered: bytes, recovered: int = 0) -> None:
    """From now on every short link gives this checkpoint."""

    async def follow(visitor, *blocks, **options):
        visitor.ledger.given_up = recovered
        return True

    monkeypatch.setattr(links, "ask_relays", AsyncMock(return_value={bytes(32): Founding(GENESIS)}))
    monkeypatch.setattr(Visit, "follow", follow)
    monkeypatch.setattr(Visit, "checkpoint", lambda _: offered)


def relay_that_has_run(monkeypatch, source=USUAL):
    lead_to(monkeypatch, b"")
    cluster = Cluster(1, 4, 0, Parameters()).start()
    cluster.world.run(16)
    with open_state(folder := prepare(*RELAY, source), RUNTIME) as store:
        store.write(cluster.relays[0].machine.store.items)
    return folder


@pytest.mark.parametrize("in_file", [False, True])
@pytest.mark.parametrize("height", [2, 900])
def test_only_a_new_short_link_takes_a_relay_off_its_ledger(monkeypatch, tmp_path, height, in_file):
    def give(link):
        (tmp_path / "link").write_text(link)
        return tmp_path / "link" if in_file else link

    relay_that_has_run(monkeypatch, give(USUAL))
    lead_to(monkeypatch, second := checkpoint(height))
    assert prepare(*RELAY, give(USUAL)).checkpoint != second
    assert prepare(*RELAY, give(short_link(GENESIS.network(), "127.0.0.1:2001"))).checkpoint == second


def test_a_link_left_in_a_copied_relays_command_chooses_no_branch(monkeypatch):
    folder = relay_that_has_run(monkeypatch)
    folder.mark_path.write_bytes(marks.pack(replace(marks.read(folder.mark), loss=Loss.VOTES)))
    lead_to(monkeypatch, second := checkpoint(900))
    assert prepare(*RELAY, USUAL).checkpoint != second


def test_a_new_short_link_that_failed_once_is_still_new(monkeypatch):
    relay_that_has_run(monkeypatch)
    new = short_link(GENESIS.network(), "127.0.0.1:2001")
    monkeypatch.setattr(links, "ask_relays", AsyncMock(return_value={}))
    prepare(*RELAY, new)
    lead_to(monkeypatch, later := checkpoint(900))
    assert prepare(*RELAY, new).checkpoint == later


@pytest.mark.parametrize("trouble", ["forked", "recovery", "lost store", "lost checkpoint"])
def test_the_same_short_link_cures_a_relay_that_is_told_to_get_a_new_one(monkeypatch, trouble):
    """A member's `network share` prints the same link each time."""
    folder = relay_that_has_run(monkeypatch)
    if trouble == "forked":
        with open_state(folder, RUNTIME) as store:
            store.write({disk.RIVAL: b"another block"})
    elif trouble == "lost store":
        shutil.rmtree(folder.store_path.parent)
    elif trouble == "lost checkpoint":
        folder.checkpoint_path.write_bytes(b"damaged")
    lead_to(monkeypatch, chosen := checkpoint(900), recovered=trouble == "recovery")
    assert prepare(*RELAY, USUAL).checkpoint == chosen


@pytest.mark.parametrize("now", ["empty", "page", "bytes", "cut link", "damaged", "a friend's"])
def test_a_join_file_that_has_worked_stops_no_start_by_going_bad(tmp_path, capsys, now):
    offer, path = JoinFile.of(GENESIS), tmp_path / "invitation.json"
    files.write_json(path, offer)
    prepare("host", "--join", path)
    invitation = encode_transaction(GENESIS.network(), SigningKey(bytes(32)), Invite(bytes(32), 0))
    texts = {"empty": b"", "page": b"<html>", "bytes": b"\xff", "cut link": USUAL[:-9].encode()}
    if now in texts:
        path.write_bytes(texts[now])
    else:
        bad = {"checkpoint": b"damaged"} if now == "damaged" else {"invitation": invitation}
        files.write_json(path, replace(offer, **bad))
    assert not prepare("host", "--join", path).invitation
    assert "brought nothing newer" in capsys.readouterr().err
    with pytest.raises(SetupError):
        prepare("host", "--join", path.rename(tmp_path / "unknown.json"))


def test_a_join_file_that_has_become_another_networks_is_refused(tmp_path):
    files.write_json(path := tmp_path / "network.json", JoinFile.of(GENESIS))
    prepare("gateway", "--join", path)
    files.write_json(path, JoinFile.of(OTHER))
    with pytest.raises(SetupError, match="belongs to"):
        prepare("gateway", "--join", path)


def test_a_checkpoint_that_does_not_fit_on_the_disk_stops_no_start(monkeypatch, capsys):
    def full(**_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    prepare("gateway", "--join", JoinFile.of(GENESIS, own := checkpoint(5, age=60)).link())
    lead_to(monkeypatch, checkpoint(9))
    monkeypatch.setattr(tempfile, "mkstemp", full)
    assert prepare("gateway", "--join", USUAL).checkpoint == own
    assert "No space left" in capsys.readouterr().err


@pytest.mark.parametrize("stranded", [False, True])
def test_a_gateway_dials_a_used_links_relay_only_if_its_own_give_no_lease(monkeypatch, stranded):
    lead_to(monkeypatch, b"")
    prepare("gateway", "--join", USUAL)
    lead_to(monkeypatch, later := checkpoint(900))
    monkeypatch.setattr(Visit, "follow", AsyncMock(side_effect=[not stranded, True]))
    assert prepare("gateway", "--join", USUAL).checkpoint == later
    assert links.ask_relays.called is stranded


@pytest.mark.parametrize("junk", [b"", b"\xff\x00junk"])
@pytest.mark.parametrize("name", ["genesis.json", "network"])
def test_a_damaged_genesis_or_its_digest_is_named_with_a_remedy_that_works(monkeypatch, name, junk):
    lead_to(monkeypatch, b"")
    folder = prepare("gateway", "--join", USUAL)
    (folder.path / name).write_bytes(junk)
    with pytest.raises(SetupError, match=r"delete \S+genesis.json and --join again") as refusal:
        prepare("gateway", "--join", USUAL)
    assert str(folder.path / name) in str(refusal.value)
    folder.genesis_path.unlink()
    assert prepare("gateway", "--join", USUAL).genesis == GENESIS


def test_a_gateway_that_is_cut_off_reads_each_new_checkpoint_of_its_users_host(monkeypatch):
    host, taken = prepare("host", "--join", JoinFile.of(GENESIS, checkpoint(5)).link()), []
    gateway = Mock(folder=prepare("gateway", "--join", JoinFile.of(GENESIS).link()), following=lambda: False)
    gateway._gateway.ledger = Mock(linked=False, take=lambda head, roster: taken.append(head.height))
    files = iter([None, None, b"damaged", checkpoint(9)])

    async def sleep(seconds):
        if (file := next(files, "no more")) == "no more":
            raise InterruptedError
        if file:
            host.checkpoint_path.write_bytes(file)
            os.utime(host.checkpoint_path, (len(file),) * 2)

    monkeypatch.setattr(asyncio, "sleep", sleep)
    with pytest.raises(InterruptedError):
        asyncio.run(GatewayService.attend(gateway))
    assert taken == [5, 9]


def test_a_gateway_whose_entries_are_down_asks_only_their_standbys_before_its_links(monkeypatch):
    follow, asked = Visit.follow, set()
    lead_to(monkeypatch, b"")
    prepare("gateway", "--join", USUAL)
    monkeypatch.setattr(Visit, "follow", follow)
    monkeypatch.setattr(Visit, "wait", AsyncMock(return_value=False))
    monkeypatch.setattr("hearthnet.overlay.client.choice.most_entries", lambda _: 1)  # As in a club.
    monkeypatch.setattr(RelayLinks, "want", lambda _, relays: asked.update(relays))
    monkeypatch.setattr(links, "ask_relays", AsyncMock(return_value={}))
    prepare("gateway", "--join", USUAL)
    assert links.ask_relays.called and len(asked) == 2 < sum(bool(each.address) for each in GENESIS.founders)
