"""A host that asks for no queries keeps the night open, and escapes nothing by it."""

import re
from unittest.mock import Mock

import pytest
from msgspec import to_builtins

from hearthnet.audit.abstention import Abstention
from hearthnet.audit.escalation import Result
from hearthnet.cli import pause
from hearthnet.host.core import Host
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import least_writers
from hearthnet.ledger.roster import offering
from hearthnet.ledger.state.transactions import Abstain, OnlyJudge
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.node.losses import held_refused, must_stay, night_lines
from hearthnet.node.needs import census
from tests.audit.support import Town, question
from tests.audit.test_agents import overhear
from tests.audit.test_circles import agent, circle
from tests.audit.test_innocents import Agitator
from tests.gateway.rig import completed, lost_to, request, route_to, tool_request, under_way
from tests.ledger.book_rig import Rig
from tests.overlay.test_choice import club


def only_judge(network, hosts, declines=True):
    roster = network.gateway.ledger.roster
    for host in map(network.hosts.get, hosts):
        host.drain(declines)
        Abstention(host.duty, host.key, tuple, lambda: True)
    assert network.world.run_until(lambda: not any(offering(roster.nodes[each]) for each in hosts), 30)


def leave(network, hosts):
    for host in hosts:
        network.hosts[host].leave()
    network.world.run(10)


def test_hosts_that_only_judge_keep_a_night_open_that_their_absence_closes():
    town = Town(hosts=20, audit_rate=0.0)
    writers, judges, sleepers = town.honest[:7], town.honest[7:14], town.honest[14:]
    leave(town, sleepers)
    only_judge(town, judges)
    heard = overhear(town)
    for seed in range(6):
        for asked in request(seed=seed), tool_request(f"Look {seed}.", seed):
            assert set(completed(town, town.ask(asked)).hosts) <= set(writers)
    assert set(dict(heard)) & set(judges)
    assert all(town.hosts[each].ready and not town.hosts[each].queries for each in judges)
    leave(town, judges)
    assert lost_to("no_jury", town, town.ask(request())) == 1


@pytest.mark.parametrize("writers", [4, 6, 9])
def test_colluders_write_under_half_of_a_night_that_judges_keep_open(writers):
    town = Town(hosts=20, audit_rate=0.0)
    colluders, roster = town.honest[:3], town.gateway.ledger.roster
    only_judge(town, town.honest[writers:])
    readings = [town.ask(request(f"Night {seed}", seed, max_tokens=5)) for seed in range(40)]
    town.finish(*readings)
    assert sum(town.hosts[each].queries for each in colluders) < len(readings) / 2
    lacks = [f"member hosts that take queries: it needs {7 - writers} more"] * (writers < 7)
    assert census(roster).lacks == lacks and lost_to("no_jury", town, *readings) == 40 * len(lacks)


def test_an_answer_under_way_completes_at_its_host():
    town = Town(hosts=8, audit_rate=0.0)
    reading, host = under_way(town, request(max_tokens=1500))
    only_judge(town, [host.key.id])
    assert host.streams and completed(town, reading).hosts == (host.key.id,)


def test_a_staller_that_asks_for_no_queries_is_still_probed_and_suspended():
    town = Town("stall", hosts=6)
    only_judge(town, town.cheats, declines=False)
    Agitator(town.gateway.client).complain(town.cheats[0])
    assert town.world.run_until(lambda: town.is_out(town.cheats[0]), 90)


def test_an_honest_one_declines_its_probes_and_loses_nothing():
    town = Town(hosts=6)
    only_judge(town, [host := town.honest[0]])
    Agitator(town.gateway.client).complain(host)
    town.world.run(90)
    assert town.hosts[host].queries and not town.total("audit_found_silent") and town.honest_unharmed()


def test_a_wrong_answer_drops_its_host_though_that_has_since_asked_for_no_queries():
    town = Town(hosts=8)
    transcript = town.signed_answer(host := town.honest[0], question(1, max_tokens=100), STANDIN_SMALL)
    only_judge(town, [host])
    results = town.confirm(transcript)
    assert town.world.run_until(lambda: town.node(host).standing is Standing.DROPPED, 30)
    assert Result.PASSED not in results


