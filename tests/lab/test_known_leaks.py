"""What Hearthnet is known to show, though it should not. Each has a page in journal/bugs."""

import pytest

from hearthnet.lab.network import Network
from hearthnet.lab.peak import COLLUDING
from hearthnet.lab.privacy import linking
from hearthnet.ledger.records import Parameters
from hearthnet.overlay.client.path import Path
from tests.audit.test_trusted_jurors import with_a_friend
from tests.gateway.rig import request, tool_request, town
from tests.lab.test_routesim import simulate


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("frames leave as they are written")
def test_an_entry_and_a_reader_cannot_link_a_query_by_its_timing():
    recording = linking.busy_network(1, relays=14, hosts=14, gateways=6, seconds=6)
    figures = linking.measure(recording, 100, seed=1)
    assert figures["linked_by_timing"] <= 2 * figures["linked_by_content"]


@known("they take what honest hosts decline, or are turned away from")
def test_colluders_read_no_more_than_their_share_of_queries():
    """One run is within the limit at times."""
    for seed in 5, 6, 7:
        figures = simulate("peak", warmup=20, seconds=36, seed=seed, cheat="greedy+hoard+doors+widen")
        assert figures["readers"]["colluders_read_queries"] < 1.2 * COLLUDING


@known("that is how a branch finds its cache")
def test_a_host_cannot_link_two_requests_that_begin_alike():
    network, salts = town(), []
    for host in network.hosts.values():
        host.generate = lambda call, order, plain=host.generate: (
            salts.append(order.placement.salt) or plain(call, order)
        )
    for question in ("Why?", "How?"):
        network.finish(network.ask(request("My notes. " * 150 + question, max_tokens=4)))
    assert len(set(salts)) == len(salts)


@known("it has no other way to find the ledger")
def test_a_gateway_that_is_cut_off_from_its_entries_dials_no_other_relay():
    network = Network(1, relays=32, hosts=5, parameters=Parameters(committee_seats=4)).start()
    machine, dialled = network.gateway.runtime, set()
    entries = [network.machines[relay] for relay in network.gateway.client.entries.candidates]
    dial = machine.dial
    machine.dial = lambda address, *rest: dialled.add(address) or dial(address, *rest)
    network.world.partition([machine], entries)
    network.world.run(60)
    assert len(dialled) <= len(entries)


@known("every host is reached through its doors")
def test_no_door_sees_when_a_trusted_juror_is_asked(monkeypatch):
    (network, friend, _), doors, open_path = with_a_friend(hosts=6), [], Path.open

    def recorded(path, host, *rest):
        if path._board is network.gateway.client and host.id == friend:
            doors.append(path.door)
        return open_path(path, host, *rest)

    monkeypatch.setattr(Path, "open", recorded)
    network.finish(network.ask(tool_request()))
    assert not doors
