"""Hosts keep relays from resuming without a verdict, and hold up no ledger that has lost none."""

from functools import partial
from itertools import product
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim.cheap import CHEAP
from hearthnet.lab.ledgersim.cluster import Node, key_of
from hearthnet.lab.network import Network
from hearthnet.ledger.consensus import replica
from hearthnet.ledger.consensus.witnesses import HOSTS_ASKED, Witnesses
from hearthnet.ledger.follow import disk, messages, witness
from hearthnet.ledger.follow.blocks import Certificate, Head, Kind
from hearthnet.ledger.follow.committee import founding_committee
from hearthnet.ledger.follow.messages import MESSAGES, Blocks, Branch, Certified, Heads
from hearthnet.ledger.records import Node as Record
from hearthnet.ledger.records import Role
from hearthnet.ledger.roster import serving
from hearthnet.ledger.state import usual
from tests.ledger.cluster_rig import Rig, restart
from tests.ledger.test_branches import leased
from tests.ledger.test_changed_committees import hand_over
from tests.ledger.test_one_ledger import drafted, show


class Witnessed(Rig):
    """Its followers are its hosts."""

    def __init__(self, relays: int = 6, hosts: int = 10, **options) -> None:
        super().__init__(relays, followers=0, hosts=hosts, **options)
        self.hosts = self.add_hosts()

    def disks(self) -> dict[Node, dict[bytes, bytes]]:
        return {node: dict(node.machine.store.synced) for node in self.relays}

    def stop(self, nodes) -> "Witnessed":
        for node in nodes:
            node.crash()
        return self

    def go(self, nodes) -> "Witnessed":
        for node in nodes:
            node.start()
        return self

    def move_doors(self, hosts: list[Node], relays: list[Node]) -> "Witnessed":
        """Real hosts do that by themselves."""
        self.entries_of = lambda _: relays[:3]
        return self.stop(hosts).go(hosts)

    def lose_a_verdict(self, unaware, handovers: int = 0, outage: float = 30):
        """All stop, with the relays' disks as they were before it. Returns those that they had."""
        old = self.disks()
        self.stop(unaware)
        for heir in range(handovers):
            hand_over(self, self.relays[0], heir)
        self.convict()
        newest = self.run(15).stop(self.nodes).disks()
        for node, items in old.items():
            self.referee.excuse_votes(node)
            node.machine.store.replace(items)
        self.run(outage)
        return newest

    def fall_to(self, present: list[Node]) -> None:
        """The others stop, and the ledger withdraws them."""
        self.present_hosts = [node.host_key for node in present]
        self.stop(node for node in self.hosts if node not in present)
        assert self.world.run_until(lambda: self.relays[0].ledger.roster.members == len(present), 120)


@pytest.mark.parametrize("handovers", [0, 2])
@pytest.mark.parametrize("returning", [0, 4, 5, 10])
def test_rolled_back_relays_wait_for_a_verdict_that_three_fifths_of_the_hosts_have_seen(returning, handovers):
    rig = Witnessed().start().run(12)
    newest = rig.lose_a_verdict(rig.hosts[:4], handovers)
    rig.go(rig.relays[1:]).go(rig.hosts[:returning])
    assert not any(leased(rig.run(120).relays[1:]))
    advice = f"{returning} have, and {5 - returning} more must" if returning < 5 else "their disks are old"
    assert all(advice in node.ledger.obstacle() for node in rig.relays[1:])
    assert max(len(node.ledger.obstacle()) for node in rig.relays[1:]) <= 400
    restart(rig.relays[0], newest[rig.relays[0]])
    rig.go(rig.hosts[returning:])
    assert rig.serves_within(20) and all(map(rig.lists_all_verdicts, rig.nodes))


