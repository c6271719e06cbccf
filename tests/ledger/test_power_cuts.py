"""Whole relays in a simulated world: the ledger wastes no time once over a third of its seats start again."""

from functools import partial
from itertools import count
from unittest.mock import Mock

import pytest

from hearthnet.lab.network import Network
from hearthnet.ledger.consensus.feed import Feed
from hearthnet.ledger.consensus.member import VIEW_SECONDS
from hearthnet.ledger.follow.blocks import Kind
from hearthnet.ledger.follow.messages import PATIENCE_SECONDS, Certified, Follow, Nonce, RollCall
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state import book
from tests.ledger.cluster_rig import Rig, restart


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


def at_a_block(seed, relays=7, **parameters):
    """Returns the relays in the order in which they lead the next height, too."""
    rig = Rig(relays, followers=4, seed=seed, **parameters).start().run(20)
    assert rig.serves_within(5, rig.relays)
    chain = rig.relays[0].ledger.chain
    return rig, [rig.by_id[chain.seats[seat].id][0] for seat in chain.leaders()]


def until_a_block(rig):
    began, height = rig.world.time, rig.referee.height
    assert rig.world.run_until(lambda: rig.referee.height > height, 15)
    return rig.world.time - began


def halt(rig, nodes):
    for node in nodes:
        node.crash()
    rig.run(30)


def test_a_seat_that_starts_in_a_halt_calls_the_roll_at_once():
    rig, leaders = at_a_block(0)
    halt(rig, leaders[-3:])
    calls = []
    rig.meddle = lambda _, to, sent: calls.append(sent) or sent if isinstance(sent, RollCall) else sent
    leaders[-1].start()
    assert rig.world.run_until(lambda: calls, 0.1)


@pytest.mark.parametrize("seed", range(3))
def test_returning_seats_give_up_a_leader_whom_the_others_know_to_be_down(seed):
    rig, (first, second, *rest) = at_a_block(seed, relays=10)
    halt(rig, [first, second, *rest[-2:]])
    for relay in rig.relays:
        if relay.ledger:
            relay.ledger.link_down(relay.link_to(second))
    for relay in (first, *rest[-2:]):
        relay.start()
    core = rest[0].ledger.member.core
    assert rig.world.run_until(lambda: core.view, 10)
    assert until_a_block(rig) < VIEW_SECONDS * 3 / 4


@pytest.mark.parametrize("seed", range(3))
def test_a_seat_leads_before_it_may_vote(seed):
    rig, (leader, *_) = at_a_block(seed)
    restart(leader)
    until_a_block(rig)
    height = rig.referee.height
    assert rig.serves_within(5, rig.relays)
    assert leader.ledger.chain.archive.proof(height).view == 0


@pytest.mark.parametrize("seed", range(3))
def test_a_notarization_that_reached_only_one_seat_reaches_the_next_leader(seed):
    rig, (first, *_, last) = at_a_block(seed)
    shown = []

    def meddle(sender, receiver, sent):
        if sender is first and isinstance(sent, Certified) and sent.certificates[0].kind is Kind.NOTARIZE:
            shown.append(receiver)
            return sent if receiver is last else None
        return sent

    rig.meddle = meddle
    assert rig.world.run_until(lambda: shown, 5)
    assert until_a_block(rig) < VIEW_SECONDS * 5 / 4


@pytest.mark.parametrize("seed", range(3))
def test_every_node_gets_the_block_that_ends_a_halt_at_once(seed):
    rig, leaders = at_a_block(seed, relays=12, committee_seats=4)
    halt(rig, leaders[-2:])
    stayed = [node.ledger for node in rig.nodes if node.ledger]
    for relay in leaders[-2:]:
        relay.start()
    until_a_block(rig)
    height = rig.referee.height
    assert rig.world.run_until(lambda: all(each.height >= height for each in stayed), 0.3)


def test_a_follower_without_a_lease_fetches_a_stamps_block_from_the_relay_that_has_it():
    rig, _ = at_a_block(0)
    follower = rig.run(0.5).followers[0]
    rig.meddle = lambda sender, _, sent: (
        None if sender is follower and isinstance(sent, Follow) and sent.wait else sent
    )
    restart(follower)
    until_a_block(rig)
    assert rig.world.run_until(follower.ledger.leased, 0.3)


def test_a_nonce_is_sent_again_once_its_link_is_lost():
    rig, _ = at_a_block(0)
    follower, nonces = rig.followers[0], []
    rig.meddle = lambda sender, _, sent: nonces.append(sent) if isinstance(sent, Nonce) else sent
    restart(follower)
    rig.run(0.5)
    nonces.clear()
    follower.ledger.link_down(follower.link_to(follower.entries[0]))
    assert rig.world.run_until(lambda: nonces, 0.1)


@pytest.mark.parametrize("seed", range(2))
def test_a_silent_relay_costs_a_follower_that_awaits_jurors_only_its_patience(seed):
    rig, leaders = at_a_block(seed)
    rig.present_hosts = []  # No juror answers the ledger's calls.
    halt(rig, leaders[-3:])
    for relay in leaders[-3:]:
        relay.start()
    follower, asked = rig.followers[0], []
    assert rig.world.run_until(
        lambda: follower.ledger.leased() and follower.ledger.roster.awaited.refused, 15
    )

    def meddle(sender, _, sent):
        if sender is not follower or not isinstance(sent, Follow):
            return sent
        return asked.append(sent)

    rig.meddle = meddle
    assert rig.world.run_until(lambda: follower.ledger.hurry() or asked, 3)
    assert rig.world.run_until(lambda: len(asked) > 1, PATIENCE_SECONDS + 0.1)


@pytest.mark.parametrize("looks", range(2, 8))
def test_a_request_that_lapses_as_the_block_comes_stops_no_other(looks):
    rig, (asker, relay, *rest) = at_a_block(0)
    halt(rig, rest[-3:])
    # As on a real clock, time passes between any two looks at it.
    runtime = Mock(wall=relay.machine.wall, now=partial(next, count(0, PATIENCE_SECONDS / looks)))
    feed = Feed(runtime, relay.ledger.chain, Mock(), lambda: None, lambda: False)
    patient, height = Mock(backlog=0), relay.ledger.height
    feed.on_request(patient, Follow(height, whole=True))
    feed.on_request(relay.link_to(asker), Follow(height, whole=True, wait=False))
    feed.on_advance()
    assert patient in feed._waiting
