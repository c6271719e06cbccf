"""Whose word stops a ledger that has lost a verdict, how relays find the proof, and how founders end it."""

from functools import partial

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import Node, key_of
from hearthnet.lab.network import Network
from hearthnet.ledger.consensus.witnesses import STEP_SECONDS
from hearthnet.ledger.follow.blocks import Head
from hearthnet.ledger.follow.leap import Leap
from hearthnet.ledger.follow.messages import MESSAGES, Branch
from hearthnet.ledger.follow.receipts import MAX_SHOWN
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state.transactions import Invite, Offer, Redeem, Revoke, encode_transaction
from hearthnet.net.runtime import PeerError
from tests.ledger.test_branches import leased
from tests.ledger.test_changed_committees import hand_over
from tests.ledger.test_one_ledger import drafted, show
from tests.ledger.test_witness_limits import given, is_stopped_by, limit, make_a_verdict, network, roll_back
from tests.ledger.test_witnesses import (
    Witnessed,
    certified,
    replace_the_committee,
    vouched,
    with_a_verdict,
    without_keys,
)


def rotating(seed: int = 1) -> Witnessed:
    """Four of five relays sit, so committees change often, and come back."""
    return Witnessed(5, committee_seats=4, snapshot_blocks=8, epoch_seconds=6, seed=seed)


def as_an_earlier_release(rig: Witnessed) -> Witnessed:
    """Its heads name no past, until its relays restart."""
    for node in rig.relays:
        chain = node.ledger.chain
        chain.build = lambda date, body, _=True, build=chain.build: build(date, body, former=True)
    return rig


def stops(rig: Witnessed, block: Branch) -> bool:
    rig.deliver(rig.hosts[0], rig.relays[-1], MESSAGES.encode(block))
    return bool(rig.relays[-1].ledger.forked_at())


def retire_one(rig: Witnessed) -> Node:
    """Return its heir. The founding committee's keys are then not all today's, and need a member's word."""
    heir, retired = rig.invite_relay(3), rig.relays.pop(3)
    rig.go([heir]).run(40).referee.excuse_absence(retired)
    retired.presence.leave()
    given(all(leased(rig.run(20).relays)) and retired.id not in heir.ledger.roster.nodes)
    return heir


def lose_a_branch(net: Network, lost: float, since: float) -> bytes:
    """Roll all back but one host, which is left stopped."""
    late, *others = net.hosts
    old = {node: dict(net.machines[node].store.synced) for node in (*net.relays, *others)}
    net.world.run(lost)
    net.machines[late].crash()
    for node, items in old.items():
        net.machines[node].crash()
        net.machines[node].store.replace(items)
        net.restart(node)
    net.world.run(since)
    given(all(relay.ledger.leased() for relay in net.relays.values()))
    return late


@pytest.mark.parametrize("seed", range(3))
def test_a_late_witness_is_heard_however_many_hand_overs_were_lost(seed):
    """By its hand-overs alone, as when today's seats are not those who signed."""
    rig = rotating(seed)
    rig.on_start = rig.on_accusation = lambda *_: None
    rig.meddle = without_keys
    late, *others = rig.start().run(12).hosts
    old, ledger = rig.stop(others).disks(), rig.relays[0].ledger
    height = ledger.height
    make_a_verdict(rig.run(120), [late])
    assert len(ledger.chain.archive.next_handovers(height, ledger.height)) > 2 * MAX_SHOWN
    assert is_stopped_by(roll_back(rig.run(1), old, others, 0).run(120), late)


@pytest.mark.parametrize("keys", [True, False])
@pytest.mark.parametrize("seed", range(2))
def test_a_late_witness_stays_linked_to_relays_whose_blocks_it_cannot_check(seed, keys, monkeypatch):
    """Whole nodes, whose links close when a message is refused. Without keys, the way back is long."""
    if not keys:
        monkeypatch.setattr("hearthnet.ledger.follow.witness.Witness.on_want_keys", lambda *_: None)
    parameters = Parameters(committee_seats=4, snapshot_blocks=8, epoch_seconds=10)
    net = Network(seed, relays=8, hosts=6, gateways=0, parameters=parameters).start()
    late = lose_a_branch(net, 100, 200)
    net.restart(late)
    net.world.run(40)
    assert not any(relay.ledger.leased() for relay in net.relays.values())


