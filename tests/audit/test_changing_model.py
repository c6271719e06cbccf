"""A host changes its model in one restart, and escapes no verdict by that."""

import pytest
from msgspec.structs import replace

from hearthnet.gateway.outcome import Completion, Options
from hearthnet.host.core import Host
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.roster import offering, on_trial
from hearthnet.ledger.state.transactions import AddModel, Decree, RetireModel, encode_transaction
from hearthnet.models.profiles import MID
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, STANDIN_SMALL, StandinEngine


class Movers(Network):
    """Its hosts can be restarted with the small model."""

    def __init__(self, seed, hosts):
        self._chosen = {}
        super().__init__(
            seed, 6, hosts, parameters=Parameters(epoch_seconds=60), build_host=lambda _: self._build
        )

    def _build(self, machine, genesis, store, key, application, engine, engine_for):
        engines = {model.name: StandinEngine(machine, model, MID) for model in (STANDIN, STANDIN_SMALL)}
        model = self._chosen.get(key.id, STANDIN)
        application = replace(application, model=model.name)
        own = (
            engines[model.name] if model == engines[model.name].model else StandinEngine(machine, model, MID)
        )
        return Host(machine, genesis, store, key, application, own, lambda m: engines[m.name])

    @property
    def roster(self):
        return next(iter(self.relays.values())).ledger.roster

    def move(self, hosts):
        for host in hosts:
            self._chosen[host] = STANDIN_SMALL
            self.restart(host)

    def decree(self, order):
        for node in (*self.relays.values(), *self.hosts.values()):
            node.ledger.submit(
                encode_transaction(self.roster.network, node.key, Decree(node.ledger.time, order))
            )

    def load(self, model, seconds):
        """A held query every three seconds."""
        readings = []
        for _ in range(seconds // 3):
            request = Request(model.name, (Message("user", f"why at {self.world.time}"),), 1, 8)
            readings.append(self.ask(request, Options(audit_always=True)))
            self.world.run(3)
        self.finish(*readings)
        return readings


def test_a_host_restarted_with_another_model_serves_it_once_its_old_answers_cannot_be_judged():
    network = Movers(1, 7)
    network.genesis = replace(network.genesis, models=(STANDIN, STANDIN_SMALL))
    host = next(iter(network.start().hosts))
    roster, left = network.roster, network.roster.epoch.number
    network.move([host])
    network.world.run(8)
    assert (offering(roster.nodes[host]), roster.nodes[host].model) == (False, STANDIN.name)
    assert network.world.run_until(lambda: network.hosts[host].ready, 600)
    assert roster.nodes[host].model == STANDIN_SMALL.name and left not in roster.epochs


@pytest.mark.parametrize("hosts", [6, 12])
def test_a_model_is_added_moved_to_and_the_old_one_retired_under_load(hosts):
    network = Movers(1, hosts).start()
    *movers, second_last, last = network.hosts
    network.decree(AddModel(STANDIN_SMALL))
    readings = network.load(STANDIN, 9)
    network.move(movers)
    network.world.run(10)
    readings += network.load(STANDIN, 30)
    network.decree(RetireModel(STANDIN.name))
    network.move([second_last])
    network.world.run(15)
    readings += network.load(STANDIN_SMALL, 30)
    assert all(isinstance(reading.endings[0], Completion) for reading in readings)
    nodes = network.roster.nodes
    assert all(
        offering(nodes[host]) and nodes[host].model == STANDIN_SMALL.name for host in (*movers, second_last)
    )
    assert network.roster.present == hosts and nodes[last].model == STANDIN.name


@pytest.mark.parametrize("held", [False, True])
def test_queries_that_a_retirement_overtakes_end_as_model_not_found(held):
    network = Movers(1, 6).start()
    request = Request(STANDIN.name, (Message("user", "why"),), 1, 600)
    readings = [network.ask(replace(request, seed=seed), Options(audit_always=held)) for seed in range(4)]
    network.world.run(1)
    network.decree(RetireModel(STANDIN.name))
    assert network.world.run_until(lambda: not network.gateway.ledger.roster.models, 10)
    assert not any(reading.endings for reading in readings)
    network.finish(*readings)
    failures = [reading.endings[0] for reading in readings]
    assert {(each.status, each.code, each.retry_after) for each in failures} == {
        (404, "model_not_found", None)
    }


def test_a_host_takes_no_challenge_with_another_model_of_the_listed_name():
    network = Movers(1, 7)
    network.genesis = replace(network.genesis, models=(STANDIN, STANDIN_SMALL))
    host = next(iter(network.start().hosts))
    network._chosen[host] = replace(STANDIN, name=STANDIN_SMALL.name)
    network.restart(host)
    assert network.world.run_until(lambda: network.roster.nodes[host].model == STANDIN_SMALL.name, 600)
    network.world.run(60)
    assert on_trial(network.roster.nodes[host]) and not network.hosts[host].counters()["admission_challenges"]
