"""What one person, or 15% of the peak, can do to an honest host: nothing, while others can vote."""

import random
from collections import Counter

import pytest

from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import hindrance
from hearthnet.ledger.roster import Judged
from hearthnet.ledger.state import founding
from hearthnet.ledger.state.founding import GenesisError, check_genesis
from hearthnet.ledger.state.transactions import Abstain, Opinion
from hearthnet.ledger.thresholds import quorum_among
from tests.ledger.book_rig import MODEL, Rig, key, names
from tests.ledger.test_hindrance import bring_in, served


class Town:
    """Five to twenty founders, each with a host and some with a relay, who add hosts and go to bed."""

    def __init__(self, seed):
        self.lot = lot = random.Random(seed)
        people = lot.choice((5, 5, 6, 7, lot.randint(8, 20)))
        self.rig = Rig(relays=lot.choice((4, people, people)), hosts=people, shared_operators=True)
        self.owner = {name: name for name in names("h", people)}
        each = lot.choice((0, 0, 1, 2))
        for person in names("h", people):
            for _ in range(lot.choice((each, each, each, lot.randint(0, 4)))):
                self.add_host(person)
        self.rig.next_epoch(2)
        self.peak, self.abstainers = len(self.owner), set()

    def add_host(self, person):
        """Under its owner's key, invited by anyone, or as a guest with a key of its own."""
        rig, name = self.rig, f"machine {len(self.owner)}"
        own = (rig.operators[person], self.lot.choice((person, *rig.operators)))
        operator, inviter = self.lot.choice((own, own, ("", person)))
        rig.block(rig.joining(name, operator=operator, invitation=rig.invitation(inviter, name)))
        rig.rule(name, Opinion.ADMIT)
        rig.present.append(name)
        self.owner[name] = person

    @property
    def up(self):
        return [name for name in self.rig.present if name in self.owner]

    @property
    def holders(self):
        return [name for name in self.up if name not in self.abstainers]

    def hosts_of(self, person):
        return [name for name in self.up if self.owner[name] == person]

    def dusk(self):
        """One person's hosts stop, or one host stops or abstains."""
        name = self.lot.choice(self.up)
        if self.lot.random() < 0.15:
            self.abstainers.add(name)
            self.rig.block(self.rig.signed(name, Abstain(self.rig.time, (MODEL.name,))))
        else:
            self.rig.leave(*self.lot.choice(([name], self.hosts_of(self.owner[name]))))

    def jurors(self, host):
        """With their quorum: every host that is up, has the model and another operator."""
        operator = self.rig.node(host).operator
        jurors = [name for name in self.holders if self.rig.node(name).operator != operator]
        assert sorted(jurors) == sorted(self.rig.jurors(host)) or len(jurors) > 45
        return self.rig.jurors(host), quorum_among(max(min(len(jurors), 45), 4))

    def condemns(self, liars, victim):
        lies = self.rig.findings(victim, Opinion.FAIL, liars)
        plan = self.rig.book.plan(lies, self.rig.time + 1, key("r0").id, b"")
        return any(isinstance(each, Judged) for each in plan.changes)


def evenings(seeds):
    """Each town, at each step from noon until it closes or has three hosts left."""
    for seed in range(seeds):
        town = Town(seed)
        while len(town.up) > 3 and not town.rig.roster.closed:
            yield seed, town
            town.dusk()


def test_one_person_short_of_a_quorum_has_no_host_suspended():
    tried = 0
    for seed, town in evenings(40):
        for person, _ in Counter(map(town.owner.get, town.up)).most_common(2):
            liars = town.hosts_of(person)
            for victim in [name for name in town.up if name not in liars][-2:]:
                if len(liars) < town.jurors(victim)[1]:
                    tried += 1
                    assert not town.condemns(liars, victim), (seed, liars, victim)
    assert tried > 500


