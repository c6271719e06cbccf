"""A host is served only while it could be convicted: the rule, on a book driven by hand."""

import random
from collections import Counter
from itertools import cycle

import pytest

from hearthnet.ledger.jury import pass_mark, readers_can_suspend
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import closure, hindrance, refusal
from hearthnet.ledger.roster import Awaited, Judged, offering, on_trial, serving
from hearthnet.ledger.state.transactions import Abstain, GrantQuota, Opinion, Shrink
from hearthnet.node.needs import census, harm_of_leaving
from tests.ledger.book_rig import MODEL, OTHER_MODEL, Rig, key, names
from tests.ledger.test_stalls import halt


def bring_in(rig, newcomers, operator="", wait=40, inviters=("r0",)):
    """They are invited, and pass their challenges. In a small pool they have seats after the usual wait."""
    for inviter in inviters:
        rig.decree(GrantQuota(key(inviter).id, 1000))
    rig.present += newcomers
    invited = zip(newcomers, cycle(inviters))
    rig.block(*(rig.joining(n, operator=operator, invitation=rig.invitation(by, n)) for n, by in invited))
    for name in newcomers:
        rig.rule(name, Opinion.ADMIT)
    if wait:
        rig.block(seconds=wait)
        rig.block()


def served(rig):
    return {
        rig.name_of[host.id]
        for host in rig.follower.hosts()
        if offering(host) and not hindrance(rig.follower, host)
    }


def mark_of(rig, host, readers=None):
    """What a held answer needs if these may read it, or else the whole jury."""
    readers = rig.jury(host).jurors if readers is None else list(map(rig.node, readers))
    return pass_mark(rig.follower, rig.roster.epoch.number, rig.node(host), rig.jury(host), readers)


def test_a_host_whose_own_jury_cannot_convict_it_is_not_served():
    rig, fleet = Rig(hosts=5), names("machine", 4)
    bring_in(rig, fleet, operator="one person")
    assert len(served(rig)) == 9
    rig.leave("h0", "h1", "h2")
    assert served(rig) == {"h3", "h4"} and refusal(rig.follower, MODEL.name) is None
    assert "4 verified hosts get no queries" in " ".join(census(rig.follower).advice)
    rig.leave("h3", "h4")
    assert "only other operators' hosts" in refusal(rig.follower, MODEL.name)


def test_the_accused_is_not_counted_among_the_jurors_who_can_judge_it():
    rig = Rig(hosts=8)
    rig.lack(names("h", 3), MODEL.name)
    assert [len(rig.jurors(name)) for name in names("h", 8)] == [5] * 3 + [4] * 5
    assert served(rig) == set(names("h", 8))


def test_after_a_halt_a_small_network_waits_until_a_jury_has_answered():
    rig = Rig(hosts=6)
    called = halt(rig)
    rig.block(*map(rig.answer, called[:3]))
    assert "held up" in refusal(rig.follower, MODEL.name)
    rig.block(rig.answer(called[3]))
    assert refusal(rig.follower, MODEL.name) is None


def test_after_a_halt_one_operators_answers_make_no_jury_for_its_own_hosts():
    rig, fleet = Rig(hosts=5), names("machine", 4)
    bring_in(rig, fleet, operator="one person")
    halt(rig)
    rig.block(*map(rig.answer, fleet))
    assert not served(rig) & set(fleet)


@pytest.mark.parametrize(("founders", "colluders", "members"), [(12, 6, 40), (50, 21, 100)])
def test_colluders_do_not_serve_alone_while_newcomers_wait_for_seats(founders, colluders, members):
    rig, everyone = Rig(hosts=founders), names("h", members)
    bring_in(rig, everyone[founders:], wait=0)
    rig.lose(*everyone[colluders:])
    assert refusal(rig.follower, MODEL.name) and not served(rig)


@pytest.mark.parametrize("founders", [6, 50])
def test_a_network_that_grows_tenfold_in_an_epoch_serves_throughout(founders):
    rig = Rig(hosts=founders)
    for batch in range(10):
        bring_in(rig, names(f"batch {batch} host ", founders), wait=0)
        assert len(served(rig)) == (batch + 2) * founders
    assert rig.roster.epoch.number < 2


