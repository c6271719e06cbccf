"""Doors call the hosts that they have lost: the rules, on a book driven by hand."""

import pytest

from hearthnet.ledger.roster import serving
from hearthnet.ledger.state.calls import sentinels
from hearthnet.ledger.state.transactions import Call, Opinion, Renew
from tests.ledger.book_rig import Rig, names


@pytest.fixture
def rig():
    return Rig(relays=20, hosts=20)


def blocks_until_withdrawn(rig, host, each_block=tuple, seconds=2):
    for count in range(1, 100):
        rig.block(*each_block(), seconds=seconds)
        if not serving(rig.node(host)):
            return count
    return None


@pytest.mark.parametrize(("seconds", "blocks"), [(2, 3), (30, 3), (0.5, 7)])
def test_a_host_that_two_doors_call_has_three_blocks_and_longer_if_they_are_quick(rig, seconds, blocks):
    rig.block(*rig.calls("h0"))
    assert rig.follower.nodes[rig.node("h0").id].called and rig.roster.present == 20
    assert blocks_until_withdrawn(rig, "h0", seconds=seconds) == blocks
    assert rig.follower.present == 19 and not rig.node("h0").called


def test_a_host_that_one_door_calls_has_ten_blocks(rig):
    rig.block(rig.calling("h0"))
    assert blocks_until_withdrawn(rig, "h0", lambda: [rig.calling("h0")]) == 10


def test_a_door_that_calls_again_in_the_next_epoch_is_still_one_door(rig):
    epoch = rig.roster.epoch
    rig.block(seconds=(epoch.start - rig.time) / 1000 + rig.roster.parameters.epoch_seconds - 3)
    rig.block(rig.calling("h0"))
    assert rig.roster.epoch.number == epoch.number
    assert blocks_until_withdrawn(rig, "h0", lambda: [rig.calling("h0")]) == 10
    assert rig.roster.epoch.number == epoch.number + 1


def test_a_door_that_calls_again_after_a_join_that_it_held_back_is_still_one_door(rig):
    held = rig.joining("h0")
    rig.block(rig.calling("h0"))
    assert rig.block(held).used
    assert blocks_until_withdrawn(rig, "h0", lambda: [rig.calling("h0")]) == 9


def test_once_half_are_gone_one_door_is_enough_for_three_blocks(rig):
    rig.leave(*names("h", 20)[10:])
    rig.block(rig.calling("h0"))
    assert blocks_until_withdrawn(rig, "h0") == 3


def test_colluders_who_lead_nine_blocks_in_a_row_do_not_close_a_network():
    rig = Rig(relays=20, hosts=100)
    colluders, liars = names("h", 15), names("r", 3)
    rig.block(
        *rig.calls(*colluders), *(rig.calling(host, door) for host in names("h", 100) for door in liars)
    )
    for _ in range(9):
        rig.block()
    assert 60 < rig.roster.present < 85


def test_an_uninvited_host_is_withdrawn_too(rig):
    rig.block(rig.joining("guest"))
    rig.rule("guest", Opinion.ADMIT)
    rig.lose("guest")
    assert not serving(rig.node("guest")) and rig.roster.present == 20


def test_all_of_a_hosts_doors_cannot_silence_it_and_each_calls_once_an_epoch(rig):
    for door in rig.doors("h0"):
        assert rig.block(rig.calling("h0", door)).used
        for _ in range(4):
            rig.block()
        rig.block(rig.answer("h0"))
        assert serving(rig.node("h0")) and not rig.block(rig.calling("h0", door)).used
    assert blocks_until_withdrawn(rig, "h0") is None
    rig.next_epoch()
    assert rig.block(rig.calling("h0")).used


