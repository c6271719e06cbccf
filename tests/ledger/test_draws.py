"""Seeded histories of invitations, deaths and returns, against what the draw of a committee promises."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.cli.departures import halt_without
from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters, quorum_of
from hearthnet.ledger.seating import halts_without
from hearthnet.ledger.state.transactions import Exempt, Expel, Invite, encode_transaction
from hearthnet.node.needs import absent_seats, harm_of_leaving
from tests.ledger import cluster_rig
from tests.ledger.book_rig import Rig, key, names
from tests.ledger.test_absence_rules import colluding_seats
from tests.ledger.test_epochs import seats, votes
from tests.ledger.test_seating import bring, has_a_third, held, seated_by_an_earlier_release
from tests.ledger.test_trees import operator

SEEDS = range(24)


def is_quorum(some: set[str], of: Counter[str]) -> bool:
    return 3 * sum(of[name] for name in some) > 2 * of.total()


def with_guests(random: Random, in_week: bool) -> tuple[Rig, set[str]]:
    """A network in which an earlier release has seated one founder's guests, and that founder's relays."""
    rig = Rig(relays=random.randint(4, 9), hosts=40, founder_quota=0)
    tree = set(seated_by_an_earlier_release(rig, random.randint(1, 8)))
    if not in_week:
        rig.decree(Exempt(operator("r0"), False))
        rig.next_epoch()
    return rig, tree


def history(seed: int, in_week: bool):
    """Yields the seats before and after each draw, those that are up, and the founder's."""
    rig, founders = with_guests(random := Random(seed), in_week)
    for turn in range(10):
        before, hosts = votes(rig), [name for name in rig.present if name.startswith("h")]
        if random.random() < 0.3:  # It is tried out, and stopped.
            name = f"relay tried {turn}"
            rig.block(rig.joining(name, invitation=rig.invitation(f"r{random.randrange(1, 4)}", name)))
        # They have renewed, so the ledger can't tell that they are down.
        down = random.sample(sorted(before), random.randint(0, (len(before) - 1) // 3))
        up = {name for name in rig.present if name not in (*hosts, *down)}
        rig.next_epoch()
        yield before, votes(rig), up, founders


@pytest.mark.parametrize("in_week", [True, False])
@pytest.mark.parametrize("seed", SEEDS)
def test_no_draw_halts_a_running_ledger_but_one_that_a_founder_runs(seed, in_week):
    for before, after, up, founders in history(seed, in_week):
        if not is_quorum(founders, before):
            assert is_quorum(up, after) or not is_quorum(up, before)


@pytest.mark.parametrize("in_week", [True, False])
@pytest.mark.parametrize("seed", SEEDS)
def test_no_quorum_needs_a_new_seat_that_was_never_tried_and_no_founder_keeps_one(seed, in_week):
    draws = list(history(seed, in_week))
    for before, after, *_ in draws:
        assert is_quorum({name for name in after if "tried" not in name or name in before}, after)
    _, after, _, founders = draws[-1]
    assert not is_quorum(founders, after)


def test_founders_relays_that_have_just_come_back_are_not_needed_for_a_quorum():
    """They may have lost their stores, and then can't vote until a block has their nonce."""
    rig, away = Rig(relays=7), names("r", 7)[2:]
    rig.present = [name for name in rig.present if name not in away]
    rig.apply(rig.book.plan_recovery({key(name).id for name in away}, rig.time + 1))
    rig.block(*map(rig.renewal, rig.present), *map(rig.joining, away))
    rig.present += away
    rig.next_epoch()
    assert is_quorum({"r0", "r1"}, votes(rig))
    rig.next_epoch()
    assert len(seats(rig)) == 7


def test_relays_that_are_away_at_night_keep_their_chance_of_a_seat():
    """The 15 who stay are just under a third of the list. Without the others, they would be more."""
    assert set(colluding_seats(100, 24, committee_seats=31)) == {(15, 46)}


def test_one_members_newcomers_that_stop_as_the_epoch_turns_halt_no_ledger():
    rig = Rig()
    bring(rig, "r0", 7)
    rig.next_epoch()
    up = seats(rig)
    rig.next_epoch()
    assert is_quorum(up, votes(rig))


UNNOTICED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no heartbeat is overdue yet")


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize(
    ("how", "seconds"), [("crash", 25), ("crash", 5), ("pause", 5), pytest.param("pause", 1, marks=UNNOTICED)]
)
def test_newcomers_that_stop_just_before_their_seats_halt_no_ledger(how, seconds, seed):
    network = Network(seed, relays=14, hosts=6, parameters=Parameters(epoch_seconds=60))
    founders, guests = (list(network.machines)[at : at + 7] for at in (0, 7))
    network.leave_out(guests)
    ledger, name = network.start().relays[founders[0]].ledger, network.genesis.network()
    for founder, guest in zip(founders, guests, strict=True):
        invitation = encode_transaction(name, network.keys[founder], Invite(guest))
        network.applications[guest] = replace(network.applications[guest], invitation=invitation)
        network.restart(guest)
    network.world.run_until(lambda: ledger.roster.epoch.number == 1, 70)
    network.world.run_until(lambda: False, 60 - seconds)
    if (len(ledger.roster.relay_numbers), len(ledger.roster.epoch.committee)) != (14, 7):
        pytest.fail("the newcomers are not awaiting their seats")
    for guest in guests:
        getattr(network.machines[guest], how)()
    assert network.world.run_until(lambda: ledger.roster.epoch.number == 3, seconds + 90)


def test_newcomers_that_stop_just_after_they_have_renewed_halt_no_ledger():
    rig, guests = Rig(), names("relay new", 7)
    rig.block(*(rig.joining(name, invitation=rig.invitation(f"h{name[-1]}", name)) for name in guests))
    rig.present += guests
    rig.next_epoch()
    up = seats(rig)
    rig.present = [name for name in rig.present if name not in guests]
    rig.next_epoch()
    assert is_quorum(up, votes(rig)) and is_quorum(set(rig.present), votes(rig))


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_seats_notice_newcomers_that_stop_after_they_have_renewed_and_seat_them_once_they_are_back(seed):
    rig = cluster_rig.Rig(6, followers=0, seed=seed, epoch_seconds=100).start().run(10)
    guests = [rig.invite_relay() for _ in range(7)]
    for guest in guests:
        guest.start()
    roster = rig.run(145).relays[0].ledger.roster
    for guest in guests:
        guest.crash()
    assert rig.run(55).serves_within(10) and roster.epoch.number == 2
    for guest in guests:
        guest.start()
    assert rig.run(200).serves_within(10) and len(roster.epoch.committee) == 13


@pytest.mark.parametrize(("skew", "full"), [(0, True), (6, False), (-6, False)])
def test_newcomers_that_cannot_vote_get_no_seats_until_they_can(skew, full):
    rig = cluster_rig.Rig(6, followers=0, epoch_seconds=40).start().run(10)
    guests, roster = [rig.invite_relay() for _ in range(3)], rig.relays[0].ledger.roster
    for guest in guests:
        guest.machine.skew, guest.machine.store.full = skew, full
        guest.start()
    assert rig.run(160).relays[0].ledger.leased() and roster.epoch.number == 4
    assert len(roster.epoch.committee) <= 7  # The seventh seat costs nothing if it stays empty.
    for guest in guests:
        guest.machine.skew, guest.machine.store.full = 0, False
    assert rig.world.run_until(lambda: len(roster.epoch.committee) == 9, 160)


@pytest.mark.parametrize("trouble", ["slow links", "a short halt", "a long halt"])
def test_newcomers_that_run_get_their_seats_despite_trouble_before_the_turn(trouble):
    rig = cluster_rig.Rig(6, followers=0, epoch_seconds=100).start().run(10)
    for _ in range(3):
        rig.invite_relay().start()
    roster, prompt = rig.run(170).relays[0].ledger.roster, rig.fate
    if trouble == "slow links":
        rig.fate = lambda *sent: [(delay + 1.5, each) for delay, each in prompt(*sent)]
    else:
        for node in rig.relays[3:6]:
            node.machine.pause()
        for node in rig.run(14 if trouble == "a short halt" else 40).relays[3:6]:
            node.machine.resume()
    assert rig.world.run_until(lambda: roster.epoch.number == 2, 60) and len(roster.epoch.committee) == 9


def test_a_leaver_halts_no_ledger_whose_guests_have_missed_a_renewal():
    rig, guests = Rig(hosts=40, founder_quota=0), names("relay new", 6)
    rig.block(*(rig.joining(name, invitation=rig.invitation("r0", name)) for name in guests))
    rig.present += guests
    rig.next_epoch(2)
    stopped = guests[1:]
    rig.present = [name for name in rig.present if name not in stopped]
    rig.next_epoch()
    rig.leave("r5")
    for _ in range(3):
        rig.next_epoch()
        assert is_quorum(set(rig.present), votes(rig))


def test_room_that_newcomers_make_seats_no_guest_that_has_missed_a_renewal():
    rig = Rig(hosts=40)
    tree = bring(rig, "r0", 2)
    rig.next_epoch(3)
    (stopped,) = set(tree) - seats(rig)
    bring(rig, "r1", 2)
    rig.present.remove(stopped)
    rig.next_epoch(2)
    assert rig.listed(stopped) and stopped not in seats(rig) and len(seats(rig)) > 7


def test_a_recovery_seats_survivors_that_are_new():
    rig, guests = Rig(), names("relay new", 5)
    rig.block(*(rig.joining(name, invitation=rig.invitation("r0", name)) for name in guests))
    rig.apply(rig.book.plan_recovery({key(name).id for name in names("r", 6)[1:]}, rig.time + 1))
    assert seats(rig) == {"r0", *guests}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the survivors can have seats")
def test_a_recovery_gives_two_colluders_of_fourteen_relays_no_third():
    rig = Rig(relays=14)
    rig.apply(rig.book.plan_recovery({key(name).id for name in names("r", 14)[4:]}, rig.time + 1))
    assert not has_a_third(rig, ["r0", "r1"])


def test_a_relay_is_told_if_its_seats_would_pass_to_one_that_is_down():
    """Of four seats one is down, and so is the only relay without a seat."""
    rig = Rig(relays=4, founder_quota=64)
    _, guest = bring(rig, "r0", 1)
    rig.next_epoch(3)
    assert not halts_without(rig.follower, {key("r0").id}, {key("r1").id})
    assert halts_without(rig.follower, {key("r0").id}, {key("r1").id, key(guest).id})
    rig.leave("r0")
    assert not is_quorum({"r2", "r3"}, votes(rig)) and is_quorum({"r2", "r3", guest}, votes(rig))


def test_a_relay_without_a_seat_is_told_if_its_leaving_would_halt_the_next_committee():
    rig, guests = Rig(hosts=40, founder_quota=0, committee_seats=7), names("relay new", 7)
    rig.block(*(rig.joining(name, invitation=rig.invitation("r0", name)) for name in guests))
    rig.present += guests
    rig.next_epoch(2)
    for name in ("r4", "r5", *sorted(guests, key=lambda guest: guest not in seats(rig))):
        if not harm_of_leaving(rig.follower, 1, rig.node(name)):
            rig.leave(name)
    for _ in range(3):
        rig.next_epoch()
        assert is_quorum(set(rig.present), votes(rig))
    (last,) = set(guests).intersection(rig.present)
    rig.leave(last)
    assert absent_seats(rig.follower, key(last).id)


def test_a_relay_is_told_if_the_next_committee_would_need_those_who_have_left():
    """Some guests stay listed after they have left."""
    rig = Rig(hosts=40, founder_quota=0)
    guests = bring(rig, "r0", 7)[1:]
    rig.next_epoch(3)
    for name in ("r4", "r5", *guests[:-1]):
        assert not absent_seats(rig.follower, key(name).id)
        rig.leave(name)
    assert absent_seats(rig.follower, key(guests[-1]).id) and absent_seats(rig.follower, key("r3").id)
    rig.next_epoch()
    assert is_quorum(set(rig.present), votes(rig))


@pytest.mark.parametrize("seed", range(60))
def test_no_leave_or_expulsion_that_is_permitted_halts_the_ledger(seed):
    random = Random(seed)
    rig = Rig(relays=random.randint(4, 8))
    bring(rig, "r0", random.randint(0, 8)), bring(rig, "r1", random.randint(0, 3))
    rig.next_epoch(3)
    for _ in range(12):
        name = random.choice([name for name in rig.present if name.startswith("r")])
        node, act = rig.node(name), random.choice(("die", "leave", "expel"))
        spare = held(rig, rig.present) - quorum_of(votes(rig).total())
        down = {relay.id for relay in rig.follower.relays() if rig.name_of[relay.id] not in rig.present}
        if act == "die":
            if spare >= votes(rig)[name] and not halts_without(rig.follower, (), down | {node.id}):
                rig.present.remove(name)
        elif not halt_without(rig.follower, {node.id}, down, act == "expel"):
            if act == "leave" and not harm_of_leaving(rig.follower, spare, node):
                rig.leave(name)
            elif act == "expel" and rig.decree(Expel(node.operator)).used:
                rig.present.remove(name)
        assert is_quorum(set(rig.present), votes(rig))
    rig.next_epoch()
    assert is_quorum(set(rig.present), votes(rig))
