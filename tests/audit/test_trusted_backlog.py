"""A trusted juror's backlog goes to the others while they can still read all of it."""

import pytest

from hearthnet.gateway.outcome import Options
from tests.audit.test_agents import overhear, slow_down
from tests.audit.test_trusted_jurors import with_a_friend
from tests.gateway.rig import completed, tool_request


def read_in_turn(host, seconds):
    real, free_at = host.engine.score, 0.0

    def score(*job):
        nonlocal free_at
        now = host.runtime.now()
        free_at = max(free_at, now) + seconds
        return host.runtime.call_later(free_at - now, lambda: real(*job)).cancel

    host.engine.score = score


@pytest.mark.parametrize("trusted", [False, True])
def test_a_busy_trusted_juror_makes_no_call_of_a_burst_miss_its_deadline(trusted):
    town, _, _ = with_a_friend()
    if not trusted:
        town.gateway.auditor.trusted = frozenset()
    for host in town.hosts.values():
        read_in_turn(host, 1.0)
    slow_down(town, 100, hosts=1)
    for call in [town.ask(tool_request(f"Look at {each}."), Options(deadline=60)) for each in range(12)]:
        completed(town, call)


def test_a_trusted_juror_alone_reads_bursts_that_it_has_the_time_for():
    town, friend, _ = with_a_friend()
    read_in_turn(town.hosts[friend], 3.0)
    heard = overhear(town)
    for burst in range(5):
        for call in [town.ask(tool_request(f"See {burst}, {n}."), Options(deadline=60)) for n in range(12)]:
            completed(town, call)
    assert {juror for juror, _ in heard} == {friend}
