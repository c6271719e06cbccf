"""Rollbacks that the hosts who answer can't show, and what a late witness then does about them."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from hearthnet.crypto.hashing import digest
from hearthnet.lab.ledgersim.cluster import Node, application_of, key_of
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.follow import checkpoints
from hearthnet.ledger.follow.blocks import Charter, Kind
from hearthnet.ledger.follow.messages import MESSAGES, Branch, Parts, Proposal, Vote
from hearthnet.ledger.roster import Carried
from hearthnet.ledger.state import usual
from hearthnet.ledger.state.transactions import Decree, Expel, Invite, Join, Order, Shrink, encode_transaction
from hearthnet.net.store import MemoryStore
from tests.ledger.cluster_rig import restart
from tests.ledger.test_branches import leased
from tests.ledger.test_changed_committees import hand_over
from tests.ledger.test_one_ledger import drafted, show
from tests.ledger.test_witnesses import (
    Witnessed,
    certified,
    replace_the_committee,
    vouched,
    with_a_verdict,
    without_keys,
)


def limit(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def given(condition: object) -> None:
    """A step of the set-up, whose failure must not pass for the expected one."""
    if not condition:
        pytest.fail("the set-up failed")


def network(**options) -> Witnessed:
    rig = Witnessed(4, snapshot_blocks=8, epoch_seconds=10, **options)
    rig.on_start = rig.on_accusation = lambda *_: None
    return rig


def make_a_verdict(rig: Witnessed, seen_by: list[Node]) -> None:
    rig.accuse(rig.relays[0])
    for node in seen_by:
        node.ledger.hurry()
    given(rig.world.run_until(lambda: all(node.ledger.roster.verdict_count for node in seen_by), 25))


def carry(rig: Witnessed, order: Order) -> None:
    ledger, changes = rig.relays[0].ledger, []
    ledger.watch(lambda block: changes.extend(block or ()))
    for key in rig.founders():
        ledger.submit(encode_transaction(ledger.roster.network, key, Decree(ledger.time, order)))
    given(rig.world.run_until(lambda: any(isinstance(each, Carried) for each in changes), 30))


def roll_back(rig: Witnessed, old: dict, returning: list[Node], outage: float = 30) -> Witnessed:
    rig.stop(rig.nodes).run(outage)
    for node, items in old.items():
        restart(node, items)
    return rig.go(returning)


def is_stopped_by(rig: Witnessed, late: Node) -> bool:
    """It comes when the relays keep none of the disputed heights."""
    given(all(leased(rig.run(120).relays)) and not rig.relays[0].ledger.roster.verdict_count)
    return not any(leased(rig.go([late]).run(30).relays))


def admit(rig: Witnessed, node: Node) -> None:
    ledger, key, name = rig.relays[0].ledger, node.host_key, rig.genesis.network()
    node.invitation = encode_transaction(name, rig.founders()[key.id[0] % 4], Invite(key.id))
    application = replace(application_of(key, relay=False), invitation=node.invitation)
    ledger.submit(encode_transaction(name, key, Join(ledger.time, key.id, application)))
    given(rig.world.run_until(lambda: ledger.chain.book.has_member(key.id), 15))


def newcomer(rig: Witnessed, number: int = 0) -> Node:
    rig.followers.append(node := Node(rig, f"guest{number}", None))
    node.host_key = key_of("guest", number)
    admit(rig, node)
    node.start()
    return node


@limit("members that the snapshots don't know are as silent as no one")
def test_a_verdict_survives_that_three_fifths_have_seen_who_are_mostly_new():
    rig = network(hosts=5).start().run(12)
    old = rig.stop(rig.hosts[:3]).disks()
    rig.present_hosts = [node.host_key for node in rig.hosts]
    make_a_verdict(rig, [*rig.hosts[3:], *(newcomer(rig, number) for number in range(3))])
    assert not any(leased(roll_back(rig, old, rig.hosts[:3]).run(30).relays))


@limit("one shift of hosts must be enough after a power cut")
def test_a_verdict_survives_that_three_fifths_have_seen_where_hosts_take_turns():
    """Of ten members, at most six are ever present."""
    rig = network(hosts=6).start().run(12)
    others = [newcomer(rig, number) for number in range(4)]
    old = rig.run(10).stop(others).disks()
    make_a_verdict(rig, rig.hosts)
    assert not any(leased(roll_back(rig, old, others).run(30).relays))


@pytest.mark.parametrize("returns", [False, True])
def test_a_host_that_has_lost_its_store_but_not_its_settings_is_no_witness(returns):
    rig = network(hosts=6).start().run(12)
    unaware, aware = rig.hosts[:2], rig.hosts[2:]
    old = rig.stop(unaware).disks()
    make_a_verdict(rig, aware)
    roll_back(rig.run(5), old, unaware)
    if returns:
        restart(aware[0], disk={})
    assert not any(leased(rig.run(60).relays))


@pytest.mark.parametrize("again", [True, False])
def test_a_member_who_came_after_the_snapshots_stops_the_ledger(again):
    """Whether or not its invitation is taken up `again`."""
    rig = network().start().run(12)
    old = rig.stop(rig.hosts).disks()
    make_a_verdict(rig, [late := newcomer(rig)])
    roll_back(rig, old, rig.hosts).run(30)
    if again:
        admit(rig, late)
    assert is_stopped_by(rig, late)


@pytest.mark.parametrize("link", [False, True])
def test_a_witness_that_a_link_took_past_a_hand_over_stops_the_ledger(link):
    rig = network().start().run(12)
    late, *others = rig.hosts
    old, ledger, rig.meddle = rig.stop(rig.hosts).disks(), rig.relays[0].ledger, without_keys
    hand_over(rig, rig.relays[0], 0)
    if link:
        checkpoints.trust(rig.genesis, late.machine.store, checkpoints.pack(ledger.head, ledger.roster))
    make_a_verdict(rig.go([late]), [late])
    assert is_stopped_by(roll_back(rig.run(5), old, others), late)


def recovered_twice(running: float = 40, outage: float = 30, unaware: int = 0) -> Witnessed:
    """The snapshots are taken with the recovery applied, which needs one witness. Only the unaware return."""
    rig = network().start().run(12)
    show(rig.stop(rig.nodes).run(30).go(rig.relays).run(30), drafted(rig, [], witnesses=1))
    old = {node: dict(node.machine.store.scan(b"", b"\xff", 2**31)) for node in rig.relays}
    make_a_verdict(rig.go(rig.hosts[unaware:]).run(running), rig.hosts[unaware:])
    return roll_back(rig.run(5), old, rig.hosts[:unaware], outage)


@pytest.mark.parametrize(("running", "outage"), [(40, 30), (15, 5)])
def test_snapshots_from_a_recovery_wait_for_witnesses(running, outage):
    """However soon they are restored."""
    assert not any(leased(recovered_twice(running, outage).run(30).relays))


def test_a_late_witness_stops_snapshots_from_a_recovery():
    """A host that has been off since the halt lets them resume."""
    rig = recovered_twice(running=15, outage=5, unaware=1)
    assert is_stopped_by(rig, rig.hosts[-1])


def test_relays_that_have_only_heard_of_a_recovery_wait_for_witnesses():
    """The one relay that has it goes before its snapshot has come, and its receipts are lost."""
    rig = network().start().run(12)
    old, (newer, *others) = rig.disks(), rig.relays
    show(rig.stop(rig.nodes).run(30).go(rig.relays).run(30), drafted(rig, []))
    make_a_verdict(rig.go(rig.hosts).run(60), rig.hosts)
    rig.meddle = lambda sender, receiver, message: None if isinstance(message, Parts | Branch) else message
    roll_back(rig.run(5), {node: old[node] for node in others}, [newer])
    assert rig.world.run_until(lambda: all(node.ledger.chain.archive.recovered for node in others), 30)
    heads = [node.ledger.head for node in others]
    rig.stop([newer]).run(60)
    assert [node.ledger.head for node in others] == heads


def founded_twice(unaware: int) -> Witnessed:
    """So many of ten hosts see no block, and only they return."""
    rig = network()
    old = rig.start().disks()
    make_a_verdict(rig.stop(rig.hosts[:unaware]).run(12), rig.hosts[unaware:])
    return roll_back(rig.run(5), old, rig.hosts[:unaware])


@pytest.mark.parametrize("unaware", [0, 4])
def test_snapshots_from_before_the_first_block_wait_for_witnesses(unaware):
    rig = founded_twice(unaware).run(30)
    assert not any(leased(rig.relays))
    assert f"{unaware} have, and {5 - unaware} more must" in rig.relays[0].ledger.obstacle()


def test_a_late_witness_stops_snapshots_from_before_the_first_block():
    rig = founded_twice(5)
    assert is_stopped_by(rig, rig.hosts[-1])


@pytest.mark.parametrize("outage", [20, 0])
def test_a_late_witness_stops_a_rollback_however_quick(outage):
    rig = network().start().run(12)
    late, *others = rig.hosts
    old = rig.stop(others).disks()
    make_a_verdict(rig, [late])
    assert is_stopped_by(roll_back(rig.run(1), old, others, outage), late)


def test_a_late_witness_stops_a_quick_rollback_whose_first_views_fail():
    rig = network().start().run(12)
    late, *others = rig.hosts
    old = rig.stop(others).disks()
    make_a_verdict(rig, [late])

    def lose(sender, receiver, message):
        return None if isinstance(message, Proposal) and message.view < 4 else message

    rig.run(1).meddle = lose
    ledger = roll_back(rig, old, others, 0).relays[0].ledger
    height = max(node.ledger.height for node in rig.relays)
    given(rig.world.run_until(lambda: ledger.height > height, 30))
    rig.meddle = lambda sender, receiver, message: message
    assert is_stopped_by(rig, late)


@pytest.mark.parametrize("set_back", [0, 3600])
def test_a_late_witness_stops_a_rollback_while_ledger_time_is_ahead(set_back):
    rig = network().start().run(12)
    for node in rig.nodes:
        node.machine.skew = -set_back
    late, *others = rig.run(60).hosts
    given(bool(rig.relays[0].ledger.head.ahead) == bool(set_back))
    old = rig.stop(others).disks()
    make_a_verdict(rig.run(30), [late])
    assert is_stopped_by(roll_back(rig.run(5), old, others), late)


def test_a_late_witness_stops_a_rollback_during_which_the_clocks_catch_up():
    """The snapshots are 89 s ahead, and are restored after about 100 s."""
    rig = network().start().run(12)
    for node in rig.nodes:
        node.machine.skew = -120
    late, *others = rig.run(60).hosts
    old, head = rig.stop(others).disks(), rig.relays[0].ledger.head
    make_a_verdict(rig.run(60), [late])
    ledger = roll_back(rig.run(5), old, others).relays[0].ledger
    given(rig.world.run_until(lambda: ledger.head.date - head.date > head.ahead, 15))
    given(ledger.head.date - head.date < 2 * head.ahead)
    assert is_stopped_by(rig, late)


def test_a_late_witness_stops_a_quick_rollback_to_the_end_of_a_restart():
    """The snapshots hold a restart's first block, notarized and not yet committed."""
    rig = network().start().run(12)
    late, *others = rig.hosts
    finalizing = set()

    def hold(sender, receiver, message):
        if isinstance(message, Vote) and message.kind is Kind.FINALIZE:
            finalizing.add(sender)
            return None
        return message

    rig.stop(rig.nodes).run(1).go(rig.nodes).meddle = hold
    given(rig.world.run_until(lambda: len(finalizing) == len(rig.relays), 15))
    old = rig.stop(others).disks()
    rig.meddle = lambda sender, receiver, message: message
    make_a_verdict(rig.run(4), [late])
    assert is_stopped_by(roll_back(rig.run(1), old, others, 0), late)


