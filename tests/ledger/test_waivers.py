"""A recovery or a waiver lowers the number of witnesses, but never to none. No clock stands in for one."""

from functools import partial

import pytest
from msgspec import msgpack

from hearthnet.crypto.hashing import u64
from hearthnet.lab.ledgersim.cluster import Node, key_of
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.committee import signatures_lacking
from hearthnet.ledger.state.transactions import Expel
from hearthnet.net.wire import encode
from tests.ledger.cluster_rig import restart
from tests.ledger.test_branches import leased
from tests.ledger.test_one_ledger import drafted, show
from tests.ledger.test_witness_limits import (
    carry,
    given,
    make_a_verdict,
    network,
    resumes_after_a_cut,
    roll_back,
    shrunk,
    wait_days,
    waive,
)
from tests.ledger.test_witnesses import Witnessed


def runs(rig: Witnessed) -> bool:
    relays = leased(rig.run(30).relays)
    assert all(relays) or not any(relays)
    return all(relays)


def advice(rig: Witnessed) -> str:
    said = rig.relays[0].ledger.obstacle()
    assert len(said) <= 400  # Other nodes are told no more.
    return said


def halted_with(hosts: int) -> Witnessed:
    """After a power cut, so many of ten hosts are left."""
    rig = shrunk(hosts)
    given(not resumes_after_a_cut(rig))
    return rig


def halted_with_empty_stores() -> Witnessed:
    rig = network().start().run(12)
    rig.stop(rig.nodes).run(30).go(rig.relays)
    for node in rig.hosts:
        restart(node, disk={})
    given(not runs(rig))
    return rig


def new_host(rig: Witnessed) -> Node:
    """It has no invitation."""
    rig.followers.append(node := Node(rig, "newcomer", None))
    node.host_key = key_of("newcomer", 0)
    node.start()
    return node


def ids(hosts: list[Node]) -> tuple[bytes, ...]:
    return tuple(node.host_key.id for node in hosts)


def snapshots(rig: Witnessed) -> dict[Node, dict[bytes, bytes]]:
    return {node: dict(node.machine.store.items) for node in rig.relays}


@pytest.mark.parametrize("left", [1, 4])
def test_founders_recover_with_the_hosts_that_are_left_as_status_says(left):
    rig = halted_with(left)
    assert advice(rig).endswith(f"hearthnet recover draft FILE --witnesses {left}")
    show(rig, drafted(rig, [], witnesses=left))
    assert runs(rig)


@pytest.mark.parametrize(("left", "signed", "lacking"), [(0, 1, 1), (1, 2, 1), (1, 0, 4), (4, 99, 1)])
def test_a_recovery_waits_for_the_number_that_was_signed_or_else_the_usual_one(left, signed, lacking):
    rig = halted_with(left)
    show(rig, drafted(rig, [], witnesses=signed))
    assert not runs(rig)
    assert f"{left} have, and {lacking} more must" in advice(rig)


def test_no_relay_asks_for_hosts_or_a_recovery_once_enough_have_answered():
    rig, said = network().start().run(12), set()
    rig.stop(rig.nodes).run(30).go(rig.relays).run(30)
    assert "0 have, and 5 more must" in advice(rig)
    rig.go(rig.hosts)
    for _ in range(500):
        said |= {node.ledger.obstacle() for node in rig.run(0.02).relays}
    assert all(leased(rig.relays)) and not [each for each in said if " 0 more must" in (each or "")]


@pytest.mark.parametrize(("waived", "resumes"), [(4, False), (5, True)])
def test_waivers_at_over_two_thirds_of_the_seats_are_enough(waived, resumes):
    """A power cut takes three quarters, which is six of seven."""
    rig = Witnessed(7, hosts=6)
    rig.on_start = rig.on_accusation = lambda *_: None
    left = rig.start().run(12).relays[:5]
    wait_days(rig.stop(rig.nodes), 35).go(left).move_doors(rig.hosts[:1], left).run(20)
    assert leased(waive(rig, left[:waived]).relays[:5]) == [resumes] * 5


@pytest.mark.parametrize("left", [0, 1])
def test_a_waiver_needs_one_host(left):
    rig = wait_days(halted_with(left), 35)
    assert runs(waive(rig, rig.relays)) == bool(left)
    assert left or advice(rig).endswith("hearthnet recover waive --empty-hosts ITS_ID")


@pytest.mark.parametrize(("days", "resumes"), [(6, True), (8, False)])
@pytest.mark.parametrize("empty", [False, True])
def test_a_lower_number_of_witnesses_lapses_after_a_week(days, resumes, empty):
    """So do the names of hosts with `empty` stores."""
    rig = halted_with_empty_stores() if empty else halted_with(1)
    draft = drafted(rig, [], empty_hosts=ids(rig.hosts)) if empty else drafted(rig, [], witnesses=1)
    show(wait_days(rig, days).run(10), draft)
    assert runs(rig) == resumes
    assert resumes or "has lapsed" in advice(rig)


@pytest.mark.parametrize("hosts_return", [False, True])
def test_snapshots_that_hold_a_recent_waiver_wait(hosts_return):
    rig = network().start().run(12)
    wait_days(rig.stop(rig.nodes), 35).go(rig.relays).run(30)
    old = snapshots(waive(rig, rig.relays))
    given(runs(rig.go(rig.hosts)))
    make_a_verdict(rig, rig.hosts)
    roll_back(rig.run(5), old, rig.hosts if hosts_return else [])
    assert not runs(rig)


