"""Whole nodes: neither trouble nor a hostile gateway puts an honest host out, and audits recover."""

from collections import defaultdict
from itertools import pairwise

import pytest

from hearthnet.audit.escalation import Result
from hearthnet.audit.scoring import nothing
from hearthnet.gateway.outcome import Completion, Failure
from hearthnet.ledger.records import Standing
from hearthnet.models.engine import Grade
from hearthnet.models.profiles import MID, Profile
from hearthnet.models.standin import STANDIN_SMALL
from hearthnet.net.wire import encode
from hearthnet.overlay.wire.messages import Ask
from hearthnet.overlay.wire.shares import SMALLEST_PACKAGE, Package
from tests.audit.agitator import Agitator
from tests.audit.support import Town, hardware, question


def sleep(town, host):
    town.machines[host].pause()
    return town.machines[host].resume


def cut_off(town, host):
    town.world.isolate([town.machines[host]])
    return town.world.heal


def unheard(town, host):
    town.world.partition([town.machines[host]], town.world.machines.values(), one_way=True)
    return town.world.heal


def cut_off_with_its_doors(town, host):
    doors = town.gateway.ledger.roster.doors(town.node(host))
    town.world.isolate([town.machines[host], *(town.machines[door.id] for door in doors)])
    return town.world.heal


def jurors_unheard(town, host):
    jurors = [town.machines[other] for other in town.honest if other != host]
    town.world.partition(jurors, town.world.machines.values(), one_way=True)
    return town.world.heal


def starve(town, host):
    """It gets the processor for half a second in every five."""
    machine, later = town.machines[host], town.gateway.runtime.call_later
    for cycle in range(13):
        later(5 * cycle, machine.pause)
        later(5 * cycle + 4.5, machine.resume)
    return lambda: None


def home_link(**conditions):
    def worsen(town, host):
        uplink = town.machines[host].uplink
        before = {name: getattr(uplink, name) for name in conditions}
        vars(uplink).update(conditions)
        return lambda: vars(uplink).update(before)

    return worsen


def fitful_link(town, host):
    """Its queue is 15 s long, but for a second or two in every twenty."""
    uplink, later = town.machines[host].uplink, town.gateway.runtime.call_later
    for cycle in range(4):
        later(20 * cycle, lambda: setattr(uplink, "queue", 15))
        later(20 * cycle + 3, lambda: setattr(uplink, "queue", 0))
    return lambda: None


TROUBLES = {
    "a long queue on its link": home_link(queue=4),
    "a very long queue on its link": home_link(queue=12),
    "a full link": home_link(rate=500),
    "a fitful link": fitful_link,
    "asleep": sleep,
    "cut off": cut_off,
    "unheard": unheard,
    "cut off with its doors": cut_off_with_its_doors,
    "its jurors unheard": jurors_unheard,
    "starved": starve,
    "slow": hardware(Profile("slow", 2500, stream_speed=1)),
    "overloaded": hardware(Profile("overloaded", 2)),
}


@pytest.mark.parametrize("trouble", TROUBLES)
def test_no_juror_finds_a_troubled_host_silent(trouble):
    town = Town(hosts=6, relays=16 if "doors" in trouble else 7)
    host = town.honest[0]
    # The trouble begins while the whole jury's probes are on their way.
    Agitator(town.gateway.client).complain(host)
    town.world.run(0.15)
    mend = TROUBLES[trouble](town, host)
    town.world.run(35)
    Agitator(town.gateway.client).complain(host)
    town.world.run(30)
    mend()
    town.world.run(15)
    assert town.total("audit_probes") >= 3
    assert town.total("audit_found_silent") == 0
    assert town.honest_unharmed()


def test_a_host_whose_queue_is_jammed_is_not_silent():
    town = Town(hosts=5)
    host = town.honest[0]
    # It has stopped reading, and so it can't keep any wait that it announces.
    town.hosts[host].engine.backend.read = lambda *order: None
    for _ in range(2):
        Agitator(town.gateway.client).complain(host)
        town.world.run(45)
    assert town.hosts[host].queries >= 8
    assert town.total("audit_found_silent") == 0


