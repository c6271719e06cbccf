"""The founders' votes, through the real commands on a running network."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.node.folder import Folder
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


def test_founders_expel_a_relay_by_its_short_id_and_add_an_heir_who_then_votes(tmp_path):
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 5, "--set", "block_seconds=0.5") as net:
        person, heir = Person(tmp_path / "home", net), Person(tmp_path / "heir", net)
        outcast, card = net.relays[0], tmp_path / "heir.card"

        def vote(voters, *words):
            with ThreadPoolExecutor(len(voters)) as pool:
                return "".join(
                    pool.map(lambda each: person.run("network", *words, "--dir", each.dir), voters)
                )

        def votes():
            return person.run("network", "votes", "--dir", net.hosts[0].dir)

        assert "1 of the 5 votes" in vote(net.hosts[:1], "expel", outcast.id[:8])
        assert f"expel {Folder(Path(outcast.dir)).operator.id.hex()}\n  It has 1 of the 5 votes" in votes()
        assert "carried" in vote(net.hosts[1:], "expel", outcast.id)
        wait_for(lambda: outcast.id not in net.relays[1].status()["committee"], 30, "the seat to go")
        assert "only founders" in person.run("network", "restrict", "--dir", outcast.dir, status=1)
        assert "0 listed ids" in person.run("network", "expel", "0" * 12, "--dir", net.hosts[0].dir, status=1)

        card.write_text(heir.run("card", "host", *heir.join[:2]))
        forged = tmp_path / "forged.card"
        forged.write_text(
            json.dumps(json.loads(card.read_text()) | {"id": json.loads(card.read_text())["operator"]})
        )
        assert "has not signed" in person.run("network", "expel", forged, "--dir", net.hosts[0].dir, status=1)
        assert "only founders" in heir.run("network", "restrict", status=1)
        greedy = ("network", "invite", card, "--quota", 64, "--dir", net.hosts[0].dir)
        assert "takes 65 of this node's invitations, and it has 64" in person.run(*greedy, status=1)
        assert "carried" in vote(net.hosts, "grant-quota", net.hosts[0].id, 1)
        greedy = (*greedy[:4], 65, *greedy[5:])
        assert "and it has 65;" in person.run(*greedy, status=1)
        assert "carried" in vote(net.hosts, "add-founder", card)
        assert "9 founders count" in votes() and "1 of the 5 votes" in heir.run("network", "restrict")


def test_founders_reserve_a_text_by_a_file_or_by_its_name_and_release_it(tmp_path):
    def body(name, rules):
        messages = [{"role": "system", "content": rules}, {"role": "user", "content": "Hi"}]
        (tmp_path / name).write_text(json.dumps({"model": "standin", "messages": messages}))
        return tmp_path / name

    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 5, "--set", "block_seconds=0.5") as net:
        person, long = Person(tmp_path / "home", net), body("long.json", "Answer in rhyme. " * 100)

        def run(*words, voter=net.hosts[0], status=0):
            return person.run("network", *words, "--dir", voter.dir, status=status)

        assert "long enough" in run("reserve-text", body("short.json", "Be brief."), status=1)
        assert "body of a chat" in run("block-text", tmp_path / "missing", status=1)
        assert "so already" in run("release-text", long, status=1)
        words = run("reserve-text", long).split()[-2:]
        assert "carried" in [run(*words, voter=each) for each in net.hosts[1:]][-1]
        assert "so already" in run("reserve-text", long, status=1)
        assert "is counted" in run("release-text", long)


def test_founders_exempt_a_founder_whom_they_name_by_its_relay_and_take_that_back(tmp_path):
    with Devnet(tmp_path / "net", "--relays", 4, "--hosts", 5, "--set", "block_seconds=0.5") as net:
        person, relay = Person(tmp_path / "home", net), net.relays[0]

        def run(*words, voter=net.hosts[0], status=0):
            return person.run("network", *words, "--dir", voter.dir, status=status)

        assert "is no founder" in run("exempt", "ab" * 32, status=1)
        assert "is not exempt" in run("unexempt", relay.id, status=1)
        assert "carried" in [run("exempt", relay.id, voter=each) for each in net.hosts][-1]
        assert f"a third of the committee: {Folder(Path(relay.dir)).operator.id.hex()[:8]}" in run("votes")
        assert "exempt already" in run("exempt", relay.id, status=1)
        assert "carried" in [run("unexempt", relay.id, voter=each) for each in net.hosts][-1]
        assert "a third" not in run("votes")
