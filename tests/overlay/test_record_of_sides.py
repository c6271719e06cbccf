"""`Sides` by itself: whom it lets a gateway dial, and whom it lets read."""

from random import Random

import pytest

from hearthnet.lab.world import START_OF_TIME, World
from hearthnet.ledger.records import Node, Role
from hearthnet.overlay.client.dates import Dates
from hearthnet.overlay.client.sides import InStore, Sides

HOUR, DAY = 3600, 86_400
WEEK = 7 * DAY
YEAR = 365 * DAY
ANN, BOB, CAT = PEOPLE = [letter * 32 for letter in (b"A", b"B", b"C")]


def relay_of(person):
    return person.lower()


def host_of(person):
    return b"h" + person[1:]


class Desk:
    """One gateway's sides on a simulated disk. Everyone runs a relay and a host."""

    def __init__(self, seed=1, trusted=()):
        self.world = World(seed)
        self.machine, self.trusted = self.world.machine("10.0.0.1"), frozenset(map(host_of, trusted))
        self.roster = {relay_of(each): Node(relay_of(each), 1, Role.RELAY, each, True) for each in PEOPLE}
        self.roster |= {host_of(each): Node(host_of(each), 2, Role.HOST, each, True) for each in PEOPLE}
        self.block = START_OF_TIME
        self.restart()

    def restart(self):
        self.machine.crash()
        dates = Dates(self.machine, lambda: self.block)
        self.sides = Sides(self.roster.get, dates, InStore(self.machine.store), self.trusted)
        return self

    def wait(self, seconds):
        self.world.run(seconds)
        return self

    def review(self, *in_use, leased=True):
        if leased:
            self.block = START_OF_TIME + self.world.time
        self.sides.review(set(map(relay_of, in_use)), leased)
        return self.wait(1)

    def dials(self, person):
        self.sides.admit({relay_of(person): "there"})
        return bool(self.wait(1).sides.admit({relay_of(person): "there"}))

    def reads(self, person):
        self.sides.clear([person])
        if allowed := self.wait(1).sides.may_read(person):
            self.sides.note_read(person)
        return allowed


def test_a_reader_is_dialled_only_after_a_week():
    desk = Desk()
    assert desk.reads(ANN)
    assert not desk.dials(ANN) and desk.reads(ANN)
    assert not desk.wait(WEEK - 60).review().dials(ANN)
    assert desk.wait(HOUR).review().dials(ANN)
    assert not desk.reads(ANN)


def test_a_carrier_reads_only_after_a_week():
    desk = Desk()
    assert desk.dials(ANN)
    assert not desk.wait(3 * WEEK).review(ANN).reads(ANN)
    assert not desk.review().wait(WEEK - 60).review().reads(ANN)
    assert desk.wait(HOUR).review().reads(ANN)


def test_one_who_was_cleared_and_never_read_can_be_dialled_at_once():
    desk = Desk()
    desk.sides.clear(PEOPLE)
    assert desk.wait(1).dials(ANN)
    assert not desk.sides.may_read(ANN) and desk.sides.may_read(BOB)


def test_a_reading_waits_for_no_disk_and_outlasts_a_power_cut():
    desk = Desk()
    desk.sides.clear(PEOPLE)
    desk.wait(1).machine.store.full = True
    assert desk.sides.may_read(ANN)
    desk.sides.note_read(ANN)
    desk.wait(YEAR).restart().machine.store.full = False
    assert not desk.review().dials(ANN)
    assert desk.wait(WEEK + HOUR).review().dials(BOB)


def test_a_full_disk_freezes_both_sides():
    desk = Desk()
    assert desk.dials(ANN) and desk.reads(BOB)
    desk.machine.store.full = True
    desk.sides.clear([BOB, CAT])
    assert desk.wait(5).sides.stuck and not desk.sides.may_read(CAT) and not desk.dials(CAT)
    assert desk.sides.may_read(BOB) and desk.dials(ANN)
    desk.machine.store.full = False
    assert desk.wait(2).dials(CAT) and not desk.sides.stuck


