"""Which relays may be a gateway's entries. These are pure functions of the roster and the gateway's secret.

Whoever runs an entry reads none of the gateway's prompts, so each entry costs jurors. One rule serves every
size: up to six entries, while they leave half of the relays' operators to be doors, and two thirds of each
model's jurors free to read. There is always at least one.

The secret alone orders the relays. Hosts can only take a relay out of the first six, and never bring one in.
"""

from collections import Counter
from collections.abc import Iterable, Sequence, Set

from hearthnet.crypto.hashing import digest
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.jury import sitting
from hearthnet.ledger.records import Node
from hearthnet.ledger.refusals import lack_of_readers
from hearthnet.ledger.roster import Roster, offering, seated
from hearthnet.ledger.thresholds import MAX_ENTRIES, most_barred

# An entry, and a middle that is also the door. Each share is sealed to its host, so one path may carry both.
PATH_OPERATORS = 2


def entry_secret(key: SigningKey) -> bytes:
    """A gateway's, for `rank`."""
    return key.derive(b"entries")


def rank(secret: bytes, relay: bytes) -> bytes:
    """A relay's place in a node's secret order."""
    return digest(b"entry order", secret, relay)


def one_each(relays: Iterable[Node]) -> list[Node]:
    """Each operator's first relay, in the order given."""
    first: dict[bytes, Node] = {}
    for relay in relays:
        first.setdefault(relay.operator, relay)
    return list(first.values())


def most_entries(operators: int) -> int:
    """Where so many operators run relays."""
    return min(MAX_ENTRIES, max(1, operators // 2))


def affordable(roster: Roster, relays: Sequence[Node], barred: Set[bytes] = frozenset()) -> list[Node]:
    """Those of `relays`, in turn, that still leave two thirds of the jurors free to read. Or else the first.

    `barred` operators don't read either. Absent jurors count, so no one moves an entry by coming and going.
    """
    pools = [
        (Counter(juror.operator for juror in map(roster.numbered.get, pool) if juror), most_barred(len(pool)))
        for pool in roster.pools.values()
    ]
    taken, operators = [], set(barred)
    for relay in relays:
        wider = operators | {relay.operator}
        if all(
            not fleets[relay.operator] or sum(fleets[each] for each in wider) <= third
            for fleets, third in pools
        ):
            taken.append(relay)
            operators = wider
    return taken or list(relays[:1])


def can_spare(roster: Roster, operator: bytes, barred: Set[bytes]) -> bool:
    """Whether every model that this operator hosts can have held answers without it and those `barred`."""
    models = set() if operator in barred else _models_of(roster, operator)
    return all(_is_served(roster, model, {*barred, operator}) for model in models)


def is_needed(roster: Roster, operator: bytes, barred: Set[bytes]) -> bool:
    """Whether such a model has held answers without those `barred`, but not without this operator too."""
    lost = (
        each for each in _models_of(roster, operator) if not _is_served(roster, each, {*barred, operator})
    )
    return any(_is_served(roster, model, barred) for model in lost)


def _models_of(roster: Roster, operator: bytes) -> set[str]:
    return {host.model for host in roster.hosts() if host.operator == operator and offering(host)}


def _is_served(roster: Roster, model: str, barred: Set[bytes]) -> bool:
    def may_read(node: Node) -> bool:
        return node.operator not in barred

    writers = (host for host in roster.hosts() if host.model == model and offering(host) and may_read(host))
    return any(not lack_of_readers(roster, host, may_read) for host in writers)


def has_reader(roster: Roster, host: Node, barred: Set[bytes]) -> bool:
    """Whether a voter of this host's jury is not `barred`, and so can check its answers.

    A host that has no vote itself needs two operators' voters. One alone would have no juror of its own,
    so its only rival could get all prompts by declining to judge.
    """
    _, voters = sitting(roster, host)
    pooled = host.number in roster.epoch.pool(host.model)
    votes = pooled and seated(host) and host.model not in host.abstains
    return len({voter.operator for voter in voters} - barred) >= (1 if votes else 2)


def unreachable(operators: Set[bytes]) -> Set[bytes]:
    """Those of the relays' `operators` whose hosts no path reaches, since each needs two others' relays."""
    return operators if len(operators) <= PATH_OPERATORS else frozenset()
