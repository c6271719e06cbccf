"""A start that fails, or a `--join` that can't be fetched, leaves a folder that is safe to start again."""

import argparse
import email
import errno
import io
import os
import shutil
from contextlib import suppress
from itertools import count
from pathlib import Path
from unittest.mock import AsyncMock, Mock
from urllib.request import AbstractHTTPHandler
from urllib.response import addinfourl

import msgspec
import pytest

from hearthnet.cli import links, network, setup
from hearthnet.cli.main import main
from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.launch.plan import Plan
from hearthnet.ledger.follow import marks
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.follow.messages import Loss
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.book import genesis_image
from hearthnet.net.dialling import proxy_for
from hearthnet.node import files, programs, visit
from hearthnet.node.config import KINDS
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.node.joining import JoinFile, pack_link, read_source
from hearthnet.node.strictness import STRICTER
from hearthnet.node.visit import Visit
from hearthnet.relay.reach import Founding

pytestmark = pytest.mark.real

GENESIS = Plan(seed="s", sizes={"relay": 4, "host": 5, "gateway": 0}, first_port=2000).genesis()
LINK = JoinFile.of(GENESIS).link()
PRIVATE = ("--proxy", "socks5://127.0.0.1:9", "--entries", "127.0.0.1:1", "127.0.0.1:2", "--private-cache")


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("HEARTHNET_HOME", str(tmp_path / "home"))
    monkeypatch.setattr("hearthnet.node.lock.Lock.take", lambda lock: None)
    return tmp_path / "home"


def prepare(role: str, *words: object) -> Folder:
    """All of a start that comes before the node opens its ports."""
    setup.register(parser := argparse.ArgumentParser(), role)
    return setup.prepare(parser.parse_args(map(str, words)), KINDS[role])[0]


def restricted(folder: Folder) -> bool:
    config = Folder(folder.path).config
    return bool(config.proxy and config.entries and config.private_cache)


@pytest.mark.parametrize("step", range(5))
def test_no_first_start_leaves_a_folder_that_dials_without_its_restrictions(home, monkeypatch, step):
    writes, replace = [], os.replace

    def die_at_step(*paths):
        if len(writes) == step:
            raise KeyboardInterrupt
        writes.append(replace(*paths))

    monkeypatch.setattr(os, "replace", die_at_step)
    try:
        assert restricted(prepare("gateway", "--join", LINK, *PRIVATE))
    except KeyboardInterrupt:
        folder = Folder(home / "gateway")
        assert restricted(folder) if folder.config_path.exists() else not folder.genesis_path.exists()


def test_restrictions_are_saved_before_a_link_is_fetched_and_other_options_once_they_work(monkeypatch):
    def fetch(source, folder):
        seen.append(restricted(folder))
        return links.Offer(JoinFile.of(GENESIS), [])

    seen, folder = [], prepare("gateway", "--join", LINK)
    monkeypatch.setattr(setup, "read_offer", fetch)
    prepare("gateway", "--join", LINK, *PRIVATE, "--http", "127.0.0.1:3")
    prepare("gateway", "--proxy", "none")
    assert seen == [True] and restricted(folder) and Folder(folder.path).config.proxy != "none"
    assert Folder(folder.path).config.http != "127.0.0.1:3"


A, B = "a" * 64, "b" * 64
IDS, ADDRESSES = zip(
    *((each.id.hex(), each.address) for each in Roster(GENESIS, genesis_image(GENESIS)).relays()), strict=True
)


