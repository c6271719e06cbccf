from collections import Counter

import pytest

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state.book import genesis_image
from hearthnet.ledger.state.transactions import Leave, Opinion
from hearthnet.net.wire import encode
from tests.ledger.book_rig import MODEL, Rig, genesis_of, key, names


def seats(rig):
    return {rig.name_of[seat.id] for seat in rig.roster.epoch.committee}


def votes(rig):
    return Counter(rig.name_of[seat.id] for seat in rig.roster.epoch.committee)


def invite(rig, name, inviter="r0"):
    rig.block(rig.joining(name, invitation=rig.invitation(inviter, name)))
    rig.present.append(name)


def test_the_committee_is_redrawn_and_every_relay_gets_its_turn():
    rig, seated = Rig(relays=12, committee_seats=4), []
    for _ in range(40):
        rig.next_epoch()
        seated.append(frozenset(seats(rig)))
    assert {len(each) for each in seated} == {4} and len(set(seated)) > 30
    assert set().union(*seated) == set(names("r", 12))


def test_the_seed_follows_the_reveals_and_nothing_else_in_a_block():
    plain, busy, other = Rig(), Rig(), Rig()
    for rig in (plain, busy, other):
        rig.block(seconds=600)
    plain.block(seconds=600)
    busy.block(busy.joining("guest"), seconds=7)
    busy.block(busy.renewal("h0"), seconds=611, reveal=b"a second try")
    other.block(seconds=600, reveal=b"other")
    assert plain.roster.epoch.seed == busy.roster.epoch.seed != other.roster.epoch.seed


@pytest.mark.parametrize(("relays", "size"), [(12, 4), (24, 16)])
def test_joining_or_leaving_late_cannot_steer_the_draws(relays, size):
    plain, steered = (Rig(relays=relays, hosts=30, committee_seats=size, jury_size=7) for _ in range(2))
    plain.next_epoch()
    for name in names("relay late", 10):
        invite(steered, name)
    invite(steered, "late host")
    steered.rule("late host", Opinion.ADMIT)
    unseated = sorted(set(names("r", relays)) - seats(plain))
    for name in [*unseated[:3], "h1", "h2"]:
        steered.block(steered.signed(name, Leave(steered.time)))
        steered.present.remove(name)
    steered.next_epoch()
    assert seats(steered) == seats(plain)
    assert "late host" not in {juror for host in names("h", 30) for juror in steered.jurors(host)}
    for host in names("h", 30):
        staying = [juror for juror in plain.jurors(host) if juror not in ("h1", "h2")]
        assert steered.jurors(host)[: len(staying)] == staying
    steered.next_epoch()
    assert steered.node("late host").number in steered.roster.epochs[2].pool(MODEL.name)


def test_a_small_network_seats_newcomers_at_the_next_epoch():
    rig = Rig()
    invite(rig, "relay new")
    invite(rig, "member")
    rig.block(rig.joining("stranger"))
    rig.rule("member", Opinion.ADMIT)
    rig.rule("stranger", Opinion.ADMIT)
    rig.next_epoch()
    assert "relay new" in seats(rig)
    assert "member" in rig.jurors("h0") and "stranger" not in rig.jurors("h0")


def test_relays_that_leave_in_good_order_give_up_their_seats_down_to_two_thirds():
    rig = Rig(relays=20)
    seed = rig.roster.epoch.seed
    for name in names("r", 20):
        rig.leave(name)
        assert 6 * len(rig.roster.relays()) >= 5 * len(seats(rig))
    assert rig.roster.epoch.seed == seed
    rig.next_epoch(8)
    assert seats(rig) == set(names("r", 20)[6:])


def test_the_first_state_of_several_models_is_the_one_that_every_release_made():
    first = genesis_image(genesis_of(6, 160, Parameters(), both_models=True))
    assert digest(encode(first.epochs)).hex()[:16] == "cd9462b2cc865722"


@pytest.mark.parametrize("hosts", [8, 160])
def test_every_member_judges_every_model_from_the_first_epoch(hosts):
    rig = Rig(hosts=hosts, both_models=True)
    for _ in range(3):
        assert [len(rig.roster.epoch.pool(name)) for name in rig.roster.models] == [hosts, hosts]
        rig.next_epoch()


def test_recovery_seats_the_survivors_and_keeps_the_hosts():
    rig = Rig(relays=10)
    gone = {key(name).id for name in [*names("r", 4), "h0"]}
    rig.apply(rig.book.plan_recovery(gone, rig.time + 86_400_000))
    assert seats(rig) == set(names("r", 10)[4:])
    assert [len(rig.roster.doors(host)) for host in rig.roster.hosts() if host.sealing_key] == [5] * 8


def test_relays_that_were_started_once_and_stopped_never_leave_a_committee_short_of_a_quorum():
    rig = Rig()
    rig.block(*(rig.joining(name, invitation=rig.invitation("r0", name)) for name in names("relay new", 3)))
    for _ in range(4):
        rig.next_epoch()
        assert 3 * len(seats(rig).intersection(rig.present)) > 2 * len(seats(rig))


def test_new_relays_that_stay_all_have_seats_after_two_epochs():
    rig = Rig()
    for name, inviter in zip(names("relay new", 12), names("r", 6) * 2, strict=True):
        invite(rig, name, inviter)
    rig.next_epoch(2)
    assert len(seats(rig)) == 18