@pytest.mark.parametrize("handovers", [0, 1])
def test_a_seat_that_is_further_on_is_waited_for_however_slowly_its_blocks_come(handovers):
    rig = Witnessed().start().run(12)
    newest = rig.lose_a_verdict(rig.hosts, handovers)
    rig.meddle = lambda sender, receiver, message: None if isinstance(message, Blocks | Heads) else message
    restart(rig.relays[0], newest[rig.relays[0]])
    assert not any(leased(rig.go(rig.nodes[1:]).run(30).relays))
    rig.meddle = lambda sender, receiver, message: message
    assert rig.serves_within(20) and all(map(rig.lists_all_verdicts, rig.nodes))


def test_stores_from_before_there_were_floors_start_no_second_ledger():
    rig = Witnessed().start().run(12)
    rig.lose_a_verdict(rig.hosts[:4])
    for node, items in rig.disks().items():
        restart(node, {key: value for key, value in items.items() if key != disk.MARK})
    assert not any(leased(rig.go(rig.hosts[:4]).run(60).relays))
    assert not any(leased(rig.go(rig.hosts[4:]).run(60).relays))


def test_one_witness_keeps_them_waiting_even_if_it_goes_and_they_restart():
    rig = Witnessed().start().run(12)
    rig.lose_a_verdict(rig.hosts[1:])
    rig.go(rig.nodes).run(10).stop([rig.hosts[0], *rig.relays]).go(rig.relays)
    assert not any(leased(rig.run(60).relays)) and not any(node.ledger.forked_at() for node in rig.relays)


@pytest.mark.parametrize("hosts", [1, 10])
def test_founders_can_recover_a_ledger_that_waits_for_witnesses(hosts):
    rig = Witnessed().start().run(12)
    rig.lose_a_verdict([])
    rig.on_start = rig.on_accusation = lambda *_: None
    rig.go(rig.relays).go(rig.hosts[:hosts])
    show(rig.run(30), drafted(rig, [], forfeits=1, witnesses=1 if hosts == 1 else 0))
    assert all(leased(rig.run(30).relays))
    rig.stop(rig.nodes).run(30).go(rig.nodes)
    assert all(leased(rig.run(20).relays)) and all(leased(rig.run(120).relays))


@pytest.mark.parametrize("seed", range(6))
def test_seats_that_a_recovery_draws_need_no_more_witnesses_than_its_caretakers(seed):
    rig = Witnessed(9, committee_seats=4, seed=seed).start().run(12)
    rig.stop(rig.nodes).run(30).go(rig.relays).go(rig.hosts[:1]).run(30)
    show(rig, drafted(rig, [], witnesses=1))
    assert all(leased(rig.run(60).relays))


def test_a_snapshot_from_a_night_without_hosts_takes_as_many_as_reopen_the_network():
    rig = Witnessed(epoch_seconds=10).start().run(30)
    rig.fall_to([])
    old, rig.present_hosts = rig.disks(), [node.host_key for node in rig.hosts]
    rig.go(rig.hosts[4:]).run(40).convict()
    rig.run(15).stop(rig.nodes)
    for node, items in old.items():
        restart(node, items)
    assert not any(leased(rig.go(rig.hosts[:4]).run(60).relays))


@pytest.fixture
def deep_night(monkeypatch) -> Witnessed:
    """Four of ten hosts are present, and three keep the network open."""
    monkeypatch.setattr(usual, "SPANS", (30, *usual.SPANS[1:]))
    rig = Witnessed(epoch_seconds=10).start().run(30)
    rig.fall_to(rig.hosts[:6])
    rig.run(90).fall_to(rig.hosts[:4])
    roster = rig.run(20).relays[0].ledger.roster
    assert (roster.peak, roster.needed) == (10, 3)
    return rig


@pytest.mark.parametrize(
    ("outage", "skew"), [(30, 0), (7200, 0), pytest.param(7200, -7200, id="the clocks go back too")]
)
def test_last_nights_hosts_do_not_speak_for_those_of_the_day(deep_night, outage, skew):
    rig, night, day = deep_night, deep_night.hosts[:4], deep_night.hosts[4:]
    rig.present_hosts = [node.host_key for node in rig.hosts]
    old = rig.stop(night).disks()
    rig.go(day).run(40).convict()
    rig.run(15).stop(rig.nodes).run(outage)
    for node, items in old.items():
        node.machine.skew = skew
        restart(node, items)
    assert not any(leased(rig.go(night).run(60).relays))


