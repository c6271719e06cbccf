"""Whole nodes in the simulated world, and hosts that misbehave in one chosen way."""

from functools import partial

import pytest

from hearthnet.gateway.outcome import Completion, Failure
from hearthnet.host.core import Host
from hearthnet.lab.cheats import build_host
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters, Standing
from hearthnet.models.request import Message, Request, Tool
from hearthnet.models.standin import STANDIN, reference
from hearthnet.models.text import Renderer

TOOL = Tool("look", "Looks.", '{"type":"object","properties":{"at":{"type":"string"}},"required":["at"]}')


def request(text="Name a river.", seed=1, **fields):
    return Request(STANDIN.name, (Message("user", text),), seed, **fields)


def tool_request(text="Look around.", seed=1, **fields):
    return request(text, seed, tools=(TOOL,), must_call=True, **fields)


def right_answer(asked):
    renderer = Renderer(asked)
    return renderer.feed(reference(STANDIN, asked).tokens) + renderer.flush()


def town(seed=1, hosts=8, relays=10, gateways=1, profile="mid", builds=(), **parameters):
    """`builds` make the first hosts. No answer is drawn for an audit by chance, unless `audit_rate` says."""
    parameters = Parameters(**{"audit_rate": 0.0} | parameters)

    def build(index):
        return builds[index] if index < len(builds) else Host

    return Network(
        seed, relays, hosts, gateways, profile=profile, parameters=parameters, build_host=build
    ).start()


def ending_of(network, reading):
    network.finish(reading)
    network.world.run(3)
    (ending,) = reading.endings
    return ending


def completed(network, reading):
    ending = ending_of(network, reading)
    assert isinstance(ending, Completion), (ending, reading.query.trace)
    assert reading.text == right_answer(reading.request)
    return ending


def failed(network, reading):
    ending = ending_of(network, reading)
    assert isinstance(ending, Failure)
    return ending


def lost_to(code, network, *readings):
    """How many end in `code`. Any other failure fails the test, even one that is expected to fail."""
    network.finish(*readings)
    codes = [each.endings[0].code for each in readings if isinstance(each.endings[0], Failure)]
    if set(codes) - {code}:
        pytest.fail(f"expected no failure but {code}, and got {codes}")
    return len(codes)


def under_way(network, asked=None, options=None):
    reading = network.ask(asked or request(), options)
    assert network.world.run_until(lambda: any(host.streams for host in network.hosts.values()), 10)
    network.world.run(1.5)
    return reading, next(host for host in network.hosts.values() if host.streams)


def route_to(network, *hosts):
    """Give the next query's attempts to `hosts` in turn, as the lot sometimes does, and then to any."""
    auditor, order = network.gateway.auditor, list(hosts)
    usable, before = auditor.usable, network.gateway.counters()["attempts_total"]

    def pinned(host):
        turn = int(network.gateway.counters()["attempts_total"] - before)
        return usable(host) and (turn >= len(order) or host.id == order[turn])

    auditor.usable = pinned


def cheat(kind):
    return partial(build_host, kind, set())


def unchecking(*parts):
    """A colluder whose own tokens are right, and who continues whatever it is given."""
    host = Host(*parts)
    host.engine.accepts = lambda draft, given: (draft.read(given), True)[1]
    return host


def convict(network, host):
    """Have `host` sign a wrong answer, and the first gateway bring it before its jury."""
    gateway = network.gateway
    usable, draws = gateway.auditor.usable, gateway.auditor.lottery.draws
    gateway.auditor.usable, gateway.auditor.lottery.draws = lambda node: node.id == host, lambda *_: True
    network.finish(network.ask(request("Convict me.", max_tokens=8)))
    gateway.auditor.usable, gateway.auditor.lottery.draws = usable, draws
    ledger = gateway.ledger
    assert network.world.run_until(
        lambda: ledger.leased() and ledger.roster.nodes[host].standing is Standing.DROPPED, 30
    )