def test_only_its_doors_call_a_host_but_for_a_few_calls_by_each_sentinel(rig):
    guards = sorted(rig.name_of[each] for each in sentinels(rig.roster.epoch))
    strangers = set(names("r", 20) + names("h", 20) + ["nobody"]) - {*rig.doors("h0"), *guards}
    assert not rig.block(*(rig.calling("h0", name) for name in strangers)).used
    assert not rig.block(rig.signed("r0", Call(rig.time, (0, rig.node("r1").number, 2**53)))).used
    hosts = [host for host in names("h", 20) if guards[0] not in rig.doors(host)]
    for _ in range(2):  # It can't earn more by joining again.
        rig.block(*(rig.calling(host, guards[0]) for host in hosts))
        assert rig.block(rig.renewal(guards[0])).used and rig.block(rig.joining(guards[0])).used
    assert len(guards) == 8 and sum(rig.node(host).called for host in hosts) == 4


def test_a_host_that_restarts_and_then_dies_is_found_again(rig):
    rig.block(rig.calling("h0"))
    rig.block(rig.joining("h0"))
    rig.lose("h0")
    assert not serving(rig.node("h0"))


def test_a_host_and_its_door_cannot_fill_blocks_by_calling_and_joining(rig):
    rig.block(rig.joining("h0"))
    for expected in (1, 0):
        assert len(rig.block(rig.calling("h0")).used) == len(rig.block(rig.joining("h0")).used) == expected


def test_old_calls_cannot_be_replayed_to_use_up_the_honest_doors(rig):
    old = [rig.calling("h0", door) for door in rig.doors("h0")]
    assert len(rig.block(*old).used) == 2
    rig.block(rig.joining("h0"))
    assert not rig.block(*old).used


def test_a_renewal_from_before_the_call_does_not_answer_it(rig):
    hoarded = rig.signed("h0", Renew(rig.time, b"n" * 32))
    rig.block(*rig.calls("h0"))
    assert rig.block(hoarded).used and blocks_until_withdrawn(rig, "h0") == 2


def test_a_host_is_withdrawn_only_if_it_is_overdue_and_the_block_names_it(rig):
    first, second, uncalled = (rig.node(name).id for name in names("h", 3))
    rig.block(*rig.calls("h0", "h1"))
    rig.block()
    rig.block()
    plan = rig.apply(rig.book.plan((), rig.time + 2000, first, b"", (second, uncalled)))
    assert plan.gone == (second,) and rig.roster.present == 19 and rig.node("h0").called


@pytest.mark.parametrize("hosts", [20, 300])
def test_after_an_outage_the_count_is_exact_even_for_hosts_that_no_door_calls(hosts):
    rig = Rig(relays=20, hosts=hosts)
    found, hidden = names("h", hosts)[::4], names("h", hosts)[1::4]
    rig.present = [name for name in rig.present if name not in hidden]
    rig.lose(*found)
    assert rig.roster.present == hosts // 2


def test_a_host_that_has_used_up_its_new_keys_can_still_answer(rig):
    while rig.block(rig.renewal("h0"), seconds=0.01).used:
        pass
    rig.block(rig.calling("h0"), seconds=0.01)
    assert rig.node("h0").called
    rig.block(rig.answer("h0"), seconds=0.01)
    assert not rig.node("h0").called


def test_a_dying_hosts_answer_to_a_liar_does_not_spend_an_honest_doors_call(rig):
    liar, honest = rig.doors("h0")[:2]
    rig.block(rig.calling("h0", liar))
    last_words = rig.answer("h0")
    rig.block(rig.calling("h0", honest), last_words)
    assert not rig.node("h0").called
    rig.block(rig.calling("h0", honest))
    assert rig.node("h0").called


@pytest.mark.parametrize("naps", range(4, 10))
def test_a_host_that_has_often_dropped_out_and_answered_is_found_when_it_dies(rig, naps):
    def every_door_calls():
        return rig.block(*(rig.calling("h0", door) for door in rig.doors("h0")))

    for _ in range(naps):
        every_door_calls()
        rig.block(rig.answer("h0"))
        rig.block()
    every_door_calls()
    assert blocks_until_withdrawn(rig, "h0") == 3


def test_a_minority_of_its_doors_cannot_keep_a_host_answering(rig):
    for expected in (True, True, False):
        rig.block(*rig.calls("h0"))
        assert rig.node("h0").called == expected
        rig.block(rig.answer("h0"))
        rig.block()
