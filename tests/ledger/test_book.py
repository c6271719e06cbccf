"""Seeded random histories, with the book's invariants checked after every block."""

import random
import sys
from itertools import chain

import pytest

from hearthnet.ledger.records import Role, Standing
from hearthnet.ledger.refusals import closure
from hearthnet.ledger.roster import Roster, serving
from hearthnet.ledger.state.book import Book, Plan
from hearthnet.ledger.state.draft import Writes
from hearthnet.ledger.state.transactions import (
    Abstain,
    AddFounder,
    AddModel,
    Call,
    Decree,
    Expel,
    Finding,
    GrantQuota,
    Leave,
    Opinion,
    Restrict,
    RetireModel,
    Shrink,
    Vouch,
)
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import Codec, encode
from tests.ledger.book_rig import MODEL, OTHER_MODEL, Rig, key, names

CAST = names("r", 9) + names("h", 20)


def some_transactions(rig, lot, earlier):
    name, other = lot.choice(CAST), lot.choice(CAST)
    match lot.choices(range(9), (4, 3, 2, 1, 6, 1, 2, 1, 1))[0]:
        case 0:
            invitation = lot.choice([b"", rig.invitation(other, name, lot.randrange(3))])
            model = lot.choice([MODEL, MODEL, OTHER_MODEL]).name
            return [rig.joining(name, model=model, invitation=invitation)]
        case 1:
            return [rig.renewal(each) for each in CAST if lot.random() < 0.5]
        case 2:
            return [rig.signed(name, Leave(rig.time))]
        case 3:
            word = Vouch(max(0, rig.roster.epoch.number - 1), tuple((n, 100) for n in range(2 * len(CAST))))
            return [rig.invitation(other, name), *(rig.signed(juror, word) for juror in CAST)]
        case 4:
            epoch = max(0, rig.roster.epoch.number - lot.choice([0, 0, 0, 1, 3, -1]))
            opinion = lot.choices(list(Opinion), (4, 2, 1, 1, 2, 8, 1))[0]
            share = lot.random()
            return [
                rig.signed(juror, Finding(epoch, key(name).id, bytes([lot.randrange(2)]) * 32, opinion))
                for juror in CAST
                if lot.random() < share
            ] + rig.findings(name, Opinion.FAIL, [other], case=bytes(32))
        case 5:
            order = lot.choice(
                [
                    AddModel(OTHER_MODEL),
                    RetireModel(OTHER_MODEL.name),
                    GrantQuota(key(name).id, 2),
                    Shrink(lot.randrange(6), lot.randrange(12)),
                    Expel(key(name).id),
                    AddFounder(key(name).id),
                    Restrict(lot.random() < 0.2),
                ]
            )
            return [rig.signed(voter, Decree(rig.time, order)) for voter in CAST if lot.random() < 0.6]
        case 6:
            return lot.sample(earlier, min(len(earlier), 10))
        case 7:
            lost = tuple(lot.randrange(len(CAST)) for _ in range(3))
            calls = [rig.signed(each, Call(rig.time, lost)) for each in CAST if lot.random() < 0.3]
            return [*calls, rig.signed(name, Abstain(rig.time, tuple(rig.roster.models)[: len(calls) % 3]))]
        case _:
            damaged = bytearray(rig.joining(name))
            damaged[lot.randrange(len(damaged))] ^= 1 << lot.randrange(8)
            return [bytes(damaged)]


def check_roster(rig, dropped):
    roster = rig.roster
    assert rig.follower.image() == roster.image()
    assert [each.seq for each in rig.verdicts] == list(range(1, roster.verdict_count + 1))
    assert all(each.standing is not Standing.PENDING for each in rig.verdicts)
    assert roster.epoch.committee
    assert roster.abstaining == rig.follower.abstaining == Roster(rig.genesis, roster.image()).abstaining
    for epoch in roster.epochs.values():
        pooled = {number for pool in epoch.jurors.values() for number in pool}
        assert all(node.member for node in roster.nodes.values() if node.number in pooled)
    able = [node.number for node in roster.hosts() if serving(node) and node.reputation > 500]
    present = [roster.numbered[number] for number in able if number in roster.epoch.members]
    for each in (roster, rig.follower):
        assert each.present == len(present)
        for name in roster.models:
            assert each.on_hand(name) == sum(name not in node.abstains for node in present)
    for node in roster.nodes.values():
        assert (node.standing is Standing.DROPPED) == (node.id in dropped) == (node.reputation < 500)
        if node.role is Role.HOST:
            assert len({roster.numbered[door].operator for door in node.doors}) == len(node.doors)
        else:
            assert node.member


