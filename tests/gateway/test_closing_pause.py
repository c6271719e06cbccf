"""What hosts that pause do to an answer that another host is writing."""

import pytest

from tests.gateway.rig import lost_to, request, town, under_way

CLOSES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A host waits only for its own answers")


@pytest.mark.parametrize("paused", [4, pytest.param(5, marks=CLOSES)])
def test_an_answer_outlives_the_pauses_of_other_hosts(paused):
    network = town(hosts=8)
    reading, writer = under_way(network, request(max_tokens=1300))
    for host in [host for host in network.hosts.values() if host is not writer][:paused]:
        # `Rests` needs real time. These are its steps for a host that has no answers.
        host.drain()
        host.presence.leave()
    assert not lost_to("no_jury", network, reading)
