"""A relay's word on its peers is newer than the request, and strangers can't make it ask often."""

from unittest.mock import Mock

from hearthnet.lab.world import World
from hearthnet.relay.canvass import ROUND_SECONDS, Canvass


def canvassing():
    world, ask, told = World(seed=1), Mock(side_effect=lambda nonce: {b"a", b"b"}), {}
    return world, Canvass(world.machine("10.0.0.1"), ask, told.__setitem__), ask, told


def test_a_request_gets_no_answer_from_a_round_that_began_before_it():
    world, canvass, ask, told = canvassing()
    canvass.on_request("early")
    (old,) = ask.call_args.args
    canvass.on_answer(b"a", old, True)
    canvass.on_request("late")
    world.run(ROUND_SECONDS + 1)
    canvass.on_answer(b"a", old, True)
    for relay in (b"b", b"stranger"):
        canvass.on_answer(relay, *ask.call_args.args, True)
    world.run(ROUND_SECONDS)
    assert told == {"early": {b"a"}, "late": {b"b"}}


def test_a_flood_of_requests_shares_rounds_and_all_are_answered():
    world, canvass, ask, told = canvassing()
    for asker in range(100):
        canvass.on_request(asker)
        for relay in (b"a", b"b"):
            canvass.on_answer(relay, *ask.call_args.args, True)
    world.run(10 * ROUND_SECONDS)
    assert (ask.call_count, len(told)) == (2, 100)
