import random

import pytest
from msgspec.structs import replace

from hearthnet.ledger.records import Parameters, Standing
from hearthnet.ledger.refusals import refusal
from hearthnet.ledger.roster import Rekeyed, offering, on_trial, serving
from hearthnet.ledger.state import membership
from hearthnet.ledger.state.founding import GenesisError, found
from hearthnet.ledger.state.transactions import (
    FRESH_MS,
    AddModel,
    GrantQuota,
    Join,
    Leave,
    Opinion,
    Renew,
    RetireModel,
    encode_transaction,
)
from tests.ledger.book_rig import MODEL, OTHER_MODEL, Rig, application, key, names


def test_founders_start_as_verified_members_with_doors():
    rig = Rig()
    for host in rig.roster.hosts():
        assert host.member and serving(host) and host.reputation == 600
        assert len({door.operator for door in rig.roster.doors(host)}) == 5
    assert not refusal(rig.roster, MODEL.name)


def test_anyone_may_host_but_serves_only_after_its_challenge():
    rig = Rig()
    rig.block(rig.joining("newcomer"))
    assert not serving(rig.node("newcomer")) and not rig.node("newcomer").member
    rig.rule("newcomer", Opinion.ADMIT)
    assert serving(rig.node("newcomer"))
    assert [(each.seq, each.standing) for each in rig.verdicts] == [(1, Standing.VERIFIED)]


def test_a_relay_needs_an_invitation_meant_for_it():
    rig = Rig()
    for invitation in (b"", b"junk", rig.invitation("h0", "relay b"), rig.invitation("stranger", "relay a")):
        assert not rig.block(rig.joining("relay a", invitation=invitation)).used
    rig.block(rig.joining("relay a", invitation=rig.invitation("h0", "relay a")))
    assert rig.node("relay a").member


@pytest.mark.parametrize(
    "forgery",
    [
        {"operator": key("operator of h1").id},
        {"voting_key": application("r1").voting_key, "possession": application("r1").possession},
        {"address": "no port"},
        {"address": "a.example:70000"},
        {"address": "a.example:1\n"},
        {"model": MODEL.name},
    ],
)
def test_a_false_application_is_skipped_and_costs_the_inviter_nothing(forgery):
    rig = Rig(founder_quota=1)
    invitation = rig.invitation("h0", "relay a")
    forged = replace(application("relay a", invitation=invitation), **forgery)
    assert not rig.block(rig.signed("relay a", Join(rig.time, b"k" * 32, forged))).used
    assert rig.block(rig.joining("relay a", invitation=invitation)).used


def test_an_invitation_splits_the_quota_so_sybils_gain_nothing():
    rig = Rig(founder_quota=4)
    inviter = "h0"
    for quota, invitee in zip((3, 2, 1, 0, 0), names("sybil", 5), strict=True):
        rig.block(rig.joining(invitee, invitation=rig.invitation(inviter, invitee, quota)))
        inviter = invitee
    assert [rig.node(name).member for name in names("sybil", 5)] == [True] * 4 + [False]
    assert not rig.block(*(rig.invitation(name, "sybil4") for name in ["h0", *names("sybil", 4)])).used


def test_a_conviction_burns_the_quota_of_the_cheat_and_its_inviter():
    rig = Rig()
    rig.block(rig.joining("cheat", invitation=rig.invitation("h0", "cheat", quota=5)), rig.joining("guest"))
    rig.rule("cheat", Opinion.FAIL)
    assert not rig.block(rig.invitation("cheat", "guest"), rig.invitation("h0", "guest")).used
    rig.decree(GrantQuota(key("h0").id, 1), rig.present)
    rig.block(rig.invitation("h0", "guest"))
    assert rig.node("guest").member


def test_inviting_a_barred_operator_costs_an_invitation_and_hands_on_no_quota():
    rig = Rig(founder_quota=3)
    rig.rule("h0", Opinion.FAIL)
    rig.block(rig.joining("again", operator="operator of h0", invitation=rig.invitation("h1", "again", 2)))
    rig.block(rig.joining("guest"))
    assert not rig.block(rig.invitation("again", "guest"), rig.invitation("h1", "guest")).used


def test_replayed_stale_and_foreign_presences_are_skipped():
    rig = Rig()
    old = rig.renewal("h0")
    rig.block(old)
    rig.block(rig.renewal("h0"))
    ahead = rig.signed("h0", Renew(rig.time + FRESH_MS + 1, b"k" * 32))
    foreign = encode_transaction(b"another network", key("h0"), Renew(rig.time, b"k" * 32))
    assert not rig.block(old, ahead, foreign, rig.renewal("h0") + b"\0").used