@pytest.mark.parametrize("leased", [False, True])
def test_a_clock_that_jumps_ahead_ends_no_week(leased):
    desk = Desk()
    assert desk.reads(ANN)
    desk.machine.skew = YEAR
    assert not desk.review(leased=leased).dials(ANN)


def test_a_ledger_whose_date_jumps_ahead_ends_no_week():
    desk = Desk()
    assert desk.reads(ANN)
    desk.block += YEAR
    assert not desk.review(leased=False).dials(ANN)


def test_a_week_that_began_under_a_slow_clock_and_an_old_ledger_is_whole():
    desk = Desk()
    assert desk.dials(ANN)
    desk.wait(YEAR).machine.skew = -YEAR
    desk.restart().review(leased=False).machine.skew = 0
    assert not desk.review().reads(ANN)


def test_a_clock_that_was_a_year_ahead_costs_only_a_week_once_it_is_right():
    desk = Desk()
    desk.machine.skew = YEAR
    assert desk.reads(ANN)
    desk.machine.skew = 0
    assert desk.review().wait(WEEK + HOUR).review().dials(ANN)


def test_time_that_the_gateway_was_off_counts_only_once_the_ledger_confirms_it():
    desk = Desk()
    assert desk.reads(ANN)
    desk.sides.clear([])
    assert not desk.wait(2 * WEEK).restart().review(leased=False).dials(ANN)
    assert desk.review().dials(ANN)


def test_a_week_ends_without_any_ledger_if_the_gateway_runs_through_it():
    desk = Desk()
    assert desk.reads(ANN)
    assert desk.wait(WEEK + HOUR).review(leased=False).dials(ANN)


def test_so_does_the_week_that_follows_a_crash():
    desk = Desk()
    assert desk.reads(ANN)
    assert not desk.wait(DAY).restart().wait(WEEK - 60).review(leased=False).dials(ANN)
    assert desk.wait(HOUR).review(leased=False).dials(ANN)


def test_a_relay_that_no_roster_lists_is_dialled_only_if_no_one_has_read():
    desk = Desk()
    del desk.roster[relay_of(ANN)], desk.roster[relay_of(CAT)]
    assert desk.dials(ANN)
    assert desk.reads(BOB) and not desk.dials(CAT)


def test_the_operator_of_such_a_relay_is_a_carrier_once_it_is_known():
    desk = Desk()
    relay = desk.roster.pop(relay_of(ANN))
    assert desk.dials(ANN)
    desk.roster[relay.id] = relay
    assert not desk.restart().review().reads(ANN)


@pytest.mark.parametrize("claimed", [ANN, BOB])
def test_whom_its_link_names_reads_nothing_and_a_lie_frees_no_one(claimed):
    desk = Desk()
    relay = desk.roster.pop(relay_of(ANN))
    assert desk.dials(ANN)
    desk.sides.take_word(relay.id, claimed)
    assert not desk.wait(1).restart().review().reads(claimed)
    desk.roster[relay.id] = relay
    assert not desk.review().reads(ANN)


def test_such_a_relay_is_not_dialled_again_once_someone_has_read():
    desk = Desk()
    del desk.roster[relay_of(ANN)]
    assert desk.dials(ANN)
    assert desk.review().reads(ANN) and not desk.dials(ANN)


def test_if_its_operator_has_read_meanwhile_it_is_on_neither_side_for_a_week():
    desk = Desk()
    relay = desk.roster.pop(relay_of(ANN))
    assert desk.dials(ANN) and desk.reads(ANN)
    desk.roster[relay.id] = relay
    assert not desk.review(ANN).dials(ANN) and not desk.reads(ANN)
    assert not desk.wait(WEEK - HOUR).restart().review().dials(ANN)
    assert desk.wait(2 * HOUR).review().dials(ANN)


