"""A conversation takes again the routes that got its last request through, and no liar gains by that."""

import pytest

from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.overlay.client import core
from hearthnet.overlay.wire.cells import Fault
from tests.overlay.rig import Trial, entries, host_of, request, town

SALTED = Placement(salt=b"s" * 16)


@pytest.fixture
def network():
    return town(relays=40)


def begin(network, placement=SALTED, host=0):
    return Trial(network, request(max_tokens=8), host_of(network, host), placement=placement)


def routes(trial):
    return {tuple(relay.id for relay in route) for route in trial.attempt._exchange._paths.crossed}


def starts(trial):
    return {route[:2] for route in routes(trial)}


def test_a_conversation_meets_the_same_relays_at_every_turn(network):
    first, *later = (routes(begin(network).completes()) for _ in range(12))
    assert len(first) == 3 and later == [first] * 11


@pytest.mark.parametrize("other", ["salt", "host", "unsalted"])
def test_no_route_is_kept_for_another_conversation_or_another_host(network, other):
    """An entry would have its friend for a middle for good, and the two would learn every host."""
    placement = UNPLACED if other == "unsalted" else SALTED
    seen = starts(begin(network, placement).completes())
    for number in range(1, 6):
        placement = Placement(salt=bytes([number]) * 16) if other == "salt" else placement
        seen |= starts(begin(network, placement, number * (other == "host")).completes())
    assert len(seen) > 12


def test_routes_are_forgotten_when_the_host_forgets_the_conversation(monkeypatch):
    monkeypatch.setattr(core, "KEEP_SECONDS", 5.0)
    network = town(relays=8, hosts=5)
    begin(network).completes()
    assert network.gateway.client.routes
    network.world.run(5.0)
    assert not network.gateway.client.routes


def test_a_batch_under_one_salt_does_not_crowd_onto_the_kept_routes(network):
    begin(network).completes()
    batch = [begin(network) for _ in range(6)]
    assert len(set().union(*(starts(trial.completes()) for trial in batch))) > 12


def test_middles_that_drop_everything_delay_only_a_conversations_first_turns(network):
    kept = network.gateway.client.entries.kept
    for relay in [relay for relay in network.relays if relay not in kept][::3]:
        network.relays[relay]._pass = lambda *cell: None
    turns = [begin(network).completes().attempt._exchange for _ in range(30)]
    assert not any(exchange.repaired for exchange in turns[5:])


@pytest.mark.parametrize(("method", "place"), [("_pass", 1), ("_deliver", 2)])
def test_relays_that_turn_once_they_are_kept_cost_one_repair_and_then_their_places(network, method, place):
    honest, *turned = sorted(routes(begin(network).completes()))
    for route in turned:
        setattr(network.relays[route[place]], method, lambda *cell: None)
    assert begin(network).completes().attempt._exchange.repaired
    following = starts(begin(network).completes())
    assert honest[:2] in following and following.isdisjoint(route[:2] for route in turned)


@pytest.mark.parametrize("fault", [None, Fault.NO_RELAY])
def test_an_entry_cannot_have_its_route_drawn_again_by_failing_it(network, fault):
    liar = entries(network)[0]
    liar._enter = lambda *cell: fault
    seen = set().union(*(starts(begin(network).completes()) for _ in range(12)))
    assert sum(entry == liar.key.id for entry, _ in seen) == 1


def test_a_kept_middle_that_has_died_is_drawn_again(network):
    (_, dead, _), *others = sorted(routes(begin(network).completes()))
    network.machines[dead].crash()
    network.world.run(15)
    begin(network, UNPLACED).completes()  # Entries name the dead only to those who ask.
    following = routes(begin(network).completes())
    assert set(others) < following and not any(dead in route for route in following)


@pytest.mark.parametrize("place", ["middle", "door"])
def test_a_relay_that_cuts_an_answer_after_its_first_token_loses_its_route(network, place):
    """A host answers on the fastest path, so the relay would cut every later answer too."""
    first = Trial(network, request(max_tokens=100), placement=SALTED)
    network.world.run(1.0)
    (carrier,) = first.attempt._exchange._paths.live
    network.relays[getattr(carrier, place).id].forwarder.on_frame = lambda *cell: None
    assert first.completes().longest_pause > 1
    following = routes(begin(network).completes())
    assert tuple(relay.id for relay in carrier.route) not in following
    assert tuple(relay.id for relay in first.attempt._exchange._paths.crossed[-1]) in following
