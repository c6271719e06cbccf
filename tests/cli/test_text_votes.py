"""`block-text FILE` completes a vote that is open on one of the file's tags, as 0.5.0 left them."""

import json
from argparse import Namespace

import pytest

from hearthnet.cli import texts
from hearthnet.lab.bench.workload import prose
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


def test_a_vote_by_file_counts_for_an_open_vote_on_one_of_its_tags(tmp_path):
    messages = [{"role": "system", "content": prose("mistake", 1000)}, {"role": "user", "content": "Hi"}]
    (file := tmp_path / "request.json").write_text(json.dumps({"model": "standin", "messages": messages}))
    name = f"{texts.order('reserve-text', Namespace(text=str(file))).tag.hex()}@standin"
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 5, "--set", "block_seconds=0.5") as net:
        founder, (last, *others) = Person(tmp_path, net), net.hosts
        for action in ("block-text", "release-text"):
            for node in others:
                assert "is counted" in founder.run("network", action, name, "--dir", node.dir)
            said = founder.run("network", action, file, "--dir", last.dir)
            assert "That carried" in said and ("1 of the 5" in said) == (action == "block-text")