def test_waiting_does_not_hand_the_queries_to_those_who_are_left():
    rig, everyone = Rig(hosts=50, epoch_seconds=21_600), names("h", 100)
    bring_in(rig, everyone[50:])
    rig.leave(*everyone[22:])
    rig.next_epoch(120)
    assert closure(rig.follower) is None and "once had 100" in refusal(rig.follower, MODEL.name)
    rig.decree(Shrink(hosts=22))
    assert len(served(rig)) == 22


def test_a_network_of_five_serves_on_for_good_once_its_cheat_is_dropped():
    rig = Rig(hosts=5, epoch_seconds=21_600)
    rig.rule("h0", Opinion.FAIL)
    assert rig.standing("h0") is Standing.DROPPED
    rig.next_epoch(120)
    assert len(served(rig)) == 4


@pytest.mark.parametrize(("newcomers", "wait"), [(0, 0), (1, 0), (1, 40), (3, 0), (3, 40)])
def test_leave_objects_exactly_when_the_network_would_stop_serving(newcomers, wait):
    rig = Rig(hosts=6)
    bring_in(rig, names("newcomer", newcomers), "one person", wait)
    for name in names("h", 6):
        harm = harm_of_leaving(rig.follower, 1, rig.node(name))
        rig.leave(name)
        assert bool(harm) == (not served(rig))
        if harm:
            return
    pytest.fail("it served with no founder left")


def test_the_founder_guides_network_serves_with_any_one_host_lost():
    for name in names("h", 6):
        rig = Rig(hosts=6)
        rig.lose(name)
        assert len(served(rig)) == 5


class Shuffle:
    """Random events on one network. It knows for itself who is up, and who can judge which model."""

    def __init__(self, seed):
        self.lot = lot = random.Random(seed)
        hosts, size = lot.randint(5, 9), lot.choice((7, 45))
        self.rig = Rig(hosts=hosts, both_models=True, jury_size=size, shared_operators=seed % 2)
        self.stated = {name: {"operator": self.rig.operators[name]} for name in names("h", hosts)}
        self.lacks = {}

    @property
    def up(self):
        return [name for name in self.rig.present if name in self.stated]

    def is_present(self, name):
        return self.rig.listed(name) and self.rig.node(name).sealing_key

    def some(self, hosts):
        return self.lot.sample(hosts, min(len(hosts), self.lot.randint(1, 3)))

    def newcomers(self):
        hosts = names(f"new {len(self.stated)} ", self.lot.randint(1, 4))
        operator = self.lot.choice(("", "one person", self.rig.operators["h0"]))
        self.stated |= {name: {"operator": operator} for name in hosts}
        bring_in(self.rig, hosts, operator, self.lot.choice((0, 40)))

    def departures(self):
        self.rig.leave(*self.some(self.up))

    def returns(self):
        self.rig.present += (back := self.some(sorted(self.stated.keys() - self.up)))
        self.rig.block(*(self.rig.joining(name, **self.stated[name]) for name in back))

    def abstainers(self):
        self.rig.block(seconds=15)
        self.find_the_dead()
        for name in self.some(self.up):
            self.lacks[name] = self.lot.choice(((), (MODEL.name,), (OTHER_MODEL.name,)))
            self.rig.block(self.rig.signed(name, Abstain(self.rig.time, self.lacks[name])))

    def movers(self):
        for name in self.some(self.up):
            self.stated[name]["model"] = self.lot.choice((MODEL, OTHER_MODEL)).name
            self.rig.leave(name)
            self.rig.present.append(name)
            self.rig.block(self.rig.joining(name, **self.stated[name]))

    def suspension(self):
        for name in self.some(self.up)[:1]:
            self.rig.rule(name, Opinion.SILENT)

    def find_the_dead(self):
        """By now doors have found the dead whom no sample called, for want of a seat."""
        unfound = [name for name in self.stated if name not in self.up and self.is_present(name)]
        self.rig.lose(*unfound)

    def epoch(self):
        self.find_the_dead()
        self.rig.next_epoch()
        for name in filter(lambda name: on_trial(self.rig.node(name)), self.up):
            self.rig.rule(name, Opinion.ADMIT)

    def outage_in_a_halt(self):
        """The dead still count as present when it is checked."""
        dead = self.some(self.up)
        self.rig.present = [name for name in self.rig.present if name not in dead]
        self.rig.block(*(self.rig.answer(name) for name in halt(self.rig) if name in self.up))

    def barred(self, name):
        """A gateway takes each of three entries that still leaves two thirds of the pool free to read."""
        roster, barred = self.rig.roster, set()
        pool = list(map(roster.numbered.get, roster.pooled))
        for operator in self.lot.sample([each.operator for each in roster.relays()], 3):
            if 3 * sum(each.operator in {operator, *barred} for each in pool if each) <= len(pool):
                barred.add(operator)
        return barred

    def convicts(self, name, barred=()):
        """Whether the findings of all who could really judge it bring a verdict, once the dead have gone."""
        rig, host = self.rig, self.rig.node(name)
        able = [each for each in self.up if host.model not in self.lacks.get(each, ())]
        able = [each for each in rig.jurors(name) if each in able and serving(rig.node(each))]
        able = [each for each in able if rig.node(each).operator not in barred]
        plan = rig.book.plan(rig.findings(name, Opinion.FAIL, able), rig.time + 1, key("r0").id, b"")
        return any(isinstance(each, Judged) and each.verdict.host == host.id for each in plan.changes)


