"""A day of a real ledger with quiet nights and fast growth, and what colluders can pass at each hour."""

from collections import Counter
from fractions import Fraction
from functools import cache
from math import cos, pi

from msgspec.structs import replace

from hearthnet.audit.escalation import JurorState, Result, reading, stage
from hearthnet.ledger.jury import bench, most_readers, pass_mark
from hearthnet.ledger.refusals import hindrance, lack_of_readers
from hearthnet.ledger.roster import can_judge
from hearthnet.ledger.state.transactions import AddModel
from hearthnet.ledger.thresholds import HELD_LEAD, Mark
from tests.ledger.book_rig import MODEL, Rig, names
from tests.ledger.test_hindrance import bring_in

FOUNDERS = tuple(names("r", 6))


class Day:
    """It begins at noon. Colluders are 15% of the peak, joined first, and never leave.

    The honest fall to a `trough` of their number at midnight. At 14:00 and again at 02:00 the network grows
    by half within one epoch, and colluders grow with it.
    """

    def __init__(self, members, trough):
        self.rig, self.trough = Rig(hosts=10, epoch_seconds=3600), trough
        self.everyone, self.colluders, self.asleep = names("h", members), set(), []
        bring_in(self.rig, self.everyone[10:], inviters=FOUNDERS)
        self.rig.next_epoch(2)

    def hours(self):
        """Yield each hour of the day, and an hour of growth once more as soon as the newcomers are in."""
        for hour in (*range(12, 24), *range(12)):
            self._recruit()
            self._keep_awake(self.trough + (1 - self.trough) * (1 - cos(2 * pi * hour / 24)) / 2)
            yield hour
            if hour in (14, 2):
                newcomers = names(f"at {hour} ", len(self.everyone) // 2)
                self.everyone += newcomers
                bring_in(self.rig, newcomers, wait=0, inviters=FOUNDERS)
                self._recruit()
                yield hour
            self.rig.next_epoch()

    def _recruit(self):
        awake = (name for name in self.everyone if name not in self.asleep and name not in self.colluders)
        while len(self.colluders) < 3 * self.rig.roster.peak // 20:
            self.colluders.add(next(awake))

    def _keep_awake(self, share):
        rig, honest = self.rig, [name for name in self.everyone if name not in self.colluders]
        asleep = honest[round(share * len(honest)) :]
        back = [name for name in self.asleep if name not in asleep]
        rig.leave(*(name for name in asleep if name not in self.asleep))
        rig.present += back
        rig.block(*map(rig.joining, back))
        self.asleep = asleep


def with_models(members, count):
    rig = Rig(hosts=10, epoch_seconds=3600)
    bring_in(rig, names("h", members)[10:], inviters=FOUNDERS)
    for number in range(1, count):
        rig.decree(AddModel(replace(MODEL, name=f"model-{number}", digest=f"1{number}")))
    rig.next_epoch(3)
    assert len(rig.roster.models) == count
    return rig


def gathered(honest_holders, members=200, models=4):
    """Colluders are 15%, and all hold the first model, which only so many others do. Returns both groups."""
    rig, everyone, count = with_models(members, models), names("h", members), 3 * members // 20
    rig.lack(everyone[count + honest_holders :], MODEL.name)
    return rig, everyone[:count], everyone[count : count + honest_holders]


def bench_of(rig, host):
    return bench(rig.follower, rig.roster.epoch.number, rig.node(host))


def readers_of(rig, host, barred=()):
    return [juror for juror in bench_of(rig, host).jurors if rig.name_of[juror.id] not in barred]


def mark_for(rig, host, readers, lead=HELD_LEAD):
    return pass_mark(
        rig.follower, rig.roster.epoch.number, rig.node(host), bench_of(rig, host), readers, lead
    )


def releases(rig, host, barred=()):
    """Whether a gateway that may not use the `barred` would ask this host for a held answer."""
    node, roster = rig.node(host), rig.follower
    return not hindrance(roster, node) and not lack_of_readers(
        roster, node, lambda juror: rig.name_of[juror.id] not in barred
    )


def pool_of(rig, host):
    """Who can be drawn to judge it now."""
    pool = map(rig.roster.numbered.get, rig.roster.pooled)
    return {rig.name_of[each.id] for each in pool if can_judge(each, rig.node(host).model)} - {host}


def forgery_odds(rig, host, colluders, lead=HELD_LEAD, barred=0):
    """The exact chance, over the gateway's secret, that the real pass rule releases a forgery of `host`.

    The counts are this test's own. Every colluder passes it, no honest juror is heard, and so many honest
    ones are `barred` from reading.
    """
    pool = pool_of(rig, host)
    readers = readers_of(rig, host, sorted(pool.difference(colluders))[:barred])
    mark, seats = mark_for(rig, host, readers, lead), min(len(readers), most_readers(rig.roster))
    return _odds(len(pool) - barred, len(pool.intersection(colluders)), seats, mark.lead, mark.passes)


@cache
def _odds(members, colluders, seats, lead, passes):
    total, chances, orders = Fraction(0), {0: Fraction(1)}, {0: ()}
    for asked in range(seats):
        before, chances, known = chances, Counter(), dict(orders)
        for theirs, chance in before.items():
            next_is_theirs = Fraction(colluders - theirs, members - asked)
            for state, odds in (JurorState.MISSING, 1 - next_is_theirs), (JurorState.PASS, next_is_theirs):
                order = (*known[theirs], state)
                if _passed(order, lead, passes):
                    total += chance * odds
                elif odds:
                    chances[order.count(JurorState.PASS)] += chance * odds
                    orders[order.count(JurorState.PASS)] = order
    return total


def _passed(states, lead, passes):
    return reading(states, Mark(lead, passes)).result is Result.PASSED


def forges(rig, host, colluders, lot, barred=()):
    """Whether one forgery passes the host's bench in an order drawn by `lot`, if only colluders speak."""
    readers = readers_of(rig, host, barred)
    lot.shuffle(readers)
    states = [
        JurorState.PASS if rig.name_of[each.id] in colluders else JurorState.MISSING for each in readers
    ]
    return outcome(rig, host, readers, states) is Result.PASSED


def outcome(rig, host, readers, states):
    drawn, mark = bench_of(rig, host), mark_for(rig, host, readers)
    states = states[: most_readers(rig.roster)]
    return (stage(states, drawn, mark) if drawn.convicts else reading(states, mark)).result
