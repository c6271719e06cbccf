"""A node leaves unforced only if the network can spare it, and `leave` does not wait for ever."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from hearthnet.cli import leave
from hearthnet.ledger.roster import Rekeyed
from hearthnet.node import listed
from hearthnet.node.config import HostConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.node.listed import ListedService, has_left
from tests.gateway.rig import lost_to, tool_request, town
from tests.overlay.test_choice import club

pytestmark = pytest.mark.real


@pytest.mark.parametrize("other_returns", [True, False])
def test_a_node_does_not_slip_out_while_another_is_about_to_turn_back(monkeypatch, other_returns):
    """The network could spare one host. Once two have gone for good, nothing holds the rest."""
    monkeypatch.setattr(listed, "LEAVE_SECONDS", 0.5)
    roster = town(hosts=7, min_jurors=7).gateway.ledger.roster
    own, other, gone, *_ = roster.hosts()

    def show(host, key):
        roster.apply([Rekeyed(host.number, key)])

    ledger = SimpleNamespace(
        roster=roster, leased=lambda: True, hurry=lambda: None, watch=lambda _: None, spare_seats=lambda: 2
    )
    presence = SimpleNamespace(leave=lambda: show(own, b""), stay=lambda: show(own, own.sealing_key))
    monkeypatch.setattr(ListedService, "__abstractmethods__", frozenset())
    service = ListedService(
        SimpleNamespace(key=own), SimpleNamespace(ledger=ledger, runtime=Mock()), bool, presence
    )

    async def ask():
        show(gone, b"")
        show(other, b"")
        if other_returns:
            asyncio.get_running_loop().call_soon(show, other, other.sealing_key)
        return not await service.withdraw_unless_needed()

    assert asyncio.run(ask()) == has_left(roster, own.id) == (not other_returns)


@pytest.mark.timeout(30)
def test_the_wait_for_a_frozen_node_ends_and_takes_the_request_back(tmp_path, monkeypatch):
    monkeypatch.setattr(leave, "_STOP_SECONDS", 0.2, raising=False)
    folder = Folder(tmp_path)
    folder.config = HostConfig(drain_seconds=0)
    folder.lock.take()
    with pytest.raises(SetupError, match="frozen or still starting"):
        leave._ask(folder, folder.lock.holder(), b"")
    assert not folder.leave_path.exists()


@pytest.mark.parametrize("running", [True, False])
def test_only_a_running_relay_is_told_that_the_ledger_would_halt_without_it(running):
    """No seat is spare, and a stopped relay's is one of those that are missing."""
    roster = town(relays=7).gateway.ledger.roster
    visitor = Mock(catch_up=AsyncMock(), spare_seats=AsyncMock(return_value=0))
    visitor.ledger.roster, visitor.folder.key = roster, roster.epoch.committee[0]
    visitor.folder.lock.holder.return_value = 7 if running else None
    visitor.ledger.addresses = visitor.permitted = dict
    assert ("would halt" in (asyncio.run(leave._harm(visitor)) or "")) == running


@pytest.mark.parametrize(("others", "spare_afterwards", "goes"), [(0, 1, True), (1, 1, False), (0, 0, False)])
def test_relays_that_leave_at_once_count_the_seats_that_are_down(monkeypatch, others, spare_afterwards, goes):
    """Of twelve seats two are down, so one is spare. Another may leave meanwhile, or be found to be down."""
    roster = town(relays=12).gateway.ledger.roster
    own, *rest = roster.relays()
    ledger = Mock(roster=roster, spare_seats=Mock(return_value=1))

    def leave():
        roster.apply([Rekeyed(relay.number, b"") for relay in (own, *rest[:others])])
        ledger.spare_seats.return_value = spare_afterwards

    monkeypatch.setattr(ListedService, "__abstractmethods__", frozenset())
    service = ListedService(Mock(key=own), Mock(ledger=ledger), bool, presence := Mock(leave=leave))
    assert (not asyncio.run(service.withdraw_unless_needed())) == goes != presence.stay.called


@pytest.mark.parametrize(("other_seats", "goes"), [(1, True), (3, False)])
def test_relays_that_leave_at_once_count_each_others_repeated_seats(monkeypatch, other_seats, goes):
    """Three seats are spare, and ours is one."""
    roster = town(relays=12).gateway.ledger.roster
    own, other, *_ = roster.relays()
    seats = roster.epoch.committee
    repeats = tuple(seat for seat in seats if seat.id == other.id) * (other_seats - 1)
    roster.epoch = replace(roster.epoch, committee=seats + repeats)
    ledger = Mock(roster=roster, spare_seats=Mock(return_value=3))
    presence = Mock(leave=lambda: roster.apply([Rekeyed(relay.number, b"") for relay in (own, other)]))
    monkeypatch.setattr(ListedService, "__abstractmethods__", frozenset())
    service = ListedService(Mock(key=own), Mock(ledger=ledger), bool, presence)
    assert (not asyncio.run(service.withdraw_unless_needed())) == goes != presence.stay.called


@pytest.mark.parametrize("linked", [False, True])
def test_a_resting_host_is_not_kept_by_its_old_roster(monkeypatch, linked):
    """One that has links and no lease may be in a halt that other leavers have just caused."""
    monkeypatch.setattr(listed, "LEAVE_SECONDS", 0)
    roster = town(hosts=5).gateway.ledger.roster
    monkeypatch.setattr(ListedService, "__abstractmethods__", frozenset())
    ledger = Mock(roster=roster, leased=lambda: False)
    service = ListedService(Mock(key=roster.hosts()[0]), Mock(ledger=ledger), bool, Mock())
    monkeypatch.setattr(listed, "harm_of_leaving", lambda *_: "the network would lack a host")
    service.links = lambda: (linked, "")
    assert (not asyncio.run(service.withdraw_unless_needed())) != linked


def test_the_second_of_six_hosts_to_leave_is_told_that_tool_calls_would_stop():
    network = club(6, 4)
    roster, barred = network.gateway.ledger.roster, network.gateway.client.entries.barred
    visitor = Mock(catch_up=AsyncMock(), spare_seats=AsyncMock(return_value=1), ledger=Mock(roster=roster))
    for stops in (False, True):
        visitor.folder.key = next(h for h in roster.hosts() if h.sealing_key and h.operator not in barred)
        assert ("tool calls" in (asyncio.run(leave._harm(visitor)) or "")) == stops
        (host := network.hosts[visitor.folder.key.id]).drain()
        host.presence.leave()
        network.world.run(20)
        assert lost_to("no_jury", network, network.ask(tool_request(seed=stops + 1))) == stops


@pytest.mark.parametrize("others", [0, 1])
def test_hosts_that_leave_at_once_turn_back_if_tool_calls_would_stop(monkeypatch, others):
    roster = club(6, 4).gateway.ledger.roster
    own, *rest = roster.hosts()
    presence = Mock(leave=lambda: roster.apply([Rekeyed(host.number, b"") for host in (own, *rest[:others])]))
    monkeypatch.setattr(ListedService, "__abstractmethods__", frozenset())
    ledger = Mock(roster=roster, spare_seats=Mock(return_value=1))
    service = ListedService(Mock(key=own), Mock(ledger=ledger), bool, presence)
    assert bool(asyncio.run(service.withdraw_unless_needed())) == bool(others) == presence.stay.called