def test_any_host_that_is_served_could_be_convicted():
    seen = Counter()
    for seed in range(140):
        town = Shuffle(seed)
        events = (town.newcomers, town.departures, town.returns, town.abstainers, town.movers)
        events += (town.suspension, town.epoch, town.epoch, town.outage_in_a_halt)
        for event in town.lot.choices(events, k=16):
            event()
            chosen, roster = served(town.rig), town.rig.follower
            for model in {host.model for host in roster.hosts() if offering(host)}:
                assert bool(refusal(roster, model)) != any(town.rig.node(n).model == model for n in chosen)
            passed_over = sum(map(offering, roster.hosts())) - len(chosen)
            seen.update({"some": bool(chosen and passed_over), "none": not chosen, "all": not passed_over})
            seen["movers"] += any(serving(host) and not offering(host) for host in roster.hosts())
            town.rig.answer_calls()
            for name in sorted(chosen.intersection(town.up)):
                assert town.convicts(name), (seed, event.__name__, name)
                # Where a gateway's own readers can't, it knows, and has every answer checked.
                barred = town.barred(name)
                readers = {each for each in roster.hosts() if each.operator not in barred}
                expected = readers_can_suspend(roster, town.rig.node(name), readers.__contains__)
                assert town.convicts(name, barred) == expected, (seed, event.__name__, name)
                seen[expected] += 1
    assert min(seen.values()) > 40, seen


def night(peak, present, inviters=("r0",)):
    """A network that has just grown to its peak, and then lost all but its first hosts."""
    rig, everyone = Rig(hosts=10), names("h", peak)
    bring_in(rig, everyone[10:], inviters=inviters)
    rig.next_epoch(2)
    rig.leave(*everyone[present:])
    return rig, everyone[: 3 * peak // 20], everyone[3 * peak // 20 : present]


@pytest.mark.parametrize(
    ("peak", "present"), [*((40, n) for n in range(11, 18)), (100, 28), (100, 31), (100, 35)]
)
@pytest.mark.parametrize("inviters", [("r0",), ("r0", "r1")], ids=["one organiser", "two"])
def test_no_host_is_served_while_colluders_can_block_its_conviction(peak, present, inviters):
    rig, colluders, honest = night(peak, present, inviters)
    assert ("h0" in served(rig)) == (len(honest) > len(colluders))
    if "h0" in served(rig):
        assert len(colluders) < mark_of(rig, honest[0]).passes
        rig.block(*rig.findings(honest[0], Opinion.FAIL, colluders))
        rig.block(*rig.findings("h0", Opinion.FAIL, honest))
        assert [verdict.host for verdict in rig.verdicts if verdict.standing is Standing.SUSPENDED] == [
            key("h0").id
        ]


@pytest.mark.parametrize(("present", "serves"), [(60, False), (75, False), (76, True)])
def test_a_large_network_is_served_only_while_colluders_are_under_two_fifths(present, serves):
    rig, *_ = night(200, present)
    assert bool(served(rig)) == serves


def test_a_model_that_a_halt_holds_up_is_refused_without_drawing_every_hosts_jury():
    rig = Rig(hosts=40)
    rig.block()
    roster = rig.roster
    [model] = roster.models
    roster.apply([Awaited((model,), (model,))])
    assert "held up" in refusal(roster, model) and len(roster.juries) <= 1
