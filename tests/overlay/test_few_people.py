"""Many relays don't make a network large, if their operators are most of those who run its hosts."""

import pytest

from hearthnet.gateway.outcome import Completion
from hearthnet.lab.network import Network
from tests.gateway.rig import tool_request


class People(Network):
    """Ten people run all the relays between them."""

    def _new_key(self):
        known = self._relay_operators
        # A relay's own key has been made by the time that its operator's is asked for.
        wants_operator = len(self.machines) > len(known) >= 10 and not self._operators and len(known) < 30
        return known[len(known) % 10] if wants_operator else super()._new_key()


@pytest.mark.parametrize(("build", "hosts"), [(People, 10), (Network, 6)])
def test_tool_calls_are_served_where_the_operators_of_thirty_relays_run_the_few_hosts(build, hosts):
    network = build(1, relays=30, hosts=hosts, gateways=6, profile="mid", shared_operators=True).start()
    gateways = list(network.gateways.values())
    calls = [network.ask(tool_request(seed=n), gateway=each) for n, each in enumerate(gateways)]
    network.finish(*calls)
    assert [each.endings[0] for each in calls if not isinstance(each.endings[0], Completion)] == []


@pytest.mark.parametrize(("build", "hosts"), [(People, 16), (Network, 6)])
def test_elsewhere_thirty_relays_keep_every_entrys_operator_from_reading(build, hosts):
    network = build(1, relays=30, hosts=hosts, shared_operators=build is Network).start()
    assert not network.gateway.client.entries.small_network


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No entry's operator may read a prompt.")
def test_a_gateway_whose_entries_operators_run_half_of_six_hosts_gets_tool_calls():
    network = Network(1, relays=30, hosts=6, gateways=24, profile="mid", shared_operators=True).start()
    hosting = {host.operator for host in network.gateway.ledger.roster.hosts()}
    unlucky = max(network.gateways.values(), key=lambda each: len(hosting & each.client.entries.operators))
    network.finish(call := network.ask(tool_request(), gateway=unlucky))
    assert isinstance(call.endings[0], Completion), call.endings[0]