@pytest.mark.parametrize("minutes", [1, 65])
def test_a_power_cut_deep_in_the_night_ends_by_itself_with_over_two_fifths_of_the_peak(deep_night, minutes):
    rig = deep_night.stop(deep_night.nodes).run(60 * minutes)
    assert not any(leased(rig.go(rig.relays).go(rig.hosts[:4]).run(30).relays))
    assert rig.go([rig.hosts[4]]).serves_within(9, rig.relays)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a rollback to that night")
def test_a_power_cut_deep_in_the_night_ends_with_the_nights_hosts(deep_night):
    rig = deep_night.stop(deep_night.nodes).run(60)
    assert rig.go(rig.relays).go(rig.hosts[:4]).serves_within(30, rig.relays)


@pytest.mark.parametrize(
    ("present", "returning", "seconds"),
    [
        pytest.param(range(10), range(10), 6, id="all return"),
        pytest.param(range(10), range(5), 9, id="half never do"),
        pytest.param(range(5), range(5), 9, id="at night"),
        pytest.param(range(5), range(5, 10), 9, id="only those of the day return"),
    ],
)
@pytest.mark.parametrize("seed", range(3))
def test_the_ledger_resumes_by_itself_after_a_power_cut(present, returning, seconds, seed):
    rig = Witnessed(epoch_seconds=10, seed=seed).start().run(30)
    rig.fall_to([rig.hosts[index] for index in present])
    rig.stop(rig.nodes).run(60).go(rig.relays).go(rig.hosts[index] for index in returning)
    assert rig.serves_within(seconds, rig.relays)


def test_seats_that_have_kept_running_need_no_witness():
    rig = Witnessed(4).start().run(12)
    rig.stop([*rig.hosts, *rig.relays[:2]]).run(5).go(rig.relays[:1])
    assert rig.serves_within(10)


def test_a_block_that_reached_only_a_host_before_the_power_failed_holds_nothing_up():
    rig = Witnessed(4).start().run(12)
    before: dict[Node, dict[bytes, bytes]] = {}

    def note_disks(sender, receiver, message):
        if isinstance(message, Certified) and message.certificates[0].kind is Kind.FINALIZE and not before:
            before.update(rig.disks())
        return None if before and isinstance(message, Blocks) else message

    height = rig.referee.height
    rig.world.run_until(lambda: rig.referee.height > height, 5)
    rig.run(0.5).meddle = note_disks
    for node in rig.hosts:
        node.ledger.hurry()
    rig.world.run_until(lambda: any(node.ledger.height > height + 1 for node in rig.hosts), 5)
    rig.meddle = lambda sender, receiver, message: None if isinstance(message, Heads) else message
    for node, items in before.items():
        restart(node, {key: value for key, value in items.items() if key != disk.STEPS.key(height + 2)})
    assert (
        {node.ledger.height for node in rig.relays}
        == {height + 1}
        < {n.ledger.height for n in rig.hosts} | {height + 1}
    )
    assert rig.serves_within(15, rig.relays)


def test_colluders_hold_up_no_ledger():
    """A relay drops what its hosts say. Hosts claim later blocks, with and without false proof."""
    rig = Witnessed(7, hosts=13).start().run(12)
    liar, liars, head = rig.relays[0], rig.hosts[:2], rig.relays[0].ledger.head
    future = replace(head, height=head.height + 50, time=head.time + 100_000)

    def lie(sender, receiver, message):
        if not isinstance(message, messages.Testimony):
            return message
        if sender in liars:
            return vouched(rig, sender.host_key, certified(rig, future, [liar]))
        return None if sender is liar else message

    rig.stop(rig.nodes).run(30).meddle = lie
    assert rig.go(rig.nodes).serves_within(9, rig.relays)


