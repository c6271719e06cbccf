"""One command and one link make a friend a member host, and founders vote on a parameter."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from hearthnet.ledger.follow.messages import WantMembership
from hearthnet.ledger.state.invitations import Lapse
from hearthnet.node.folder import Folder
from hearthnet.node.invitation_links import Ticket
from hearthnet.node.joining import parse_join_file
from hearthnet.node.members import ask_membership
from hearthnet.node.visit import visit
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    options = "--relays", 4, "--hosts", 6, "--set", "block_seconds=0.5"
    with Devnet(tmp_path_factory.mktemp("net"), *options) as net:
        yield net


def test_a_link_makes_one_member_host_and_then_says_why_it_does_not(tmp_path, net):
    friend, other = Person(tmp_path / "friend", net), Person(tmp_path / "other", net)
    member = "--dir", net.relays[0].dir

    def new_link(*words):
        said = other.run("network", "invite", *words, *member).split()
        return next(word for word in said if word.startswith("hearthnet:"))

    def refusal(link):
        return other.run("host", "--join", link, "--http", other.http, status=1)

    friend.run("card", "relay", "--address", friend.address)
    link = new_link()
    assert len(link) < 500
    with friend.running("host", "--join", link, "--http", friend.http):
        assert "a member already" in other.run("network", "invite", friend.status()["id"], *member)
    assert Folder(friend.home / "host").operator.id == Folder(friend.home / "relay").operator.id
    assert "has been used" in refusal(link)
    assert "has expired" in refusal(new_link("--days", "1e-9"))
    other.run("network", "invite", "--out", file := tmp_path / "link.json", *member)
    assert not file.stat().st_mode & 0o077
    assert "are revoked" in other.run("network", "revoke-links", *member)
    assert "has been revoked" in refusal(file)
    with (
        friend.running("host", "--join", link),
        other.running("host", "--join", new_link(), "--http", other.http),
    ):
        assert "a member already" in other.run("network", "invite", other.status()["id"], *member)


def test_the_slower_of_two_friends_starts_again_with_its_command(tmp_path, net):
    quick, slow, file = Person(tmp_path / "quick", net), Person(tmp_path / "slow", net), tmp_path / "link"
    quick.run("network", "invite", "--out", file, "--dir", net.relays[1].dir)
    slow.run("card", "host")
    # What its first start leaves, if relays are asked before the other friend is listed.
    folder, offer = Folder(slow.home / "host"), parse_join_file(file.read_text(), "link")
    folder.write_invitation(Ticket.read(offer.invitation).invitation(offer.genesis.network(), folder.key.id))
    with (
        quick.running("host", "--join", file, "--http", quick.http),
        slow.running("host", "--join", file, "--http", slow.http),
    ):
        assert "been used" in str(slow.status()["problems"])


def test_a_link_is_spent_by_the_first_command_that_takes_it(tmp_path, net):
    friend, second, file = (
        Person(tmp_path / "friend", net),
        Person(tmp_path / "second", net),
        tmp_path / "link",
    )
    friend.run("network", "invite", "--out", file, "--dir", net.relays[2].dir)
    friend.run("card", "host", "--join", file)
    assert "has been used" in second.run("card", "host", "--join", file, status=1)
    with friend.running("host", "--http", friend.http):
        said = second.run("network", "invite", friend.status()["id"], "--dir", net.relays[2].dir)
        assert "a member already" in said
    # It stops no host that has run.
    for join in (second.join, ("--join", file)):
        with second.running("host", *join):
            assert second.status()["ready"]


def test_a_start_that_fails_its_checks_leaves_the_link_for_another_folder(tmp_path, net):
    friend, elsewhere, file = Person(tmp_path / "a", net), Person(tmp_path / "b", net), tmp_path / "link"
    friend.run("network", "invite", "--out", file, "--dir", net.hosts[0].dir)
    closed = "--address", friend.address, "--listen", elsewhere.address
    assert "run a host" in friend.run("relay", "--join", file, *closed, "--http", friend.http, status=1)
    host = "host", "--join", file, "--http"
    assert "--model" in friend.run(*host, friend.http, "--model", "none", status=1)
    assert "no profile" in friend.run(*host, friend.http, "--profile", "none", status=1)
    with socket.create_server(("127.0.0.1", 0)) as taken:
        assert "can't listen" in friend.run(*host, f"127.0.0.1:{taken.getsockname()[1]}", status=1)
    with elsewhere.running(*host, elsewhere.http):
        said = friend.run("network", "invite", elsewhere.status()["id"], "--dir", net.hosts[0].dir)
        assert "a member already" in said


def test_an_invitation_for_a_card_is_kept_for_a_host_that_is_not_listed_yet(tmp_path, net):
    friend, card, file = Person(tmp_path / "friend", net), tmp_path / "card", tmp_path / "invitation"
    card.write_text(friend.run("card", "host"))
    friend.run("network", "invite", card, "--out", file, "--dir", net.hosts[1].dir)
    friend.run("card", "host", "--join", file)
    folder = Folder(friend.home / "host")
    question = WantMembership(folder.key.id, folder.operator.id, folder.invitation)
    found = visit(folder, lambda visitor: ask_membership(visitor.runtime, visitor.some_relays(), question))
    assert found.lapse == Lapse.KEPT


def test_one_with_a_host_and_a_relay_invites_from_either_and_revokes_for_both(tmp_path, net):
    owner, guest = Person(tmp_path / "owner", net), Person(tmp_path / "guest", net)
    for_host, for_relay, link, for_card, card = (tmp_path / name for name in "abcde")
    for file, quota in ((for_host, 2), (for_relay, 0)):
        owner.run("network", "invite", "--quota", quota, "--out", file, "--dir", net.relays[3].dir)
    card.write_text(guest.run("card", "host"))
    relay = "relay", "--join", for_relay, "--address", owner.address
    with owner.running("host", "--join", for_host, "--http", owner.http):
        same = Person(tmp_path / "owner", net)
        with same.running(*relay, "--http", same.http):
            assert str(owner.home / "host") in owner.run("network", "invite", "--out", link)
            owner.run("network", "invite", card, "--out", for_card)
            owner.run("network", "revoke-links")
    for file in (link, for_card):
        assert "has been revoked" in guest.run("card", "host", "--join", file, status=1)


def test_founders_vote_on_a_parameter(tmp_path, net):
    founder = Person(tmp_path, net)

    def vote(node, setting="entry_rate=250", status=0):
        return founder.run("network", "set", setting, "--dir", node.dir, status=status)

    assert "can change only" in vote(net.hosts[0], "lease_seconds=60", 1)
    with ThreadPoolExecutor(5) as pool:
        assert all("network set entry_rate=250\n" in said for said in pool.map(vote, net.hosts[:5]))
    assert "from the next epoch" in vote(net.hosts[5], "entry_rate=250.0")
    listed = founder.run("network", "votes", "--dir", net.hosts[0].dir)
    assert "entry_rate is 250 from epoch" in listed and ", and this is epoch " in listed


def test_a_member_that_is_off_the_roster_invites_and_is_granted_quota(tmp_path):
    settings = "--set", "block_seconds=0.5", "--set", "founder_quota=3"
    with Devnet(tmp_path / "net", "--relays", 5, "--hosts", 5, *settings) as net:
        owner, friend, away = Person(tmp_path, net), Person(tmp_path / "friend", net), net.relays[-1]

        def run(node, *words, status=0):
            return owner.run("network", *words, "--dir", node.dir, status=status)

        owner.run("leave", "--force", "--dir", away.dir)
        assert "grant-quota" in run(away, "invite", "--quota", 3, status=1)
        assert "not a" in run(net.hosts[0], "grant-quota", "ab" * 32, 1, status=1)
        with ThreadPoolExecutor(5) as pool:
            list(pool.map(lambda voter: run(voter, "grant-quota", away.id, 1), net.hosts))
        assert "carried" in run(net.relays[0], "grant-quota", away.id, 1)
        run(away, "invite", "--quota", 3, "--out", file := tmp_path / "link")
        with friend.running("host", "--join", file, "--http", friend.http):
            assert "has 3 invitations" in friend.run("network", "invite")
