"""Who judges whom. These are pure functions of the roster, so gateways, jurors and the ledger agree."""

from array import array
from collections import Counter
from collections.abc import Callable, Container, Iterable, Iterator, Sequence, Set
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import islice

from hearthnet.crypto.hashing import digest, shuffled, u64
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Roster, judging, needed_of, seated, serving

# A cheat that waits evades a higher rate however long it lasts, so this is only for the hasty.
NEWCOMER_MS = 300_000
NEWCOMER_RATE = 0.25
UNINVITED_RATE = 0.10
# Even with 21% of first hearings going to colluders, about one answer in 50 reaches an honest juror.
MEMBER_RATE = 0.025
# The entries of one query, with its standby. Their operators may not judge its answer.
CARRIERS = 3
# The jurors of so many founders can suspend a host against those of one, whose guests may be a veto.
OUTVOTING_FOUNDERS = 3


@dataclass(frozen=True, slots=True)
class Jury:
    jurors: tuple[Node, ...]
    """In the order drawn. The suspended keep silent seats, so suspending jurors wins no jury."""
    quorum: int
    """How many admit: 60%."""
    suspending: int
    """How many suspend: a quorum, and in a jury of a whole pool more than that pool's colluders.

    Where the voters are fewer than that, `_in_a_shortage` may lower it.
    """
    bar: int
    """How many drop or unseat: 60% of those who would speak if none were missing. It may be out of reach."""
    majority: int
    """How many passes of one transcript contradict the jurors that failed it."""
    step: int
    """Over 40%, which colluders short of a veto can't supply. At night it is over their share of the jury."""
    floor: int
    """More than all colluders, who are taken to be 15% of the peak. They may all sit on one jury."""

    @property
    def accomplices(self) -> int:
        """How many jurors may side with a cheat, which is one of the colluders itself."""
        return max(0, self.floor - 2)

    def includes(self, node_id: bytes) -> bool:
        return any(juror.id == node_id for juror in self.jurors)

    def voters(self, model: str) -> list[Node]:
        """The suspended and those who abstain keep their seats, and have no vote."""
        return [juror for juror in self.jurors if serving(juror) and model not in juror.abstains]

    def draw(self, seed: bytes, count: int, avoid: frozenset[bytes] = frozenset()) -> list[Node]:
        """Up to `count` serving jurors by lot, none of them run by an operator in `avoid`."""
        drawn = shuffled(seed, self.jurors)
        return list(
            islice((juror for juror in drawn if serving(juror) and juror.operator not in avoid), count)
        )


