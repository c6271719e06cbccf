"""Voters accept whatever block an honest leader builds."""

import random
from collections import defaultdict
from itertools import pairwise

import pytest

from hearthnet.lab.ledgersim.cheap import CHEAP, CheapKey
from hearthnet.lab.world import START_OF_TIME, Machine, World
from hearthnet.ledger.bulletin import Wish
from hearthnet.ledger.consensus import chain
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.mempool import Inbox, fitting
from hearthnet.ledger.follow.blocks import Block, Body, Certificate, Commit, Kind
from hearthnet.ledger.follow.messages import Offer
from hearthnet.ledger.roster import EpochSet
from hearthnet.ledger.state import slots
from hearthnet.ledger.state.book import Book, Priority
from hearthnet.ledger.state.epochs import reveal_statement
from hearthnet.ledger.state.transactions import Renew, encode_transaction
from hearthnet.net.store import MemoryStore
from hearthnet.net.wire import Codec, encode
from tests.ledger import cluster_rig
from tests.ledger.book_rig import Rig, key
from tests.ledger.test_book import some_transactions
from tests.ledger.test_bulletin import asking

BLOCK = Codec(Block)


class Led(Rig):
    """Each block is built by a leader and checked by a voter, which now and then starts from a snapshot."""

    def __init__(self, **options):
        super().__init__(**options)
        machine = World(1).machine("10.0.0.1")
        self.leader, self.voter = (Chain(self.genesis, MemoryStore(machine), CHEAP) for _ in range(2))
        self.book, self.roster = self.leader.book, self.leader.roster
        self.dropped = 0

    def lead(self, transactions, seconds, lot):
        leader, self.time = self.leader, self.time + 1000 * seconds
        seat = lot.randrange(len(leader.seats))
        own = key(self.name_of[leader.seats[seat].id])
        statement = reveal_statement(self.roster.network, self.roster.epoch.number)
        reveal = CheapKey(own.derive(b"voting")).sign(statement) if self.book.wants_reveal(own.id) else b""
        inbox = Inbox()
        for index, each in enumerate(transactions):
            inbox.add(b"%d" % index, Offer(0, ((each,),) * len(Priority), None))
        chosen = fitting(inbox.transactions(lot.randbytes(32), self.book, self.time), leader.capacity.room)
        body = Body(own.id, reveal, chosen, (lot.randbytes(32),), self.book.overdue(self.time))
        proposed = leader.propose(self.time, body, lambda: self.time)
        self.dropped += len(chosen) - len(proposed.block.body.transactions)
        if lot.random() < 0.3:
            self.voter.book.restore(*self.voter.book.dump())
        checked = self.voter.check(BLOCK.decode(encode(proposed.block)), seat)
        assert checked and checked.outcome.effects == proposed.outcome.effects
        head = proposed.block.head
        commit = Commit(head, proposed.block.body, Certificate(0, Kind.FINALIZE, head.digest(), b"", b""))
        leader.commit(commit, proposed.outcome)
        self.voter.commit(commit, checked.outcome)

    def live(self, lot, blocks):
        earlier = []
        for _ in range(blocks):
            transactions = [each for _ in range(6) for each in some_transactions(self, lot, earlier)]
            earlier += transactions
            self.lead(transactions, lot.choice([2, 2, 2, 30, 70]), lot)


@pytest.mark.parametrize("seed", range(8))
def test_voters_accept_whatever_block_an_honest_leader_builds(seed):
    rig = Led(hosts=12, epoch_seconds=100, jury_size=7, committee_seats=4, admissions=2, founder_quota=2)
    rig.live(random.Random(seed), 80)
    assert rig.dropped and rig.roster.epoch.number > 5


def test_they_do_even_if_a_transaction_without_effect_leaves_a_trace(monkeypatch):
    execute = Book._execute

    def counting(book, draft, data):
        draft.register(next_number=draft.registers.next_number + 1)
        return execute(book, draft, data)

    monkeypatch.setattr(Book, "_execute", counting)
    rig = Led(hosts=12, epoch_seconds=100, jury_size=7)
    rig.live(random.Random(1), 20)
    assert rig.dropped