@limit("they can make all that a late witness holds")
def test_old_keys_and_one_member_host_stop_no_ledger():
    rig = network().start().run(12)
    founding, last = list(rig.relays), rig.relays[0].ledger.head
    heirs = replace_the_committee(rig.stop(rig.nodes).run(30).go(rig.nodes).run(60))
    given(all(leased(heirs)))
    forged = certified(rig, with_a_verdict(last), founding)
    rig.deliver(rig.hosts[0], heirs[0], MESSAGES.encode(vouched(rig, rig.hosts[0].host_key, forged)))
    assert all(leased(rig.run(30).relays[4:]))


@limit("their word committed a block then")
def test_former_founders_and_one_member_host_stop_no_ledger():
    rig = network().run(30).start().run(12)
    first, signers = rig.relays[0], rig.founders()[: len(rig.founders()) // 2 + 1]
    head = with_a_verdict(first.ledger.head)
    for heir in range(len(signers)):
        hand_over(rig, first, heir)
    given(2 * len(signers) < len(first.ledger.roster.founders.active))
    statement = digest(b"recovery", rig.genesis.network(), head.digest())
    forged = Branch(head, Charter(tuple((key.id, key.sign(statement)) for key in signers)))
    rig.run(60).deliver(rig.hosts[0], first, MESSAGES.encode(vouched(rig, rig.hosts[0].host_key, forged)))
    assert all(leased(rig.run(30).relays))


def shrunk(hosts: int) -> Witnessed:
    """All but so many of ten hosts are gone for good."""
    rig = network().start().run(12)
    rig.fall_to(rig.hosts[:hosts])
    return rig


def resumes_after_a_cut(rig: Witnessed) -> bool:
    running = [node for node in rig.nodes if node.ledger]
    return rig.stop(running).run(30).go(running).serves_within(30, rig.relays)


def test_a_shrunken_network_needs_a_recovery_after_each_cut_until_its_founders_accept_its_size():
    rig = shrunk(4)
    for _ in range(2):
        assert not resumes_after_a_cut(rig)
        show(rig, drafted(rig, [], witnesses=4))
        assert all(leased(rig.run(30).relays))
    ledger = rig.relays[0].ledger
    for key in rig.founders():
        ledger.submit(encode_transaction(ledger.roster.network, key, Decree(ledger.time, Shrink(hosts=4))))
    assert resumes_after_a_cut(rig.run(20))


def waive(rig: Witnessed, relays: list[Node], empty_hosts: tuple[bytes, ...] = ()) -> Witnessed:
    for node in relays:
        recovery.waive(node.machine.store, node.ledger.chain, int(1000 * node.machine.wall()), empty_hosts)
        restart(node, dict(node.machine.store.scan(b"", b"\xff", 2**31)))
    return rig.run(60)


def wait_days(rig: Witnessed, days: int) -> Witnessed:
    for node in rig.nodes:
        node.machine.skew += days * 86_400
    return rig


def test_those_who_are_left_can_restart_a_ledger_whose_other_hosts_and_founders_have_gone():
    rig = shrunk(2)
    assert not resumes_after_a_cut(wait_days(rig, 35))
    show(rig, drafted(rig, [], signers=6))
    assert not any(leased(waive(rig, rig.relays[:2]).relays))
    assert all(leased(waive(rig, rig.relays[2:]).relays))
    assert not resumes_after_a_cut(rig) and all(leased(waive(rig, rig.relays).relays))


def test_a_waiver_can_be_repeated_in_a_network_that_is_open_with_too_few_hosts_to_confirm_it(monkeypatch):
    monkeypatch.setattr(usual, "SPANS", (30, *usual.SPANS[1:]))
    rig = shrunk(6)
    rig.run(120).fall_to(rig.hosts[:3])
    given(not resumes_after_a_cut(wait_days(rig, 35)) and all(leased(waive(rig, rig.relays).relays)))
    given(not rig.relays[0].ledger.roster.closed and not resumes_after_a_cut(rig))
    assert all(leased(waive(rig, rig.relays).relays))


def test_a_waiver_of_long_ago_shortens_no_later_wait(monkeypatch):
    """A small club is closed every night, which is when its backups are made."""
    monkeypatch.setattr(recovery, "AWAY_SECONDS", 100)
    rig = shrunk(2)
    given(not resumes_after_a_cut(wait_days(rig, 35)) and all(leased(waive(rig, rig.relays).relays)))
    given(not resumes_after_a_cut(rig.run(300)))
    with pytest.raises(recovery.RecoveryError, match="more days"):
        waive(rig, rig.relays)


@pytest.mark.parametrize("epochs", [0, 2])
def test_a_long_halt_from_which_the_hosts_return_allows_no_later_waiver(epochs):
    rig = network().start().run(12)
    given(resumes_after_a_cut(wait_days(rig, 35)))
    with pytest.raises(recovery.RecoveryError, match="28 more days"):
        waive(rig.run(epochs * rig.genesis.parameters.epoch_seconds), rig.relays)
        raise AssertionError("the waiver was accepted")


def with_long_epochs() -> Witnessed:
    rig = Witnessed(4)
    rig.on_start = rig.on_accusation = lambda *_: None
    return rig.start().run(12)


@pytest.mark.parametrize(
    ("expelled", "returning", "enough"), [(0, 10, True), (0, 5, True), (0, 4, False), (6, 4, True)]
)
def test_a_relay_that_asked_no_host_after_a_long_halt_waives_only_if_too_few_came(
    expelled, returning, enough
):
    rig = with_long_epochs()
    for node in rig.hosts[:expelled]:
        carry(rig, Expel(node.host_key.id))
    (*early, late), back = rig.relays, rig.hosts[expelled : expelled + returning]
    wait_days(rig.run(10).stop(rig.nodes), 35).present_hosts = [node.host_key for node in back]
    given(rig.go(early + back).serves_within(30, early) == enough)
    if not enough:
        waive(rig, early)
    given(all(leased(rig.go([late]).run(30).relays)))
    with pytest.raises(recovery.RecoveryError, match="28 more days") if enough else nullcontext():
        waive(rig, [late])


@pytest.mark.parametrize("restarts", [False, True])
def test_hosts_that_are_only_listed_after_a_long_halt_forbid_no_waiver(restarts):
    """All were there until the halt, and had confirmed a restart in its epoch. One comes back."""
    rig = with_long_epochs()
    given(resumes_after_a_cut(rig))
    *others, last = rig.relays
    stopped = rig.relays if restarts else others
    wait_days(rig.run(10).stop(rig.hosts + stopped), 35).present_hosts = []
    for node in rig.go([*stopped, rig.hosts[0]]).run(30).relays[:3]:
        recovery.waive(node.machine.store, node.ledger.chain, int(1000 * node.machine.wall()))
        restart(node, dict(node.machine.store.items))
    given(rig.serves_within(60, rig.relays))
    for _ in range(30):
        copy = MemoryStore(last.machine)
        copy.write(last.machine.store.items)
        recovery.waive(copy, last.ledger.chain, int(1000 * last.machine.wall()))
        rig.run(1)


@pytest.mark.parametrize("epochs", [0, 3])
def test_a_relay_that_needed_no_waiver_can_waive_after_the_next_power_cut(epochs):
    rig = shrunk(2)
    given(not resumes_after_a_cut(wait_days(rig, 35)))
    waive(rig, rig.relays[:3])
    given(all(leased(rig.run(30).relays)))
    back = rig.run(epochs * rig.genesis.parameters.epoch_seconds).relays[1:]
    given(not any(leased(rig.stop(rig.relays).run(30).go(back).run(60).relays[1:])))
    waive(rig, back)
    assert all(leased(back))


def test_witnesses_can_be_waived_only_after_four_weeks():
    rig = shrunk(2)
    assert not resumes_after_a_cut(wait_days(rig, 25))
    with pytest.raises(recovery.RecoveryError, match="3 more days"):
        waive(rig, rig.relays)


@pytest.mark.parametrize("late", [False, True])
def test_a_waiver_silences_no_witness(late):
    rig = network().start().run(12)
    *aware, unaware = rig.hosts
    old = rig.stop([unaware]).disks()
    make_a_verdict(rig, aware)
    wait_days(roll_back(rig.run(5), old, [unaware] if late else [unaware, aware[0]]), 35)
    waive(rig, rig.relays)
    assert is_stopped_by(rig, rig.hosts[0]) if late else not any(leased(rig.relays))


@pytest.mark.parametrize(("days", "resumes"), [(6, True), (8, False)])
def test_a_snapshot_with_an_old_waiver_waits_for_witnesses(days, resumes):
    rig = shrunk(2)
    given(not resumes_after_a_cut(wait_days(rig, 35)))
    old = {}
    for node in rig.relays:
        recovery.waive(node.machine.store, node.ledger.chain, int(1000 * node.machine.wall()))
        old[node] = dict(node.machine.store.scan(b"", b"\xff", 2**31))
    roll_back(wait_days(rig, days), old, rig.hosts[:2])
    assert leased(rig.run(60).relays) == [resumes] * 4
    assert resumes or all(leased(waive(rig, rig.relays).relays))


@pytest.mark.parametrize(("expelled", "returning", "resumes"), [(6, 4, True), (6, 1, False), (9, 1, False)])
def test_expelled_hosts_are_not_awaited_as_witnesses(expelled, returning, resumes):
    """One host of the ten may collude, so its word alone is never enough."""
    rig = network().start().run(12)
    for node in rig.hosts[:expelled]:
        carry(rig, Expel(node.host_key.id))
    rig.stop(rig.hosts[expelled + returning :])
    assert resumes_after_a_cut(rig.run(10)) == resumes
