"""A decree or a revocation outlasts a rollback as a verdict does, and a recovery must forfeit either."""

import pytest

from hearthnet.ledger.follow import checkpoints, disk
from hearthnet.ledger.follow.messages import BRANCH
from hearthnet.ledger.state.transactions import Decree, Restrict, Retract, Revoke, encode_transaction
from tests.ledger.cluster_rig import restart
from tests.ledger.test_branches import leased
from tests.ledger.test_changed_committees import hand_over
from tests.ledger.test_one_ledger import drafted, show
from tests.ledger.test_witness_limits import carry, is_stopped_by, make_a_verdict, network, roll_back
from tests.ledger.test_witnesses import Witnessed, without_keys


def restrict(rig: Witnessed) -> None:
    carry(rig, Restrict(True))


def revoke(rig: Witnessed, times: int = 2) -> None:
    ledger = rig.relays[0].ledger
    for _ in range(times):
        ledger.submit(encode_transaction(ledger.roster.network, rig.founders()[0], Revoke(ledger.time)))
        rig.run(5)


def withdraw(rig: Witnessed) -> None:
    ledger = rig.relays[0].ledger
    for body in (Decree(ledger.time, Restrict(True)), Retract(ledger.time + 1)):
        ledger.submit(encode_transaction(ledger.roster.network, rig.founders()[0], body))
        rig.run(5)
        assert any(ledger.roster.ayes.values()) == isinstance(body, Decree)


def ban(rig: Witnessed) -> None:
    make_a_verdict(rig, rig.hosts)


def unrefereed() -> Witnessed:
    """Its epochs are long, so no checkpoint or hand-over happens to cover the loss."""
    rig = Witnessed(4)
    rig.on_start = rig.on_accusation = lambda *_: None
    return rig.start().run(30)


def rolled_back_over(*events) -> Witnessed:
    old = (rig := unrefereed()).disks()
    for event in events:
        event(rig)
    return roll_back(rig.run(15), old, rig.hosts).run(30)


@pytest.mark.parametrize("event", [restrict, revoke, withdraw])
def test_restarted_hosts_keep_relays_from_resuming_without_a_decree(event):
    rig = rolled_back_over(event)
    assert not any(leased(rig.relays))
    assert all("was committed" in node.ledger.obstacle() for node in rig.relays)


@pytest.mark.parametrize("linked", [False, True])
@pytest.mark.parametrize("event", [restrict, revoke, withdraw])
def test_a_late_witness_stops_a_ledger_that_resumed_without_a_decree(event, linked):
    """Even if it has since been `linked` to the new branch."""
    rig = network().start().run(12)
    late, *others = rig.hosts
    old = rig.stop(others).disks()
    event(rig)
    ledger = roll_back(rig.run(15), old, others).run(60).relays[0].ledger
    if linked:
        store = late.machine.store
        checkpoints.trust(rig.genesis, store, checkpoints.pack(ledger.head, ledger.roster))
        store.replace(store.items)
    assert is_stopped_by(rig, late)


def test_a_member_that_revokes_all_the_time_adds_one_hand_over_to_an_epoch():
    revoke(rig := unrefereed(), times=20)
    chain = rig.relays[0].ledger.chain
    assert chain.head.decrees == 20
    assert sum(each.head.decrees > 0 for each in chain.archive.last_handovers(chain.head.height)) == 1


@pytest.mark.parametrize("events", [[ban], [restrict], [restrict, ban]])
def test_caretakers_give_up_nothing_that_a_witness_has_shown_unless_it_is_forfeited(events):
    rig = rolled_back_over(*events)
    show(rig, drafted(rig, [], forfeits=len(events) - 1))
    assert not any(leased(rig.run(30).relays))
    assert all(f"--forfeit {len(events)}" in node.ledger.obstacle() for node in rig.relays)
    show(rig, drafted(rig, [], forfeits=len(events)))
    assert all(leased(rig.run(30).relays))


def test_one_hosts_proof_of_a_verdict_holds_up_a_recovery_that_does_not_forfeit_it():
    old = (rig := unrefereed()).disks()
    make_a_verdict(rig.stop(rig.hosts[1:]), rig.hosts[:1])
    show(rig, drafted(roll_back(rig.run(15), old, rig.hosts).run(30), []))
    assert not any(leased(rig.run(30).relays))
    assert all("--forfeit 1" in node.ledger.obstacle() for node in rig.relays)


def test_relays_keep_a_witnesss_word_of_a_verdict_beyond_a_lost_hand_over_until_a_recovery():
    rig = rolled_back_over(lambda rig: hand_over(rig, rig.relays[0], 0), ban)
    stores = [node.machine.store for node in rig.relays]
    assert [BRANCH.decode(store.get(disk.FULLEST)).head.verdicts for store in stores] == [1] * 4
    show(rig, drafted(rig, [], forfeits=2))
    assert all(leased(rig.run(30).relays)) and not any(store.get(disk.FULLEST) for store in stores)


def banned_beyond_a_hand_over(aware: int, **options) -> Witnessed:
    """So many of ten hosts saw a ban that only a lost committee certified. They start after the signing.

    They have only their word for it, since they can't show that committee's keys.
    """
    old = (rig := unrefereed()).disks()
    rig.meddle = without_keys
    rig.stop(rig.hosts[aware:])
    hand_over(rig, rig.relays[0], 0)
    make_a_verdict(rig, rig.hosts[:aware])
    show(rig, drafted(roll_back(rig.run(15), old, []).run(5), [], **options))
    return rig


def test_a_host_confirms_no_recovery_that_loses_its_verdict_beyond_a_hand_over():
    rig = banned_beyond_a_hand_over(aware=1, forfeits=1)
    assert not any(leased(rig.go(rig.hosts[:5]).run(40).relays))
    assert all("1 say that they have seen later blocks" in node.ledger.obstacle() for node in rig.relays)
    # It may be lying, so it can't hold the recovery up by itself.
    assert all(leased(rig.go(rig.hosts[5:6]).run(30).relays))


@pytest.mark.parametrize(("aware", "witnesses"), [(10, 0), (2, 0), (2, 1)])
def test_a_recovery_waits_for_more_hosts_than_may_collude_however_few_witnesses_it_takes(aware, witnesses):
    rig = banned_beyond_a_hand_over(aware, forfeits=1, witnesses=witnesses)
    assert not any(leased(rig.go(rig.hosts).run(40).relays))
    assert all("--forfeit 2" in node.ledger.obstacle() for node in rig.relays)
    show(rig, drafted(rig, [], forfeits=2, witnesses=witnesses))
    assert all(leased(rig.run(30).relays))


@pytest.mark.parametrize("events", [[ban], [lambda rig: hand_over(rig, rig.relays[0], 0), ban]])
def test_a_running_host_whose_blocks_are_given_up_says_so_and_lists_no_forfeited_verdict(events):
    old = (rig := unrefereed()).disks()
    for event in events:
        event(rig)
    rig.run(15).stop(rig.relays).run(30)
    for node, contents in old.items():
        restart(node, contents)
    show(rig, drafted(rig.run(10), [], forfeits=len(events)))
    assert all(leased(rig.run(90).relays))
    pages = []
    for node in rig.hosts:
        node.ledger.verdicts(0, pages.append)
    rig.run(15)
    assert all(node.ledger.forked_at() for node in rig.hosts) and pages == [None] * len(rig.hosts)