@pytest.mark.parametrize("power_cut", [False, True])
def test_a_host_cannot_spend_its_relays_allowances_at_the_seats(power_cut, monkeypatch):
    """It testifies unasked, on as many links as it likes. A higher price spares the test the volume."""
    monkeypatch.setattr(replica, "TESTIMONY_BYTES", 4 * replica.TESTIMONY_BYTES)
    rig = Witnessed(7, committee_seats=4).start().run(12)
    if power_cut:
        rig.stop(rig.nodes).run(30).go(rig.nodes)
    liar, network, flood = rig.hosts[0], rig.genesis.network(), []
    for relay, seat in product(rig.relays, rig.relays[0].ledger.chain.seats * 2):
        voucher = witness.vouch(liar.host_key, network, witness.link_subject(relay.id))
        link = relay.new_link_to(liar, liar.name)
        relay.ledger.on_message(link, MESSAGES.encode(messages.Attend(voucher)))
        testimony = MESSAGES.encode(messages.Testimony(seat.id, 0, voucher))
        flood += [partial(relay.ledger.on_message, link, testimony)] * (seat.id != relay.id)
    for times in (1024, *[2] * 625):
        for send in flood * times:
            send()
        rig.run(0.04)
    assert all(leased(rig.relays))


def test_no_relay_can_forge_or_replay_what_hosts_say():
    """The snapshots are from an earlier power cut, in which a relay kept every testimony."""
    rig = Witnessed().start().run(12)
    old, said = rig.stop(rig.nodes).disks(), []
    rig.meddle = lambda sender, receiver, message: said.append(message) or message
    rig.go(rig.nodes).run(15).convict()
    said = [message for message in said if isinstance(message, messages.Testimony)]
    rig.run(15).stop(rig.nodes)

    def forge(sender, receiver, message):
        if isinstance(message, messages.Inquiry) and receiver is rig.relays[0] is not sender:
            subject = witness.testimony_subject(message.nonce, 0)
            strangers = [*(node.key for node in rig.relays), *(key_of("stranger", n) for n in range(6))]
            vouchers = [witness.vouch(key, rig.genesis.network(), subject) for key in strangers]
            vouchers += [replace(vouchers[0], host=host) for host in rig.host_keys]
            for each in (*said, *(messages.Testimony(sender.id, 0, voucher) for voucher in vouchers)):
                rig.deliver(receiver, sender, MESSAGES.encode(each))
        return message

    rig.meddle = forge
    for node, items in old.items():
        restart(node, items)
    assert said and not any(leased(rig.run(12).relays))


def certified(rig: Rig, head, signers: list[Node]) -> Branch:
    """By these of the founding committee, who claim to be all of it unless they are a quorum."""
    committee = founding_committee(CHEAP, rig.genesis)
    statement = committee.statement(head.height, 0, Kind.FINALIZE, head.digest())
    signature = CHEAP.aggregate(node.ledger.voter.signer.sign(statement) for node in signers)
    everyone = committee.bitmap(range(len(committee.keys)))
    return Branch(head, Certificate(0, Kind.FINALIZE, head.digest(), everyone, signature))


def without_keys(sender, receiver, message):
    """No follower is asked for its committees' keys."""
    return None if isinstance(message, messages.WantKeys) else message


def with_a_verdict(head: Head) -> Head:
    """A later head, which claims a verdict that the ledger lacks."""
    past = replace(head.next_past(), verdicts=head.past.verdicts + 1, chain=bytes(32))
    return replace(head, height=head.height + 2, time=head.time + 10_000, successor=b"", past=past)


def vouched(rig: Rig, key, block: Branch) -> Branch:
    subject = witness.receipt_subject(block.head)
    return replace(block, voucher=witness.vouch(key, rig.genesis.network(), subject))


def replace_the_committee(rig: Rig) -> list[Node]:
    """With relays that join by a snapshot."""
    founding = list(rig.relays)
    heirs = [rig.invite_relay() for _ in range(len(founding) + 1)]
    rig.go(heirs).run(40)
    for node in founding:
        rig.referee.excuse_absence(node)
        node.presence.leave()
        rig.run(15)
    return heirs