def jury(roster: Roster, epoch_number: int, host: Node, gone: Container[int] = ()) -> Jury:
    """The jury for `host`'s answers of one epoch: the first in its draw who are there now, and not `gone`.

    It is empty if that epoch is closed or yet to come.
    """
    epoch, wanted = roster.epochs.get(epoch_number), roster.parameters.jury_size
    pool = epoch.pool(host.model) if epoch else ()
    order = _order(epoch.seed, host.number, len(pool), wanted) if epoch else ()
    drawn = (roster.numbered.get(number) for number in map(pool.__getitem__, order) if number not in gone)
    there = (
        each
        for each in drawn
        if each and each.sealing_key and seated(each) and each.operator != host.operator
    )
    jurors = tuple(islice(there, wanted))
    # A jury that has shrunk below the minimum keeps the minimum's quorum.
    size = max(len(jurors), roster.parameters.min_jurors - 1, 1)
    usual, present = attendance(roster, host.model)
    speaking, peak = sum(map(serving, jurors)), max(roster.peak, roster.usual)
    share = share_of(roster, host.model, peak)
    colluding = 3 * share * (speaking + 1) // (20 * max(present, speaking + 1))
    counted, deserted = host.number in roster.pools.get(host.model, roster.pooled), False
    # Newcomers and borrowed members can hide that few are left of an earlier epoch's pool.
    # Guard: test_the_few_who_are_left_of_an_earlier_epochs_pool_convict_no_one
    if pool and epoch_number < roster.epoch.number and len(jurors) < wanted:
        left = sum(judging(roster.numbered.get(number)) for number in pool)
        if left < present:
            usual, present, counted = min(usual, len(pool)), left, host.number in pool
            deserted = present < needed_of(usual)
    # Each speaking juror stands for usual / present, both less the accused. So colluders weigh at night
    # what they weigh by day.
    if counted:
        usual, present = usual - 1, present - judging(host)
    full = max(size, speaking * usual // max(present, 1))
    # Among thousands of drawn juries a few have a colluding half. A jury of everyone has no such luck.
    majority = quorum_among(full) if size >= wanted else full // 2 + 1
    quorum = quorum_among(full if deserted else size)
    step = max(2 * size // 5 + 1, min(colluding + 1, quorum))
    # The accused's operator may run most of the honest hosts that are up, and none of those sits.
    outnumbering = _over_colluders(share) if len(jurors) < wanted else 0
    suspending, bar = max(quorum, outnumbering), max(quorum_among(full), outnumbering)
    whole = Jury(jurors, quorum, suspending, bar, majority, step, _over_colluders(peak))
    if len(jurors) >= wanted or deserted or len(voters := whole.voters(host.model)) >= suspending:
        return whole
    here = sum(judging(roster.numbered.get(number)) for number in pool if number not in gone)
    return replace(whole, suspending=_in_a_shortage(roster, whole, voters, by_day=3 * here > 2 * share))


def _in_a_shortage(roster: Roster, whole: Jury, voters: Sequence[Node], by_day: bool) -> int:
    """How many suspend where one person leaves a jury short of voters, which would shut its host out."""
    # The accused's operator runs nearly all hosts. The voters may all collude, but then they could shut those
    # out by leaving. And each suspension brings the night nearer, so they can close no network.
    # Guard: test_the_few_who_judge_a_large_fleet_drop_none_of_it_and_close_no_network
    if len(voters) >= whole.quorum:
        return len(voters) if by_day else whole.suspending

    def founders(jurors: Sequence[Node]) -> Set[bytes]:
        """Those who run them. A roster doesn't say who invited whom."""
        return roster.founders.everyone.intersection(juror.operator for juror in jurors)

    # The seats without a vote may all be one founder's and its guests', whom the others can outvote.
    honest, rest = len(voters) - whole.accomplices, [juror for juror in whole.jurors if juror not in voters]
    enough = honest >= max(whole.step, whole.floor) and outvote(voters, rest, founders)
    return honest if enough else whole.suspending


def outvote(
    jurors: Sequence[Node], rest: Sequence[Node], founders: Callable[[Sequence[Node]], Set[bytes]]
) -> bool:
    """Whether enough `founders` are behind these jurors, and one at most is behind the rest."""
    return len(founders(jurors)) >= OUTVOTING_FOUNDERS and len(founders(rest)) <= 1


def _over_colluders(members: int) -> int:
    return 3 * members // 20 + 1


def attendance(roster: Roster, model: str) -> tuple[int, int]:
    """A model's share of the usual jurors, by its pool's share of all, and how many are present."""
    present = roster.on_hand[model] if roster.pools.get(model) else roster.present
    return share_of(roster, model, roster.usual), present


def share_of(roster: Roster, model: str, size: int) -> int:
    """How many of `size` members fall to a model, by its pool's share of all."""
    pool = roster.pools.get(model)
    return size * len(pool) // len(roster.pooled) if pool else size


def in_session(roster: Roster, model: str) -> bool:
    """Whether a model's juries may judge. Pools are public, so an outage can strike one pool alone."""
    usual, present = attendance(roster, model)
    return not roster.closed and present >= needed_of(usual)


def judged_models(roster: Roster, epoch_number: int, node: Node) -> list[str]:
    """The models that `node` judges: one, by lot, unless there are too few members to go round."""
    epoch = roster.epochs.get(epoch_number)
    return [name for name in epoch.jurors if node.number in epoch.pool(name)] if epoch else []


def can_convict(roster: Roster, host: Node, gone: frozenset[int] = frozenset()) -> bool:
    """Whether the voting members of a host's own jury can suspend it, once those numbered `gone` have left.

    Those who carry a query can't read it, so a verdict may take the fails of queries over other entries.
    """
    if (known := roster.convictable.get(key := (host.number, host.model, gone))) is None:
        drawn = jury(roster, roster.epoch.number, host, gone)
        known = roster.convictable[key] = len(drawn.voters(host.model)) >= drawn.suspending
    return known


def fails_to_suspend(roster: Roster, drawn: Jury, voters: Sequence[Node]) -> int:
    """A quorum, or fewer where a query's own relays, or colluders at night, may leave no quorum to fail it.

    Those are still over two fifths of the voters. The court adds what every bar below a quorum takes.
    """
    if len(voters) < drawn.quorum:
        return drawn.quorum
    left = _readers(roster, drawn, voters)
    # A jury that is drawn by lot may have more than its share of colluders, and one of everyone can't.
    if len(drawn.jurors) < roster.parameters.jury_size:
        left = min(left, max(len(voters) // 2 + 1, len(voters) - (drawn.floor - 1)))
    return max(2 * len(voters) // 5 + 1, left)


def _readers(roster: Roster, drawn: Jury, voters: Sequence[Node]) -> int:
    """How many voters may hear a query whoever carries it, up to a quorum.

    A carrier bars all of its operator's hosts. A gateway spares the entry that would bar most.
    """

    def left(operators: Iterable[bytes]) -> int:
        fleets = sorted(Counter(operators).values(), reverse=True)
        barred = [*fleets[1:], 1][:CARRIERS] if fleets else []
        return min(drawn.quorum, len(voters) - sum(barred))

    if left(voter.operator for voter in voters) == drawn.quorum:
        return drawn.quorum
    relaying = {relay.operator for relay in roster.relays()}
    return left(voter.operator for voter in voters if voter.operator in relaying)


def jurors_needed(roster: Roster, model: str) -> int:
    """`min_jurors`. A network that has had that many may lose one, if the rest still make a quorum."""
    least = roster.parameters.min_jurors
    had = max(len(roster.pools.get(model, ())), roster.peak) if roster.begun else 0
    can_spare = had >= least and least - 2 >= quorum_among(max(least - 1, 1))
    return least - 1 if can_spare else least


def audit_rate(roster: Roster, host: Node, time: int) -> float:
    """The share of a host's answers that gateways have rescored, at this ledger time."""
    if roster.parameters.audit_rate is not None:
        return roster.parameters.audit_rate
    if host.suspect or time < max(host.verified_at, roster.founded) + NEWCOMER_MS:
        return NEWCOMER_RATE
    return MEMBER_RATE if host.member else UNINVITED_RATE


def challenge_seed(roster: Roster, epoch_number: int, host_id: bytes) -> bytes:
    """The randomness of a pending host's challenge. The epoch must be open."""
    return digest(b"challenge", roster.epochs[epoch_number].seed, host_id)


def admission_case(model: str) -> bytes:
    """The case that a juror names when it passes a challenge, so that it counts for no other model."""
    return digest(b"admission", model.encode())


def quorum_among(size: int) -> int:
    return -(-3 * size // 5)


def _order(seed: bytes, host: int, pool_size: int, wanted: int) -> Iterator[int]:
    """The places of a pool in the order drawn. The first are remembered, and more where many are absent."""
    given = 0
    for count in (wanted + wanted // 3, 5 * wanted):
        yield from _first_places(seed, host, pool_size, count)[given:]
        if (given := count) >= pool_size:
            return
    yield from islice(_shuffle(seed, host, pool_size), given, None)


# One epoch's juries at 3,000 hosts, in about 5 MB.
@lru_cache(maxsize=8192)
def _first_places(seed: bytes, host: int, pool_size: int, count: int) -> Sequence[int]:
    return array("I", islice(_shuffle(seed, host, pool_size), count))


def _shuffle(seed: bytes, host: int, pool_size: int) -> Iterator[int]:
    return shuffled(digest(b"jury", seed, u64(host)), range(pool_size))