@pytest.mark.parametrize("seed", range(8))
def test_every_node_computes_the_same_record_whatever_is_submitted(seed):
    lot = random.Random(seed)
    rig = Rig(hosts=12, epoch_seconds=100, jury_size=7, committee_seats=4, admissions=2, founder_quota=2)
    earlier, twin, unseated = [], Book(rig.genesis), Book(rig.genesis)
    unseated.restore(*rig.book.dump())
    for _ in range(150):
        transactions = [each for _ in range(3) for each in some_transactions(rig, lot, earlier)]
        if closure(rig.roster) and lot.random() < 0.2:
            transactions += [rig.signed(name, Decree(rig.time, Shrink(1, 1))) for name in CAST]
        earlier += transactions
        before = rig.book.dump()
        twin.restore(*before)
        rig.book.plan(transactions, rig.time + 500_000, b"leader", b"abandoned")
        assert rig.book.dump() == twin.dump() == before
        plan = rig.block(*transactions, seconds=lot.choice([2, 2, 30, 70]))
        again = twin.plan(plan.used, rig.time, key("r0").id, b"reveal", plan.gone)
        twin.apply(again)
        assert encode(again) == encode(plan)
        unseated.apply(Plan(plan.changes, Codec(Writes).decode(encode(plan.writes))))
        assert twin.dump() == unseated.dump() == rig.book.dump()
        assert set(rig.follower.relays()) == set(rig.roster.nodes.values()) - set(rig.roster.hosts())
        check_roster(rig, {each.host for each in rig.verdicts if each.standing is Standing.DROPPED})
    assert rig.verdicts and rig.roster.epoch.number > 10


def work(rig, *transactions) -> int:
    """The calls that a block makes, as a leader vets it and as a voter runs it."""
    events = []
    sys.setprofile(lambda *event: events.append(None))
    try:
        for transaction in transactions:
            rig.book.priority(transaction)
        rig.block(*transactions)
    finally:
        sys.setprofile(None)
    return len(events)


def works(hosts: int) -> dict[str, int]:
    rig = Rig(relays=20, hosts=hosts, started=names("r", 20))
    founders, guests, lost = names("h", hosts), names("guest", 10), names("h", 20)[10:]
    done = {"start": work(rig, *map(rig.joining, founders[:20]))}
    rig.block(*map(rig.joining, founders[20:]))
    rig.block()
    done["renew"] = work(rig, *map(rig.renewal, founders[:10]))
    done["join"] = work(rig, *(rig.joining(each, invitation=rig.invitation("h1", each)) for each in guests))
    admissions = [rig.findings(each, Opinion.ADMIT, rig.jurors(each)[:27]) for each in guests]
    done["admit"] = work(rig, *chain(*admissions))
    done["leave"] = work(rig, rig.signed("h3", Leave(rig.time)))
    done["convict"] = work(rig, *rig.findings("h0", Opinion.FAIL, rig.jurors("h0")))
    done["call"] = work(rig, *rig.calls(*lost))
    done["withdraw"] = sum(work(rig) for _ in range(5))
    assert all(serving(rig.node(each)) for each in guests) and rig.standing("h0") is Standing.DROPPED
    assert rig.roster.present == hosts - 12
    return done


def test_no_block_within_an_epoch_costs_more_in_a_larger_network():
    small, large = works(200), works(2000)
    assert not {kind: (small[kind], large[kind]) for kind in small if large[kind] > 1.1 * small[kind]}


@pytest.mark.parametrize("cut", [0, 1, 100, -1])
def test_a_damaged_dump_is_refused_and_changes_nothing(cut):
    book = Rig().book
    dump = book.dump()
    with pytest.raises(PeerError):
        book.restore(dump[0], dump[1][:cut])
    assert book.dump() == dump
