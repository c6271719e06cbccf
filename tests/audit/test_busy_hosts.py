"""A busy honest host withdraws before a probe gives up on it, so no juror finds it silent."""

import pytest

from hearthnet.lab import network
from hearthnet.models.profiles import Profile
from tests.audit.agitator import Agitator
from tests.audit.support import Town


@pytest.mark.parametrize("delay", [0, 0.4, 0.8])
@pytest.mark.parametrize("speed", [2500, 200, 60])
def test_a_host_that_overruns_the_longest_wait_that_a_probe_accepts_is_not_silent(monkeypatch, speed, delay):
    """Its queue is as long as a probe's patience, and other programs then take its cores."""
    monkeypatch.setattr(network, "host_profile", lambda *_: Profile("a small machine", speed))
    town = Town(hosts=6)
    host = town.honest[0]
    engine = town.hosts[host].engine
    generate = engine.generate

    def with_a_long_queue(request, given, patience, *more):
        engine._announce = lambda planned: max(planned, patience)
        return generate(request, given, patience, *more)

    engine.generate = with_a_long_queue
    engine.backend.read = lambda *order: None
    town.machines[host].uplink.queue = delay
    for _ in range(3):
        Agitator(town.gateway.client).complain(host)
        town.world.run(45)
    assert town.hosts[host].queries >= 10
    assert town.total("audit_found_silent") == 0 and town.honest_unharmed()
