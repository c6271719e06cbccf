"""A query that meets one short outage after another waits for each, but not for ever."""

from hearthnet.gateway.grace import GRACE_SECONDS, Grace
from hearthnet.gateway.outcome import State
from hearthnet.lab.network import Network
from tests.audit.support import question
from tests.gateway.rig import completed, town


def test_an_outage_during_a_long_reading_is_waited_for_though_another_came_before_it():
    network = Network(1, relays=6, hosts=8, profile="mid").start()
    auditor, world = network.gateway.auditor, network.world
    usable, opens = auditor.usable, world.time + 1
    auditor.usable = lambda host: world.time > opens and usable(host)
    reading = network.ask(question(1, words=12_000))
    world.run(1 + GRACE_SECONDS)
    assert reading.query.state is State.ASKING
    for attempt in reading.query._race:
        network.machines[attempt.host.id].crash()
    opens = float("inf")
    assert world.run_until(lambda: reading.query.state is not State.ASKING, 20)
    opens = world.time + 1
    completed(network, reading)


def test_hosts_that_accept_and_give_nothing_renew_the_grace_only_once():
    network = town()
    grace = Grace(network.ask(question(1)).query._services, float("inf"))
    for _ in range(2):
        assert grace.pause(under_way=False)
        network.world.run(GRACE_SECONDS)
        grace.accepted()
    assert grace.pause(under_way=False) is None
