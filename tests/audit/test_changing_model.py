"""A host changes its model in one restart, and escapes no verdict by that."""

from msgspec.structs import replace

from hearthnet.host.core import Host
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.roster import offering
from hearthnet.models.profiles import MID
from hearthnet.models.standin import STANDIN, STANDIN_SMALL, StandinEngine


def test_a_host_restarted_with_another_model_serves_it_once_its_old_answers_cannot_be_judged():
    chosen = {}

    def build(machine, genesis, store, key, application, engine, engine_for):
        engines = {model.name: StandinEngine(machine, model, MID) for model in (STANDIN, STANDIN_SMALL)}
        model = chosen.get(key.id, STANDIN)
        application = replace(application, model=model.name)
        return Host(machine, genesis, store, key, application, engines[model.name], lambda m: engines[m.name])

    network = Network(1, 6, 7, parameters=Parameters(epoch_seconds=60), build_host=lambda index: build)
    network.genesis = replace(network.genesis, models=(STANDIN, STANDIN_SMALL))
    host = next(iter(network.start().hosts))
    roster = next(iter(network.relays.values())).ledger.roster
    chosen[host], left = STANDIN_SMALL, roster.epoch.number
    network.restart(host)
    network.world.run(8)
    assert (offering(roster.nodes[host]), roster.nodes[host].model) == (False, STANDIN.name)
    assert network.world.run_until(lambda: network.hosts[host].ready, 600)
    assert roster.nodes[host].model == STANDIN_SMALL.name and left not in roster.epochs