@pytest.mark.parametrize("step", [STEP_SECONDS, 8.0])
def test_a_late_witness_is_heard_through_its_scouts(step, monkeypatch):
    """It can reach none of its doors. With slow steps, going back outlasts several rounds of scouts."""
    monkeypatch.setattr("hearthnet.ledger.consensus.witnesses.STEP_SECONDS", step)
    parameters = Parameters(committee_seats=4, snapshot_blocks=8, epoch_seconds=10)
    net = Network(1, relays=12, hosts=6, gateways=0, parameters=parameters).start()
    late = lose_a_branch(net, 100, 160)
    net.restart(late)
    doors = [net.machines[door] for door in net.hosts[late].doors._wanted]
    net.world.partition([net.machines[late]], doors)
    assert net.world.run_until(lambda: any(relay.ledger.forked_at() for relay in net.relays.values()), 150)
    net.world.run(40)
    assert not any(relay.ledger.leased() for relay in net.relays.values())


def test_a_late_witness_is_heard_though_every_relay_drops_each_receipt_once():
    rig, dropped = rotating(), set()
    rig.on_start = rig.on_accusation = lambda *_: None
    late, *others = rig.start().run(12).hosts
    old = rig.stop(others).disks()
    make_a_verdict(rig.run(60), [late])
    roll_back(rig.run(1), old, others, 0).run(120)

    def drop_once(sender, receiver, message):
        if sender is late and isinstance(message, Branch) and (receiver, message.head) not in dropped:
            dropped.add((receiver, message.head))
            return None
        return without_keys(sender, receiver, message)

    rig.meddle = drop_once
    assert is_stopped_by(rig, late) and dropped


def test_a_witness_on_the_new_branch_shows_its_receipt_again_on_the_same_links():
    rig = network().start().run(12)
    late, *others = rig.hosts
    old = rig.stop(others).disks()
    make_a_verdict(rig, [late])
    roll_back(rig.run(1), old, others).run(120)
    rig.meddle = lambda sender, receiver, message: None if isinstance(message, Branch) else message
    given(all(leased(rig.go([late]).run(30).nodes)))
    rig.meddle = lambda sender, receiver, message: message
    assert not any(leased(rig.run(rig.genesis.parameters.epoch_seconds + 30).relays))


def test_a_witness_with_no_seated_door_stops_relays_whose_clocks_are_still_back():
    rig = Witnessed(5, committee_seats=4, snapshot_blocks=8, epoch_seconds=600)
    rig.on_start = rig.on_accusation = lambda *_: None
    late, *others = rig.start().run(12).hosts
    door = next(node for node in rig.relays if not node.ledger.member)
    old = rig.stop(others).disks()
    make_a_verdict(rig.run(400), [late])
    head = late.ledger.head
    for node in rig.run(1).stop(rig.nodes).relays:
        node.machine.skew = -430
    ledger = roll_back(rig, old, others).run(20).relays[0].ledger
    rig.entries_of = lambda _: [door]
    assert is_stopped_by(rig, late)
    given(door.id not in ledger.chain.seat_of and ledger.time < head.time)


@pytest.mark.parametrize("upgraded", [False, True])
def test_a_late_witness_stops_a_ledger_that_is_still_lower_and_has_lost_a_relay(upgraded):
    """The snapshots are old, the lost branch had one committee, and the new one has another."""
    rig = network().start()
    late, *others = (as_an_earlier_release(rig) if upgraded else rig).run(12).hosts
    old = rig.stop(others).disks()
    make_a_verdict(rig.run(600), [late])
    lost = late.ledger
    roll_back(rig.run(1), old, others).run(15)
    ledger, gone = rig.relays[0].ledger, rig.relays.pop()
    del rig.stop([gone]).by_id[gone.id]
    given(rig.world.run_until(lambda: ledger.committee.digest != lost.committee.digest, 300))
    assert is_stopped_by(rig, late)
    given(ledger.height < lost.height)


