"""Scenarios that no one wrote: a seed makes each choice by itself. One that fails can be cut down."""

from collections.abc import Callable, Iterator
from random import Random

from msgspec.structs import replace

from hearthnet.lab.cheats import adversary
from hearthnet.lab.cheats.kinds import Flaw
from hearthnet.lab.checks.service import RECOVERY_SECONDS
from hearthnet.lab.faults import SURGE, Fault, Impact, Kind
from hearthnet.lab.peak import COLLUDING
from hearthnet.lab.scenario import Load, Scenario
from hearthnet.lab.scenes import ABSENT_EPOCHS, FUZZ_SECONDS, REST_SECONDS, SILENCING, Script
from hearthnet.ledger.records import Parameters
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.profiles import MID

# The bytes that a gateway uploads for each byte of a prompt.
UPLOAD_FACTOR = 2.3
# These keep a run to about a quarter of a minute of one core. Only a small network is overloaded, or has
# every answer audited.
MAX_RATE = 2.0
MAX_SURGE_RATE = 15.0
SMALL_HOSTS = 13
# Longer epochs than this are not outlasted by any outage.
SHORT_EPOCH_SECONDS = 30.0
# What follows the last fault, so that a collapse has time to show.
LAST_CALM_SECONDS = 50.0
# How long a gateway naps, and the time without load before that.
NAP_SECONDS = (2.0, 40.0)
NAP_QUIET_SECONDS = 60
# From this seed on, this share of pauses are sleeps. Lower seeds name known failures, and must keep doing so.
FIRST_SEED_WITH_SLEEPS = 1_000_000
SLEEP_SHARE = 0.5

_ANYONE: tuple[Kind, ...] = (*SILENCING, "mute", "deaf", "empty_disk", "clock_ahead", "clock_behind")
_HARMS: dict[str, tuple[Kind, ...]] = {
    "relay": (*_ANYONE, *SILENCING * 2, "old_disk", "full_disk"),
    "host": (*_ANYONE, *SILENCING * 2, "old_disk", "new_key", "home_link", "home_link"),
    "gateway": (*_ANYONE, "stop", "stop", "home_link"),
}
# Rules change at about a third of the relays, and at three fifths of the hosts.
_SHARES = {
    "relay": (0.0, 0.2, 0.2, 0.3, 0.4, 1.0),
    "host": (0.0, 0.1, 0.3, 0.6, 0.7, 1.0, 1.0),
    "gateway": (0.0, 1.0),
}
_HEAVY = ("gateway-2",)


def draw(seed: int) -> Scenario:
    random = Random(f"scenario {seed}")
    scenario = _network(random, seed)
    steady = [_load(random, scenario, name) for name in random.sample(_LOADS, random.randint(1, 2))]
    script, loads = (
        Script(scenario),
        [Load(name="chat", rate=1, turns=4, audited=0.05, varied=True), *steady],
    )
    script.seconds += random.uniform(0, 20)
    for _ in range(random.randint(1, 3)):
        if random.random() < 0.3 and scenario.gateways == 2 and scenario.hosts <= SMALL_HOSTS:
            scenario = replace(scenario, gateways=3)
            heavy = _overload(script, scenario, random.choice(steady))
            # The third gateway only chats besides, and not behind a batch job.
            light = [replace(load, gateways=("gateway-0", "gateway-1")) for load in loads]
            loads = [light[0] if heavy.lanes else loads[0], *light[1:], heavy]
        else:
            _episode(script, scenario)
    if random.random() < 0.3:
        _home_link(script, scenario, steady)
    script.seconds += LAST_CALM_SECONDS
    for cheat in script.cheats():
        _career(script, cheat)
    _garbling(script, scenario)
    if random.random() < 0.3:
        loads = [replace(load, end=load.end or round(script.seconds)) for load in loads] + naps(script)
    faults = [
        replace(fault, kind="sleep") if fault.kind == "pause" and random.random() < SLEEP_SHARE else fault
        for fault in script.faults
    ]
    faults = faults if seed >= FIRST_SEED_WITH_SLEEPS else script.faults
    return replace(scenario, loads=tuple(loads), faults=tuple(faults), seconds=round(script.seconds))


