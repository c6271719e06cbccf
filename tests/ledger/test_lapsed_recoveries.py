"""Caretakers that start first find out whether the ledger has gone on without them."""

import pytest

from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.follow.messages import Blocks, Handovers
from tests.ledger.cluster_rig import restart
from tests.ledger.test_branches import leased
from tests.ledger.test_one_ledger import drafted, show
from tests.ledger.test_witness_limits import given, make_a_verdict, network, roll_back
from tests.ledger.test_witnesses import Witnessed


def applied(seed: int = 1, **options) -> tuple[Witnessed, dict[bytes, bytes]]:
    """No relay runs. The disk is the first one's, with a recovery that makes it the only caretaker."""
    rig = network(seed=seed).start().run(12)
    survivor, *others = rig.relays
    draft = drafted(rig.stop(others).run(30), others, **options)
    recovery.install(rig.genesis, survivor.machine.store, draft)
    disk = dict(survivor.machine.store.scan(b"", b"\xff", 2**31))
    return rig.stop([survivor]), disk


def lapsed() -> tuple[Witnessed, dict[bytes, bytes]]:
    rig, disk = applied()
    given(all(leased(rig.go(rig.relays[1:]).run(60).relays[1:])))
    return rig, disk


def runs_as_one(rig: Witnessed) -> bool:
    return not any(node.ledger.forked_at() for node in rig.run(40).relays) and rig.serves_within(
        10, rig.relays
    )


@pytest.mark.parametrize(("pause", "with_hosts"), [(5, False), (60, True)])
def test_a_recovery_that_has_lapsed_forks_no_running_ledger(pause, with_hosts):
    rig, disk = lapsed()
    survivor, *others = rig.stop([] if with_hosts else rig.hosts).relays
    for node in others:
        node.machine.pause()
    restart(survivor, disk)
    for node in rig.run(pause).relays[1:]:
        node.machine.resume()
    assert runs_as_one(rig) and not survivor.ledger.chain.archive.recovered


def test_a_caretaker_that_starts_out_of_everyones_reach_commits_no_lapsed_recovery():
    rig, disk = lapsed()
    rig.world.isolate([rig.relays[0].machine])
    restart(rig.relays[0], disk)
    assert not rig.run(30).relays[0].ledger.chain.archive.recovered


def test_a_caretaker_waits_for_a_relay_that_is_further_on_however_slowly_its_blocks_come():
    rig, disk = lapsed()
    survivor, prompt = rig.relays[0], rig.stop(rig.hosts).meddle
    rig.meddle = lambda _, to, sent: None if to is survivor and isinstance(sent, Blocks | Handovers) else sent
    restart(survivor, disk)
    assert not rig.run(40).relays[0].ledger.chain.archive.recovered
    assert "was committed" in survivor.ledger.obstacle()
    rig.meddle = prompt
    assert runs_as_one(rig)


def test_a_backup_does_not_commit_its_recovery_a_second_time():
    rig, disk = applied()
    survivor, *others = rig.relays
    restart(survivor, disk)
    given(rig.serves_within(30, [survivor]) and rig.go(others).run(40).serves_within(10))
    restart(rig.stop(others).relays[0], disk)
    assert not rig.run(60).relays[0].ledger.chain.archive.recovered


def test_a_recovery_can_do_with_one_host_and_no_relay_that_it_gives_up():
    rig, disk = applied(witnesses=1)
    survivor = rig.relays[0]
    last = next(node for node in rig.hosts if survivor in node.entries)
    rig.stop(node for node in rig.hosts if node is not last)
    restart(survivor, disk)
    assert rig.serves_within(15, [survivor]) and survivor.ledger.chain.archive.recovered


@pytest.mark.parametrize("delay", [0, 1, 3, 6, 9, 10])
def test_relays_that_return_while_a_caretaker_waits_for_them_start_no_second_ledger(delay):
    rig, disk = applied()
    restart(rig.relays[0], disk)
    assert runs_as_one(rig.run(delay).go(rig.relays[1:]))


@pytest.mark.parametrize("witnesses", [0, 1])
def test_a_caretaker_that_starts_at_once_and_out_of_reach_commits_no_lapsed_recovery(witnesses):
    rig, disk = applied(witnesses=witnesses)
    given(rig.go(rig.relays[1:]).serves_within(30, rig.relays))
    rig.world.isolate([rig.relays[0].machine])
    restart(rig.relays[0], disk)
    assert not rig.run(30).relays[0].ledger.chain.archive.recovered


@pytest.mark.parametrize("restarted", [False, True])
def test_caretakers_that_never_stopped_commit_no_lapsed_recovery(restarted):
    """If it `restarted`, hosts confirmed that long before. Their word is of no use for this halt."""
    rig = network().start().run(12)
    survivor, *others = rig.relays
    given(not restarted or rig.stop(rig.relays).go(rig.relays).serves_within(30))
    rig.run(10).world.isolate([survivor.machine])
    show(rig, drafted(rig.run(5), others), [survivor])
    assert not rig.run(60).relays[0].ledger.chain.archive.recovered


def test_a_caretaker_that_was_out_of_reach_catches_up():
    rig, disk = lapsed()
    rig.world.isolate([rig.relays[0].machine])
    restart(rig.relays[0], disk)
    rig.run(120).world.heal()
    assert runs_as_one(rig)


@pytest.mark.parametrize("delay", [0, 300])
def test_a_recovery_commits_once_hosts_confirm_the_halt(delay):
    rig, disk = applied()
    restart(survivor := rig.stop(rig.hosts).run(delay).relays[0], disk)
    assert not rig.serves_within(30)
    assert "5 more must" in (advice := survivor.ledger.obstacle()) and "--witnesses 1" in advice
    assert rig.go(rig.hosts).serves_within(15, [survivor])


def test_a_recovery_that_is_applied_at_one_relay_lowers_the_number_at_all():
    rig = network().start().run(12)
    first = rig.stop(rig.nodes).run(30).go([*rig.relays, rig.hosts[0]]).run(30).relays[0]
    recovery.install(rig.genesis, first.machine.store, drafted(rig, [], witnesses=1))
    assert rig.run(1).stop([first]).run(120).go([first]).serves_within(15, rig.relays)


def test_a_recovery_commits_when_its_last_caretaker_comes_however_late():
    rig = network().start().run(12)
    first, second, *gone = rig.stop(rig.relays[2:]).run(30).relays
    show(rig.stop([second, *rig.hosts[1:]]), drafted(rig, gone, witnesses=1), [first])
    assert rig.run(300).go([second]).serves_within(25)


def test_hosts_that_have_seen_only_what_a_recovery_forfeits_confirm_it():
    rig = network().start().run(12)
    old = rig.disks()
    make_a_verdict(rig, rig.hosts)
    draft = drafted(roll_back(rig.run(5), old, []).run(30), [], forfeits=1)
    for node in rig.relays:
        recovery.install(rig.genesis, node.machine.store, draft)
    assert all(leased(rig.run(1).stop(rig.relays).run(120).go(rig.nodes).run(30).relays))


def test_snapshots_from_a_recoverys_own_block_wait_for_witnesses():
    rig, disk = applied()
    restart(survivor := rig.relays[0], disk)
    given(rig.world.run_until(lambda: survivor.ledger.chain.archive.recovered, 30))
    old = {survivor: dict(survivor.machine.store.scan(b"", b"\xff", 2**31))}
    given(survivor.ledger.head == survivor.ledger.chain.archive.recovered.head)
    assert not roll_back(rig.run(60), old, []).serves_within(60, [survivor])