def test_hosts_with_empty_stores_count_only_if_a_recovery_names_them():
    rig = halted_with_empty_stores()
    assert "10 don't count" in advice(rig) and advice(rig).endswith("--witnesses 1 --empty-hosts ITS_ID")
    show(rig, drafted(rig, [], witnesses=1))
    assert not runs(rig)
    show(rig, drafted(rig, [], witnesses=2, empty_hosts=ids(rig.hosts[:1])))
    assert not runs(rig)
    show(rig, drafted(rig, [], witnesses=2, empty_hosts=ids(rig.hosts[:2])))
    assert runs(rig)


def test_the_number_that_status_advises_comes_with_the_names_that_it_counts():
    rig = halted_with_empty_stores()
    show(rig, drafted(rig, [], empty_hosts=ids(rig.hosts[:2])))
    assert not runs(rig)
    assert advice(rig).endswith("--witnesses 2 --empty-hosts THE_SAME_IDS")


@pytest.mark.parametrize("ahead", [0, 120])
@pytest.mark.parametrize("bans", [True, False])
def test_a_drafters_fast_clock_lets_no_host_confirm_a_halt_that_it_saw_end(ahead, bans):
    rig = network().start().run(12)
    rig.stop(rig.nodes).run(30).go(rig.relays[:3]).run(30)
    gone = rig.relays.pop()
    show(rig, drafted(rig, [gone], time=int(1000 * (rig.relays[0].machine.wall() + ahead))), rig.relays)
    old, halt = snapshots(rig), rig.relays[0].ledger.height
    given(rig.go(rig.hosts).world.run_until(lambda: all(leased(rig.relays)), ahead + 30))
    if bans:  # Without one, only the dates of their blocks show that the ledger went on.
        make_a_verdict(rig.run(5), rig.hosts)
    roll_back(rig.run(5 if bans else 15), old, rig.hosts).run(180)
    assert [node.ledger.height for node in rig.relays] == [halt] * 3


def test_status_says_how_long_a_postdated_recovery_waits():
    rig = halted_with(1)
    show(rig, drafted(rig, [], witnesses=1, time=int(1000 * (rig.relays[0].machine.wall() + 120))))
    assert not runs(rig) and "90 s more" in advice(rig)
    assert runs(rig.run(80))


@pytest.mark.parametrize("named", [False, True])
def test_a_recovery_of_the_genesis_counts_no_empty_store_that_it_does_not_name(named):
    """At a plain founding they all count."""
    rig = network()
    rig.go([*rig.relays, rig.hosts[0]]).run(30)
    show(rig, drafted(rig, [], witnesses=1, empty_hosts=ids(rig.hosts[:named])))
    assert runs(rig) == named


@pytest.mark.parametrize("named", [False, True])
@pytest.mark.parametrize("by", ["founders", "operators"])
def test_a_new_host_confirms_a_halt_if_it_is_named(by, named):
    rig = wait_days(halted_with(0), 35)
    (newcomer := new_host(rig)).machine.skew = rig.relays[0].machine.skew
    names = ids([newcomer]) if named else (key_of("another", 0).id,)
    if by == "founders":
        show(rig.run(10), drafted(rig, [], witnesses=1, empty_hosts=names))
    else:
        waive(rig, rig.relays, names)
    assert runs(rig) == named


def test_a_named_host_is_asked_through_a_relay_that_has_not_waived():
    rig = wait_days(halted_with(0), 35)
    rig.entries_of = lambda _: rig.relays[3:]
    assert runs(waive(rig, rig.relays[:3], ids([new_host(rig)])))


def test_a_named_host_confirms_one_halt_once():
    rig = halted_with(0)
    newcomer = new_host(rig)
    show(rig, drafted(rig, [], witnesses=1, empty_hosts=ids([newcomer])))
    old = snapshots(rig)
    given(runs(rig))
    roll_back(rig, old, [newcomer])
    assert not runs(rig)


def test_naming_a_banned_host_makes_it_no_witness():
    rig = network().start().run(12)
    banned = rig.hosts[0]
    carry(rig, Expel(banned.host_key.id))
    rig.run(10).stop(rig.nodes).run(30).go([*rig.relays, banned]).run(30)
    rig.founders = partial(list, [key for key in rig.founders() if key != banned.host_key])
    show(rig, drafted(rig, [], witnesses=1, empty_hosts=ids([banned])))
    assert not runs(rig)


@pytest.mark.parametrize("left", [0, 10])
def test_a_recovery_that_0_6_0_had_just_applied_stays_signed_and_asks_the_usual_witnesses(left):
    rig = network().start().run(12)
    draft = drafted(rig.stop(rig.nodes).run(30).go(rig.relays).run(30), [])
    stored = msgpack.encode(msgpack.decode(encode(draft))[:-2])
    assert not signatures_lacking(rig.genesis, recovery.decode(stored))
    for node, items in snapshots(rig).items():
        restart(node, items | {disk.RECOVERY: stored, b"ledger/given": u64(draft.time)})
    assert runs(rig.go(rig.hosts[:left])) == bool(left)
    assert left or "recover draft FILE --witnesses 1" in advice(rig)


def test_a_waiver_that_0_6_0_stored_needs_one_host():
    rig = wait_days(halted_with(0), 35)
    for node, items in snapshots(rig).items():
        restart(node, items | {disk.WAIVED: u64(int(1000 * node.machine.wall()))})
    assert not runs(rig)
    assert runs(rig.go(rig.hosts[:1]))
