"""No entry's operator reads a prompt, so where few people run the hosts a gateway keeps few entries."""

import pytest
from msgspec.structs import replace

from hearthnet.audit.abstention import Abstention
from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway import refusals
from hearthnet.gateway.core import Gateway
from hearthnet.host.core import Host
from hearthnet.lab.network import Network
from hearthnet.ledger.records import UNSEATED_REPUTATION, Parameters, Standing
from hearthnet.ledger.roster import Listed, seated
from hearthnet.models.standin import STANDIN
from hearthnet.overlay.client.entries import KEPT
from tests.gateway.rig import cheat, lost_to, request, tool_request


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


class SevenPeople(People):
    people = 7


class TwoHostsEach(People):
    def _add_host(self, index, build, operator):
        return super()._add_host(index, build, operator if index < 20 else None)


def ending(network, query, gateway=None):
    network.finish(reading := network.ask(query, gateway=gateway))
    return getattr(reading.endings[0], "code", "completed")


def six_hosts_with_entries_of(barred, seed=1, suspect=None):
    """The gateway names six entries, `barred` of them run by hosts' operators, but none by `suspect`'s."""
    network = Network(
        seed,
        relays=30,
        hosts=6,
        shared_operators=True,
        parameters=Parameters(audit_rate=0.0),
        build_host=lambda index: suspect if suspect and not index else Host,
    )
    (name,), machine = network.start().gateways, network.gateway.runtime
    roster = network.gateway.ledger.roster
    hosting = {host.operator for host in roster.hosts()}
    spared = {roster.nodes[next(iter(network.hosts))].operator} if suspect else set()
    named = [relay for relay in roster.relays() if relay.operator in hosting - spared][:barred]
    named += [relay for relay in roster.relays() if relay.operator not in hosting][: KEPT - barred]
    machine.crash()
    machine.store.replace({})  # It is another user's gateway.
    key, entries = SigningKey(bytes(32)), [relay.address for relay in named]
    network.gateways[name] = Gateway(machine, network.genesis, machine.store, key, entries=entries)
    network.world.run(10)
    return network


def six_hosts_after_entries_of(barred):
    """All six named entries have seen the address within the week, as after a run of fresh starts."""
    network = six_hosts_with_entries_of(barred)
    entries = network.gateway.client.entries
    for relay in entries.named.addresses:
        entries.sides.move_early(relay)
    network.world.run(1)
    assert len(readers(network)) == 6 - barred
    return network


def readers(network):
    return list(filter(network.gateway.client.exposure().may_read, network.gateway.ledger.roster.hosts()))


def test_ten_people_who_run_thirty_relays_and_all_the_hosts_get_tool_calls():
    network = People(1, relays=30, hosts=10, shared_operators=True).start()
    assert not lost_to("no_jury", network, network.ask(tool_request()))


def test_a_gateway_whose_entries_operators_run_half_of_six_hosts_gets_tool_calls():
    network = six_hosts_with_entries_of(3)
    assert not lost_to("no_jury", network, network.ask(tool_request()))


@pytest.mark.parametrize(("build", "hosts"), [(People, 10), (TwoHostsEach, 25)])
def test_a_new_host_is_admitted_where_ten_people_run_thirty_relays(build, hosts):
    network = build(1, relays=30, hosts=hosts, shared_operators=True).start()
    newcomer = network.join()
    network.world.run(40)
    assert network.gateway.ledger.roster.nodes[newcomer].standing is Standing.VERIFIED


def test_seven_people_who_run_thirty_relays_and_all_the_hosts_are_served():
    network = SevenPeople(1, relays=30, hosts=7, shared_operators=True).start()
    assert not lost_to("no_jury", network, network.ask(request()))


def plain_queries_drawn_for_audits(network):
    """One a second. A drawn answer isn't held, but a case that ends undecided puts its host on probation."""
    network.gateway.auditor.lottery.draws = lambda *_: True
    readings = []
    for seed in range(10):
        readings.append(network.ask(request(f"Name {seed} rivers.", seed, max_tokens=10)))
        network.world.run(1)
    return readings