def test_neither_a_join_nor_a_leave_can_be_replayed():
    rig = Rig()
    join = rig.joining("r1")
    rig.block(join)
    leave = rig.signed("r1", Leave(rig.time))
    rig.block(leave)
    assert not rig.listed("r1") and not rig.block(join).used
    rig.block(rig.joining("r1"))
    assert not rig.block(leave).used and rig.listed("r1")


def test_one_node_cannot_flood_followers_with_keys():
    rig = Rig()
    flood = [rig.signed("h0", Renew(rig.time + index, bytes([index]) * 32)) for index in range(200)]
    assert (
        sum(isinstance(change, Rekeyed) for change in rig.block(*flood).changes) <= membership.PRESENCE_BURST
    )
    rig.block(seconds=30)
    assert rig.block(rig.renewal("h0")).used


def test_a_sleeper_expires_and_returns_without_penalty():
    rig = Rig()
    before = rig.node("h0")
    rig.present.remove("h0")
    rig.next_epoch(2)
    assert serving(rig.node("h0"))
    rig.next_epoch()
    assert not serving(rig.node("h0"))
    rig.next_epoch(4)
    assert not rig.listed("h0")
    rig.block(rig.joining("h0"))
    after = rig.node("h0")
    assert serving(after) and after.member
    assert (after.number, after.position, after.reputation) == (before.number, before.position, 600)


def test_a_long_halt_expires_no_one():
    rig = Rig(epoch_seconds=5)
    rig.block(seconds=7 * 86400)
    assert len(rig.roster.relays()) == 6 and all(map(serving, rig.roster.hosts()))


def test_a_departed_relays_doors_are_replaced_at_once():
    rig = Rig(relays=8)
    rig.block(rig.signed("r0", Leave(rig.time)))
    assert all(len(rig.roster.doors(host)) == len(host.doors) == 5 for host in rig.roster.hosts())


def test_doors_are_balanced_and_never_share_an_operator():
    rig = Rig(relays=20, hosts=200)
    twins = names("relay twin", 4)
    rig.block(*(rig.joining(n, operator="one", invitation=rig.invitation("r0", n)) for n in twins))
    load = [sum(relay.number in host.doors for host in rig.roster.hosts()) for relay in rig.roster.relays()]
    assert max(load) - min(load[:20]) <= 4
    rig.block(rig.joining("own host", operator="one"), *map(rig.joining, names("guest", 7)))
    for host in rig.roster.hosts():
        assert len({host.operator, *(door.operator for door in rig.roster.doors(host))}) == 6


def test_doors_rotate_one_at_a_time():
    rig = Rig(relays=40)
    first = before = rig.node("h0").doors
    for _ in range(5):
        rig.next_epoch(6)
        assert rig.node("h0").doors[:4] == before[1:]
        before = rig.node("h0").doors
    assert len(set(first) & set(before)) <= 2


def test_a_newcomer_cannot_choose_or_foresee_its_position():
    first, other_key, other_seed = Rig(), Rig(), Rig()
    for rig, name, reveal in ((first, "a", b"x"), (other_key, "b", b"x"), (other_seed, "a", b"y")):
        rig.next_epoch()
        rig.block(seconds=600)
        rig.block(rig.joining(name), reveal=reveal)
        rig.next_epoch()
    assert first.node("a").position == other_key.node("b").position != other_seed.node("a").position


def test_a_newcomers_key_has_no_say_in_its_jury_or_its_doors():
    draws = set()
    for name in names("candidate", 4):
        rig = Rig(relays=40, hosts=70)
        rig.block(rig.joining(name))
        draws.add((tuple(rig.jurors(name)), rig.node(name).doors))
    assert len(draws) == 1


def test_a_newcomer_soon_has_only_doors_that_were_drawn_after_it_joined():
    rig = Rig(relays=40)
    rig.block(rig.joining("guest"))
    rig.present.append("guest")
    rig.rule("guest", Opinion.ADMIT)
    for _ in range(5):
        before = rig.node("guest").doors
        rig.next_epoch()
        assert rig.node("guest").doors[:4] == before[1:]


def test_an_uninvited_host_cannot_wait_for_an_epoch_in_which_its_number_is_lucky():
    rig = Rig()
    rig.block(rig.joining("guest"))
    rig.rule("guest", Opinion.ADMIT)
    number = rig.node("guest").number
    rig.next_epoch(8)
    rig.block(rig.joining("guest"))
    assert serving(rig.node("guest")) and rig.node("guest").number > number


