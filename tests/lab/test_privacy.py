"""Promise 2, on whole nodes. Each check is also shown to notice the leak that it is there for."""

from itertools import count, permutations

import pytest
from msgspec.structs import replace

from hearthnet.lab import scenes
from hearthnet.lab.backends.simulated import simulate
from hearthnet.lab.backends.traces import Search, enough_answers
from hearthnet.lab.checks import judge
from hearthnet.lab.history import History
from hearthnet.lab.listing import ListedNode
from hearthnet.lab.privacy import drift, hostile, linking, views
from hearthnet.lab.scenario import MARKER
from hearthnet.lab.world import Machine
from hearthnet.overlay.client import paths
from hearthnet.overlay.client.sides import Sides
from hearthnet.overlay.wire import onion, shares
from hearthnet.relay.core import Relay


def searches(seconds):
    scenario = scenes.privacy(seed=1)
    faults = tuple(fault for fault in scenario.faults if fault.start < seconds)
    return History([simulate(replace(scenario, seconds=seconds, faults=faults))])


def leaks(name, seconds=4):
    (found,) = (each.leaks for each in searches(seconds).searches if each.name == name)
    return found


def test_no_view_ties_an_address_to_a_prompt_and_no_share_gives_anything_away():
    history = searches(seconds=25)
    assert {each.name: each.leaks for each in history.searches if each.leaks} == {}
    assert len(history.searches) == 7 and all(each.cases for each in history.searches)
    # The recording follows hearings to their jurors too.
    assert history.searches[0].cases > len(history.queries) + 6 > 36
    assert sum(query.record.outcome == "cancelled" for query in history.queries) >= 4
    (kill,) = history.faults
    continued = [query for query in history.queries if len(query.hosts) > 1 and query.first_text < kill.start]
    assert any(history.name_of(query.hosts[0]) in kill.nodes for query in continued)


def test_frame_sizes_do_not_depend_on_the_text():
    (search,) = views.frame_sizes(seed=1)
    assert search.cases and search.leaks == ()


@pytest.mark.parametrize("relays", [12, 32])
def test_one_hostile_node_gains_no_new_contact_and_no_prompt_for_an_entrys_operator(relays):
    assert hostile.under_attack(seed=1, queries=8, relays=relays)[0].leaks == ()


def test_colluders_link_a_query_only_with_an_entry_and_a_reader(monkeypatch):
    recording = linking.busy_network(1, relays=14, hosts=14, gateways=6, seconds=6)
    figures = linking.measure(recording, 100, seed=1)
    both = figures["entry_and_reader_collude"]
    assert figures["linked_by_content"] < both / 4
    assert figures["linked_by_timing"] > both / 2
    assert figures["linked_by_fluke"] < both / 20
    assert both < figures["read"] * 3 / 4
    # Two colluding relays can't hold a path of three, so it takes more to show that content can link.
    monkeypatch.setattr(linking, "COLLUDING", 0.5)
    figures = linking.measure(recording, 100, seed=1)
    assert 0 < figures["linked_by_content"] < figures["entry_and_reader_collude"] / 2


def test_entries_do_not_drift_to_relays_that_never_leave():
    shares = drift.entry_drift(seed=1, days=2, relays=100, users=200)[0].figures
    assert shares["day 2"]["now"] < shares["day 0"]["now"] + 0.1


def test_the_check_notices_a_careless_log(tmp_path):
    node = ListedNode(
        id="", role="relay", cheat=None, pid=0, dir=str(tmp_path), url="127.0.0.1:80", command=()
    )
    search = Search([node], ["an answer"])
    (tmp_path / "log").write_text("listening on 127.0.0.1:80")
    assert list(search.folders()) == []
    (tmp_path / "log").write_text(f"{MARKER} from 127.0.0.1:41234")
    assert len(list(search.folders())) == 2
    (tmp_path / "log").write_text("said an answer")
    assert list(search.folders())


def test_a_search_with_few_answers_to_look_for_does_not_pass_as_clean():
    assert [bool(enough_answers(sampled, 24).leaks) for sampled in (0, 12, 13)] == [True, True, False]


def test_a_page_that_was_not_read_does_not_pass_as_clean(tmp_path, monkeypatch):
    def refused(url, timeout):
        raise ConnectionRefusedError

    monkeypatch.setattr("hearthnet.lab.backends.traces.fetch", refused)
    node = ListedNode(id="", role="relay", cheat=None, pid=0, dir=str(tmp_path), url="", command=())
    assert len(list(Search([node], []).pages())) == 3
    assert list(Search([node], []).pages([node.name])) == []


def test_the_check_notices_an_entrys_operator_that_reads_without_any_tap(monkeypatch):
    scenario = replace(scenes.privacy(seed=1), seconds=4, faults=(), tapped=False)
    monkeypatch.setattr(Sides, "may_read", lambda sides, operator: True)
    assert judge(History([simulate(scenario)]))["private_views"].figures["sides"]


def test_the_check_notices_frames_in_the_clear(monkeypatch):
    for layer in (onion.Layer, onion.RelayLayer):
        monkeypatch.setattr(layer, "seal", lambda self, frame, kind=b"": frame)
        monkeypatch.setattr(layer, "open", lambda self, frame, kind=b"": frame)
    assert any("held text" in fault for fault in leaks("separation"))
    assert leaks("common_strings")


def test_the_check_notices_a_relay_that_stores_addresses(monkeypatch):
    on_open = Relay.on_open

    def careless(self, link):
        self.runtime.store.write({b"last visitor": link.address.encode()})
        on_open(self, link)

    monkeypatch.setattr(Relay, "on_open", careless)
    assert any("stored" in fault for fault in leaks("separation"))


def test_the_check_notices_a_missing_filler(monkeypatch):
    random = Machine.random
    monkeypatch.setattr(Machine, "random", lambda self, size: b"\0" if size == 1 else random(self, size))
    assert leaks("lengths")


def test_the_check_notices_shares_that_are_not_encrypted(monkeypatch):
    class Clear:
        def __init__(self, key):
            self.encrypt = lambda nonce, data, extra: data + bytes(16)
            self.decrypt = lambda nonce, data, extra: data[:-16]

    monkeypatch.setattr(shares, "AESGCM", Clear)
    assert leaks("single_shares")


@pytest.mark.parametrize("copies", [1, 2])
def test_the_check_notices_shares_that_take_one_path(monkeypatch, copies):
    add_doors = paths.add_doors
    monkeypatch.setattr(paths, "add_doors", lambda *choices: add_doors(*choices)[:1] * copies)
    assert leaks("single_shares")


def test_the_check_notices_a_few_requests_whose_paths_share_a_door_without_need(monkeypatch):
    add_doors, rounds = paths.add_doors, count(1)

    def careless(starts, doors, *rest):
        return add_doors(starts, doors if next(rounds) % 10 else doors[:1], *rest)

    monkeypatch.setattr(paths, "add_doors", careless)
    assert any("served two paths" in fault for fault in leaks("single_shares", seconds=9))


def test_the_check_notices_an_entry_that_is_a_middle_too(monkeypatch):
    monkeypatch.setattr(
        paths.Paths, "_with_middles", lambda _, entries, avoid: list(permutations(entries[:2], 2))
    )
    assert leaks("hosts")
