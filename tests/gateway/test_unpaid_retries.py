"""A query that relays refused for want of room, and that finds the budget for retries spent."""

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.gateway.query import End, Query
from tests.gateway.rig import completed, failed, request, route_to, town
from tests.ledger.test_open_collusion import known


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


@pytest.mark.parametrize("waiting", [20, known(400, "A retry that succeeds earns only half of another")])
def test_retries_that_all_succeed_are_paid_before_half_of_a_40_s_deadline(waiting):
    network = town(hosts=16, profile="instant")
    budget = network.gateway.client.budget
    for _ in range(20):
        while waiting and budget.spend():
            budget.earn()
            waiting -= 1
        network.world.run(1)
    assert not waiting