@pytest.mark.parametrize("runs_on", [False, True])
@pytest.mark.parametrize(("lost", "since"), [(0, "blocks"), (2, "blocks"), (0, "halts"), (1, "committees")])
def test_a_late_witness_stops_a_ledger_that_resumed_without_its_verdict(lost, since, runs_on):
    rig = Witnessed(4, snapshot_blocks=8, epoch_seconds=10)
    rig.on_start = rig.on_accusation = lambda *_: None
    late, *others = rig.start().run(12).hosts
    old = rig.stop(others).disks()
    for heir in range(lost):
        hand_over(rig, rig.relays[0], heir)
    rig.accuse(rig.relays[0])
    assert rig.run(25).world.run_until(lambda: late.ledger.roster.verdict_count, 1)
    rig.world.isolate([late.machine]) if runs_on else late.crash()
    for node, items in old.items():
        restart(node, items)
    relays = list(rig.go(others).run(120).relays)
    for _ in range(3 if since == "halts" else 0):
        rig.stop(relays).run(30).go(relays).run(30)
    if since == "committees":
        relays = replace_the_committee(rig)
        rig.move_doors(others, relays)
    assert all(leased(relays)) and not relays[0].ledger.roster.verdict_count
    rig.world.heal()
    if runs_on:
        for relay in relays[:3]:
            late.ledger.link_up(late.link_to(relay), late.host_key)
    else:
        late.start()
    assert not any(leased(rig.run(30).relays[-len(relays) :])) and relays[0].ledger.forked_at()
    rig.stop(relays).go(relays).run(1)
    assert all(node.ledger.forked_at() for node in relays if node.id in node.ledger.chain.seat_of)
    rig.relays = relays
    show(rig, drafted(rig, [], forfeits=1 + lost))
    assert all(leased(rig.run(40).relays)) and all(leased(rig.run(60).relays))


@pytest.mark.parametrize("when", ["founding", "before", "halt", "after"])
@pytest.mark.parametrize("voucher", [None, "stranger", "relay", pytest.param("host", id="but with a member")])
def test_old_keys_stop_no_ledger(when, voucher):
    rig = Witnessed(4, snapshot_blocks=8, epoch_seconds=10).run(30).start().run(12)
    founding, last = list(rig.relays), rig.relays[0].ledger.head
    rig.stop(rig.nodes).run(30).go(rig.nodes).run(60)
    heirs = replace_the_committee(rig)
    seconds = {"founding": -20, "before": -3, "halt": 10, "after": 50}[when]
    forged = certified(rig, replace(with_a_verdict(last), time=last.time + 1000 * seconds), founding)
    block = vouched(rig, key_of(voucher, 0), forged) if voucher else forged
    for node in heirs:
        rig.deliver(rig.hosts[0], node, MESSAGES.encode(block))
    assert all(bool(node.ledger.forked_at()) is (voucher == "host") for node in heirs)


def test_a_member_host_without_old_keys_stops_no_ledger():
    rig = Witnessed(4, snapshot_blocks=8).start().run(12)
    last = rig.relays[0].ledger.head
    rig.stop(rig.nodes).run(30).go(rig.nodes).run(60)
    forged = certified(rig, with_a_verdict(last), rig.relays[:1])
    rig.deliver(rig.hosts[0], rig.relays[1], MESSAGES.encode(vouched(rig, rig.hosts[0].host_key, forged)))
    assert all(leased(rig.run(30).relays))


def test_old_keys_hold_up_no_relay_that_was_shown_their_block_as_it_caught_up():
    rig = Witnessed(4, snapshot_blocks=8, epoch_seconds=10).start().run(12)
    founding, last = list(rig.relays), rig.relays[0].ledger.head
    forged = certified(rig, replace(last, height=10**6, time=2 * last.time), founding)

    def on_start(node, ledger):
        if node.key and not ledger.height:
            rig.deliver(rig.hosts[0], node, MESSAGES.encode(forged))

    rig.on_start = on_start
    heirs = replace_the_committee(rig)
    rig.entries_of = lambda _: heirs[:3]
    assert all(leased(heirs)) and not any(leased(rig.stop(rig.nodes).run(30).go(heirs).relays[4:]))
    assert all(leased(rig.go(rig.hosts).run(15).relays[4:]))