@pytest.mark.parametrize(("lost", "since"), [(0, 0), (1, 0), (0, 1), (2, 1)])
def test_a_witness_stops_relays_whose_clocks_have_yet_to_reach_its_head(lost, since):
    """With so many hand-overs `lost`, and `since` the rollback."""
    rig = network().start().run(12)
    late, *others = rig.hosts
    old = rig.stop(others).disks()
    rig.run(400)
    for heir in range(lost):
        hand_over(rig, rig.relays[0], heir)
    make_a_verdict(rig, [late])
    head = late.ledger.head
    for node in rig.run(1).stop(rig.nodes).relays:
        node.machine.skew = -430
    ledger = roll_back(rig, old, others).run(20).relays[0].ledger
    for heir in range(since):
        hand_over(rig, rig.relays[0], heir)
    assert is_stopped_by(rig, late) and ledger.time < head.time
    assert ledger.forked_at() or "their disks are old" in ledger.obstacle()
    for node in rig.relays:
        node.machine.skew = 0
    show(rig, drafted(rig, [], forfeits=1 + lost))
    assert all(leased(rig.run(60).relays))


@pytest.mark.parametrize("since", [0, 1, 2])
def test_a_witness_that_has_leapt_to_the_new_branch_still_stops_it(since):
    """Its first relays hide what it shows them. The first of the new branch's verdicts `since` bans it."""
    rig = network().start().run(12)
    late, *others = rig.hosts
    old = rig.stop(others).disks()
    make_a_verdict(rig, [late])
    roll_back(rig.run(1), old, others).run(30)
    for accused in (late.host_key.id, None)[:since]:
        rig.run(10).accuse(rig.relays[0], accused)
    given(rig.run(90).relays[0].ledger.chain.book.bars(late.host_key.id, None) == bool(since))
    rig.meddle = lambda sender, receiver, message: None if isinstance(message, Branch) else message
    assert all(leased(rig.go([late]).run(30).nodes)) and late.ledger.roster.verdict_count == since
    rig.meddle = lambda sender, receiver, message: message
    assert not any(leased(rig.stop([late]).go([late]).run(30).relays))
    assert all(node.ledger.forked_at() for node in rig.stop(rig.nodes).go(rig.relays).relays)


@pytest.mark.parametrize("seed", range(2))
def test_no_true_head_stops_a_relay_whoever_vouches_for_it(seed):
    """Nor one that joins by a snapshot, at any moment of its catching up."""
    rig, blocks = rotating(seed).start(), []
    ledger = rig.relays[0].ledger
    ledger.watch(lambda _: blocks.append(Branch(ledger.head, ledger.chain.archive.proof(ledger.height))))
    for _ in range(3):
        rig.run(20).convict()
    newcomer = rig.run(40).invite_relay()
    member = next(node for node in rig.hosts if not ledger.chain.book.bars(node.host_key.id, None))
    shown = [vouched(rig, member.host_key, block) for block in blocks]
    newcomer.start()

    def is_fooled() -> bool:
        return any(map(newcomer.ledger.voter.witnesses.shows_loss, shown))

    assert not rig.world.run_until(is_fooled, 6) and rig.lists_all_verdicts(newcomer)
    assert {block.head.past.verdicts for block in shown} == {0, 1, 2, 3}
    assert not any(stops(rig, block) for block in shown)


def test_no_relay_can_make_another_leap_over_a_hand_over():
    chain = rotating().start().run(120).relays[0].ledger.chain
    handovers = chain.archive.next_handovers(0, chain.head.height)
    seated = [each.head.successor for each in handovers]
    again = next(at for at, committee in enumerate(seated) if committee in seated[:at])
    page = chain.archive.page(0, handovers[: seated.index(seated[again]) + 1] + handovers[again + 1 :])
    with pytest.raises(PeerError, match="left out"):
        Leap(0, chain.archive.committee(0, chain.committee), whole=True).on_handovers(page, lambda *_: None)


