"""Among a few people a gateway has one or two entries, and outlasts their faults."""

from functools import partial
from math import inf

import pytest
from msgspec.structs import replace

from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Options
from hearthnet.lab.network import Network
from hearthnet.models.request import Message
from hearthnet.overlay.client import paths
from hearthnet.overlay.client.exchange import Exchange
from hearthnet.overlay.client.exposure import Aside
from hearthnet.overlay.wire import cells
from hearthnet.overlay.wire.cells import Fault
from tests.gateway.rig import TOOL, completed, failed, lost_to, request, tool_request

with_and_without_the_fault = pytest.mark.parametrize("fault", [False, True])


def audited_answers_under_way(people):
    """Each person runs a relay and a host. The answers have about 5 s to go."""
    network = Network(1, people, people, profile="mid", shared_operators=True).start()
    asked = [request(f"Name {seed} rivers.", seed, max_tokens=300) for seed in range(6)]
    readings = [network.ask(each, Options(audit_always=True)) for each in asked]
    network.world.run(3)
    return network, readings


@with_and_without_the_fault
def test_held_answers_outlast_one_relays_restart_among_six_people(fault):
    network, readings = audited_answers_under_way(6)
    if fault:
        relay = next(iter(network.relays))
        network.machines[relay].crash()
        network.world.run(5)
        network.restart(relay)
    assert not lost_to("answer_unchecked", network, *readings)


@with_and_without_the_fault
def test_held_answers_outlast_a_short_drop_of_the_users_connection_among_seven_people(fault):
    network, readings = audited_answers_under_way(7)
    if fault:
        network.world.isolate([network.gateway.runtime])
    for seed in range(4):
        readings.append(network.ask(tool_request(seed=seed)))
        network.world.run(1)
    network.world.run(3)
    network.world.heal()
    assert not lost_to("no_jury", network, *readings)


def after_a_call(seed=1):
    """A request with tools that the stand-in answers in plain text."""
    return replace(request(seed=seed, max_tokens=300, tools=(TOOL,)), messages=(Message("tool", "A river."),))


@with_and_without_the_fault
def test_plain_answers_to_requests_with_tools_outlast_a_short_drop_among_six_people(fault):
    network = Network(1, 6, 6, profile="mid", shared_operators=True).start()
    readings = [network.ask(after_a_call(seed)) for seed in range(4)]
    network.world.run(3)
    if fault:
        network.world.isolate([network.gateway.runtime])
    for seed in range(4):
        readings.append(network.ask(request(seed=seed)))
        network.world.run(1)
    network.world.run(3)
    network.world.heal()
    assert not lost_to("no_jury", network, *readings)


def is_aside(exchange):
    return isinstance(exchange, Exchange) and isinstance(exchange._paths._exposure, Aside)


@pytest.fixture
def routes(monkeypatch):
    """The client, entry and host of every path that is opened."""
    opened, open_path = [], paths.Path.open

    def recorded(path, host, *rest):
        # Checkups and polls carry no prompt.
        if path._listener is not path._board.checkup and not is_aside(path._listener):
            opened.append((path._board, path.entry, host))
        return open_path(path, host, *rest)

    monkeypatch.setattr(paths.Path, "open", recorded)
    return opened


def one_query_among_six(routes, asked, options=None, standbys=False):
    """Returns once its shares are written, with the two entries that carry them.

    A few people have `standbys` only if those who run the relays run no hosts.
    """
    network = Network(1, 6 - standbys, 6, profile="mid", shared_operators=not standbys).start()
    assert len(network.gateway.client.entries.candidates) == (4 if standbys else 2)
    reading = network.ask(asked, options)
    assert network.world.run_until(lambda: routes, 1)
    first, second = (entry.id for _, entry, _ in routes)
    assert first != second
    return network, reading, (first, second)


def test_a_held_answer_makes_do_with_one_carrier_and_no_carriers_operator_reads_it(routes):
    network, reading, carriers = one_query_among_six(routes, request(), Options(audit_always=True))
    network.machines[carriers[0]].crash()
    completed(network, reading)
    ours = [(entry, host) for board, entry, host in routes if board is network.gateway.client]
    assert {entry.id for entry, _ in ours} == set(carriers)
    assert {entry.operator for entry, _ in ours}.isdisjoint(host.operator for _, host in ours)


def test_a_tool_call_waits_for_its_carriers_to_restart(routes):
    network, reading, carriers = one_query_among_six(routes, tool_request())
    for relay in carriers:
        network.machines[relay].crash()
    network.world.run(4)
    for relay in carriers:
        network.restart(relay)
    assert not lost_to("no_relays", network, reading)


def test_a_tool_call_whose_carriers_never_return_goes_on_through_a_standby(routes):
    network, reading, carriers = one_query_among_six(routes, tool_request(), standbys=True)
    for relay in carriers:
        network.machines[relay].crash()
    network.world.run(11)
    assert reading.endings
    completed(network, reading)