def test_asking_for_no_queries_changes_no_circle():
    town, salts = Town(hosts=45, jury_size=7, audit_rate=0.0), [b"%d" % salt for salt in range(50)]
    before = [circle(town.gateway, salt) for salt in salts]
    only_judge(town, town.honest[::2])
    assert [circle(town.gateway, salt) for salt in salts] == before


def test_an_agent_whose_writer_begins_to_only_judge_gets_no_new_reader():
    town = Town(hosts=30, jury_size=7, profile="mid", audit_rate=0.0)
    steps, heard = agent(town, 1000), overhear(town)
    (writer,) = next(steps)[1].hosts
    readers = {writer, *dict(heard)}
    only_judge(town, [writer])
    (heir,) = next(steps)[1].hosts
    assert heir != writer and {heir, *dict(heard)} == readers and writer in dict(heard)


@pytest.mark.parametrize(("people", "relays"), [(6, 4), (12, 7), (20, 7)])
def test_as_many_as_status_says_keep_answers_and_calls_going_and_one_fewer_stops_answers(people, relays):
    network = club(people, relays)
    roster, may_read = network.gateway.ledger.roster, network.gateway.client.exposure().may_read
    answers, held = (must_stay(roster, STANDIN.name, held) for held in (False, True))
    # The worst for this user: beside one writer, those stay who may not read its prompts.
    *others, writer = sorted(network.hosts, key=lambda host: may_read(roster.nodes[host]))
    only_judge(network, others[least_writers(roster) - 1 :])
    route_to(network, writer)
    leave(network, others[held - 1 :])
    assert completed(network, network.ask(tool_request())).hosts == (writer,)
    leave(network, others[answers - 1 :])
    route_to(network, writer)
    assert completed(network, network.ask(request())).hosts == (writer,)
    leave(network, others[answers - 2 :])
    assert lost_to("no_jury", network, network.ask(request())) == 1


@pytest.mark.parametrize(("people", "relays"), [(6, 4), (12, 7), (20, 10)])
def test_as_many_writers_as_status_says_serve_a_user_whose_entries_they_run(people, relays):
    network = club(people, relays)
    roster, may_read = network.gateway.ledger.roster, network.gateway.client.exposure().may_read
    writers = int(re.search(r"(\d+) of them must (serve it|take queries)", night_lines(roster)[0])[1])
    hosts = sorted(network.hosts, key=lambda host: may_read(roster.nodes[host]))
    only_judge(network, hosts[writers:])
    leave(network, hosts[must_stay(roster, STANDIN.name, held=False) :])
    completed(network, network.ask(request()))
    only_judge(network, [hosts[writers - 1]])
    assert lost_to("no_jury", network, network.ask(request())) == 1


def test_a_gateway_for_members_only_is_not_ready_while_all_of_them_only_judge():
    town = Town(hosts=6)
    members = list(town.hosts)
    town.join(Host)
    town.world.run(60)
    only_judge(town, members)
    assert town.gateway.ready
    town.gateway.members_only = True
    assert "members_only" in town.gateway.unready(STANDIN.name).message


def test_the_owner_of_the_night_s_last_writer_is_told_what_a_pause_has_done(monkeypatch, capsys):
    town = Town(hosts=8)
    roster = town.gateway.ledger.roster
    only_judge(town, town.honest[1:])
    leave(town, town.honest[:1])
    told = to_builtins(census(roster)) | {"held_refused": held_refused(roster), "leased": True}
    stand_ins = {"host_folder": None, "command": "", "_ask": told, "switch": [Mock(problems=[])]}
    for name, result in stand_ins.items():
        monkeypatch.setattr(pause, name, Mock(return_value=result))
    assert pause.run(None) == 0 and "now refuses queries for standin" in capsys.readouterr().out
    assert "Verified hosts that only judge for now: 7." in census(roster).lines()


def test_a_host_changes_its_word_no_faster_than_its_abstentions():
    rig = Rig()
    assert rig.block(rig.signed("h0", OnlyJudge(rig.time, ()))).used and rig.node("h0").only_judges
    assert not rig.block(rig.signed("h0", Abstain(rig.time, ()))).used
    rig.block(seconds=15)
    assert rig.block(rig.signed("h0", Abstain(rig.time, ()))).used and offering(rig.node("h0"))
    assert not rig.block(rig.signed("r0", OnlyJudge(rig.time, ()))).used