def test_one_person_has_no_host_condemned_while_others_can_vote():
    quorums = 0
    for seed, town in evenings(80):
        person, _ = Counter(map(town.owner.get, town.up)).most_common(1)[0]
        liars = town.hosts_of(person)
        for victim in [name for name in town.up if name not in liars][-2:]:
            jurors, quorum = town.jurors(victim)
            others = [name for name in jurors if name not in liars]
            # Fewer may all be the accomplices of a cheat.
            if len(others) >= max(1, 3 * town.peak // 20):
                quorums += len(liars) >= quorum
                assert not town.condemns(liars, victim), (seed, liars, victim)
    assert quorums > 20


def test_15_percent_of_the_peak_have_no_host_suspended():
    tried = 0
    for seed, town in evenings(80):
        # The host of the largest operator has the smallest jury.
        fleets = Counter(town.rig.node(name).operator for name in town.up)
        victim = max(town.up, key=lambda name: fleets[town.rig.node(name).operator])
        jurors, _ = town.jurors(victim)
        liars = town.lot.sample(jurors, min(len(jurors), 3 * town.peak // 20))
        tried += len(liars) > 1
        assert not town.condemns(liars, victim), (seed, liars, victim)
    assert tried > 200


def test_whoever_leaves_a_host_is_served_while_a_quorum_can_vote_and_the_night_is_not_too_deep():
    tried = 0
    for seed, town in evenings(40):
        is_open = len(town.holders) >= 4
        for host in town.up if is_open and 10 * len(town.holders) > 3 * town.peak else ():
            jurors, quorum = town.jurors(host)
            # At night, voters who may all collude could close the network.
            trusted = 1 if 3 * len(town.holders) > 2 * town.peak else 3 * town.peak // 20 + 1
            if len(jurors) >= max(quorum, trusted):
                tried += 1
                assert hindrance(town.rig.follower, town.rig.node(host)) is None, (seed, host)
                assert town.rig.standing(host) is Standing.VERIFIED
    assert tried > 500


@pytest.mark.parametrize(("fleet", "others"), [(4, 5), (10, 3)])
def test_three_of_twenty_condemn_no_host_whose_operator_runs_most_of_the_others_that_are_up(fleet, others):
    rig, machines = Rig(hosts=20 - fleet, epoch_seconds=86_400), names("machine", fleet)
    bring_in(rig, machines, operator="one person")
    rig.next_epoch(30)
    rig.leave(*names("h", 20 - fleet)[others:])
    assert rig.roster.usual == 20 and "h0" in served(rig)
    rig.block(*rig.findings(machines[0], Opinion.FAIL, names("h", 3)))
    assert rig.standing(machines[0]) is Standing.VERIFIED


def test_one_founder_of_five_whose_guests_abstain_leaves_the_others_hosts_served():
    rig, guests = Rig(relays=5, hosts=5, shared_operators=True), names("guest", 2)
    bring_in(rig, guests)
    rig.block(*(rig.signed(name, Abstain(rig.time, (MODEL.name,))) for name in ("h0", *guests)))
    assert "h1" in served(rig)
    rig.block(*rig.findings("h1", Opinion.FAIL, ["h2", "h3"]))
    assert rig.standing("h1") is Standing.VERIFIED
    rig.block(*rig.findings("h1", Opinion.FAIL, ["h4"]))
    assert rig.standing("h1") is Standing.DROPPED


def founder_with_guests(rig, count):
    """The hosts of "r0", once it has spent its starting invitations and its guests have seats."""
    guests = names("guest", count)
    rig.present += guests
    rig.block(*(rig.joining(name, invitation=rig.invitation("r0", name)) for name in guests))
    for name in guests:
        rig.rule(name, Opinion.ADMIT)
    rig.block(seconds=40)
    rig.block()
    if not all(rig.node(name).member and name in rig.jurors("h1") for name in guests):
        pytest.fail("the guests have no seats")
    return ["h0", *guests]


@pytest.mark.parametrize("away", [(), ("h4",), ("h4", "h3")], ids=["all up", "one away", "two away"])
def test_one_founder_of_five_with_default_invitations_condemns_no_host(away):
    rig = Rig(relays=5, hosts=5, shared_operators=True)
    liars, victims = founder_with_guests(rig, 2), [name for name in names("h", 4)[1:] if name not in away]
    rig.leave(*away)
    for victim in victims:
        rig.block(*rig.findings(victim, Opinion.FAIL, liars))
    assert list(map(rig.standing, victims)) == [Standing.VERIFIED] * len(victims)


@pytest.mark.parametrize("owner", ["r5", "r1"], ids=["one host", "two hosts"])
def test_one_founder_with_default_invitations_condemns_no_host_of_another_who_runs_two(owner):
    rig = Rig(relays=5, hosts=6, shared_operators=True, owners=(("h5", owner),))
    rig.block(*rig.findings("h1", Opinion.FAIL, founder_with_guests(rig, 4)))
    assert list(map(rig.standing, ["h1", "h5"])) == [Standing.VERIFIED] * 2


@pytest.mark.parametrize("opinion", [Opinion.SILENT, Opinion.PROBE_DOUBT])
def test_one_persons_quorum_has_no_host_suspended_for_silence_or_doubt(opinion):
    rig = Rig(relays=5, hosts=5, shared_operators=True)
    liars = founder_with_guests(rig, 2)
    rig.leave("h4")
    rig.block(*rig.findings("h1", opinion, liars))
    assert rig.standing("h1") is Standing.VERIFIED
    rig.block(*rig.findings("h1", opinion, ["h2"]))
    assert rig.standing("h1") is Standing.SUSPENDED


@pytest.mark.parametrize(("lie", "truth"), [(Opinion.FAIL, Opinion.PASS), (Opinion.PASS, Opinion.FAIL)])
def test_one_persons_quorum_unseats_none_of_those_who_could_second_it(lie, truth):
    rig = Rig(relays=5, hosts=5, shared_operators=True)
    liars = founder_with_guests(rig, 2)
    rig.leave("h4")
    sides = {lie: liars, truth: ["h2"]}
    rig.block(
        *(each for side in (Opinion.FAIL, Opinion.PASS) for each in rig.findings("h1", side, sides[side]))
    )
    assert "h2" in rig.jurors("h1")


def test_one_person_who_is_a_whole_jury_suspends_another_founders_host_and_drops_only_a_guest():
    rig = Rig(relays=5, hosts=5, shared_operators=True)
    *theirs, guest = founder_with_guests(rig, 5)
    rig.leave("h2", "h3", "h4")
    rig.block(*rig.findings("h1", Opinion.FAIL, [*theirs, guest]))
    rig.block(*rig.findings(guest, Opinion.FAIL, theirs))
    assert (rig.standing("h1"), rig.standing(guest)) == (Standing.SUSPENDED, Standing.DROPPED)


def beside_four_others(fleet):
    machines = names("h", 4 + fleet)[4:]
    owners = tuple((name, "r4") for name in machines)
    return Rig(relays=5, hosts=4 + fleet, shared_operators=True, owners=owners), machines


@pytest.mark.parametrize("fleet", [15, 16, 23, 60])
def test_a_large_operators_hosts_are_served_while_one_of_four_others_is_away(fleet):
    rig, machines = beside_four_others(fleet)
    assert served(rig).issuperset(machines)
    rig.leave("h0")
    assert served(rig).issuperset(machines)
    rig.block(*rig.findings(machines[0], Opinion.FAIL, ["h1", "h2", "h3"]))
    assert rig.standing(machines[0]) is not Standing.VERIFIED


@pytest.mark.parametrize("fleet", [16, 23, 60])
def test_the_few_who_judge_a_large_fleet_drop_none_of_it_and_close_no_network(fleet):
    (rig, machines), liars = beside_four_others(fleet), ["h1", "h2", "h3"]
    rig.block(*rig.findings(machines[0], Opinion.FAIL, liars))
    assert not rig.verdicts
    rig.leave("h0")
    for name in machines:
        rig.block(*rig.findings(name, Opinion.FAIL, liars))
    rig.leave(*liars)
    assert Standing.DROPPED not in map(rig.standing, machines) and not rig.roster.closed


@pytest.mark.parametrize(("operator", "standing"), [("h1", Standing.SUSPENDED), ("new", Standing.DROPPED)])
def test_one_person_bans_no_other_founder_through_its_uninvited_host(operator, standing):
    rig = Rig(relays=5, hosts=5, shared_operators=True)
    liars = founder_with_guests(rig, 5)
    rig.present.append("extra")
    rig.block(rig.joining("extra", operator=rig.operators.get(operator, operator)))
    rig.rule("extra", Opinion.ADMIT)
    rig.leave("h2", "h3", "h4", *(["h1"] if operator == "new" else []))
    rig.block(*rig.findings("extra", Opinion.FAIL, liars))
    assert (rig.standing("extra"), rig.standing("h1")) == (standing, Standing.VERIFIED)


@pytest.mark.parametrize("size", [2, 3])
def test_one_person_drops_no_host_where_an_old_network_has_juries_of_two_or_three(size, monkeypatch):
    with pytest.raises(GenesisError, match="jury_size must be at least 4"):
        Rig(hosts=3, jury_size=size, min_jurors=3)
    with monkeypatch.context() as released:
        released.setattr(founding, "SMALLEST_JURY", 0)
        rig = Rig(hosts=3, jury_size=size, min_jurors=3, epoch_seconds=601)
    check_genesis(rig.genesis)
    guests, pair = names("guest", 12), names("machine", 2)
    bring_in(rig, guests)
    bring_in(rig, pair, operator="one person")
    while not (victims := [name for name in guests if set(pair).issubset(rig.jurors(name))]):
        rig.next_epoch()
    rig.block(*rig.findings(victims[0], Opinion.FAIL, pair))
    assert rig.standing(victims[0]) is not Standing.DROPPED


def test_a_drop_on_one_persons_word_burns_no_quota_of_another_founder():
    rig = Rig(hosts=5, shared_operators=True)
    bring_in(rig, guests := names("guest", 30), inviters=("r0",))
    bring_in(rig, ["outsider"], inviters=("r1",))
    rig.next_epoch(2)
    for victim, inviter, burnt in ("outsider", "r1", False), (guests.pop(), "r0", True):
        rig.block(*rig.findings(victim, Opinion.FAIL, guests))
        assert rig.standing(victim) is (Standing.DROPPED if burnt else Standing.SUSPENDED)
        assert (rig.node(inviter).quota == 0) is burnt
