"""A gateway that loses its entries, or is given a reader's link, among six people on real processes."""

import re
from contextlib import contextmanager
from types import SimpleNamespace

import pytest

from hearthnet.cli import links
from hearthnet.lab.devnet import wait_for
from hearthnet.node.config import GatewayConfig
from hearthnet.node.folder import Folder
from hearthnet.overlay.client.sides import RECORD
from tests.cli.person import Person
from tests.end_to_end.test_clubs import club

pytestmark = pytest.mark.real


@pytest.fixture(scope="module")
def six(tmp_path_factory):
    with club(tmp_path_factory.mktemp("club"), people=6, relays=4) as running:
        yield running


class User(Person):
    def __init__(self, home, six):
        super().__init__(home, SimpleNamespace(folder=home))
        self.six, self.folder = six, Folder(home / "gateway")

    @contextmanager
    def gateway(self, *words):
        """Each answer is checked, by two of the three who could. Then it is stopped cleanly."""
        with self.running("gateway", "--http", self.http, *words) as process:
            for _ in range(3):
                self.run("chat", "--audit", "Name a river.")
            yield
            process.terminate()
            process.wait()

    def record(self):
        return RECORD.decode((self.folder.sides_path / "record").read_bytes()[32:])

    def let_all_read(self):
        """The lot may leave someone out, whose relay could then be dialled at once."""
        while set(self.record().cleared) - self.record().readers.keys():
            with self.gateway():
                pass

    def carriers(self):
        carriers = self.record().carriers
        return [each for each in self.six.people if Folder(each.home / "host").operator.id in carriers]

    def readers(self):
        """Those who run a relay."""
        return [each for each in self.six.people[:4] if each not in self.carriers()]


def link_of(person):
    return person.short_link(person.home / "relay")


@pytest.fixture
def user(tmp_path, six):
    made = User(tmp_path, six)
    with made.gateway("--join", link_of(six.people[3])):
        assert "Of the hosts' 6 operators, 2 may see your address" in made.run("status")
        assert "is running" in made.run("start-afresh", status=1)
    made.let_all_read()
    return made


def test_a_clubs_link_chooses_none_of_the_entries(tmp_path, six):
    link, home = re.search(r"hearthnet:\S+", six.people[3].run("network", "share"))[0], tmp_path / "gateway"
    (folder := Folder(home, as_node=True)).path.mkdir()
    folder.write_config(GatewayConfig())
    links.take_offer(links.read_offer(link, folder), folder)
    assert folder.checkpoint and not folder.sides_path.exists()


def test_a_join_links_relay_is_one_of_the_two_entries(user, six):
    assert six.people[3] in user.carriers() and len(user.carriers()) == 2


def test_entries_that_name_only_readers_are_refused_until_the_user_starts_afresh(user):
    carriers, readers = user.carriers(), user.readers()
    with user.start("gateway", "--entries", *(each.address for each in readers)) as process:
        try:
            wait_for(lambda: "may have read its prompts" in user.status()["progress"], 60, "the cause")
            assert "hearthnet start-afresh" in user.run("status", status=1)
            assert "hearthnet start-afresh" in user.run("chat", "Name a river.", status=1)
        finally:
            process.terminate()
    user.run("doctor", status=1)
    assert user.carriers() == carriers
    assert "Start new conversations" in user.run("start-afresh")
    with user.gateway():
        assert "all queries rely on one" in user.run("status", status=1)
    assert len(user.readers()) == 1 and set(carriers) < set(user.carriers())


def test_a_readers_link_is_not_dialled_until_the_user_starts_afresh(user):
    reader = user.readers()[0]
    with user.running("gateway", "--join", link := link_of(reader)) as process:
        process.terminate()
        assert "start-afresh --link" in process.stdout.read()
    assert reader in user.readers()
    user.run("start-afresh", "--link", link)
    with user.gateway("--join", link):
        assert reader in user.carriers() and len(user.carriers()) == 3


def test_a_damaged_record_stops_the_gateway_until_the_user_starts_afresh(user):
    (user.folder.sides_path / "record").write_bytes(b"damaged")
    assert "hearthnet start-afresh" in user.run("gateway", status=1)
    assert "has a new record" in user.run("start-afresh")
    with user.gateway():
        assert len(user.carriers()) == 2


def test_so_does_a_key_that_is_restored_without_its_record(user, six):
    lost = user.folder.path.rename(user.home / "lost")
    user.folder.path.mkdir()
    (lost / "node.key").rename(user.folder.key_path)
    link = link_of(six.people[3])
    assert "hearthnet start-afresh" in user.run("gateway", "--join", link, status=1)
    assert "Start new conversations" in user.run("start-afresh")
    with user.gateway("--join", link):
        assert len(user.carriers()) == 2