def test_a_flood_neither_bloats_the_roster_nor_locks_newcomers_out():
    rig, lot = Rig(admissions=8), random.Random(1)
    sizes, flood = [], iter(names("flood", 10_000))
    for step in range(80):
        queue = [rig.joining(next(flood)) for _ in range(9)]
        if not rig.listed("honest") and step > 20:
            queue.append(rig.joining("honest"))
        lot.shuffle(queue)
        rig.block(*queue, *map(rig.renewal, rig.present), seconds=60)
        if rig.listed("honest") and rig.standing("honest") is Standing.PENDING:
            rig.rule("honest", Opinion.ADMIT)
            rig.present.append("honest")
        sizes.append((len(rig.roster.nodes), sum(map(len, rig.book.dump()))))
    assert serving(rig.node("honest"))
    assert max(nodes for nodes, _ in sizes) <= 15 + 3 * 8
    assert max(size for _, size in sizes[60:]) < 1.05 * max(size for _, size in sizes[:60])
    waiting = rig.joining("late")
    assert rig.book.priority(waiting) is not None
    invited = rig.joining("friend", invitation=rig.invitation("h0", "friend"))
    rig.block(*(rig.joining(next(flood)) for _ in range(9)), waiting, invited)
    assert rig.listed("friend") and not rig.listed("late")


def test_absent_strangers_are_forgotten_oldest_first_and_dropped_ones_last(monkeypatch):
    monkeypatch.setattr(membership, "MAX_ABSENT", 2)
    rig = Rig()
    for name, opinion in (("cheat", Opinion.FAIL), ("early", Opinion.ADMIT), ("late", Opinion.ADMIT)):
        rig.block(rig.joining(name))
        rig.rule(name, opinion)
        rig.next_epoch()
    rig.next_epoch(7)
    rig.block(*map(rig.joining, ("cheat", "early", "late")))
    assert not rig.listed("cheat")
    assert (rig.standing("early"), rig.standing("late")) == (Standing.PENDING, Standing.VERIFIED)


def test_a_network_founded_without_hosts_serves_once_five_members_join():
    rig = Rig(hosts=0)
    for name in names("friend", 5):
        assert refusal(rig.roster, MODEL.name)
        rig.block(rig.joining(name, invitation=rig.invitation("r0", name)))
    assert not refusal(rig.roster, MODEL.name)
    rig.block(rig.joining("sixth", invitation=rig.invitation("r0", "sixth")))
    assert rig.standing("sixth") is Standing.PENDING


def test_a_decree_needs_over_half_of_the_founding_operators_and_passes_once():
    rig = Rig(relays=4, hosts=6)
    add = AddModel(OTHER_MODEL)
    rig.decree(add, ["r0", "operator of r0", "r1", "r2", "r3", "h0", "stranger"])
    assert OTHER_MODEL.name not in rig.roster.models
    rig.decree(add, ["operator of h1"])
    assert not refusal(rig.roster, OTHER_MODEL.name)
    grant = rig.decree(GrantQuota(key("h0").id, 1), rig.present[:6])
    assert not rig.block(*grant.used).used


def test_a_retired_models_name_stays_taken_and_its_hosts_may_move():
    rig = Rig(both_models=True)
    rig.block(rig.joining("h1", model=OTHER_MODEL.name))
    assert rig.node("h1").model == MODEL.name and not offering(rig.node("h1"))
    rig.decree(RetireModel(MODEL.name), rig.present)
    assert refusal(rig.roster, MODEL.name)
    assert not rig.decree(AddModel(replace(MODEL, digest="22")), rig.present).used
    rig.block(rig.joining("h0", model=OTHER_MODEL.name))
    for host in map(rig.node, ("h0", "h1")):
        assert host.model == OTHER_MODEL.name and on_trial(host) and not offering(host)


def test_cofounders_reach_the_same_genesis_in_any_order():
    stated = {key(name).id: application(name) for name in ("r0", "r1", "h0")}
    networks = {
        found("n", 1, Parameters(), [MODEL], dict(pairs)).network()
        for pairs in (stated.items(), reversed(stated.items()))
    }
    assert len(networks) == 1


@pytest.mark.parametrize(
    ("parameters", "models", "founders", "cause"),
    [
        (Parameters(epoch_seconds=0), [MODEL], {"r0": "r0"}, "epoch_seconds"),
        (Parameters(committee_seats=1025), [MODEL], {"r0": "r0"}, "committee_seats"),
        (Parameters(audit_rate=2), [MODEL], {"r0": "r0"}, "audit_rate"),
        (Parameters(), [MODEL, MODEL], {"r0": "r0"}, "distinct"),
        (Parameters(), [MODEL], {"h0": "h0"}, "founding relay"),
        (Parameters(), [MODEL], {"r0": "r1"}, "endorsed"),
        (Parameters(), [OTHER_MODEL], {"r0": "r0", "h0": "h0"}, "not in the genesis"),
    ],
)
def test_a_genesis_that_cannot_work_is_refused_with_its_cause(parameters, models, founders, cause):
    with pytest.raises(GenesisError, match=cause):
        found("n", 1, parameters, models, {key(name).id: application(of) for name, of in founders.items()})
