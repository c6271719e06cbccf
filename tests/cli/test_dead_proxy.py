"""A running host's commands, beside a gateway that never joined and whose proxy is off."""

import pytest

from hearthnet.lab.devnet import Devnet
from tests.cli.person import Person
from tests.cli.test_open_joins import CLUB

pytestmark = pytest.mark.real


def test_the_proxys_file_is_named_and_the_host_leaves_by_its_own_links(tmp_path):
    with Devnet(tmp_path / "net", *CLUB) as net:
        person = Person(tmp_path / "home", net)
        with person.running("host", *person.join, "--model", "standin") as host:
            proxy = f"socks5://{person.unused}"
            person.run("gateway", "--join", tmp_path / "typo.json", "--proxy", proxy, status=1)
            refusal = person.run("network", "revoke-links", status=1)
            assert "could not be confirmed" in person.run("leave")
            assert host.wait(30) == 0
        assert str(person.home / "gateway" / "config.toml") in refusal
