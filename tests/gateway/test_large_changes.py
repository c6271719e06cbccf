"""Roster changes too large for one message reach even a gateway that is awake as a snapshot."""

import sys

from hearthnet.gateway.outcome import Options
from tests.gateway.rig import cheat, completed, convict, failed, request, route_to, town, under_way


def test_a_drop_that_arrives_in_a_snapshot_fails_its_hosts_answer_and_no_other(monkeypatch):
    network, snapshots = town(builds=[cheat("swap")]), []
    liar, honest, *_ = network.hosts
    readings = []
    for host in (liar, honest):
        route_to(network, host)
        readings.append(under_way(network, request(seed=len(readings), max_tokens=1200), Options(900))[0])
    for module in list(sys.modules.values()):
        if module.__name__.startswith("hearthnet.ledger") and hasattr(module, "MAX_CHANGES_BYTES"):
            monkeypatch.setattr(module, "MAX_CHANGES_BYTES", 20)
    network.gateway.ledger.watch(lambda changes: snapshots.append(changes is None))
    convict(network, liar)
    assert any(snapshots)
    assert failed(network, readings[0]).code == "answer_disproved"
    assert completed(network, readings[1]).hosts == (honest,)
