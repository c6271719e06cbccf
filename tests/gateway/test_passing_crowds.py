"""A busy network's ordinary swings, which a queue must not take for overloads."""

import pytest

from hearthnet.routing.core import LEAST_SHARE
from tests.gateway.test_queue import CAPACITY, STREAMS, Hosts, Job


class Opening(Job):
    begins_checks = True


@pytest.mark.parametrize("share", [LEAST_SHARE - 1, LEAST_SHARE])
def test_a_new_conversation_outwaits_full_hosts_only_if_they_give_its_gateway_a_share(share):
    hosts = Hosts(streams=share, lengths=lambda: 10)
    hosts.load(share, 1, flow="plain")
    new = Opening(hosts, "tools")
    hosts.world.run(5)
    assert bool(new.failure) == (share < LEAST_SHARE)
    hosts.world.run(7)
    assert bool(new.waited) == (share == LEAST_SHARE)


def test_a_backlog_that_one_round_of_answers_clears_is_not_refused():
    hosts = Hosts()
    jobs = hosts.load(1.2 * CAPACITY, 20)
    assert STREAMS / 2 < len(hosts.queue) < STREAMS
    jobs += hosts.load(CAPACITY / 2, 20)
    assert all(job.waited for job in jobs)