def test_a_host_keeps_a_receipt_for_each_hand_over_and_few_others():
    rig = Witnessed(6, committee_seats=4, epoch_seconds=6).start().run(20)
    for _ in range(3):
        rig.convict()
        rig.run(20)
    host = rig.hosts[0]
    kept = [messages.BRANCH.decode(value).head for _, value in disk.RECEIPTS.scan(host.machine.store)]
    handovers = [head for head in rig.referee.heads.values() if head.successor]
    assert set(kept) >= {head for head in handovers if head.height <= host.ledger.height} != set()
    assert len(set(kept) - set(handovers)) <= 1


@pytest.mark.parametrize("relays", [4, 7])
def test_a_relay_cannot_read_when_a_gateway_has_run(relays):
    """It asks for every moment in turn. Among seven relays the committee changes too."""
    rig = Rig(relays, committee_seats=4, snapshot_blocks=8, epoch_seconds=10).start().run(12)
    rig.convict()
    gateway, shown = rig.followers[0], set()
    for _ in range(4):
        rig.run(20)
        gateway.crash()
        rig.run(50)
        gateway.start()

    def note(sender, receiver, message):
        if sender is gateway and isinstance(message, Branch):
            shown.add(message.head)

    rig.run(20).meddle = note
    heads = [head for _, head in sorted(rig.referee.heads.items()) if head.height <= gateway.ledger.height]
    for head in heads:
        want = messages.WantReceipts(head.time - 1, head.time + 1, waiting=False)
        rig.deliver(gateway.entries[0], gateway, MESSAGES.encode(want))
    assert shown == {*[head for head in heads if head.successor][-4:], gateway.ledger.head}


def test_resting_hosts_bear_witness_and_are_sent_nothing():
    """The relays' disks are from before most hosts began to rest, and the others never return."""
    network = Network(1, relays=6, hosts=5).start()
    resting, relay = list(network.hosts)[:3], next(iter(network.relays))
    for name, host in network.hosts.items():
        if name in resting:
            host.rest(True)
        else:
            network.machines[name].crash()

    def cut_power() -> bool:
        for node in network.relays:
            network.restart(node)
        return network.world.run_until(network.relays[relay].ledger.leased, 15)

    network.world.run(60)
    assert not any(map(serving, network.relays[relay].ledger.roster.hosts()))
    assert all(network.hosts[host].ledger.leased() for host in resting) and cut_power()
    network.machines[resting[0]].crash()
    assert not cut_power()


def test_a_seat_among_3000_relays_asks_in_proportion_and_tells_each_only_of_its_own_hosts():
    """The host has a number that a network of that size reaches within two days."""
    key, sent, runtime = key_of("host", 0), {}, Witnessed().relays[0].machine
    host = Record(key.id, 200_000, Role.HOST, key.id, member=True, doors=tuple(range(0, 3000, 2)))
    relays = {number: SimpleNamespace(id=number) for number in range(3000)}
    roster = Mock(
        relay_numbers=tuple(relays), numbered=relays, nodes={key.id: host}, peak=30_000, network=b""
    )
    chain = Mock(roster=roster, voters=Mock(recovery=None), recovery_under_way=lambda: None)
    chain.book = Mock(record=roster.nodes.get, bars=lambda *_: False)
    seat = Witnesses(runtime, Mock(get=lambda _: None), chain, Mock(), key.id, sent.__setitem__)
    seat.inquire()
    assert len(sent) * HOSTS_ASKED > roster.peak / 6
    subject = witness.testimony_subject(MESSAGES.decode(sent.popitem()[1]).nonce, 1)
    seat.on_testimony(Mock(), messages.Testimony(key.id, 1, witness.vouch(key, b"", subject)))
    sent.clear()
    seat.inquire()
    assert {(relay % 2, MESSAGES.decode(each).heard) for relay, each in sent.items()} == {
        (0, (200_000,)),
        (1, ()),
    }