def _network(random: Random, seed: int) -> Scenario:
    relays, hosts = random.choice((6, 7, 10, 13, 20)), random.choice((6, 8, 13, 20, 27, 40))
    kinds = [adversary.draw(random) for _ in range(random.choice((1, 2, 4)))]
    cheats = int(COLLUDING * hosts + 0.2) * (random.random() < 0.8)
    byzantine = int(COLLUDING * relays + 0.1) * (random.random() < 0.7)
    parameters = Parameters(
        epoch_seconds=random.choice((20, 20, 30, 60, 600)),
        audit_rate=random.choice((None, None, 0.025, 1.0 if hosts <= SMALL_HOSTS else 0.1)),
        jury_size=random.choice((15, 45)),
        snapshot_blocks=32,
        entry_rate=2000,  # On one machine, all nodes share an address.
    )
    return Scenario(
        seed=seed,
        relays=relays,
        hosts=hosts,
        gateways=2,
        cheats=tuple(random.choices(kinds, k=cheats)),
        byzantine=byzantine,
        usurping=bool(byzantine) and random.random() < 0.5,
        parameters=parameters,
    )


_LOADS = ("documents", "agent", "long", "pauses", "audited")


def _load(random: Random, scenario: Scenario, name: str) -> Load:
    """One that takes up to a quarter of what the hosts can do."""
    load = Load(name=name, rate=1, deadline=60)
    if name == "documents":
        load = replace(load, prompt_tokens=random.randint(2000, 8000))
    elif name == "agent":
        load = replace(
            load, tools=True, turns=random.choice((1, 6)), pause=1, prompt_tokens=random.randint(300, 2000)
        )
    elif name == "long":
        tokens = random.randint(1000, 9000)
        load = replace(load, max_tokens=tokens, deadline=60 + tokens // 20, audited=random.choice((0, 0.5)))
    elif name == "pauses":
        load = replace(load, turns=3, pause=40, prompt_tokens=1000, max_tokens=300)
    else:
        load = replace(load, audited=1.0, prompt_tokens=200)
    rate = min(MAX_RATE, random.uniform(0.08, 0.25) * _capacity(scenario, load))
    return replace(load, rate=round(rate / scenario.gateways, 3))


def _mean_prompt(load: Load) -> int:
    return (load.prompt_tokens + load.max_tokens) * (load.turns + 2) // 3 - load.max_tokens


def _tokens_read(scenario: Scenario, load: Load) -> float:
    """For one query, by its host and its jurors, if nothing is cached."""
    audited = 1.0 if load.tools else max(load.audited, scenario.parameters.audit_rate or 0.25)
    return _mean_prompt(load) * (1 + 2 * audited) + 2 * audited * load.max_tokens


def _capacity(scenario: Scenario, load: Load) -> float:
    """About how many of its queries a second the hosts can carry."""
    streams = MID.streams / MID.stream_seconds(load.max_tokens)
    return scenario.hosts * min(streams, MID.speed / _tokens_read(scenario, load))


def _overload(script: Script, scenario: Scenario, steady: Load) -> Load:
    """A third gateway asks for more than there is: a surge of a steady load, a batch job, or a burst."""
    random, start, kind = (
        script.random,
        script.seconds,
        script.random.choice((SURGE, SURGE, "batch", "burst")),
    )
    if kind == SURGE:
        rate = min(MAX_SURGE_RATE, random.uniform(1.5, 3) * _capacity(scenario, steady))
        lasting = max(random.uniform(30, 70), MID.stream_seconds(steady.max_tokens) / 2)
        load = replace(
            steady,
            name=kind,
            turns=1,
            prompt_tokens=_mean_prompt(steady),
            rate=round(rate, 2),
            end=start + lasting,
        )
        seconds = lasting + min(load.deadline, 60 + MID.stream_seconds(load.max_tokens))
    elif kind == "batch":
        lanes = 12 * scenario.hosts
        load = Load(name=kind, rate=2 * lanes, end=start + 1, lanes=lanes, prompt_tokens=2000, deadline=600)
        seconds = 2 * load.rate / _capacity(scenario, load)
    else:
        load, seconds = Load(name=kind, rate=2000, end=start + 0.4, max_tokens=300, deadline=1), 2.0
    script.play("minor" if kind == "batch" else "major", seconds, ("overload", list(_HEAVY)))
    script.seconds += RECOVERY_SECONDS * (kind == "batch")
    return replace(load, gateways=_HEAVY, start=start)


def _episode(script: Script, scenario: Scenario) -> None:
    """One to three faults on top of each other."""
    random, epoch = script.random, scenario.parameters.epoch_seconds
    lengths = [(2.0, 15.0), (25.0, 50.0)] + [(ABSENT_EPOCHS * epoch, 4.5 * epoch)] * 2 * (
        epoch <= SHORT_EPOCH_SECONDS
    )
    faults: list[Fault] = []
    for place in range(random.choice((1, 1, 2, 3))):
        role = random.choice(("relay", "relay", "host", "host", "gateway"))
        kind, start = random.choice(_HARMS[role]), script.seconds + random.uniform(0, 20) * bool(place)
        # The promises hold only while colluders and lost disks are under a third of the committee.
        lost = role == "relay" and kind in ("old_disk", "empty_disk")
        again = any(each.kind in ("old_disk", "empty_disk") for each in (*script.faults, *faults))
        if lost and (again or 3 * (scenario.byzantine + 1) >= scenario.relays):
            kind, lost = "kill", False
        nodes = script.some(role, 0.0 if lost or kind == "new_key" else random.choice(_SHARES[role]))
        # A host with a new key is no juror, and a small network would be left with too few for good.
        kind = "empty_disk" if kind == "new_key" and scenario.hosts <= 8 else kind
        end = start + random.uniform(*random.choice(lengths))
        fault = Fault(
            kind, tuple(nodes), round(start, 2), round(end, 2), _impact(scenario, kind, role, len(nodes))
        )
        if kind == "home_link":
            fault = replace(fault, rate=random.choice((25e3, 125e3, 625e3)), queue=random.choice((0, 1, 4)))
        faults.append(fault)
    end = max(fault.end for fault in faults)
    # Expired relays are seated again only after a turn or two. Until then, fewer make a majority.
    long = end - script.seconds > epoch and any(each.nodes[0].startswith("relay") for each in faults)
    for fault in faults:
        sure = len(faults) == 1 or (fault.impact != "minor" and not long)
        script.faults.append(fault if sure else replace(fault, impact="major"))
    script.seconds = end + RECOVERY_SECONDS + REST_SECONDS + 2 * epoch * long


def _impact(scenario: Scenario, kind: Kind, role: str, victims: int) -> Impact:
    if role == "gateway":
        return "minor" if kind.startswith("clock") else "major"
    if role == "host":
        # The network closes at two fifths of its usual jurors, who may be the honest ones alone.
        if kind in SILENCING and 5 * (scenario.hosts - victims) <= 2 * (
            scenario.hosts - len(scenario.cheats)
        ):
            return "no_host" if victims == scenario.hosts else "no_jury"
        return "minor" if victims <= max(1, scenario.hosts // 10) else "major"
    quorum, left = 2 * scenario.relays // 3 + 1, scenario.relays - victims
    if kind in SILENCING and left < quorum and (kind != "cut" or victims < quorum):
        return "no_majority"
    few = victims <= max(1, scenario.relays // 10) and left - scenario.byzantine >= quorum
    return "minor" if few else "major"


def _home_link(script: Script, scenario: Scenario, steady: list[Load]) -> None:
    """A gateway has an uplink that its load fills up to half, and which stalls once."""
    random, gateway = script.random, ("gateway-0",)
    upload = sum(load.rate * _tokens_read(scenario, load) for load in steady) * TOKEN_BYTES * UPLOAD_FACTOR
    rate, start = round(max(125e3, upload / random.uniform(0.3, 0.5))), script.seconds
    script.faults.append(Fault("home_link", gateway, start, start + random.uniform(3, 10), rate=rate / 25))
    script.seconds += 10 + RECOVERY_SECONDS
    script.faults.append(Fault("home_link", gateway, 0, script.seconds + LAST_CALM_SECONDS, "minor", rate))


def naps(script: Script) -> list[Load]:
    """At the end a gateway is paused up to three times, under long answers and tool calls with time to spare.

    The pauses are minor faults, so these must all complete.
    """
    random, gateway = script.random, ("gateway-0",)
    # The earlier loads have less time, and have ended by then.
    script.seconds = start = round(script.seconds) + NAP_QUIET_SECONDS
    script.seconds += 10
    for _ in range(random.randint(1, 3)):
        script.play("minor", round(random.uniform(*NAP_SECONDS), 2), ("pause", list(gateway)))
    load = Load(name="", rate=0.3, gateways=gateway, start=start, end=script.seconds, deadline=600)
    tokens = random.randint(1000, 3000)
    return [replace(load, name="napping", max_tokens=tokens), replace(load, name="napping_agent", tools=True)]


def _career(script: Script, cheat: str) -> None:
    """Which keys a cheat holds, and when it is absent."""
    random = script.random
    chances: dict[Kind, float] = {"new_key": 0.4, "kill": 0.15, "pause": 0.15}
    for kind, chance in chances.items():
        if random.random() < chance:
            start = round(random.choice((0.0, random.uniform(0, script.seconds - LAST_CALM_SECONDS))), 2)
            script.faults.append(Fault(kind, (cheat,), start, start + random.randint(2, 20), "minor"))


def _garbling(script: Script, scenario: Scenario) -> None:
    """For a while, the colluders that lie anyway also damage whatever they send."""
    liars = tuple(
        place.name
        for place in scenario.plan().places()
        if place.cheat and (place.role == "relay" or adversary.parse(place.cheat).flaw is not Flaw.NONE)
    )
    if liars and script.random.random() < 0.2:
        start = round(script.random.uniform(0, script.seconds - LAST_CALM_SECONDS), 2)
        script.faults.append(Fault("fuzz", liars, start, start + FUZZ_SECONDS, "minor"))


def shrink(scenario: Scenario, fails: Callable[[Scenario], bool]) -> Scenario:
    """Leave out one thing after another, for as long as the scenario still fails."""
    tried = 0
    while tried < len(simpler := list(_simpler(scenario))):
        if fails(simpler[tried]):
            scenario = simpler[tried]
        else:
            tried += 1
    return scenario


def _simpler(scenario: Scenario) -> Iterator[Scenario]:
    if scenario.byzantine:
        yield replace(scenario, byzantine=0, usurping=False)
    if scenario.cheats:
        cheats = Script(scenario).cheats()
        faults = tuple(fault for fault in scenario.faults if fault.nodes[0] not in cheats)
        yield replace(scenario, cheats=(), faults=faults)
    for fault in scenario.faults:
        loads = (load for load in scenario.loads if fault.kind != "overload" or load.gateways != fault.nodes)
        faults = tuple(each for each in scenario.faults if each is not fault)
        yield replace(scenario, faults=faults, loads=tuple(loads))
    for load in scenario.loads[1:]:
        yield replace(scenario, loads=tuple(each for each in scenario.loads if each is not load))
