"""Making a genesis, and the state that follows from one."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping

from cachetools import LRUCache, cached
from msgspec.structs import asdict, replace

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.gate import FOUNDED_PRIVATE, Gate
from hearthnet.ledger.records import Epoch, Founder, Genesis, Model, Parameters, Role, Standing
from hearthnet.ledger.roster import Restricted, Roster, RosterImage
from hearthnet.ledger.state import decrees, epochs, membership
from hearthnet.ledger.state.draft import ONE, Draft, Index, Registers, Tables
from hearthnet.ledger.state.survey import Survey
from hearthnet.ledger.state.transactions import MAX_MODELS, MAX_SPEED, Application
from hearthnet.ledger.thresholds import quorum_among

# A certificate names its signers in a bitmap of 128 bytes.
MAX_SEATS = 1024
# It seats a juror like any other above `UNSEATED_REPUTATION`. Stored blocks build on this first state.
FOUNDING_REPUTATION = 600
# Where juries are drawn by lot, one founder's guests must be far short of a quorum. So a quota that is sized
# to the network is a third of its hosts at most, within these bounds.
SMALL_QUOTA, MAX_QUOTA = 7, 64
# The least `jury_size` at which a quorum is three. Juries of one remain for those who trust every member.
SMALLEST_JURY = 4


class GenesisError(ValueError):
    """No working network could follow from this genesis."""


def found(
    name: str,
    time: int,
    parameters: Parameters,
    models: Iterable[Model],
    applications: Mapping[bytes, Application],
    private: bool = False,
) -> Genesis:
    """A checked genesis from founders' ids and applications, which hold only public keys.

    The order of `applications` doesn't matter, so co-founders who each run this get the same network.
    """
    # `check_genesis` allows them, because released networks have them.
    if 1 < parameters.jury_size < SMALLEST_JURY:
        raise GenesisError(
            f"jury_size must be at least {SMALLEST_JURY}: one person with two hosts could be drawn as 60% of "
            f"a jury of {parameters.jury_size}, and drop an honest host"
        )
    founders = []
    for node_id, stated in sorted(applications.items()):
        if not stated.endorses(node_id):
            raise GenesisError(f"founder {node_id.hex()}: its operator has not endorsed it")
        founders.append(Founder(id=node_id, **{key: getattr(stated, key) for key in _STATED}))
    ordered = tuple(sorted(models, key=lambda model: model.name))
    genesis = Genesis(name=name, time=time, parameters=parameters, models=ordered, founders=tuple(founders))
    check_genesis(genesis)
    return replace(genesis, version=FOUNDED_PRIVATE) if private else genesis


_STATED = [field for field in Founder.__struct_fields__ if field != "id"]


def check_parameters(parameters: Parameters) -> None:
    for key, value in asdict(parameters).items():
        if key == "audit_rate":
            if value is not None and not 0 <= value <= 1:
                raise GenesisError("audit_rate must be from 0 to 1")
        elif not (key == "founder_quota" and value == 0) and not 0.001 <= value < math.inf:
            raise GenesisError(f"{key} must be positive")
    if parameters.committee_seats > MAX_SEATS:
        raise GenesisError(f"committee_seats must be at most {MAX_SEATS}")


def check_genesis(genesis: Genesis) -> None:
    """Raise GenesisError with the first fault. It costs a few milliseconds for each relay."""
    check_parameters(genesis.parameters)
    names = {model.name for model in genesis.models}
    if len(names) != len(genesis.models) or len(names) > MAX_MODELS:
        raise GenesisError(f"models need distinct names, and there can be {MAX_MODELS} at most")
    for model in genesis.models:
        if fault := decrees.model_fault(model):
            raise GenesisError(f"model {model.name!r}: {fault}")
    if len({founder.id for founder in genesis.founders}) != len(genesis.founders):
        raise GenesisError("a founder is listed twice")
    if not any(founder.role is Role.RELAY for founder in genesis.founders):
        raise GenesisError("a network needs at least one founding relay to keep its ledger")
    for founder in genesis.founders:
        fault = membership.fault(founder.id, founder)
        if founder.role is Role.HOST and (founder.model not in names or founder.speed > MAX_SPEED):
            fault = f"its model {founder.model!r} is not in the genesis, or its speed is over {MAX_SPEED}"
        if fault:
            raise GenesisError(f"founder {founder.id.hex()}: {fault}")


def founding_quotas(genesis: Genesis) -> dict[bytes, int]:
    quota = genesis.parameters.founder_quota
    return {founder.id: quota for founder in genesis.founders} if quota else sized_quotas(genesis)


def sized_quotas(genesis: Genesis) -> dict[bytes, int]:
    """Each founding node's invitations, sized to the network. They all go to an operator's first node."""
    hosts = Counter(each.operator for each in genesis.founders if each.role is Role.HOST)
    first = {each.operator: each.id for each in sorted(genesis.founders, key=lambda each: -each.role)}
    safe = {own: _safe_quota(own, hosts.total(), genesis.parameters) for own in {0, *hosts.values()}}
    return {
        each.id: safe[hosts[each.operator]] * (first[each.operator] == each.id) for each in genesis.founders
    }


def _safe_quota(own: int, hosts: int, parameters: Parameters) -> int:
    """The most guests that, with an operator's `own` founding hosts, are no quorum against another host."""
    most = min(MAX_QUOTA, max(SMALL_QUOTA, hosts // 3))
    for guests in range(1, most + 1):
        if own + guests >= quorum_among(max(hosts - 1 + guests, parameters.min_jurors - 1)):
            return guests - 1
    return most


def blank_roster(genesis: Genesis) -> Roster:
    """As it is before any founder is listed."""
    before = Epoch(0, genesis.time, genesis.network(), (), {})
    return Roster(genesis, RosterImage((), genesis.models, (before,), 0, b""))


@cached(LRUCache(1), key=Genesis.network)
def first_state(genesis: Genesis) -> tuple[RosterImage, Tables, Registers]:
    """It is kept for one network, because a process may hold thousands of its nodes."""
    before = (roster := blank_roster(genesis)).epoch
    tables = Tables({}, {}, {}, {}, {})
    draft = Draft(roster, tables, Registers(genesis.time, 1, (), 0, (), ()), genesis.time, Index())
    if genesis.version == FOUNDED_PRIVATE:
        draft.emit(Restricted(True))
        draft.emit(Gate(genesis.time, earlier=()))
    quotas = founding_quotas(genesis)
    for founder in sorted(genesis.founders, key=lambda each: each.role):
        node = membership.enrol(draft, founder.id, founder)
        draft.amend(founder.id, proven=True, placed=True, attendance=ONE, quota=quotas[founder.id])
        node = replace(node, member=True, standing=Standing.VERIFIED, reputation=FOUNDING_REPUTATION)
        membership.list_anew(draft, node)
    epochs.draw_lots(draft, draft.hosts(), before.seed)
    epochs.begin(draft, Survey(draft), 0, before.seed, oldest=0)
    # Guard: test_the_first_state_of_several_models_is_the_one_that_every_release_made
    # Without it: pass
    draft.restate_epoch(jurors=_first_lists(draft))
    draft.writes().apply(tables, draft.registers)
    return draft.roster.image(), tables, draft.registers


def _first_lists(draft: Draft) -> dict[str, tuple[int, ...]]:
    """The pool as the first release listed it, on which stored blocks build. It decides no jury.

    Each member stands under the model that it ranks first, and each list is topped up to a full jury.
    """
    names, lots = sorted(draft.roster.models), {host.number: each.lot for host, each in draft.hosts()}
    ranks = {n: {name: digest(b"pool", lots[n], name.encode()) for name in names} for n in lots}

    def under(name: str) -> tuple[int, ...]:
        own = {n for n in ranks if ranks[n][name] == min(ranks[n].values())}
        order = sorted(ranks, key=lambda n: (n not in own, ranks[n][name]))
        return tuple(sorted(order[: max(len(own), draft.parameters.jury_size + 1)]))

    return {name: under(name) for name in names}
