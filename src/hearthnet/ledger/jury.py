"""Who judges whom. These are pure functions of the roster, so gateways, jurors and the ledger agree.

One pool judges every model, so colluders have nowhere to gather. For each model, a member that lacks it
counts as absent. So a model that few hold is judged as a network is at night, by the same thresholds.
"""

from array import array
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import lru_cache
from itertools import islice

from hearthnet.crypto.hashing import digest, shuffled, u64
from hearthnet.ledger import thresholds
from hearthnet.ledger.odds import Draw
from hearthnet.ledger.records import Node, Role
from hearthnet.ledger.roster import Roster, can_judge, needed_of, seated, serving
from hearthnet.ledger.thresholds import (
    HELD_LEAD,
    MAX_ENTRIES,
    MAX_READERS,
    MAX_READERS_AT_NIGHT,
    Mark,
    Thresholds,
    most_barred,
    quorum_among,
)

# A cheat that waits evades a higher rate however long it lasts, so this is only for the hasty.
NEWCOMER_MS = 300_000
NEWCOMER_RATE = 0.25
# A cheat can age keys with its own queries, so each must be caught soon. Auditing all made queries wait.
UNINVITED_RATE = 1 / 3
# Even with 21% of first hearings going to colluders, about one answer in 50 reaches an honest juror.
MEMBER_RATE = 0.025
# The jurors of so many founders can suspend a host against those of one, whose guests may be a veto.
OUTVOTING_FOUNDERS = 3

assert MEMBER_RATE < NEWCOMER_RATE < UNINVITED_RATE


@dataclass(frozen=True, slots=True)
class Jury(Thresholds):
    jurors: tuple[Node, ...]
    """In the order drawn. The suspended keep silent seats, so suspending jurors wins no jury."""
    whole: bool = False
    """Whether everyone sits on it who may, so that no lot chose them."""
    fleet: int = 0
    """How many of the pool are known to be present and run by the host's operator, and so can't sit."""
    convicts: bool = True
    """Whether the ledger counts their findings."""

    def includes(self, node_id: bytes) -> bool:
        return any(juror.id == node_id for juror in self.jurors)

    def voters(self) -> list[Node]:
        """The suspended keep their seats, and have no vote."""
        return list(filter(serving, self.jurors))

    def draw(self, seed: bytes, count: int, avoid: frozenset[bytes] = frozenset()) -> list[Node]:
        """Up to `count` serving jurors by lot, none of them run by an operator in `avoid`."""
        drawn = shuffled(seed, self.jurors)
        return list(
            islice((juror for juror in drawn if serving(juror) and juror.operator not in avoid), count)
        )