def test_such_a_relay_is_dialled_all_the_same_if_the_user_brought_it_over():
    desk = Desk()
    relay = desk.roster.pop(relay_of(ANN))
    assert desk.reads(ANN)
    desk.sides.move_early(relay.id)
    assert desk.review().dials(ANN)
    desk.roster[relay.id] = relay
    assert desk.review().dials(ANN) and not desk.reads(ANN)


def test_a_node_that_has_a_carriers_operator_key_as_its_id_frees_no_one():
    desk = Desk()
    assert desk.dials(ANN)
    desk.roster[ANN] = Node(ANN, 3, Role.RELAY, BOB, True)
    assert not desk.review().reads(ANN)


def test_a_trusted_jurors_operator_is_not_dialled_even_while_that_juror_is_away():
    desk = Desk(trusted=[ANN]).review()
    del desk.roster[host_of(ANN)]
    assert not desk.restart().review().dials(ANN)


def test_a_fresh_start_moves_one_reader_and_frees_no_carrier():
    desk = Desk()
    assert desk.dials(ANN) and desk.reads(BOB) and desk.reads(CAT)
    desk.sides.move_early(relay_of(BOB))
    assert desk.dials(BOB) and not desk.dials(CAT)
    assert not desk.reads(ANN) and not desk.reads(BOB)


def test_any_order_of_uses_clocks_and_power_cuts_leaves_a_week_between_the_sides():
    moves = 0
    for seed in range(150):
        lot, desk, last = Random(seed), Desk(seed), {}
        for _ in range(60):
            person, side = lot.choice(PEOPLE), lot.choice([Desk.dials, Desk.reads])
            desk.machine.skew = lot.choice([0, 0, 0, YEAR, -YEAR])
            desk.machine.store.sync_seconds = lot.choice([0.002, 0.002, 1.5])
            desk.review(leased=side is Desk.reads or lot.random() < 0.5)
            if side(desk, person):
                before, when = last.get(person, (side, 0))
                assert before is side or desk.world.time >= when + WEEK, seed
                moves += before is not side
                last[person] = side, desk.world.time
            if lot.random() < 0.3:
                desk.restart()
            desk.wait(lot.choice([0, HOUR, DAY, 6.9 * DAY]))
    assert moves > 100


def crowd(size):
    return [number.to_bytes(32) for number in range(size)]


def test_a_large_record_is_written_once_for_many_newcomers_and_none_reads_before():
    desk, hosts, writes = Desk(), crowd(30_500), []
    desk.sides.clear(hosts[:30_000])
    desk.wait(1).sides.watchers.append(lambda: writes.append(set(desk.sides.record.cleared)))
    for count in range(30_010, 30_501, 10):
        desk.sides.note_read(hosts[count - 30_000])
        desk.sides.clear(hosts[count - 30_000 : count], urgent=False)
        desk.wait(11).review()
        assert not desk.sides.may_read(hosts[count - 30_001])
        assert desk.sides.may_read(hosts[count - 1]) == bool(writes and hosts[count - 1] in writes[-1])
    assert 1 <= len(writes) <= 2 and desk.wait(300).review().sides.may_read(hosts[-1])


def test_a_large_record_is_written_at_once_for_a_dial_or_an_urgent_reader():
    desk = Desk()
    desk.sides.clear(crowd(1000))
    assert desk.wait(1).dials(ANN)
    desk.sides.clear([*crowd(1000), BOB], urgent=True)
    assert desk.wait(1).sides.may_read(BOB)


def test_one_who_read_and_left_while_a_write_was_put_off_is_a_reader_after_a_crash():
    desk = Desk()
    desk.sides.clear([*crowd(1000), ANN])
    desk.wait(1).sides.note_read(ANN)
    desk.sides.clear(crowd(1000), urgent=False)
    assert not desk.wait(1).restart().dials(ANN)


def test_one_who_left_and_returned_while_a_write_was_put_off_reads_again():
    desk = Desk()
    for hosts in [*crowd(1000), ANN], crowd(1000), [*crowd(1000), ANN]:
        desk.wait(1).sides.clear(hosts, urgent=False)
    assert desk.wait(300).review().sides.may_read(ANN)