@pytest.mark.parametrize(
    ("asked", "after"), [(tool_request(), 0), (after_a_call(), 2)], ids=["call", "stream"]
)
def test_without_standbys_a_query_whose_carriers_never_return_fails_within_the_grace(routes, asked, after):
    network, reading, carriers = one_query_among_six(routes, asked)
    network.world.run(after)
    for relay in carriers:
        network.machines[relay].crash()
    network.world.run(11)
    assert reading.endings and "hearthnet start-afresh" in failed(network, reading).message
    assert {entry.id for board, entry, _ in routes if board is network.gateway.client} == set(carriers)


def test_a_plain_answer_to_a_request_with_tools_outlives_both_its_carriers(routes):
    network, reading, carriers = one_query_among_six(routes, after_a_call(), standbys=True)
    network.world.run(2)
    assert reading.text and not reading.endings
    for relay in carriers:
        network.machines[relay].crash()
    completed(network, reading)


@with_and_without_the_fault
def test_a_plain_answer_to_a_request_with_tools_outlives_carriers_that_die_as_it_leaves(routes, fault):
    network, reading, carriers = one_query_among_six(routes, after_a_call(), standbys=True)
    for relay in carriers if fault else ():
        network.machines[relay].crash()
    assert not lost_to("no_relays", network, reading)


def refuse(network, relays, fault, seconds=inf):
    """For so long, these entries answer each of the gateway's new paths with `fault`."""
    client, until = network.gateway.client, network.world.time + seconds
    open_circuit = client.open

    def refused(link, body, circuit):
        if link.peer not in relays or network.world.time > until:
            return open_circuit(link, body, circuit)
        name = client.runtime.random(cells.CIRCUIT_BYTES)
        client._circuits[link][name] = circuit
        fail = partial(circuit.on_cell, cells.FAIL, bytes([fault]))
        client.runtime.call_later(0.05, lambda: name in client._circuits.get(link, ()) and fail())
        return name

    client.open = refused


@pytest.mark.parametrize("fault", cells.ENTRY_FAULTS)
def test_a_last_carrier_that_pleads_want_of_room_holds_no_query_past_the_grace(routes, fault):
    network, reading, (liar, other) = one_query_among_six(routes, tool_request(), standbys=True)
    refuse(network, [liar], fault)
    network.machines[other].crash()
    network.world.run(2)
    later = network.ask(request(seed=2, max_tokens=20))
    network.world.run(10)
    assert reading.endings
    completed(network, later)


def test_a_tool_call_outlasts_its_last_carriers_short_limit(routes):
    network, reading, (last, other) = one_query_among_six(routes, tool_request())
    refuse(network, [last], Fault.LIMITED, seconds=6)
    network.machines[other].crash()
    completed(network, reading)


def test_a_true_limit_at_named_entries_is_waited_out():
    network = Network(1, 6, 6, profile="mid", shared_operators=True).start()
    (name,), machine = network.gateways, network.gateway.runtime
    two = network.gateway.ledger.roster.relays()[:2]
    machine.crash()
    machine.store.replace({})  # It is another user's gateway.
    key, named = SigningKey(bytes(32)), [relay.address for relay in two]
    network.gateways[name] = Gateway(machine, network.genesis, machine.store, key, entries=named)
    network.world.run(10)
    for seed in range(8):
        refuse(network, [relay.id for relay in two], Fault.LIMITED, seconds=14)
        completed(network, network.ask(request(seed=seed), Options(deadline=120)))
        network.world.run(30)


def test_a_last_carriers_limit_is_believed_if_other_queries_meet_it_elsewhere(routes):
    network, reading, (_, other) = one_query_among_six(routes, tool_request())
    refuse(network, network.relays, Fault.LIMITED)
    network.machines[other].crash()
    for seed in range(2, 6):
        network.ask(request(seed=seed))
    network.world.run(20)
    assert not reading.endings


def test_a_tool_call_outlasts_a_true_limit_at_every_entry_with_one_carrier_dead(routes):
    network, reading, (_, other) = one_query_among_six(routes, tool_request())
    refuse(network, network.relays, Fault.LIMITED, seconds=14)
    network.machines[other].crash()
    for seed in range(2, 6):
        network.ask(request(seed=seed))
    assert not lost_to("no_relays", network, reading)


@pytest.mark.parametrize(("seed", "fault"), [(1, False), (2, False), (2, True)])
def test_a_tool_call_outlives_one_dead_carrier_and_meets_the_limit_of_the_other(
    routes, monkeypatch, seed, fault
):
    """One of the six people runs three hosts, so a second host could be checked without a third's juror."""
    add_host = Network._add_host
    monkeypatch.setattr(
        Network,
        "_add_host",
        lambda self, i, how, _: add_host(self, i, how, self._relay_operators[max(0, i - 2)]),
    )
    network = Network(seed, 6, 8, profile="mid").start()
    routes.clear()
    reading = network.ask(tool_request("q0", seed=0))
    network.world.run(0.3)
    liar, other = [entry.id for board, entry, _ in routes if board is network.gateway.client][:2]
    network.machines[other].crash()
    refuse(network, [liar] if fault else [], Fault.LIMITED)
    assert lost_to("rate_limit_exceeded", network, reading) == fault
    assert {entry.id for board, entry, _ in routes if board is network.gateway.client} == {liar, other}