def test_the_keys_that_stopped_a_ledger_cannot_stop_it_again_after_a_recovery():
    rig = network().start().run(12)
    founding, first = list(rig.relays), rig.relays[0].ledger.head
    rig.relays = replace_the_committee(rig)
    rig.move_doors(rig.hosts, rig.relays)

    def forged(head: Head) -> Branch:
        return vouched(rig, rig.hosts[0].host_key, certified(rig, with_a_verdict(head), founding))

    assert stops(rig, forged(first)) and not any(leased(rig.run(30).relays))
    show(rig, drafted(rig, [], forfeits=1))
    now = rig.run(40).relays[0].ledger.head
    rig.run(60)
    for head in (first, now, replace(now, past=first.past)):
        assert not stops(rig, forged(head))
    assert all(leased(rig.run(10).relays))


@pytest.mark.parametrize(
    ("inviter", "invitee", "network_name", "counts"),
    [
        ("host", "guest", None, True),
        ("relay", "guest", None, True),
        ("relay with no quota", "guest", None, False),
        ("stranger", "guest", None, False),
        ("host", "another guest", None, False),
        ("host", "guest", bytes(32), False),
    ],
)
def test_a_stranger_vouches_only_with_an_invitation_that_is_good(inviter, invitee, network_name, counts):
    rig = network().start().run(12)
    founding, last = list(rig.relays), rig.relays[0].ledger.head
    poor = retire_one(rig)
    key = poor.key if "quota" in inviter else key_of(inviter, 0)
    invitation = encode_transaction(network_name or rig.genesis.network(), key, Invite(key_of(invitee, 0).id))
    block = vouched(rig, key_of("guest", 0), certified(rig, with_a_verdict(last), founding))
    assert stops(rig, replace(block, voucher=replace(block.voucher, invitation=invitation))) is counts


@pytest.mark.parametrize("inviter", ["host", "relay"])
@pytest.mark.parametrize("fate", ["unused", "kept", "used", "revoked"])
def test_a_link_vouches_for_no_one_once_another_has_used_it_or_it_is_revoked(inviter, fate):
    rig = network().start().run(12)
    founding, ledger, guest = list(rig.relays), rig.relays[0].ledger, key_of("guest", 0)
    last, member, link = ledger.head, key_of(inviter, 0), key_of("link", 0)
    sign = partial(encode_transaction, rig.genesis.network())
    offer = sign(member, Offer(link.id, ledger.time, ledger.time + 600_000, 0))
    own, anothers = (sign(link, Redeem(node.id, offer)) for node in (guest, key_of("friend", 0)))
    if fate != "unused":
        ledger.submit({"kept": own, "used": anothers, "revoked": sign(member, Revoke(ledger.time))}[fate])
    retire_one(rig)
    block = vouched(rig, guest, certified(rig, with_a_verdict(last), founding))
    heard = stops(rig, replace(block, voucher=replace(block.voucher, invitation=own)))
    assert heard is (fate in ("unused", "kept"))


@pytest.mark.parametrize(("lost", "handovers"), [(True, 0), (True, 2), (False, 2)])
def test_a_receipt_from_an_earlier_release_stops_a_ledger_that_was_upgraded_without_it(lost, handovers):
    rig = as_an_earlier_release(network().start())
    late, *others = rig.run(12).hosts
    old = rig.stop(others).disks()
    for heir in range(handovers):
        hand_over(rig.run(4), rig.relays[0], heir)
    make_a_verdict(rig.run(4), [late])
    assert not late.ledger.head.past
    roll_back(rig.run(5), old if lost else rig.disks(), others).run(120)
    assert all(leased(rig.relays)) and rig.relays[0].ledger.head.past.since > 1
    assert leased(rig.go([late]).run(30).relays) == [not lost] * 4


