"""Past the jurors' capacity, new conversations are refused quickly, and those under way go on."""

from itertools import islice
from random import Random
from statistics import median

import pytest
from msgspec.structs import replace

from hearthnet.audit.messages import PETITIONS, Hearing, Preview
from hearthnet.gateway.outcome import Options
from hearthnet.models.placement import Placement
from hearthnet.models.request import Message
from hearthnet.models.standin import STANDIN, reference
from hearthnet.overlay.wire.transcript import Terms, Transcript
from tests.audit.support import Town, question
from tests.audit.test_agents import slow_down
from tests.audit.test_borrowed import next_step
from tests.gateway.rig import lost_to, tool_request, town
from tests.gateway.test_overload import documents, done, load, took


def test_an_overload_by_light_users_costs_only_new_conversations_and_is_over_in_15_s():
    network, lot = town(hosts=6, relays=7, gateways=20, entry_rate=10_000.0), Random(1)
    calls, gateways = documents(12_000, 20, tool_request), list(network.gateways.values())
    network.finish(*(steps := [network.ask(tool_request("My task. " * 300))]))

    def offer(rate, seconds):
        readings = []
        for _ in range(round(rate * seconds)):
            readings.append(network.ask(next(calls), Options(deadline=120), lot.choice(gateways)))
            network.world.run(1 / rate)
            if steps[-1].endings:
                steps.append(network.ask(next_step(steps[-1], "Its result. " * 20)))
        return readings

    during, _, after = offer(5, 25), offer(0.5, 15), offer(0.5, 15)
    network.finish(*during, *after, *steps)
    refused = [each.ended - each.asked for each in during if not done(each)]
    assert len(refused) < len(during) - 25 and median(refused) < 5
    assert all(map(done, steps)) and took(steps)[-1] < 4
    assert median(each.ended - each.asked if done(each) else 120 for each in after) < 8


@pytest.mark.parametrize(("liars", "served"), [(2, True), (12, False)])
def test_it_takes_most_jurors_word_to_shut_new_conversations_out(liars, served):
    network = town(hosts=12)
    for host in list(network.hosts.values())[:liars]:
        host.engine.is_behind = lambda tokens: True
    network.finish(*(calls := load(network, 0.5, 20, documents(4000, 20, tool_request))))
    assert {done(each) for each in calls} == {served}
    assert served or not any(host.engine.counters["model_audits"] for host in network.hosts.values())


@pytest.mark.parametrize(("full_polls", "admitted"), [(2, [50] * 4), (8, [1, 2, 4, 50])])
def test_room_returns_by_steps_but_only_after_more_full_polls_than_colluders_get(full_polls, admitted):
    network = town()
    polls = network.gateway.auditor.polls

    def admits(full):
        for host in network.hosts.values():
            host.engine.is_behind = lambda tokens: full
        polls.has_room(STANDIN.name, 100)
        network.world.run(1)
        taken = 0
        while taken < 50 and polls.has_room(STANDIN.name, 100):
            polls.take_room(STANDIN.name, 100)
            taken += 1
        network.world.run(0.6)
        return taken

    assert not any(admits(full=True) for _ in range(full_polls))
    assert [admits(full=False) for _ in admitted] == admitted


def test_no_more_prompts_go_to_hosts_than_a_clear_poll_admits():
    network = town()
    polls, counters = network.gateway.auditor.polls, network.gateway.counters
    for host in network.hosts.values():
        host.engine.is_behind = lambda tokens: True
    for _ in range(8):
        polls.has_room(STANDIN.name, 100)
        network.world.run(1.6)
    for call in islice(documents(400, 20, tool_request), 12):
        network.ask(call)
    network.world.run(1)
    for host in network.hosts.values():
        del host.engine.is_behind
    assert network.world.run_until(lambda: counters()["attempts_total"], 2)
    network.world.run(1)
    assert counters()["attempts_total"] == 1


