"""What a stranger learns by sending the prompt that another user has sent in private. Whole nodes."""

import pytest

from hearthnet.gateway.outcome import Options
from hearthnet.lab.bench.workload import prose
from hearthnet.models.request import Message, Request
from tests.gateway.rig import completed, request, town


def asked(name):
    messages = Message("system", prose(name, 2000)), Message("user", prose("question", 75))
    return Request("standin", messages, 1, max_tokens=8)


def seen_by_a_stranger(secret, busy):
    """Its hit, and the times of its query's steps, at the host that has just read `secret`."""
    network = town(gateways=2)
    user, stranger = network.gateways.values()
    (host,) = completed(network, network.ask(asked(secret), Options(cache="private"), user)).hosts
    user.auditor.usable = stranger.auditor.usable = lambda node: node.id == host
    if busy:
        network.ask(request(prose("other", 700), max_tokens=1), gateway=user)
        network.world.run(0.05)
    reading = network.ask(asked("right"), gateway=stranger)
    # A gateway that is short of CPU comes back after the host's queue has emptied.
    network.world.run(0.1)
    stranger.runtime.pause()
    network.world.run(0.3)
    stranger.runtime.resume()
    return completed(network, reading).cached_tokens, reading.query.trace.steps


@pytest.mark.parametrize("busy", [False, True])
def test_a_new_prompts_only_hit_is_what_its_host_read_after_declining_it(busy):
    hit, steps = seen_by_a_stranger("right", busy)
    assert (hit, steps) == seen_by_a_stranger("wrong", busy)
    assert bool(hit) == busy
