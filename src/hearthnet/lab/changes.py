"""Scenarios in which people change their network under load. The seed draws its size, and who takes part."""

from random import Random

from msgspec.structs import replace

from hearthnet.lab.checks.service import RECOVERY_SECONDS
from hearthnet.lab.faults import Fault
from hearthnet.lab.peak import COLLUDING
from hearthnet.lab.scenario import Load, Scenario
from hearthnet.lab.scenes import BLOCKING_SHARE, MINOR_SECONDS, REST_SECONDS, Script
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state.epochs import OPEN_SECONDS

EPOCH_SECONDS = 20.0
# A host with another model waits until its last answers can't be judged, and then takes its challenge.
CHANGE_SECONDS = OPEN_SECONDS + 2 * EPOCH_SECONDS + RECOVERY_SECONDS
# A vote has carried by then, and every gateway has heard of it.
VOTE_SECONDS = 12.0
RESTART_SECONDS = 2.0
# What follows the last change, so that an epoch turns on it.
LAST_CALM_SECONDS = 1.5 * EPOCH_SECONDS

_LOADS = (
    Load(name="chat", rate=1, turns=4, audited=0.05, varied=True),
    Load(name="agent", rate=0.2, tools=True, max_tokens=40),
)


def _network(seed: int) -> Scenario:
    """The founder guide's twelve people are the smallest."""
    random = Random(f"changes {seed}")
    relays, hosts = random.choice((6, 6, 7, 13)), random.choice((6, 6, 8, 13, 20))
    colluding = COLLUDING * (random.random() < 0.5)
    return Scenario(
        seed=seed,
        relays=relays,
        hosts=hosts,
        gateways=2,
        cheats=(random.choice(("junk", "rare+junk", "frame", "mute")),) * int(colluding * hosts),
        byzantine=int(colluding * relays),
        parameters=Parameters(epoch_seconds=EPOCH_SECONDS, snapshot_blocks=32),
        loads=_LOADS,
    )


def _played(scenario: Scenario, script: Script) -> Scenario:
    return replace(scenario, faults=tuple(script.faults), seconds=script.seconds + LAST_CALM_SECONDS)


def _with_new_model(scenario: Scenario, start: float) -> Scenario:
    """The old model is asked for to the end, and the new one from `start`."""
    new = (replace(load, name=f"new_{load.name}", new_model=True, start=start) for load in _LOADS)
    return replace(scenario, loads=(*_LOADS, *new))


def turnover(seed: int) -> Scenario:
    """A model is added, and half of the hosts change to it. The old one is retired, and the rest follow."""
    script = Script(scenario := _network(seed))
    founders, first = script.every("relay", "host"), script.some("host", 0.5)
    script.play("minor", VOTE_SECONDS, ("add_model", founders))
    for host in first:
        script.play("minor", RESTART_SECONDS, ("new_model", [host]))
    script.seconds = served = script.seconds + CHANGE_SECONDS
    script.seconds += EPOCH_SECONDS
    script.play("minor", VOTE_SECONDS, ("retire_model", founders))
    for host in (host for host in script.every("host") if host not in first):
        script.play("minor", RESTART_SECONDS, ("new_model", [host]))
    return _with_new_model(_played(scenario, script), served)


def switch(seed: int) -> Scenario:
    """In one instant a model is added, the old one is retired, and every host restarts with the new."""
    script = Script(scenario := _network(seed))
    script.seconds = start = script.seconds + script.random.uniform(0, EPOCH_SECONDS)
    founders = script.every("relay", "host")
    script.faults.append(Fault("new_model", tuple(script.every("host")), start, start + RESTART_SECONDS))
    script.play("major", VOTE_SECONDS, ("add_model", founders), ("retire_model", founders))
    return _with_new_model(_played(scenario, script), start)


def moves(seed: int) -> Scenario:
    """One relay moves to another address, then half of them together, and then all but an honest one."""
    script = Script(scenario := _network(seed))
    script.play("minor", RESTART_SECONDS, ("move", script.some("relay", 0)))
    script.play("major", script.random.choice((RESTART_SECONDS, 30)), ("move", script.some("relay", 0.5)))
    script.seconds += EPOCH_SECONDS
    staying = script.some("relay", 0)
    movers = [relay for relay in script.every("relay") if relay not in staying]
    script.play("major", script.random.choice((RESTART_SECONDS, 30)), ("move", movers))
    return _played(scenario, script)


def growth(seed: int) -> Scenario:
    """Invited hosts double the network and relays add a third. Later a tenth of all are killed."""
    founded = _network(seed)
    relays, hosts = founded.relays * 4 // 3, 2 * founded.hosts
    script = Script(scenario := replace(founded, relays=relays, hosts=hosts))
    span = script.random.choice((0, 2 * EPOCH_SECONDS))
    for node in script.some("relay", 1 - founded.relays / relays) + script.some("host", 0.5):
        script.faults.append(
            Fault("join", (node,), 0, REST_SECONDS + script.random.uniform(0, span), "minor")
        )
    script.seconds += span + 3 * EPOCH_SECONDS
    script.play("minor", MINOR_SECONDS, ("kill", script.pick({"relay": 0.1, "host": 0.1})))
    return _played(scenario, script)


def restores(seed: int) -> Scenario:
    """A relay and a host come back with only their keys. Then the power fails, and others do."""
    script = Script(scenario := _network(seed))
    script.seconds += EPOCH_SECONDS
    script.play("minor", MINOR_SECONDS, ("restore", script.pick({"relay": 0, "host": 0})))
    script.seconds += EPOCH_SECONDS
    lost = script.pick({"relay": 0, "host": 0.3, "gateway": 0})
    rest = [node for node in script.every("relay", "host", "gateway") if node not in lost]
    script.play("major", RESTART_SECONDS, ("restore", lost), ("kill", rest))
    return _played(scenario, script)


def recovery(seed: int) -> Scenario:
    """Enough relays are lost to halt the ledger, and the founders recover it. Later those relays return."""
    script = Script(scenario := _network(seed))
    script.seconds = start = script.seconds + script.random.uniform(0, 2 * EPOCH_SECONDS)
    survivor, *gone = script.some("relay", BLOCKING_SHARE + 1 / scenario.relays)
    end = start + script.outage + script.random.uniform(0, 3 * EPOCH_SECONDS)
    script.faults.append(Fault("recovery", (survivor,), end - RESTART_SECONDS, end))
    script.play("no_majority", end - start, ("kill", gone))
    script.seconds += 2 * EPOCH_SECONDS
    script.faults.append(Fault("kill", tuple(gone), start, script.seconds, "minor"))
    return _played(scenario, script)


SCENARIOS = {each.__name__: each for each in (turnover, switch, moves, growth, restores, recovery)}