def served_in_a_flood(kind, signers=1):
    """A stranger sends each juror 3,500 tokens a second."""
    network, floods = town(gateways=2), documents(14_000, 1)
    user, stranger = network.gateways.values()
    client, roster, hosts = stranger.client, stranger.ledger.roster, list(network.hosts.values())
    calls, readings = documents(10_000, 20, tool_request), []
    for second in range(24):
        key = hosts[second % signers].key
        terms = Terms(key.id, bytes(32), next(floods), STANDIN.digest)
        signed = Transcript.signed(roster.network, key, terms, reference(STANDIN, terms.request))
        hearing = Hearing(signed, roster.epoch.number, bytes(32), held=kind == "held")
        petition = Preview(terms, Placement(b"%d" % second)) if kind == "previews" else hearing
        for juror in filter(client.exposure().may_read, map(roster.nodes.get, network.hosts)):
            client.ask(juror, PETITIONS.encode(petition), 60, lambda reply: None, client.exposure())
        network.world.run(1)
        if second in (11, 15, 19):
            readings.append(network.ask(next(calls), Options(), user))
    return not lost_to("overloaded", network, *readings)


@pytest.mark.parametrize("kind", ["previews", "sampled", "held"])
def test_a_flood_of_one_lane_shuts_out_no_conversation(kind):
    assert served_in_a_flood(kind)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Jurors take it for an overload")
def test_a_flood_of_several_lanes_shuts_out_no_conversation():
    assert served_in_a_flood("held", signers=4)


def test_one_users_batch_of_calls_shuts_out_no_shorter_conversation():
    network, examples = town(gateways=2), (Message("user", "Like this."), Message("assistant", "I see."))
    light, heavy = network.gateways.values()
    for call in islice(documents(12_000, 20, tool_request), 32):
        network.ask(replace(call, messages=(*examples, *call.messages)), Options(deadline=120), heavy)
    network.world.run(8)
    network.finish(
        *(calls := [network.ask(tool_request(text), Options(), light) for text in ("Up.", "Up. " * 900)])
    )
    assert all(map(done, calls)) and took(calls)[-1] < 4


@pytest.mark.parametrize("profile", ["mid", "peak"])
def test_calls_that_begin_with_examples_are_refused_or_served_within_their_deadlines(profile):
    network = town(gateways=2, profile=profile)
    examples = (Message("user", "Like this."), Message("assistant", "I see."))
    batch = (
        replace(call, messages=(*examples, *call.messages)) for call in documents(12_000, 20, tool_request)
    )
    network.finish(*(calls := load(network, 3, 50, batch)))
    assert {each.endings[0].code for each in calls if not done(each)} == {"overloaded"}
    assert sum(map(done, calls)) > len(calls) / 3


def stays_open(network, seconds):
    """Whether the gateway would begin a conversation with tools throughout."""
    auditor = network.gateway.auditor

    def is_shut():
        return not (auditor.has_room() and auditor.can_begin(STANDIN.name, 100))

    return not network.world.run_until(is_shut, seconds)


def test_a_few_slow_jurors_keep_no_held_answer_from_beginning():
    network = Town(hosts=16, audit_rate=0.0)
    slow_down(network, 1.5)
    slow_down(network, 3.5, hosts=3)
    for number in range(20):
        network.confirm(network.signed_answer(network.honest[number % 16], question(number)))
        assert stays_open(network, 1)


def test_a_case_that_waits_for_its_last_jurors_keeps_no_other_answer_from_beginning():
    network = Town(hosts=16, audit_rate=0.0)
    slow_down(network, 3.5)
    earlier = [network.confirm(network.signed_answer(host, question(1))) for host in network.honest[:4]]
    assert network.world.run_until(lambda: all(earlier), 30)
    for host in network.honest[1:4]:
        network.hosts[host].engine.score = lambda *_: lambda: None
    results = network.confirm(network.signed_answer(network.honest[0], question(2)))
    assert stays_open(network, 5) and not results


def test_an_outage_is_not_taken_for_busy_jurors():
    network = Town()
    network.world.isolate([network.machines[each] for each in network.gateways])
    assert stays_open(network, 10)
    results = [network.confirm(network.signed_answer(host, question(1))) for host in network.honest]
    assert stays_open(network, 20)
    network.world.heal()
    assert stays_open(network, 30) and all(results)
    network.confirm(network.signed_answer(network.honest[0], question(2)))
    assert stays_open(network, 1)


def test_hearings_that_wait_in_our_own_link_are_not_taken_for_busy_jurors():
    network = Town(audit_rate=0.0)
    network.machines[next(iter(network.gateways))].uplink.rate = 125_000
    answers = [network.signed_answer(network.honest[0], question(n, max_tokens=2000)) for n in range(40)]
    results = [network.confirm(answer) for answer in answers]
    assert stays_open(network, 60) and all(results)
    network.confirm(network.signed_answer(network.honest[0], question(40)))
    assert stays_open(network, 1)