@pytest.mark.parametrize(
    ("role", "old", "new", "kept"),
    [
        ("gateway", "--cache private", "--cache public", {"cache": "private"}),
        ("gateway", "--cache public", "--cache own", {"cache": "own"}),
        ("gateway", "--private-cache", "--no-private-cache --cache own", {"private_cache": True}),
        ("gateway", "--members-only", "--no-members-only --cache public", {"cache": "shared"}),
        ("gateway", f"--trusted-jurors {A}", f"--trusted-jurors {B}", {"trusted_jurors": (B,)}),
        ("gateway", f"--trusted-jurors {A}", f"--trusted-jurors {A} {B}", {"trusted_jurors": (A,)}),
        ("gateway", f"--trusted-jurors {A}", "--trusted-jurors", {"trusted_jurors": (A,)}),
        ("gateway", "", f"--trusted-jurors {A}", {"trusted_jurors": (A,)}),
        ("gateway", f"--entries {A} {B}", f"--entries {A[:8]} {B[:8]} cccccccc", {"entries": (A, B)}),
        ("gateway", "--allowed-origins http://a", "--allowed-origins", {"allowed_origins": ()}),
        ("gateway", "--private-addresses", "--no-private-addresses", {"private_addresses": False}),
        ("gateway", "--entries a:1 b:1", "--entries a:1 b:1 c:1", {"entries": ("a:1", "b:1")}),
        ("gateway", "--entries a:1 b:1", "--entries c:1 d:1", {"entries": ("c:1", "d:1")}),
        pytest.param(
            *("gateway", f"--entries {' '.join(IDS[:2])}", f"--entries {' '.join(ADDRESSES[:3])}"),
            {"entries": IDS[:2]},
            id="ids and then addresses",
        ),
        pytest.param(
            *("gateway", f"--entries {' '.join(ADDRESSES[:2])}", f"--entries {IDS[0][:8]} {IDS[1]} {A}"),
            {"entries": ADDRESSES[:2]},
            id="addresses and then ids",
        ),
        pytest.param(
            *("gateway", f"--entries {' '.join(IDS[:3])}", f"--entries {' '.join(ADDRESSES[1:3])} c:1"),
            {"entries": IDS[1:3]},
            id="ids and then addresses that leave one out",
        ),
        ("gateway", f"--entries {A[:8]} {B[:8]}", f"--entries {A} {B} cccccccc", {"entries": (A, B)}),
        ("gateway", "--proxy none", "--proxy=", {"proxy": ""}),
        ("gateway", "--http 0.0.0.0:1", "--http 127.0.0.1:2", {"http": "127.0.0.1:2"}),
        ("host", "", "--proxy socks5://127.0.0.1:9", {"proxy": "socks5://127.0.0.1:9"}),
        ("host", "--proxy socks5://127.0.0.1:9", "--proxy=", {"proxy": "socks5://127.0.0.1:9"}),
        ("host", "", "--disk-gb 0 --gpu-layers 0", {"disk_gb": 0, "gpu_layers": 0}),
        ("host", "--threads 2 --daily-gb 1", "--threads 8 --daily-gb 0", {"threads": 2, "daily_gb": 1}),
        ("host", "--hours 22:00-07:00", "--hours 00:00-24:00", {"hours": "22:00-07:00"}),
        ("host", "--hours 22:00-07:00", "--hours 23:00-06:00", {"hours": "23:00-06:00"}),
        ("relay", "--address a:1", "--listen 127.0.0.1:1", {"listen": "127.0.0.1:1"}),
    ],
)
def test_a_failed_start_keeps_the_stricter_of_each_setting(role, old, new, kept):
    prepare(role, "--join", LINK, *old.split()).save_changes()
    folder = prepare(role, *new.split())
    assert {name: getattr(Folder(folder.path).config, name) for name in kept} == kept
    folder.save_changes()
    assert Folder(folder.path).config == folder.config


def test_a_node_that_waits_for_a_later_release_saves_its_restrictions_first(home, monkeypatch):
    prepare("gateway", "--join", LINK).release_path.write_text("999.0.0\n")
    saved = []

    async def stopped_while_waiting(node):
        saved.append(restricted(node.folder))
        return False

    monkeypatch.setattr("hearthnet.node.process._wait_for_program", stopped_while_waiting)
    monkeypatch.setattr("hearthnet.node.process.start_logging", Mock())
    with pytest.raises(SystemExit):
        prepare("gateway", *PRIVATE)
    assert saved == [True]