def charge_time(monkeypatch, rig, seconds_of, vetting_seconds=0):
    """Running a block keeps its machine busy: its clocks go on, and it sends and hears nothing until then."""
    world, plan, carry, until = rig.world, Book.plan, rig.carry, defaultdict(float)
    vetted = Inbox.transactions

    def running(book, transactions, *arguments):
        machine, outcome = world.current, plan(book, transactions, *arguments)
        until[machine] = machine.now() + seconds_of(transactions, outcome)
        machine.pause()
        world.at(until[machine], lambda: until[machine] <= world.time and resume(machine))
        return outcome

    def vetting(inbox, *arguments):
        for transaction in vetted(inbox, *arguments):
            until[world.current] = world.current.now() + vetting_seconds
            yield transaction

    def resume(machine):
        held, machine.held, machine.paused = machine.held, [], False
        for event in held:
            world.at(world.time, lambda event=event: event.callback and event.callback(), machine)

    monkeypatch.setattr(Book, "plan", running)
    monkeypatch.setattr(Inbox, "transactions", vetting)
    monkeypatch.setattr(Machine, "now", lambda machine: max(world.time, until[machine]))
    monkeypatch.setattr(Machine, "wall", lambda machine: START_OF_TIME + machine.now())
    monkeypatch.setattr(
        Machine, "call_later", lambda own, delay, call: world.at(own.now() + delay, call, own)
    )
    rig.carry = lambda sender, *rest: world.at(sender.machine.now(), lambda: carry(sender, *rest))


@pytest.mark.parametrize("seconds", [1.5, 3])
def test_the_ledger_gets_past_an_epochs_last_block_that_is_slow_to_run(monkeypatch, seconds):
    rig = cluster_rig.Rig(7, epoch_seconds=30).start().run(10)
    charge_time(
        monkeypatch, rig, lambda _, plan: seconds * any(isinstance(c, EpochSet) for c in plan.changes)
    )
    assert rig.world.run_until(lambda: rig.relays[0].ledger.roster.epoch.number == 1, 200)


def test_the_ledger_gets_through_transactions_that_are_slow_to_run(monkeypatch):
    rig = cluster_rig.Rig(7).start().run(10)
    charge_time(monkeypatch, rig, lambda transactions, _: len(transactions) / 20)
    ledger, keys, rig.present_hosts = rig.relays[0].ledger, rig.present_hosts, []
    for age in range(1, 17):
        for each in keys:
            renewal = Renew(ledger.time + age, bytes([age]) * 32)
            ledger.submit(encode_transaction(ledger.roster.network, each, renewal))
    assert rig.world.run_until(
        lambda: all(ledger.roster.nodes[each.id].sealing_key == bytes([16]) * 32 for each in keys), 200
    )


def test_a_sudden_backlog_that_is_slow_to_run_delays_no_block(monkeypatch):
    rig = cluster_rig.Rig(13, hosts=117).start().run(10)
    charge_time(monkeypatch, rig, lambda transactions, _: len(transactions) / 700, vetting_seconds=1 / 700)
    ledger, keys, rig.present_hosts = rig.relays[0].ledger, rig.present_hosts, []
    for age in range(1, 15):
        for index, each in enumerate(keys):
            renewal = Renew(ledger.time + age, bytes([age]) * 32)
            rig.relays[index % 13].ledger.submit(encode_transaction(ledger.roster.network, each, renewal))
    commits = [rig.world.time]
    ledger.watch(lambda _: commits.append(rig.world.time))
    assert rig.world.run_until(
        lambda: all(ledger.roster.nodes[each.id].sealing_key == bytes([14]) * 32 for each in keys), 60
    )
    assert max(after - before for before, after in pairwise(commits)) < 4


@pytest.mark.parametrize("limit", [chain.MAX_CHANGES_BYTES, 1500])
def test_a_stored_block_of_any_size_replays_alike_under_a_later_releases_quotas(limit, monkeypatch):
    monkeypatch.setattr(chain, "MAX_CHANGES_BYTES", limit)
    monkeypatch.setattr(slots, "MAX_SPONSORED", 2)
    rig, lot = Led(hosts=20), random.Random(1)
    rig.lead([rig.renewal(name) for name in rig.present], 2, lot)
    rig.leader._snapshot()
    rig.voter._snapshot()
    rig.lead(
        [asking(rig, f"h{n}", *(Wish(bytes([n, m, 0, 0]), b"t") for m in (0, 1))) for n in range(12)], 2, lot
    )
    before = rig.book.dump()
    monkeypatch.setattr(slots, "MAX_SPONSORED", 8)
    rig.leader.reload()
    assert rig.book.dump() == before and len(rig.roster.bulletin) == 12
