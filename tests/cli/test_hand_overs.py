"""What real nodes say of the committee while it changes."""

from collections import defaultdict

import pytest

from hearthnet.lab.devnet import wait_for
from tests.devnet import Devnet

pytestmark = pytest.mark.real


def test_every_status_names_one_committee_for_a_height_across_hand_overs(tmp_path):
    settings = ("--set", "block_seconds=0.5", "--set", "epoch_seconds=3", "--set", "committee_seats=4")
    named: defaultdict[int, set[frozenset[str]]] = defaultdict(set)
    seen: defaultdict[str, set[frozenset[str]]] = defaultdict(set)
    with Devnet(tmp_path / "net", "--relays", 8, "--hosts", 5, *settings) as net:
        nodes = [*net.relays[:3], *net.hosts[:2], net.gateway]

        def each_has_seen_four() -> bool:
            for status in (node.status() for node in nodes * 3):
                named[status["height"]].add(committee := frozenset(status["committee"]))
                seen[status["id"]].add(committee)
            return all(len(committees) >= 4 for committees in seen.values())

        wait_for(each_has_seen_four, 240, "three hand-overs")
    assert not {height: committees for height, committees in named.items() if len(committees) > 1}
