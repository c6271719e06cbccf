"""A crash costs no right answer that was shown, whether its first writer dies or one of its jurors."""

from itertools import takewhile

import pytest
from msgspec.structs import replace

from hearthnet.audit.messages import PETITIONS, Hearing
from hearthnet.audit.scoring import MAX_LANE
from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.outcome import AuditState, Options
from hearthnet.host.core import Host
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state.transactions import Application
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.overlay.wire.transcript import Transcript
from tests.gateway.rig import cheat, completed, failed, request, route_to, town, unchecking, under_way


def outlast_first_host(network, options):
    """An answer that the second host is still writing when the first has left the roster."""
    first, second, *_ = network.hosts
    route_to(network, first, second)
    reading, _ = under_way(network, request(max_tokens=12_000), options)
    network.machines[first].crash()
    assert network.world.run_until(lambda: first not in network.gateway.ledger.roster.nodes, 290)
    assert not reading.endings
    return reading


@pytest.mark.parametrize("held", [False, True])
def test_an_answer_completes_though_its_first_host_has_left_the_roster(held):
    network = town(relays=6, epoch_seconds=10)
    ending = completed(network, outlast_first_host(network, Options(audit_always=held)))
    assert (len(ending.hosts), ending.audit is AuditState.PASSED or not held) == (2, True)


@pytest.mark.parametrize("held", [False, True])
def test_a_cheat_gets_no_part_completed_by_leaving_the_roster(held):
    network = town(relays=6, epoch_seconds=10, builds=[cheat("swap"), unchecking])
    network.gateway.auditor.lottery.draws = lambda *_: False
    reading = outlast_first_host(network, Options(audit_always=held))
    assert failed(network, reading).code == "answer_disproved"


@pytest.mark.parametrize("honest", [True, False])
def test_a_held_part_is_heard_though_its_host_has_changed_model(honest):
    build = lambda index: unchecking if index else Host if honest else cheat("swap")  # noqa: E731
    parameters, models = Parameters(audit_rate=0.0, epoch_seconds=10), (STANDIN, STANDIN_SMALL)
    network = Network(1, 6, 14, profile="mid", parameters=parameters, models=models, build_host=build).start()
    network.gateway.auditor.lottery.draws = lambda *_: False
    first, _, second, *_ = network.hosts
    route_to(network, first, second)
    reading, _ = under_way(network, request(max_tokens=12_000), Options(audit_always=True))
    speed, operator = network.applications[first].speed, network._operators[first]
    network.applications[first] = Application.for_host(
        network.keys[first], operator, STANDIN_SMALL.name, speed
    )
    network.restart(first)

    def relisted():
        host = network.gateway.ledger.roster.nodes.get(first)
        return host and host.model == STANDIN_SMALL.name

    assert network.world.run_until(relisted, 290) and not reading.endings
    if honest:
        assert completed(network, reading).audit is AuditState.PASSED
    else:
        assert failed(network, reading).code == "answer_disproved"


@pytest.mark.parametrize("seed", range(3))
def test_among_seven_a_liar_and_a_dead_juror_only_delay_an_answer(seed):
    build = lambda index: Host if index else cheat("frame")  # noqa: E731
    network = Network(seed, 7, 7, 4, profile="mid", shared_operators=True, build_host=build).start()
    liar = next(iter(network.hosts))

    def readers(gateway):
        return [host.id for host in gateway.ledger.roster.hosts() if gateway.client.exposure().may_read(host)]

    gateway = next(each for each in network.gateways.values() if liar in readers(each))
    writer, victim, _, _ = (host for host in readers(gateway) if host != liar)
    gateway.auditor.usable = lambda host: host.id == writer
    reading = network.ask(request(max_tokens=80), Options(audit_always=True), gateway)
    assert network.world.run_until(lambda: reading.text, 10)
    network.machines[victim].crash()
    assert completed(network, reading).audit is AuditState.PASSED
    assert network.hosts[liar].counters()["audit_found_fail"]


def test_a_flood_under_free_keys_fails_no_answer_whose_first_host_has_left():
    network = town(relays=6, epoch_seconds=10)
    reading, roster = outlast_first_host(network, Options()), network.gateway.ledger.roster
    assert network.world.run_until(lambda: len(reading.query._answer.tokens) > 11_980, 290)
    # As large as the real one, so that size can't tell them apart.
    real, lot = reading.query._answer._transcripts[0], network.world.random
    for _ in takewhile(lambda _: not reading.endings, range(500)):
        for _ in range(MAX_LANE):
            key = SigningKey(lot.randbytes(32))
            junk = Transcript.signed(roster.network, key, replace(real.terms, host=key.id), real.answer)
            hearing = Hearing(junk, roster.epoch.number, bytes(32), held=True, unlisted=True)
            for host in list(network.hosts.values())[1:]:
                host.juror.on_message(PETITIONS.encode(hearing), lambda reply: None)
        network.world.run(0.01)
    assert reading.endings and completed(network, reading)