def jury(roster: Roster, epoch_number: int, host: Node, gone: Collection[int] = ()) -> Jury:
    """The jury for `host`'s answers of one epoch: the first in its draw who are there now, and not `gone`.

    It is empty if that epoch is closed or yet to come.
    """
    epoch, wanted = roster.epochs.get(epoch_number), roster.parameters.jury_size
    pool = epoch.pool(host.model) if epoch else ()
    order = _order(epoch.seed, host.number, len(pool), wanted) if epoch else ()
    jurors = tuple(islice(_eligible(roster, host, map(pool.__getitem__, order), gone), wanted))
    # A jury that has shrunk below the minimum keeps the minimum's quorum.
    size = max(len(jurors), roster.parameters.min_jurors - 1, 1)
    usual, present = roster.usual, roster.on_hand(host.model)
    speaking, peak = sum(map(serving, jurors)), peak_for(roster)
    whole, counted, deserted = len(jurors) < wanted, host.number in roster.pooled, False
    assert speaking <= present or epoch_number != roster.epoch.number, "the roster counts every voter"
    # Newcomers can hide that few are left of an earlier epoch's pool.
    # Guard: test_the_few_who_are_left_of_an_earlier_epochs_pool_convict_no_one
    if pool and epoch_number < roster.epoch.number and whole:
        left = on_hand_among(roster, host.model, pool)
        if left < present:
            usual, present, counted = min(usual, len(pool)), left, host.number in pool
            deserted = present < needed_of(usual)
    fleet = int(counted and can_judge(host, host.model))
    if whole:
        leaving = on_hand_among(roster, host.model, (number for number in gone if number in pool))
        fleet = max(fleet, present - leaving - speaking)
    # Each speaking juror stands for usual / present, both less the accused. So colluders weigh at night
    # what they weigh by day.
    if counted:
        usual, present = usual - 1, present - can_judge(host, host.model)
    full = max(size, speaking * usual // max(present, 1))
    members = max(len(jurors), min(present, len(pool)))
    colluders = thresholds.colluders_among(peak)
    needs = thresholds.for_verdicts(
        size=size,
        full=full,
        seats_by_day=max(size, min(wanted, peak - fleet)),
        whole=whole,
        deserted=deserted,
        peak=peak,
        draw=Draw(members, min(members, colluders), len(jurors)),
    )
    drawn = Jury(jurors, whole, fleet, **{name: getattr(needs, name) for name in Thresholds.__slots__})
    if not whole or deserted or len(voters := drawn.voters()) >= drawn.suspending:
        return drawn
    here = on_hand_among(roster, host.model, (number for number in pool if number not in gone))
    return replace(drawn, suspending=_in_a_shortage(drawn, voters, by_day=3 * here > 2 * peak))


def bench(roster: Roster, epoch_number: int, host: Node, gone: Collection[int] = ()) -> Jury:
    """All who could sit on `host`'s jury. In a small network they are that jury.

    A gateway's secret draws a held answer's readers from them. Juries are public, so a cheat could wait for
    one that is full of its friends.
    """
    drawn = jury(roster, epoch_number, host, gone)
    if drawn.whole:
        return drawn
    pool = roster.epochs[epoch_number].pool(host.model)
    everyone = tuple(_eligible(roster, host, pool, gone))
    if len(everyone) == len(drawn.jurors):
        return drawn
    listed = filter(None, map(roster.numbered.get, pool))
    fleet = sum(can_judge(each, host.model) for each in listed if each.operator == host.operator)
    return replace(drawn, jurors=everyone, whole=True, fleet=fleet, convicts=False)


def _eligible(roster: Roster, host: Node, numbers: Iterable[int], gone: Collection[int]) -> Iterator[Node]:
    listed = filter(None, (roster.numbered.get(number) for number in numbers if number not in gone))
    # Guard: test_colluders_who_gather_for_one_model_keep_no_cheat_listed
    # Without it: there = (each for each in listed if each.sealing_key)
    there = (each for each in listed if each.sealing_key and host.model not in each.abstains)
    return (each for each in there if seated(each) and each.operator != host.operator)


def on_hand_among(roster: Roster, model: str, numbers: Iterable[int]) -> int:
    return sum(can_judge(roster.numbered.get(number), model) for number in numbers)


def stranger(model: str) -> Node:
    """An uninvited host of this model, on whose jury any member may sit."""
    return Node(b"", 0, Role.HOST, b"", member=False, model=model)


def pool_of(roster: Roster, model: str) -> list[Node]:
    """All who are present to judge a model."""
    listed = filter(None, map(roster.numbered.get, roster.pooled))
    return [each for each in listed if can_judge(each, model)]


def peak_for(roster: Roster) -> int:
    """The size of which every verdict and check takes colluders to be 15%. No wait lowers it."""
    return max(roster.usual, roster.highest)


def may_spare(roster: Roster, model: str, kept: int = 0) -> int:
    """How many of the pool may be asked last for being slow. None at night.

    A conversation that has `kept` a higher count may go on with it, unless colluders would read too much.
    """
    peak, readers = peak_for(roster), roster.on_hand(model)
    spared = max(0, readers - thresholds.drawn_evenly(peak))
    stays = spared < kept < readers and thresholds.keeps_circles_private(readers - kept, peak)
    return kept if stays else spared


def most_readers(roster: Roster) -> int:
    deep_night = 2 * roster.present <= peak_for(roster)
    return max(MAX_READERS_AT_NIGHT if deep_night else MAX_READERS, roster.parameters.jury_size)


def _in_a_shortage(whole: Jury, voters: Sequence[Node], by_day: bool) -> int:
    """How many suspend where one person leaves a jury short of voters, which would shut its host out."""
    # The accused's operator runs nearly all hosts. The voters may all collude, but then they could shut those
    # out by leaving. And each suspension brings the night nearer, so they can close no network.
    if len(voters) >= whole.quorum:
        # Guard: test_the_few_who_judge_a_large_fleet_drop_none_of_it_and_close_no_network
        # Without it: return len(voters)
        return len(voters) if by_day else whole.suspending
    # The seats without a vote may all be one founder's and its guests', whom the others can outvote.
    honest, rest = len(voters) - whole.accomplices, [juror for juror in whole.jurors if juror not in voters]
    enough = honest >= max(whole.step, whole.floor) and _outvote(voters, rest)
    return honest if enough else whole.suspending


def _outvote(jurors: Sequence[Node], rest: Sequence[Node]) -> bool:
    """Whether enough founders are behind these jurors, and one at most is behind the rest."""
    theirs, others = {juror.tree for juror in jurors}, {juror.tree for juror in rest}
    return len(theirs) >= OUTVOTING_FOUNDERS and len(others) <= 1


def in_session(roster: Roster, model: str) -> bool:
    """Whether a model's juries may judge. The few who hold a rare model may all collude."""
    return roster.on_hand(model) >= roster.needed


def can_convict(roster: Roster, host: Node, gone: frozenset[int] = frozenset()) -> bool:
    """Whether the voting members of a host's own jury can suspend it, once those numbered `gone` have left.

    Those who carry a query can't read it, so a verdict may take the fails of queries over other entries.
    """
    if (known := roster.convictable.get(key := (host.number, host.model, gone))) is None:
        drawn, voters = sitting(roster, host, gone)
        known = roster.convictable[key] = len(voters) >= drawn.suspending
    return known


def sitting(roster: Roster, host: Node, gone: frozenset[int] = frozenset()) -> tuple[Jury, Sequence[Node]]:
    """A host's jury now, and its voters. A gateway asks several times for each query."""
    if not (known := roster.juries.get((host, gone))):
        drawn = jury(roster, roster.epoch.number, host, gone)
        known = roster.juries[host, gone] = drawn, drawn.voters()
    return known


def readers_can_suspend(roster: Roster, host: Node, may_read: Callable[[Node], bool]) -> bool:
    """Whether the fails of those who may read one gateway's prompt would bring a verdict on this host."""
    drawn, voters = sitting(roster, host)
    readers = list(filter(may_read, voters))
    if len(readers) < drawn.suspending and not fewer_suspend(roster, drawn, readers):
        return False
    # The court wants one person's jurors seconded, if others can.
    return all(
        sum(person not in (voter.operator, voter.tree) for voter in voters) <= drawn.accomplices
        for person in {readers[0].operator, readers[0].tree}
        if all(person in (reader.operator, reader.tree) for reader in readers)
    )


def fewer_suspend(roster: Roster, drawn: Jury, failed: Sequence[Node]) -> bool:
    """Whether these voters' fails suspend a host, though they may be no quorum."""
    voters = drawn.voters()
    if len(failed) < drawn.floor:
        return False
    # Guard: test_most_of_any_gateways_readers_suspend_a_host_and_under_a_third_of_the_people_do_not
    if drawn.whole and len(voters) >= drawn.quorum:
        readers = len(voters) - len(barred_at_worst(roster, drawn))
        if len(failed) >= thresholds.for_fails(drawn, readers):
            return True
    rest = [voter for voter in voters if voter not in failed]
    # Guard: test_one_founders_guests_cannot_block_a_conviction_in_a_small_network
    # Without it: return False
    return len(failed) >= drawn.step and bool(rest) and _outvote(failed, rest)


def barred_at_worst(roster: Roster, drawn: Jury) -> list[Node]:
    """As many of the jury's voters as one gateway's entries can keep from reading."""
    relaying = {relay.operator for relay in roster.relays()}
    voters = [voter for voter in drawn.voters() if voter.operator in relaying]
    most = most_barred(len(roster.pooled))
    fleets = sorted(size for size in Counter(each.operator for each in voters).values() if size <= most)
    return voters[: min(most, sum(fleets[-MAX_ENTRIES:]))]


def pass_mark(
    roster: Roster,
    epoch_number: int,
    host: Node,
    drawn: Jury,
    readers: Sequence[Node],
    lead: int = HELD_LEAD,
    spared: int = 0,
    share: Fraction = Fraction(1),
) -> Mark:
    """What it takes now to pass an answer that only these of the `drawn` may read, in this order.

    A lot gave the order, but for so many `spared` at its end. It has this `share` of the odds.
    """
    present = roster.on_hand(host.model)
    if epoch_number < roster.epoch.number:
        then = roster.epochs[epoch_number].pool(host.model)
        present = min(present, on_hand_among(roster, host.model, then))
    # A host that forges is a colluder, and so are its operator's other hosts.
    colluders = max(0, thresholds.colluders_among(peak_for(roster)) - drawn.fleet)
    members = max(len(drawn.jurors), present - drawn.fleet)
    assert len(readers) <= len(drawn.jurors)
    # Colluding relays can have jurors barred, by failing. So all who may not read are taken to be honest.
    members -= len(drawn.jurors) - len(readers)
    seats = min(len(readers), most_readers(roster))
    draw = Draw(members, min(members, colluders), seats)
    trees = [each.tree if serving(each) else None for each in readers[: seats + 1]]
    return thresholds.for_passes(drawn, drawn.whole, draw, trees, lead, spared, share)


def jurors_needed(roster: Roster) -> int:
    """`min_jurors`. A network that has had that many may lose one, if the rest still make a quorum."""
    least = roster.parameters.min_jurors
    had = max(len(roster.pooled), roster.peak) if roster.begun else 0
    can_spare = had >= least and least - 2 >= quorum_among(max(least - 1, 1))
    return least - 1 if can_spare else least


def audit_rate(roster: Roster, host: Node, time: int) -> float:
    """The share of a host's answers that gateways have rescored, at this ledger time."""
    if roster.parameters.audit_rate is not None:
        return roster.parameters.audit_rate
    if not host.member:
        return UNINVITED_RATE
    new = time < max(host.verified_at, roster.founded) + NEWCOMER_MS
    return NEWCOMER_RATE if new or host.suspect else MEMBER_RATE


def challenge_seed(roster: Roster, epoch_number: int, host_id: bytes) -> bytes:
    """The randomness of a pending host's challenge. The epoch must be open."""
    return digest(b"challenge", roster.epochs[epoch_number].seed, host_id)


def admission_case(model: str) -> bytes:
    """The case that a juror names when it passes a challenge, so that it counts for no other model."""
    return digest(b"admission", model.encode())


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