def test_plain_queries_complete_where_entries_leave_two_honest_hosts():
    network = six_hosts_with_entries_of(4, seed=3)
    assert not lost_to("no_jury", network, *plain_queries_drawn_for_audits(network))


def test_plain_queries_complete_where_entries_leave_three_hosts_and_one_stalls_and_lies():
    network = six_hosts_with_entries_of(3, suspect=cheat("stall+frame"))
    assert not lost_to("answer_unchecked", network, *plain_queries_drawn_for_audits(network))


def test_tool_calls_are_served_where_entries_leave_three_jurors_of_five():
    network = six_hosts_with_entries_of(2)
    assert {ending(network, tool_request(seed=seed)) for seed in range(20)} == {"completed"}


@pytest.mark.parametrize(("build", "people"), [(People, 10), (SevenPeople, 7)])
def test_however_few_people_run_thirty_relays_no_entrys_operator_reads(build, people):
    network = build(1, relays=30, hosts=people, shared_operators=True).start()
    entries = network.gateway.client.entries
    operators = {network.gateway.ledger.roster.nodes[relay].operator for relay in entries.kept}
    assert len(entries.kept) == len(operators) == people // 3
    assert operators.isdisjoint(host.operator for host in readers(network))
    assert len(readers(network)) == people - len(operators)


def test_no_host_changes_the_entries_by_leaving():
    network = Network(1, relays=30, hosts=6, gateways=24, shared_operators=True).start()
    before = [list(each.client.entries.kept) for each in network.gateways.values()]
    next(iter(network.hosts.values())).leave()
    network.world.run(25)
    assert [each.client.entries.kept for each in network.gateways.values()] == before


@pytest.mark.parametrize(("barred", "expected"), [(3, "completed"), (4, "completed"), (5, "no_jury")])
def test_no_host_is_used_whose_jury_the_named_entries_keep_from_reading(barred, expected):
    assert ending(six_hosts_after_entries_of(barred), request()) == expected


def test_a_gateway_whose_entries_leave_too_few_readers_is_not_ready():
    assert six_hosts_after_entries_of(4).gateway.ready
    assert six_hosts_after_entries_of(5).gateway.unready() == refusals.NO_READERS


@pytest.mark.parametrize(("barred", "left"), [(2, 4), (3, 3), (4, 0)])
def test_a_host_that_declines_to_judge_shuts_out_no_rival_but_with_itself(barred, left):
    network = six_hosts_after_entries_of(barred)
    leave_usable = network.gateway.client.entries.leave_usable
    assert all(map(leave_usable, readers(network)))
    host = network.hosts[readers(network)[0].id]
    Abstention(host.ledger, host.key, lambda: [STANDIN.name])
    network.world.run(20)
    assert network.gateway.ledger.roster.nodes[host.key.id].abstains
    assert sum(map(leave_usable, readers(network))) == left
    assert ending(network, request()) == ("completed" if left else "no_jury")


def test_an_unseated_juror_shuts_out_no_rival_but_with_itself():
    network = six_hosts_after_entries_of(4)
    ledger, unseated = network.gateway.ledger, replace(readers(network)[0], reputation=UNSEATED_REPUTATION)
    ledger.roster.apply(changes := [Listed(unseated)])
    ledger._tell_watchers(changes)
    assert not seated(unseated)
    assert not any(map(network.gateway.client.entries.leave_usable, readers(network)))


def test_among_ten_people_a_gateway_is_served_after_its_three_linked_entries_restart():
    network = People(1, relays=30, hosts=10, shared_operators=True).start()
    linked = [relay.id for relay, _ in network.gateway.client.entries.usable()]
    for relay in linked:
        network.machines[relay].crash()
    network.world.run(30)
    for relay in linked:
        network.restart(relay)
    network.world.run(15)
    assert ending(network, request()) == "completed"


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
