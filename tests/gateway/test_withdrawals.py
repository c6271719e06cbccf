"""A host that runs out of room says so. Checks on it would take room at other hosts, and so spread that."""

import pytest

from hearthnet.host.stream import WITHDRAWN
from tests.gateway.rig import completed, town, under_way


@pytest.mark.parametrize(("rate", "cases"), [(0.0, 0), (1.0, 2)])
def test_a_stream_that_its_host_withdraws_brings_no_probe_and_only_the_usual_audits(rate, cases):
    network = town(audit_rate=rate)
    reading, host = under_way(network)
    [stream] = host._streams.running
    stream.decline(WITHDRAWN)
    assert len(completed(network, reading).hosts) == 2
    counters = network.gateway.counters()
    assert (counters["audit_cases"], counters["audit_complaints"]) == (cases, 0)
    assert network.gateway.client.health.score(host.key.id) > 0
