"""Queries whose uploads were wasted, and that find the budget for retries spent."""

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.gateway.query import End, Query
from tests.gateway.rig import completed, failed, request, route_to, town
from tests.gateway.test_overload import done


@pytest.mark.parametrize(
    ("end", "code"), [(End.LIMITED, "rate_limit_exceeded"), (End.OVERLOADED, "overloaded")]
)
def test_it_holds_up_new_queries_only_briefly_and_is_refused_with_its_cause(monkeypatch, end, code):
    network, on_end = town(hosts=16, profile="instant"), Query.on_end
    network.gateway.client.budget.spend = lambda: False
    route_to(network, host := next(iter(network.hosts)))
    network.machines[host].crash()
    with monkeypatch.context() as patch:
        patch.setattr(Query, "on_end", lambda query, attempt, _: on_end(query, attempt, end))
        unpaid = network.ask(request(max_tokens=1), Options(deadline=40))
        assert network.world.run_until(lambda: unpaid.query._grace.unpaid, 5)
    new = network.ask(request("Name a hill.", max_tokens=1))
    completed(network, new)
    assert 0.5 < new.ended - new.asked < 3
    assert failed(network, unpaid).code == code and unpaid.ended - unpaid.asked < 25


def test_a_batch_whose_first_attempts_all_met_paused_hosts_is_served_soon_after():
    network = town(relays=4, profile="instant")
    hosts = [network.machines[host] for host in network.hosts]
    completed(network, network.ask(request(max_tokens=1)))
    for host in hosts:
        host.pause()
    batch = [network.ask(request(f"Count {n}.", max_tokens=1), Options(deadline=40)) for n in range(400)]
    network.world.run(3)
    for host in hosts:
        host.resume()
    network.finish(*batch)
    assert all(map(done, batch)) and max(each.ended - each.asked for each in batch) < 15
