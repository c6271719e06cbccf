"""Among many relays no entry's operator reads a prompt, and yet a client's entries leave it a jury."""

from collections import Counter
from itertools import combinations

import pytest
from msgspec.structs import replace

from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Completion, State
from hearthnet.host.core import Host
from hearthnet.lab.network import Network
from hearthnet.ledger.jury import quorum_among
from hearthnet.ledger.records import Parameters, Standing
from hearthnet.overlay.client.entries import KEPT, sparing_jurors
from tests.gateway.rig import cheat, completed, request, tool_request
from tests.ledger.book_rig import Rig


class People(Network):
    """A few people run all the relays between them."""

    people = 10

    def _new_key(self):
        known = self._relay_operators
        # A relay's own key has been made by the time that its operator's is asked for.
        wants_operator = (
            len(self.machines) > len(known) >= self.people and not self._operators and len(known) < 30
        )
        return known[len(known) % self.people] if wants_operator else super()._new_key()


@pytest.mark.parametrize(("build", "hosts"), [(People, 10), (Network, 6)])
def test_tool_calls_are_served_where_the_operators_of_thirty_relays_run_the_few_hosts(build, hosts):
    network = build(1, relays=30, hosts=hosts, gateways=6, profile="mid", shared_operators=True).start()
    gateways = list(network.gateways.values())
    calls = [network.ask(tool_request(seed=n), gateway=each) for n, each in enumerate(gateways)]
    network.finish(*calls)
    assert [each.endings[0] for each in calls if not isinstance(each.endings[0], Completion)] == []


@pytest.mark.parametrize(("build", "hosts"), [(People, 16), (People, 10), (Network, 6)])
def test_elsewhere_thirty_relays_keep_every_entrys_operator_from_reading(build, hosts):
    network = build(1, relays=30, hosts=hosts, shared_operators=hosts < 16).start()
    assert not network.gateway.client.entries.small_network


def test_a_gateway_whose_entries_operators_run_half_of_six_hosts_gets_tool_calls():
    network = Network(1, relays=30, hosts=6, gateways=24, profile="mid", shared_operators=True).start()
    roster = network.gateway.ledger.roster
    hosting = {host.operator for host in roster.hosts()}

    def first_six(gateway):
        return {roster.nodes[relay].operator for relay in gateway.client.entries._candidates[:KEPT]}

    unlucky = max(network.gateways.values(), key=lambda each: len(hosting & first_six(each)))
    assert len(hosting & first_six(unlucky)) >= 3
    network.finish(call := network.ask(tool_request(), gateway=unlucky))
    assert isinstance(call.endings[0], Completion), call.endings[0]
    for gateway in network.gateways.values():
        entries, six = gateway.client.entries, first_six(gateway)
        assert {roster.nodes[relay].operator for relay in entries.kept} == entries.operators <= six
        assert len(entries.operators) == KEPT - max(0, len(hosting & six) - 2)


def test_no_host_changes_the_entries_by_leaving():
    network = Network(1, relays=30, hosts=6, gateways=24, shared_operators=True).start()
    before = [list(each.client.entries.kept) for each in network.gateways.values()]
    next(iter(network.hosts.values())).leave()
    network.world.run(25)
    assert [each.client.entries.kept for each in network.gateways.values()] == before


@pytest.mark.parametrize(("barred", "served"), [(2, True), (3, False), (5, False)])
def test_no_host_is_used_whose_jury_the_named_entries_keep_from_reading(barred, served):
    network = Network(1, relays=30, hosts=6, shared_operators=True, parameters=Parameters(audit_rate=0.0))
    (name,), machine = network.start().gateways, network.gateway.runtime
    roster = network.gateway.ledger.roster
    hosting = {host.operator for host in roster.hosts()}
    named = [relay for relay in roster.relays() if relay.operator in hosting][:barred]
    named += [relay for relay in roster.relays() if relay.operator not in hosting][: KEPT - barred]
    machine.crash()
    key, entries = SigningKey(bytes(32)), [relay.address for relay in named]
    network.gateways[name] = Gateway(machine, network.genesis, machine.store, key, entries=entries)
    network.world.run(10)
    network.finish(reading := network.ask(request()))
    assert getattr(reading.endings[0], "code", None) == (None if served else "no_jury")


def test_among_ten_people_with_thirty_relays_one_gateway_has_a_cheat_condemned():
    swap = cheat("swap")
    network = People(
        1, relays=30, hosts=10, shared_operators=True, build_host=lambda index: Host if index else swap
    ).start()
    roster, culprit = network.gateway.ledger.roster, next(iter(network.hosts))
    assert network.gateway.client.exposure().may_read(roster.nodes[culprit])
    for seed in range(100):
        network.ask(request(f"Name {seed} rivers.", seed, max_tokens=40))
        network.world.run(0.3)
    network.world.run(20)
    assert roster.nodes[culprit].standing in (Standing.SUSPENDED, Standing.DROPPED)


def run_by(people, fleets):
    """A roster whose 30 relays the first `people` run, and where each person has its fleet of hosts."""
    roster = Rig(relays=30, hosts=sum(fleets)).roster
    owners = [number % people for number in range(30)]
    owners += [person for person, fleet in enumerate(fleets) for _ in range(fleet)]
    for node, person in zip([*roster.relays(), *roster.hosts()], owners, strict=True):
        roster.nodes[node.id] = roster.numbered[node.number] = replace(node, operator=bytes([person]))
    return roster


@pytest.mark.parametrize(
    ("people", "fleets"),
    [
        (8, [1, 1, 1, 0, 0, 0, 0, 0, 3, 3, 3, 3]),
        (11, [1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 1, 2, 2, 2, 2]),
        (10, [2] * 10 + [1] * 5),
        (10, [16, 1, 1, 1, 1] + [0] * 5 + [1] * 4),
        (9, [1] * 9),
        (6, [3, 3, 0, 0, 0, 0, 1, 1, 1]),
    ],
)
def test_where_three_entries_can_be_spared_none_reads_and_any_six_leave_each_jury_its_quorum(people, fleets):
    roster = run_by(people, fleets)
    for six in combinations(roster.relays()[:people], KEPT):
        barred = {roster.nodes[relay].operator for relay in sparing_jurors(roster, six)}
        for accused in {b"a newcomer", *(host.operator for host in roster.hosts())}:
            may_read = Counter(
                each.operator not in barred for each in roster.hosts() if each.operator != accused
            )
            assert may_read[True] >= quorum_among(may_read.total())


class SixPeople(People):
    people = 6


def test_however_few_people_run_thirty_relays_no_entrys_operator_reads():
    network = SixPeople(1, relays=30, hosts=6, shared_operators=True).start()
    client = network.gateway.client
    hosts = [host for host in client.ledger.roster.hosts() if host.operator in client.entries.operators]
    assert len(hosts) == 3 and not any(map(client.exposure().may_read, hosts))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Three entries leave two jurors of five.")
def test_six_people_who_run_thirty_relays_and_all_the_hosts_are_served():
    network = SixPeople(1, relays=30, hosts=6, shared_operators=True).start()
    completed(network, network.ask(request()))


def test_where_jurors_are_plentiful_no_door_of_a_held_answer_reads_it():
    network = Network(1, relays=30, hosts=24, shared_operators=True).start()
    for seed in range(10):
        exposure = (call := network.ask(tool_request(seed=seed))).query._search.exposure
        assert network.world.run_until(lambda call=call: call.query.state is State.STREAMING, 10)
        doors = set(exposure._doors)
        completed(network, call)
        assert len(exposure.readers) > 6 and doors and doors.isdisjoint(exposure.readers)