def test_a_proxy_from_the_environment_binds_commands_until_a_start_works_without_it(home, monkeypatch):
    def commands_proxy():
        return proxy_for(Folder(home / "gateway").proxy, "relay.test", 1)

    with monkeypatch.context() as environment:
        environment.setenv("ALL_PROXY", url := "socks5://me:secret@127.0.0.1:9")
        environment.setenv("NO_PROXY", "home.test")
        folder = prepare("gateway", "--join", LINK)
    assert commands_proxy() == url and not proxy_for(Folder(folder.path).proxy, "relay.home.test", 1)
    assert not folder.proxy_path.stat().st_mode & 0o077
    started = prepare("gateway")
    assert commands_proxy() == url
    started.save_changes()
    assert commands_proxy() is None


def test_on_a_full_disk_a_gateway_starts_behind_a_new_proxy_and_its_commands_refuse(monkeypatch):
    prepare("gateway", "--join", LINK)
    monkeypatch.setenv("ALL_PROXY", "socks5://127.0.0.1:9")
    monkeypatch.setattr(files, "sync_file", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    (folder := prepare("gateway")).save_changes()
    with pytest.raises(SetupError, match="start the gateway again"):
        Folder(folder.path).proxy  # noqa: B018


@pytest.mark.parametrize("exempt", ["127.0.0.1", GENESIS.founders[0].address or "127.0.0.1:2000"])
def test_exempt_founders_take_a_hosts_commands_round_neither_the_proxy_nor_the_sides(monkeypatch, exempt):
    monkeypatch.setenv("ALL_PROXY", "socks5://127.0.0.1:9")
    monkeypatch.setenv("NO_PROXY", exempt)
    gateway, host = (Folder(prepare(role, "--join", LINK).path) for role in ("gateway", "host"))
    assert host.hidden_by and host.sides_in and host.hidden_by.path == host.sides_in.path == gateway.path


def test_a_recoverys_link_is_not_downloaded_past_the_gateways_proxy(home, dialled):
    prepare("gateway", "--join", LINK, "--proxy", "socks5://127.0.0.1:9")
    with pytest.raises(SetupError, match="can't go through your proxy"):
        links.relays_in("https://club.test/join", Folder(prepare("host", "--join", LINK).path))
    assert not dialled


def test_a_new_node_replaces_and_removes_none_of_its_owners_files(tmp_path):
    (tmp_path / "source").write_text("Mine")
    with pytest.raises(SetupError, match=r"would replace .*source"):
        prepare("gateway", "--dir", tmp_path, "--join", LINK)
    for name in "rehearsal-notes/config.toml", "rehearsal-saturday/a.txt", "rehearsal-k2x_09ab/config.toml":
        (tmp_path / name).parent.mkdir()
        (tmp_path / name).touch()
    programs.remove_copies(Folder(tmp_path))
    assert sorted(os.listdir(tmp_path)) == ["rehearsal-notes", "rehearsal-saturday", "source"]


@pytest.mark.parametrize(
    ("own", "others", "each", "short"),
    [(1, 10, 1, False), (2, 5, 2, False), (3, 12, 1, False), (1, 11, 1, True)],
)
def test_only_among_twelve_people_is_a_shared_link_short(monkeypatch, capsys, own, others, each, short):
    sender = prepare("host", "--join", LINK).operator.id
    owners = [sender] * own + list(range(others)) * each
    hosts = [Mock(operator=owner, number=number) for number, owner in enumerate(owners)]
    relays = [Mock(id=bytes(32), address="relay.example.org:7700", operator=sender)]
    roster = Mock(network=bytes(32), pooled=range(len(hosts)), hosts=lambda: hosts, relays=lambda: relays)
    monkeypatch.setattr(network, "visit", lambda *_: JoinFile.of(GENESIS))
    monkeypatch.setattr(network.checkpoints, "read", lambda *_: (None, roster))
    assert main(["network", "share"]) == 0
    link = capsys.readouterr().out.strip()
    assert links.is_short(link) and len(link) < 200 if short else link == LINK


def test_a_new_gateway_dials_no_invitations_relay(monkeypatch):
    monkeypatch.setattr(links, "ask_relays", ask := AsyncMock(return_value={}))
    link = links._Link(GENESIS.network(), {bytes(32): "127.0.0.1:2000"}, b"a ticket", bytes(32))
    with pytest.raises(SetupError, match="network share"):
        prepare("gateway", "--join", "hearthnet:via:" + pack_link(link))
    assert not ask.called


def test_a_damaged_checkpoint_keeps_no_restriction_from_being_saved():
    (folder := prepare("gateway", "--join", LINK, "--entries", *IDS[:2])).save_changes()
    folder.checkpoint_path.write_bytes(b"damaged")
    prepare("gateway", "--entries", *ADDRESSES[:3], "--private-cache")
    saved = Folder(folder.path).config
    assert saved.private_cache and saved.entries == IDS[:2]


def test_every_setting_has_a_rule_for_the_stricter_value():
    assert set(STRICTER) == {name for kind in KINDS.values() for name in kind.__struct_fields__}


@pytest.mark.parametrize("role", ["gateway", "relay"])
def test_one_failed_stat_changes_no_file_and_no_setting(monkeypatch, tmp_path, home, role):
    options = PRIVATE if role == "gateway" else ("--address", "a:1", "--upload-mbit", 1)
    (first := prepare(role, "--dir", tmp_path / role, "--join", LINK, *options)).save_changes()
    files.make_folder(home)
    files.write_key(home / "operator.key", first.key)  # Another's, which must not replace the node's own.
    kept, stat = {path: path.read_bytes() for path in first.path.rglob("*") if path.is_file()}, os.stat

    def fail_once(path, **options):
        if next(calls) == turn:
            raise OSError(errno.EIO, "Input/output error")
        return stat(path, **options)

    for turn in count():
        calls = count()
        with monkeypatch.context() as faulty, suppress(SetupError):
            faulty.setattr(Path, "exists", os.path.exists)  # As from Python 3.14.
            faulty.setattr(Path, "is_symlink", os.path.islink)
            faulty.setattr(os, "stat", fail_once)
            again = prepare(role, "--dir", first.path)
            assert (again.config, again.mark) == (first.config, kept.get(first.mark_path, b""))
        assert {path: path.read_bytes() for path in first.path.rglob("*") if path.is_file()} == kept
        if next(calls) <= turn:
            break
    assert turn > 3


def short_link(network: bytes, address: str = "127.0.0.1:2000") -> str:
    return "hearthnet:via:" + pack_link(links._Link(network, {bytes(32): address}, b"", bytes(32)))


@pytest.mark.parametrize("relay_answers", [False, True])
def test_a_joined_node_starts_although_its_short_link_brings_nothing(monkeypatch, capsys, relay_answers):
    async def ask(*_):
        return {bytes(32): Founding(GENESIS) if relay_answers else "It is down."}

    async def halted(*_):
        return False

    monkeypatch.setattr(links, "ask_relays", ask)
    monkeypatch.setattr(Visit, "follow", halted)
    relay = ("relay", "--address", "127.0.0.1:7", "--join")
    with pytest.raises(SetupError):
        prepare(*relay, short_link(GENESIS.network()))
    prepare(*relay, LINK)
    assert prepare(*relay, short_link(GENESIS.network())).genesis == GENESIS
    assert "brought nothing newer" in capsys.readouterr().err
    with pytest.raises(SetupError):
        prepare(*relay, short_link(bytes(32)))


def test_a_host_is_restored_by_a_short_link_while_the_ledger_is_halted(monkeypatch, home):
    monkeypatch.setattr(links, "ask_relays", AsyncMock(return_value={bytes(32): Founding(GENESIS)}))
    monkeypatch.setattr(Visit, "follow", AsyncMock(return_value=False))
    monkeypatch.setattr(Visit, "linked", True)
    for name in ("node.key", "operator.key"):
        files.ensure_key(home / "host" / name)
    assert prepare("host", "--join", short_link(GENESIS.network())).genesis == GENESIS


def test_a_relay_is_restored_by_a_short_link_while_the_ledger_is_halted(monkeypatch, home, tmp_path, capsys):
    async def ask(*_):
        return {bytes(32): Founding(GENESIS)}

    async def halted(*_):
        return False

    monkeypatch.setattr(links, "ask_relays", ask)
    monkeypatch.setattr(Visit, "follow", halted)
    monkeypatch.setattr(Visit, "linked", True)
    (home / "relay").mkdir(parents=True)
    for name in ("node.key", "operator.key"):
        files.ensure_key(home / "relay" / name)
    folder = prepare("relay", "--address", "127.0.0.1:7", "--join", short_link(GENESIS.network()))
    assert folder.genesis == GENESIS and marks.read(folder.mark).loss is Loss.BLOCKS
    assert main(["network", "share", "--out", str(tmp_path / "new.json")]) == 0
    assert "only to restore a relay" in capsys.readouterr().err


@pytest.mark.parametrize("kept", [(), ("config.toml",), ("config.toml", "genesis.json", "network"), None])
def test_a_relay_knows_that_it_is_restored_whatever_came_back_with_its_keys(home, tmp_path, kept):
    """With None, the keys are copied over those of a new folder."""
    relay, backup = ("relay", "--address", "127.0.0.1:7", "--join", LINK), tmp_path / "backup"
    for _ in range(2):
        assert marks.read(prepare(*relay).mark).loss is Loss.NONE
    (home / "relay").rename(backup)
    prepare(*relay) if kept is None else (home / "relay").mkdir()
    for name in ("node.key", "operator.key", *(kept or ())):
        shutil.copy(backup / name, home / "relay")
    assert marks.read(prepare(*relay).mark).loss is Loss.BLOCKS


@pytest.fixture
def dialled(monkeypatch):
    """Where downloads connect to. https://near/ redirects to https://far/."""
    hosts = []

    def serve(handler, connection, request, **options):
        hosts.append(request.host)
        moved = request.full_url == "https://near/"
        headers = email.message_from_string("Location: https://far/" if moved else "")
        reply = addinfourl(io.BytesIO(LINK.encode()), headers, request.full_url, 302 if moved else 200)
        reply.msg = ""
        return reply

    monkeypatch.setattr(AbstractHTTPHandler, "do_open", serve)
    return hosts


def test_a_redirect_does_not_go_round_the_proxy(monkeypatch, dialled):
    monkeypatch.setenv("ALL_PROXY", "socks5://proxy:1")
    monkeypatch.setenv("NO_PROXY", "near")
    with pytest.raises(SetupError, match="through your proxy"):
        read_source("https://near/", "")
    assert dialled == ["near"]


def test_a_download_takes_the_environments_proxy_unless_the_setting_is_none(monkeypatch, dialled):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy:1")
    prepare("gateway", "--join", "https://far/")
    prepare("gateway", "--join", "https://far/", "--proxy", "none")
    prepare("host", "--join", "https://far/")
    assert dialled == ["proxy:1", "far", "proxy:1"]


def test_a_member_starts_without_its_download_only_if_that_address_has_worked(monkeypatch, dialled):
    def unreachable(*_, **__):
        raise OSError("no route")

    prepare("gateway", "--join", "https://far/")
    monkeypatch.setattr(AbstractHTTPHandler, "do_open", unreachable)
    assert prepare("gateway", "--join", "https://far/").genesis == GENESIS
    with pytest.raises(SetupError, match="can't fetch"):
        prepare("gateway", "--join", "https://another-network/")


def test_a_given_or_restored_operator_key_is_the_next_nodes_too(home, tmp_path):
    mine = files.ensure_key(tmp_path / "mine.key").id
    prepare("relay", "--join", LINK, "--address", "127.0.0.1:7", "--operator", tmp_path / "mine.key")
    assert prepare("host", "--join", LINK).operator.id == mine
    shutil.rmtree(home / "relay")
    (home / "operator.key").unlink()
    prepare("host")
    assert prepare("relay", "--join", LINK, "--address", "127.0.0.1:7").operator.id == mine


def test_a_moved_nodes_operator_is_the_next_nodes_too(home, tmp_path):
    relay = prepare("relay", "--dir", tmp_path / "srv", "--join", LINK, "--address", "127.0.0.1:7")
    shutil.rmtree(home)
    prepare("relay", "--dir", relay.path)
    assert prepare("host", "--join", LINK).operator.id == relay.operator.id


def test_a_test_networks_operator_is_no_real_nodes(home, tmp_path):
    folder = prepare("host", "--dir", tmp_path / "devnet", "--join", LINK)
    files.write_key(folder.operator_path, known := SigningKey(folder.key.derive(b"planned operator")))
    shutil.rmtree(home)
    prepare("host", "--dir", folder.path)
    assert prepare("host", "--join", LINK).operator.id != known.id


def test_a_relay_whose_move_fails_listens_on_its_old_port():
    prepare("relay", "--join", LINK, "--address", "127.0.0.1:7").save_changes()
    folder = prepare("relay", "--address", "127.0.0.1:8", "--listen", "127.0.0.1:8")
    assert Folder(folder.path).config.bind == "127.0.0.1:7"


def test_a_repeated_option_keeps_its_earlier_values():
    folder = prepare("gateway", "--join", LINK, "--aliases", "a=standin", "--aliases", "b=standin")
    assert folder.config.aliases == ("a=standin", "b=standin")


def test_an_error_does_not_let_a_join_file_control_the_terminal(tmp_path, capsys):
    (tmp_path / "join").write_bytes(msgspec.json.encode({"\x1b]0;title\x07": 1}))
    assert main(["gateway", "--join", str(tmp_path / "join")]) == 1
    error = capsys.readouterr().err
    assert "title" in error and "\x1b" not in error and "\x07" not in error


def test_the_names_of_new_folders_are_synced(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "sync_folder", (synced := []).append)
    files.make_folder(tmp_path / "a" / "b")
    assert set(synced) == {tmp_path, tmp_path / "a"}


def test_a_member_starts_without_its_join_file_only_if_that_has_worked(tmp_path, capsys):
    files.write_json(path := tmp_path / "network.json", JoinFile.of(GENESIS))
    prepare("gateway", "--join", path)
    path.unlink()
    assert prepare("gateway", "--join", path).genesis == GENESIS
    assert "brought nothing newer" in capsys.readouterr().err
    with pytest.raises(SetupError, match="can't read"):
        prepare("gateway", "--join", tmp_path / "misspelt.json")


def test_a_start_with_another_join_file_does_not_make_a_member_forget_its_usual_one(tmp_path):
    for name in ("usual.json", "once.json"):
        files.write_json(path := tmp_path / name, JoinFile.of(GENESIS))
        prepare("gateway", "--join", path)
        path.unlink()
    assert prepare("gateway", "--join", tmp_path / "usual.json").genesis == GENESIS


@pytest.mark.parametrize(("trouble", "value"), [("leaping", True), ("forked_at", lambda _: 7)])
def test_no_relay_is_restored_from_a_halt_that_is_not_yet_reached_or_has_two_branches(
    monkeypatch, home, trouble, value
):
    monkeypatch.setattr(links, "ask_relays", AsyncMock(return_value={bytes(32): Founding(GENESIS)}))
    monkeypatch.setattr(Visit, "follow", AsyncMock(return_value=False))
    monkeypatch.setattr(Visit, "linked", True)
    monkeypatch.setattr(visit, "LEAP_SECONDS", 0, raising=False)
    monkeypatch.setattr(Follower, trouble, value)
    for name in ("node.key", "operator.key"):
        files.ensure_key(home / "relay" / name)
    with pytest.raises(SetupError):
        prepare("relay", "--address", "127.0.0.1:7", "--join", short_link(GENESIS.network()))
    assert not Folder(home / "relay").genesis_path.exists()


def test_a_short_link_is_followed_for_as_long_as_the_hand_overs_keep_coming(monkeypatch):
    waits = []

    async def follow(visitor):
        waits.append(None)
        return await visitor.wait(lambda: len(waits) > 3, 0)

    monkeypatch.setattr(links, "ask_relays", AsyncMock(return_value={bytes(32): Founding(GENESIS)}))
    monkeypatch.setattr(Visit, "follow", follow)
    monkeypatch.setattr(Follower, "leaping", property(lambda _: len(waits) < 3))
    assert prepare("gateway", "--join", short_link(GENESIS.network())).genesis == GENESIS


def test_out_replaces_no_pipe(tmp_path, capsys):
    prepare("relay", "--address", "127.0.0.1:7", "--join", LINK)
    assert main(["card", "relay"]) == 0
    (card := tmp_path / "card").write_text(capsys.readouterr().out)
    os.mkfifo(pipe := tmp_path / "pipe")
    assert main(["network", "create", "--name", "n", "--model", "standin", "--out", str(pipe), str(card)])
    assert pipe.is_fifo() and "not a plain file" in capsys.readouterr().err


def test_a_full_disk_that_cannot_note_the_join_file_stops_no_start(tmp_path, monkeypatch):
    files.write_json(path := tmp_path / "network.json", JoinFile.of(GENESIS))
    prepare("gateway", "--join", LINK)
    monkeypatch.setattr(links, "write_file", Mock(side_effect=SetupError("No space left on device")))
    assert prepare("gateway", "--join", path).genesis == GENESIS


def test_a_first_fetch_obeys_proxy_none_beside_another_restriction(monkeypatch):
    monkeypatch.setattr(
        setup, "read_offer", fetch := Mock(return_value=links.Offer(JoinFile.of(GENESIS), []))
    )
    fetch.side_effect = lambda _, folder: proxies.append(folder.proxy) or fetch.return_value
    proxies = []
    prepare("gateway", "--join", LINK, "--proxy", "none", "--private-cache")
    assert proxies == ["none"]


@pytest.mark.parametrize(("joined", "carded"), [("host", "relay"), ("relay", "host")])
@pytest.mark.parametrize("words", ["share", "votes", "restrict", f"invite {bytes(32).hex()}", "status"])
def test_a_card_that_has_yet_to_join_is_passed_over(monkeypatch, home, joined, carded, words):
    address = {"relay": ["--address", "127.0.0.1:7"], "host": []}
    prepare(joined, "--join", LINK, *address[joined])
    assert main(["card", carded, *address[carded]]) == 0
    monkeypatch.setattr(visit, "Visit", visited := Mock(side_effect=SetupError("far enough")))
    main(["status", "--network"] if words == "status" else ["network", *words.split()])
    assert [call.args[0].path for call in visited.call_args_list] == [home / joined]


def test_a_joined_gateway_starts_although_its_short_link_names_no_entry_of_its_own():
    prepare("gateway", "--join", LINK, *PRIVATE)
    assert prepare("gateway", "--join", short_link(GENESIS.network())).genesis == GENESIS
