"""What a gateway says of a trouble is what its queries meet."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthnet.gateway import service
from hearthnet.gateway.outcome import Options
from hearthnet.lab.network import Network
from hearthnet.ledger.roster import Listed
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.net.store import MemoryStore
from hearthnet.node.config import GatewayConfig
from hearthnet.overlay.wire.messages import Declined, Reason
from tests.gateway.rig import completed, failed, lost_to, request, tool_request, town
from tests.gateway.test_undecided import UNGRADABLE, grade_as
from tests.overlay.clubs import start_afresh
from tests.overlay.test_choice import club


def service_of(network, monkeypatch, tmp_path):
    monkeypatch.setattr(service, "Gateway", lambda *_: network.gateway)
    folder = Mock(config=GatewayConfig(), path=tmp_path, invitation=b"")
    return service.GatewayService(
        folder, folder.config, network.gateway.runtime, MemoryStore(network.gateway.runtime)
    )


def pause_a_reader(network):
    barred = network.gateway.client.entries.barred
    nodes = map(network.gateway.ledger.roster.nodes.get, network.hosts)
    host = next(network.hosts[node.id] for node in nodes if node.sealing_key and node.operator not in barred)
    host.drain()
    host.presence.leave()
    network.world.run(20)


def after_an_entry_s_restart():
    network = club(6, 4)
    completed(network, network.ask(request("Before", max_tokens=5)))
    entry = network.gateway.client.entries.kept[0]
    network.machines[entry].crash()
    network.world.run(20)
    completed(network, network.ask(request("Meanwhile", max_tokens=5)))
    network.restart(entry)
    network.world.run(40)
    return network


def test_a_gateway_counts_its_former_entries_among_the_losses(monkeypatch, tmp_path):
    network, promise = after_an_entry_s_restart(), "Answers and tool calls go on with any 1 person off."
    assert promise in service_of(network, monkeypatch, tmp_path).details()
    start_afresh(network)
    told = " ".join(service_of(network, monkeypatch, tmp_path).details())
    assert "Tool calls can stop if one person is off." in told


def test_a_gateway_among_five_people_says_that_one_loss_can_stop_tool_calls(monkeypatch, tmp_path):
    told = " ".join(service_of(network := club(5, 4), monkeypatch, tmp_path).details())
    assert "Answers go on with any 1 person off. Tool calls can stop if one person is off." in told
    pause_a_reader(network)
    assert failed(network, network.ask(tool_request())).code == "no_jury"
    completed(network, network.ask(request()))


def test_a_club_of_six_serves_tool_calls_with_one_off_after_an_entry_s_restart():
    pause_a_reader(network := after_an_entry_s_restart())
    assert not lost_to("no_jury", network, network.ask(tool_request()))


def test_a_gateway_that_refuses_only_tool_calls_says_so(monkeypatch, tmp_path):
    network = club(5, 2)
    gateway = service_of(network, monkeypatch, tmp_path)
    assert not gateway.status()["held_refusals"]
    pause_a_reader(network)
    refusal, status = failed(network, network.ask(tool_request())), gateway.status()
    assert list(status["held_refusals"].values()) == [refusal.message]
    assert status["ready"] and refusal.message in (each["text"] for each in status["problems"])


def only_writer(network):
    """To this gateway the others only judge, as while they change their model."""
    ledger = network.gateway.ledger
    writer = next(filter(network.gateway.client.entries.leave_usable, ledger.roster.hosts()))
    changes = [Listed(replace(host, untried=True)) for host in ledger.roster.hosts() if host is not writer]
    ledger.roster.apply(changes)
    ledger._tell_watchers(changes)
    return network.hosts[writer.id]


def test_the_only_host_is_not_called_absent_when_jurors_leave_its_answer_unchecked():
    only_writer(network := town())
    grade_as(network, dict.fromkeys(network.hosts))
    reading = network.ask(tool_request(seed=UNGRADABLE), Options(whole=True, audit_always=True))
    assert failed(network, reading).code in ("no_jury", "answer_unchecked")


def test_the_only_host_is_not_called_absent_when_it_refuses_a_request():
    host = only_writer(network := town())
    host.generate = lambda call, order: host._decline(call, Declined(Reason.REFUSED, param="response_format"))
    assert "refuses this request" in failed(network, network.ask(request())).message


def codes_of(network, readings):
    network.finish(*readings)
    return {each.endings[0].code for each in readings}


@pytest.mark.parametrize("how", ["crash", "pause"])
@pytest.mark.parametrize("seed", [2, 4, 6])
def test_a_club_s_lost_hosts_are_not_called_lost_relays_because_one_entry_is_down(seed, how):
    network, readings = club(6, 4, seed), []
    for host in network.hosts:
        network.machines[host].crash()
    getattr(network.machines[network.gateway.client.entries.kept[0]], how)()
    for number in range(12):
        readings.append(network.ask(request(seed=number)))
        network.world.run(0.5)
    assert codes_of(network, readings) <= {"no_verified_host", "no_jury"}


@pytest.mark.parametrize("survivor", range(4))
def test_tool_calls_whose_jurors_have_died_blame_neither_their_live_host_nor_the_relays(survivor):
    network = club(6, 4)
    barred = network.gateway.client.entries.barred
    readers = [host for host in network.hosts if network.applications[host].operator not in barred]
    for host in readers[:survivor] + readers[survivor + 1 :]:
        network.machines[host].crash()
    readings = [network.ask(tool_request(seed=seed, max_tokens=30)) for seed in range(40)]
    assert codes_of(network, readings) == {"no_jury"}


def test_tool_calls_for_a_model_whose_hosts_have_died_blame_no_jury_because_another_model_is_served():
    network, readings = Network(1, 4, 9, profile="fast", models=(STANDIN, STANDIN_SMALL)).start(), []
    for host in list(network.hosts)[1::2]:
        network.machines[host].crash()
    for seed in range(24):
        call = tool_request(f"Look at {seed}.", seed, max_tokens=30)
        readings.append(network.ask(replace(call, model=STANDIN_SMALL.name)))
        network.ask(call)
        network.world.run(0.5)
    assert codes_of(network, readings) == {"no_verified_host"}
