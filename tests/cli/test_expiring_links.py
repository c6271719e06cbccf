"""Links that a card has redeemed, and whose node is not listed in time."""

import time

import pytest

from tests.cli.person import Person
from tests.cli.test_open_joins import CLUB, output_of
from tests.devnet import Devnet

pytestmark = pytest.mark.real

SECONDS = 40


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("net") / "net", *CLUB, "--set", "founder_quota=1") as running:
        yield running


def test_a_link_that_has_expired_gives_its_quota_back(tmp_path, net):
    friend, file = Person(tmp_path / "friend", net), tmp_path / "link"
    invite = "network", "invite", "--out", file, "--dir", net.hosts[0].dir
    assert "Wrote" in output_of(friend, *invite, "--days", SECONDS / 86_400)
    expiry = time.monotonic() + SECONDS
    assert "expires in" in output_of(friend, "card", "host", "--join", file)
    time.sleep(max(0, expiry + 3 - time.monotonic()))
    assert "Wrote" in output_of(friend, *invite)


def test_a_near_expiry_is_told_again_once_the_link_is_redeemed(tmp_path, net):
    friend, file = Person(tmp_path / "friend", net), tmp_path / "link"
    invite = "network", "invite", "--out", file, "--dir", net.hosts[1].dir, "--days", 1.5
    advice = output_of(friend, *invite)
    for _ in range(2):
        assert "expires in" in output_of(friend, "card", "host", "--join", file)
    assert "begun to serve within 1.5 days" in advice
    assert "it has 0" in output_of(friend, *invite)
