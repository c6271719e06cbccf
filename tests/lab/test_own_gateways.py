"""Beside embedded gateways, a running one serves the busiest user alone."""

import json
import subprocess
import sys

import pytest

from tests.devnet import Devnet


@pytest.mark.real
def test_the_busiest_user_is_timed_on_a_gateway_of_its_own(tmp_path):
    turn = {"max_tokens": 4, "messages": [{"role": "user", "content": "Hello"}]}
    turns = [turn | {"at": n / 10, "user": user, "conversation": str(n)} for n, user in enumerate("abbcb")]
    (tmp_path / "turns").write_text("\n".join(map(json.dumps, turns)))
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 6, "--profile", "instant") as net:
        words = f"-m hearthnet bench --workload turns --devnet net --embedded 2 --gateway {net.gateway.url}"
        groups = json.loads(subprocess.check_output([sys.executable, *words.split()], cwd=tmp_path))[
            "by_group"
        ]
        assert net.gateway.metrics()["hearthnet_attempts_total"] >= 3
    assert {name: each["completed"] for name, each in groups.items()} == {"own_gateway": 3, "others": 2}
