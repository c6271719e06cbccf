"""A running host's commands, beside a gateway that never joined and whose proxy is off."""

from contextlib import suppress
from unittest.mock import Mock

import pytest

from hearthnet.cli import leave
from hearthnet.node.dials import OutOfReachError
from hearthnet.node.errors import SetupError
from tests.cli.person import Person
from tests.cli.test_open_joins import CLUB
from tests.devnet import Devnet

pytestmark = pytest.mark.real


@pytest.mark.parametrize("flags", [(), ("--force",)])
def test_the_proxys_file_is_named_and_the_host_leaves_by_its_own_links(tmp_path, flags):
    with Devnet(tmp_path / "net", *CLUB) as net:
        person = Person(tmp_path / "home", net)
        with person.running("host", *person.join, "--model", "standin") as host:
            proxy = f"socks5://{person.unused}"
            person.run("gateway", "--join", tmp_path / "typo.json", "--proxy", proxy, status=1)
            assert "could not be confirmed" in person.run("leave", *flags)
            assert host.wait(30) == 0
        refusal = person.run("network", "revoke-links", status=1)
        assert str(person.home / "gateway" / "config.toml") in refusal


@pytest.mark.parametrize("command", ["invite", "revoke-links"])
def test_a_hosts_commands_work_beside_an_unjoined_gateways_dead_proxy(tmp_path, command):
    with Devnet(tmp_path / "net", *CLUB) as net:
        person = Person(tmp_path / "home", net)
        with person.running("host", *person.join, "--model", "standin"):
            proxy = f"socks5://{person.unused}"
            person.run("gateway", "--join", tmp_path / "typo.json", "--proxy", proxy, status=1)
            with person.start("network", command) as process:
                output, _ = process.communicate(timeout=90)
    assert "`proxy`" not in output


def test_a_forced_leave_does_not_blame_a_working_proxy_for_a_halt(monkeypatch, capsys):
    folder = Mock(ask=lambda *_: {"leased": True}, lock=Mock(holder=lambda: None))
    monkeypatch.setattr(leave, "options", Mock(joined=lambda *_: [folder]))
    monkeypatch.setattr(leave, "visit", Mock(side_effect=SetupError("The ledger has halted")))
    monkeypatch.setattr(leave, "command", lambda *_: "")
    with suppress(SetupError):
        leave.run(Mock(force=True))
    assert "`proxy`" not in capsys.readouterr().out


def test_a_forced_leave_outlasts_a_proxy_that_dies_while_the_host_stops(monkeypatch, capsys):
    def visit(*_):
        if stop.called:
            raise OutOfReachError("Cut off")

    monkeypatch.setattr(leave, "options", Mock(joined=lambda *_: [Mock(ask=lambda *_: {"leased": True})]))
    monkeypatch.setattr(leave, "_ask", stop := Mock())
    monkeypatch.setattr(leave, "visit", visit)
    monkeypatch.setattr(leave, "command", lambda *_: "")
    assert leave.run(Mock(force=True)) == 0
    assert "could not be confirmed" in capsys.readouterr().out