def test_users_who_fill_an_honest_hosts_streams_do_not_make_it_silent():
    town = Town(hosts=5, profile="mid")
    host = town.honest[0]
    for number in range(MID.streams):
        town.hosts[host].engine.generate(question(number, max_tokens=8000), (), 30, lambda: None)
    for _ in range(3):
        Agitator(town.gateway.client).complain(host)
        town.world.run(35)
    assert town.hosts[host].queries >= 12
    assert town.total("audit_found_silent") == 0


def test_errors_short_of_proof_never_drop_a_host():
    town = Town(hosts=6, epoch_seconds=60.0, audit_rate=1.0)
    noisy = town.honest[0]
    for host in town.hosts.values():

        def grade(job, done, real=host.juror._grade):
            mild = job.transcript.terms.host == noisy
            return real(job, lambda grade: done(Grade.DOUBT if grade and mild else grade))

        host.juror._grade = grade
    results = town.confirm(town.signed_answer(noisy, question(0)))
    assert town.load(60, until=lambda: town.is_out(noisy))
    town.load(60, rate=1)
    assert results == [Result.UNDECIDED]
    assert town.node(noisy).standing is not Standing.DROPPED


def test_queries_are_refused_while_no_juror_answers_and_served_soon_after():
    town = Town(hosts=5, audit_rate=1.0)
    for host in town.hosts.values():
        host.juror.on_message = lambda payload, reply: nothing
    town.load(25, rate=2)
    refused = town.query()
    town.finish(refused)
    assert isinstance(refused.endings[0], Failure)
    assert "audit" in refused.endings[0].message
    for host in town.hosts.values():
        del host.juror.on_message
    town.world.run(8)
    served = town.query()
    town.finish(served)
    assert isinstance(served.endings[0], Completion)


def test_forged_transcripts_are_never_scored():
    town = Town(hosts=5)
    Agitator(town.gateway.client).forge(town.signed_answer(town.honest[0], question(1)))
    town.world.run(10)
    assert town.total("audit_scorings") == 0
    assert town.honest_unharmed()


def test_stuffed_passes_cost_one_scoring_and_outweigh_no_wrong_answer():
    town = Town(hosts=6, epoch_seconds=100.0)
    host, agitator = town.honest[0], Agitator(town.gateway.client)
    agitator.stuff(town.signed_answer(host, question(1)), times=10)
    town.world.run(20)
    assert town.total("audit_scorings") == 5
    agitator.stuff(town.signed_answer(host, question(2), STANDIN_SMALL))
    assert town.world.run_until(lambda: town.node(host).standing is Standing.DROPPED, 15)


def test_a_flood_of_complaints_buys_one_probe_from_each_juror():
    town = Town(hosts=6)
    for _ in range(20):
        Agitator(town.gateway.client).complain(town.honest[0])
        town.world.run(1)
    assert town.total("audit_probes") == 5
    assert town.honest_unharmed()


def test_a_juror_pings_a_stalling_host_with_the_smallest_shares_and_at_most_twice_a_second():
    town = Town("stall", hosts=6)
    (cheat,), pings = town.cheats, defaultdict(list)
    for juror in town.honest:
        client = town.hosts[juror].client

        def ask(host, payload, *more, real=client.ask, times=pings[juror]):
            times.append(town.world.time)
            assert Package(encode(Ask(payload)), bytes(32)).size == SMALLEST_PACKAGE
            return real(host, payload, *more)

        client.ask = ask
    for _ in range(20):
        Agitator(town.gateway.client).complain(cheat)
        town.world.run(1)
    assert min(later - earlier for times in pings.values() for earlier, later in pairwise(times)) >= 0.5


@pytest.mark.parametrize("held", [False, True])
def test_a_cheat_that_floods_its_own_jury_is_still_dropped(held):
    town = Town("swap", hosts=6, audit_rate=1.0)
    (cheat,) = town.cheats
    agitator = Agitator(town.gateway.client)
    for number in range(240):
        agitator.stuff(town.signed_answer(cheat, question(-number - 1, words=1500, max_tokens=1)), held=held)
        # Users arrive only once the flood has filled the jurors' queues.
        if number > 30:
            town.query()
        town.world.run(0.25)
        if town.is_out(cheat):
            break
    assert town.total("audit_declined") > 0
    assert town.node(cheat).standing is Standing.DROPPED
