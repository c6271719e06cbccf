"""Whole relays in a simulated world: the ledger wastes no time once over a third of its seats start again."""

import pytest

from hearthnet.lab.network import Network
from hearthnet.ledger.consensus.member import VIEW_SECONDS
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state import book


def after_a_cut(seed):
    """The last four of ten to lead were down for 30 s, and three have just started. Returns their ids too."""
    network = Network(seed, relays=10).start()
    network.world.run(20)
    chain = next(iter(network.relays.values())).ledger.chain
    network.world.run_until(lambda height=chain.head.height: chain.head.height > height, 5)
    *returning, dead = [chain.seats[seat].id for seat in chain.leaders()][-4:]
    for relay in (*returning, dead):
        network.machines[relay].crash()
    network.world.run(30)
    for relay in returning:
        network.restart(relay)
    del network.relays[dead]
    return network, returning


@pytest.mark.parametrize("seed", range(2))
def test_heartbeats_that_waited_for_their_links_show_neither_slow_links_nor_a_wrong_clock(seed):
    network, returning = after_a_cut(seed)
    network.world.run(0.01)
    for relay in returning:
        network.machines[relay].pause()  # They have dialled, and get no CPU for the handshakes.
    network.world.run(2.5)
    for relay in returning:
        network.machines[relay].resume()
    network.world.run(0.3)
    for _ in range(60):
        ledgers = [relay.ledger for relay in network.relays.values()]
        assert [(each.voter.pulse.delay(), each.obstacle()) for each in ledgers] == [(0, None)] * 9
        network.world.run(0.25)


@pytest.mark.parametrize("seed", range(2))
def test_returning_seats_do_not_wait_out_a_view_that_the_others_have_given_up(seed):
    network, returning = after_a_cut(seed)
    ledgers = [network.relays[relay].ledger for relay in returning]
    assert network.world.run_until(lambda: any(it.member and it.member.core.voting for it in ledgers), 10)
    core = next(each.member.core for each in ledgers if each.member.core.voting)
    view = core.view
    assert network.world.run_until(lambda: core.view > view or core.finalization, VIEW_SECONDS / 2)


def test_a_relay_that_has_a_snapshot_starts_without_working_out_the_first_state(monkeypatch):
    network = Network(1, relays=4, parameters=Parameters(snapshot_blocks=4)).start()
    network.world.run(5)
    network.restart(relay := next(iter(network.relays)))  # It writes a checkpoint, as at an epoch's turn.
    network.world.run(1)
    before = network.relays[relay]
    monkeypatch.setattr(book, "first_state", None)
    network.restart(relay)
    assert network.relays[relay].ledger.height >= before.ledger.height - 1 > 4
