"""A running host's commands, beside a gateway that never joined and whose proxy is off."""

import pytest

from hearthnet.lab.devnet import Devnet
from tests.cli.person import Person
from tests.cli.test_open_joins import CLUB

pytestmark = pytest.mark.real


@pytest.mark.parametrize("flags", [(), ("--force",)])
def test_the_proxys_file_is_named_and_the_host_leaves_by_its_own_links(tmp_path, flags):
    with Devnet(tmp_path / "net", *CLUB) as net:
        person = Person(tmp_path / "home", net)
        with person.running("host", *person.join, "--model", "standin") as host:
            proxy = f"socks5://{person.unused}"
            person.run("gateway", "--join", tmp_path / "typo.json", "--proxy", proxy, status=1)
            refusal = person.run("network", "revoke-links", status=1)
            assert "could not be confirmed" in person.run("leave", *flags)
            assert host.wait(30) == 0
        assert str(person.home / "gateway" / "config.toml") in refusal


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The proxy may still be meant.")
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