def restored_with_memory(clocks_too: bool) -> Witnessed:
    """The relays sleep, as snapshots do, while copies of them make a verdict that all hosts see."""
    rig = network().start().run(12)
    snapshots, began = list(rig.relays), rig.world.time
    for node, items in rig.stop(rig.hosts).disks().items():
        node.machine.sleep()
        rig.add_relay(f"{node.name} later", node.key).machine.store.replace(items)
    rig.relays = rig.relays[len(snapshots) :]
    rig.entries_of = lambda _: rig.relays[:3]
    make_a_verdict(rig.go(rig.nodes).run(20), rig.hosts)
    rig.run(5).stop(rig.nodes).run(30).relays = snapshots
    for node in snapshots:
        node.machine.skew = began - rig.world.time if clocks_too else 0
        node.machine.resume()
    return rig


def test_snapshots_with_memory_wait_for_witnesses_if_their_clocks_are_right():
    rig = restored_with_memory(clocks_too=False)
    assert not any(leased(rig.run(60).relays)) and not any(leased(rig.go(rig.hosts).run(30).relays))
    assert "their disks are old" in rig.relays[0].ledger.obstacle()


@pytest.mark.parametrize("seed", range(4))
def test_snapshots_with_memory_wait_for_witnesses_though_they_get_their_seats_after_waking(seed):
    """Those of the relays without seats were made just before a hand-over, and the rest just after."""
    rig = Witnessed(10, committee_seats=4, snapshot_blocks=8, epoch_seconds=10, seed=seed).start().run(12)
    ledger = next(node.ledger for node in rig.relays if node.ledger.member)
    for node in rig.relays:
        if not node.ledger.member:
            node.machine.sleep()
    before = ledger.committee.digest
    given(rig.world.run_until(lambda: ledger.committee.digest != before, 30))
    for node in rig.stop(rig.hosts).relays:
        if not node.machine.paused:
            node.machine.sleep()
    for node in rig.run(60).relays:
        node.machine.resume()
    assert not any(leased(rig.run(60).relays))
    assert rig.go(rig.hosts).serves_within(15, rig.relays)


@limit("it looks like a fault of the hosts' lines")
def test_snapshots_with_memory_wait_for_witnesses_though_their_clocks_went_back_too():
    assert not any(leased(restored_with_memory(clocks_too=True).run(60).relays))


def test_snapshots_with_memory_ask_witnesses_once_their_clocks_are_put_right():
    rig = restored_with_memory(clocks_too=True).run(30)
    given(all(leased(rig.relays)))
    for node in rig.relays:
        node.machine.skew = 0
    assert not any(leased(rig.run(60).relays))
    assert "waits for member hosts" in rig.relays[0].ledger.obstacle()


def test_a_late_witness_stops_snapshots_with_memory_whose_clocks_went_back_too():
    rig = restored_with_memory(clocks_too=True)
    assert is_stopped_by(rig, rig.hosts[0])


@pytest.mark.parametrize("paused", [1, 2, 4])
def test_seats_vote_again_soon_after_a_long_pause(paused):
    rig = Witnessed(4).start().run(12)
    for node in rig.relays[:paused]:
        node.machine.sleep()
    for node in rig.run(60).relays[:paused]:
        node.machine.resume()
    assert rig.serves_within(15, rig.relays)
    assert not any(node.ledger.voter.state.rejoining for node in rig.run(10).relays)


def test_a_seat_that_wakes_needs_no_hosts_if_the_other_ran_on_alone():
    rig = Witnessed(2).start().run(12)
    rig.stop(rig.hosts).relays[0].machine.sleep()
    rig.run(40).relays[0].machine.resume()
    assert rig.serves_within(15, rig.relays)


@pytest.mark.parametrize("running", [0, 2, 4])
@pytest.mark.parametrize("seed", range(3))
def test_a_short_power_cut_ends_soon_and_stops_nothing(running, seed):
    rig = Witnessed(7, seed=seed).start().run(12 + 0.7 * seed)
    cut = [node for node in rig.nodes if node not in rig.relays[:running]]
    assert rig.stop(cut).run(1).go(cut).serves_within(9, rig.relays)
    assert all(leased(rig.run(30).relays))
