"""Promises 4 and 5 on a follower: a lease means a fresh roster, whatever relays and clocks do."""

from collections import Counter
from contextlib import suppress
from dataclasses import replace as replace_field
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim.cheap import CHEAP
from hearthnet.lab.ledgersim.cluster import CheapFollower, Cluster
from hearthnet.lab.ledgersim.forgery import forge
from hearthnet.ledger.consensus import chain, feed
from hearthnet.ledger.follow import archive, checkpoints, disk, leap, squeeze
from hearthnet.ledger.follow.leap import LEAP_PATIENCE_SECONDS, PARTS_AHEAD
from hearthnet.ledger.follow.messages import (
    MESSAGES,
    Follow,
    Handover,
    Handovers,
    Heads,
    Nonce,
    Parts,
    Stamp,
    Verdicts,
)
from hearthnet.ledger.jury import can_convict
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.roster import Judged, serving
from hearthnet.ledger.state.transactions import Renew, encode_transaction
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import encode
from tests.ledger.cluster_rig import Rig, restart


def followed(**parameters) -> Rig:
    """A running network whose follower is linked to the first three relays."""
    rig = Rig(4, **parameters)
    rig.entries_of = lambda _: rig.relays[:3]
    assert rig.start().serves_within(5)
    return rig


def before_a_hand_over() -> Rig:
    """A follower that is up to date, some seconds before other relays take the committee's seats."""
    rig = Rig(8, committee_seats=4, epoch_seconds=60)
    assert rig.start().serves_within(5)
    assert rig.run(40).followers[0].ledger.leased()
    return rig


def stays_leased(rig: Rig, seconds: float) -> bool:
    return not rig.world.run_until(lambda: not rig.followers[0].ledger.leased(), seconds)


def first_step(relay, heads: Heads) -> Heads:
    archive, after = relay.ledger.chain.archive, heads.steps[0].head.height - 1
    return Heads(archive.heads(after, after).steps[:1], archive.blocks(after).commits[0].proof, more=False)


@pytest.mark.parametrize("skew", [-3600, 3600])
def test_a_wrong_wall_clock_changes_nothing(skew):
    rig = followed()
    rig.followers[0].machine.skew = skew
    restart(rig.followers[0])
    assert not rig.followers[0].ledger.leased()
    assert rig.serves_within(5) and stays_leased(rig, 60)


def test_a_follower_that_wakes_holds_no_lease_until_it_has_caught_up():
    rig = followed()
    follower = rig.followers[0]
    follower.machine.pause()
    rig.convict()
    rig.run(40)
    follower.machine.resume()
    assert not follower.ledger.leased()
    assert rig.world.run_until(follower.ledger.leased, 5)
    assert follower.ledger.roster.verdict_count == 1


def test_a_cut_off_follower_loses_its_lease_within_20_seconds():
    rig = followed()
    rig.world.isolate([rig.followers[0].machine])
    assert not stays_leased(rig, 20.1)


def test_old_heads_dripped_by_every_relay_give_no_lease_until_they_are_fresh():
    rig = followed()
    rig.meddle = lambda sender, _, sent: first_step(sender, sent) if isinstance(sent, Heads) else sent
    follower = rig.followers[0]
    follower.machine.pause()
    rig.run(200)
    follower.machine.resume()
    assert rig.world.run_until(follower.ledger.leased, 20)
    assert rig.referee.heads[rig.referee.height].time - follower.ledger.time <= 20_000


def test_a_delayed_nonce_only_shortens_the_lease():
    rig, held = followed(), []
    follower = rig.followers[0]
    rig.meddle = lambda _, to, sent: held.append(sent) if isinstance(sent, Nonce) else sent
    restart(follower)
    rig.run(25)
    rig.relays[1].ledger.on_message(rig.relays[1].link_to(follower), MESSAGES.encode(held[0]))
    assert not rig.world.run_until(follower.ledger.leased, 10)
    rig.meddle = lambda sender, receiver, message: message
    assert rig.serves_within(10)


def test_one_honest_relay_is_enough_beside_a_silent_one_and_a_dripping_one():
    rig = followed(snapshot_blocks=16)

    def meddle(sender, receiver, message):
        if receiver in rig.followers and sender in rig.relays[:2]:
            return (
                first_step(sender, message)
                if sender is rig.relays[0] and isinstance(message, Heads)
                else None
            )
        return message

    rig.meddle = meddle
    assert stays_leased(rig, 100)
    restart(rig.followers[0], disk={})
    assert rig.serves_within(15)


@pytest.mark.parametrize("silent", [0, 1, 2])
def test_a_snapshot_comes_from_all_links_at_once_and_waits_for_no_silent_one(silent, monkeypatch):
    monkeypatch.setattr(chain, "PART_BYTES", 40)
    rig = followed(snapshot_blocks=16).run(80)
    follower, brought, times = rig.followers[0], Counter(), []

    def meddle(sender, receiver, message):
        if isinstance(message, Parts) and sender not in rig.relays[:silent]:
            brought[sender] += len(message.parts)
            times.append(rig.world.time)
        return None if isinstance(message, Parts) and sender in rig.relays[:silent] else message

    rig.meddle = meddle
    restart(follower, disk={})
    assert rig.serves_within(10)
    parts = len(set(rig.relays[0].ledger.chain.archive.manifests[-1].roster))
    assert 30 < parts <= brought.total() <= parts + 3 * PARTS_AHEAD and len(brought) == 3 - silent
    assert times[-1] - times[0] < LEAP_PATIENCE_SECONDS


def test_a_leap_that_no_relay_will_finish_does_not_stop_the_following():
    rig = followed(committee_seats=3, epoch_seconds=10)
    follower, relay = rig.followers[0], rig.relays[0].ledger
    follower.machine.pause()
    assert rig.world.run_until(lambda: relay.head.successor, 100)
    keys = dict(enumerate(relay.committee.keys))
    proof = relay.chain.archive.blocks(relay.height - 1).commits[0].proof
    page = Handovers(0, (Handover(relay.head, proof, tuple(keys)),), keys, checkpoint=None)
    follower.ledger.on_message(follower.link_to(rig.relays[0]), MESSAGES.encode(page))
    follower.machine.resume()
    assert rig.serves_within(8) and stays_leased(rig, 40)


def test_a_stamp_that_proves_nothing_gives_no_lease():
    rig = followed()
    rig.meddle = lambda _, to, sent: (
        replace(sent, path=((True, bytes(32)),)) if isinstance(sent, Stamp) else sent
    )
    restart(rig.followers[0])
    assert not rig.serves_within(20)


def test_forged_heads_cost_the_link_and_change_nothing():
    rig = followed().run(17)
    follower, liar = rig.followers[0], rig.relays[0]
    rig.world.isolate([follower.machine])
    height = follower.ledger.height
    rig.run(4)
    forged = forge(liar.ledger, liar.ledger.chain.archive.heads(height, liar.ledger.height))
    with pytest.raises(PeerError):
        follower.ledger.on_message(follower.link_to(liar), MESSAGES.encode(forged))
    assert (follower.ledger.height, follower.ledger.roster.verdict_count) == (height, 0)


@pytest.mark.parametrize("place", range(3))
@pytest.mark.parametrize("inserted", [False, True])
def test_a_true_certificate_covers_no_other_changes_in_any_step_of_its_page(place, inserted):
    rig = followed().run(17)
    follower, relay = rig.followers[0], rig.relays[0]
    rig.world.isolate([follower.machine])
    height = follower.ledger.height
    rig.run(8)
    page = relay.ledger.chain.archive.heads(height, relay.ledger.height)
    steps = list(page.steps)
    assert not steps[1].head.parent
    false = replace(steps[place], changes=forge(relay.ledger, page).steps[0].changes)
    steps[place : place + (not inserted)] = [false]
    with pytest.raises(PeerError):
        follower.ledger.on_message(
            follower.link_to(relay), MESSAGES.encode(replace(page, steps=tuple(steps)))
        )
    assert (follower.ledger.height, follower.ledger.roster.verdict_count) == (height, 0)


def test_a_gap_in_the_verdicts_is_filled_only_with_those_on_the_chain():
    rig, accused = followed(snapshot_blocks=4), []
    roster = rig.relays[0].ledger.roster
    for _ in range(3):
        rig.accuse(
            rig.relays[0], next(it.id for it in roster.hosts() if serving(it) and can_convict(roster, it))
        )
        assert rig.world.run_until(lambda count=roster.verdict_count: roster.verdict_count > count, 15)
    liars = rig.run(20).relays[:2]
    rig.on_accusation = lambda sender, receiver, error: accused.append(sender)
    rig.meddle = lambda by, _, sent: (
        forge(by.ledger, sent) if by in liars and isinstance(sent, Verdicts) else sent
    )
    restart(rig.followers[0], disk={})
    assert rig.serves_within(10) and rig.lists_all_verdicts(rig.followers[0])
    assert accused == liars


def test_changes_too_large_for_a_message_arrive_as_a_snapshot(monkeypatch):
    rig = followed().run(20)
    for module in (archive, chain):
        monkeypatch.setattr(module, "MAX_CHANGES_BYTES", 100)
    advances = []
    rig.followers[0].ledger.watch(advances.append)
    rig.convict()
    assert stays_leased(rig, 30) and None in advances
    assert rig.lists_all_verdicts(rig.followers[0])


def test_a_snapshot_counts_as_coming_in_only_while_relays_answer(monkeypatch):
    rig = followed().run(20)
    for module in (archive, chain):
        monkeypatch.setattr(module, "MAX_CHANGES_BYTES", 100)
    follower, leaped = rig.followers[0], []
    assert not follower.ledger.leaping

    def withhold_parts(_, to, sent):
        if to is follower and isinstance(sent, Parts):
            leaped.append(follower.ledger.leaping)
            return None
        return sent

    rig.meddle = withhold_parts
    rig.convict()
    rig.run(30)
    assert leaped[0] and not all(leaped)


def test_a_verdict_that_was_altered_on_disk_is_fetched_again():
    rig = followed(epoch_seconds=2)
    rig.convict()
    rig.run(20)
    for node in (rig.followers[0], rig.relays[3]):
        stored, host = node.machine.store.items, rig.referee.verdicts[1].host
        altered = stored[disk.VERDICTS.key(1)].replace(host, bytes(32))
        restart(node, stored | {disk.VERDICTS.key(1): altered, disk.VERDICTS_COMPLETE: b""})
        assert node.ledger.roster.verdict_count == 1 and rig.lists_all_verdicts(node)


def test_heads_dated_in_a_clock_jump_give_no_lease_when_their_hour_comes():
    rig = followed().run(20)
    follower, relay = rig.followers[0], rig.relays[0]
    rig.world.isolate([follower.machine])
    rig.referee.clock_errors.add(100)
    for skew, seconds in ((100, 10), (0, 92)):
        for node in rig.relays:
            node.machine.skew = skew
        rig.run(seconds)
    while follower.ledger.time - follower.machine.wall() * 1000 < 0:
        heads = relay.ledger.chain.archive.heads(follower.ledger.height, 0)
        rig.deliver(relay, follower, MESSAGES.encode(first_step(relay, heads)))
        assert not follower.ledger.leased()


def test_a_checkpoint_lets_a_newcomer_start_from_today():
    rig = followed(snapshot_blocks=8).run(40)
    follower, relay = rig.followers[0], rig.relays[0].ledger
    newer = checkpoints.pack(relay.head, relay.roster)
    follower.crash()
    follower.machine.store.replace({})
    checkpoints.trust(rig.genesis, follower.machine.store, newer)
    follower.start()
    assert follower.ledger.height == relay.height > 8
    assert rig.serves_within(5)
    with pytest.raises(PeerError):
        checkpoints.read(Rig(4, seed=2).genesis, newer)


class TestIdle:
    def test_a_gateway_beside_3000_hosts_stays_under_2_kb_a_second(self):
        """Each host takes a new key once in ten minutes. A link adds 70 bytes to a message."""
        cluster, sizes = Cluster(1, 5, 1, Parameters(), hosts=3000), []
        gateway, keys = cluster.followers[0], list(cluster.host_keys.values())
        cluster.present_hosts = []

        def fate(sender, receiver, message):
            if gateway in (sender, receiver):
                sizes.append(len(message) + 70)
            return cluster.prompt_delivery(sender, receiver, message)

        cluster.fate = fate
        cluster.present = True
        cluster.start().world.run(20)
        relay = cluster.relays[0].ledger
        sizes.clear()
        for second in range(40):
            for key in keys[6 * second : 6 * second + 6]:
                relay.submit(encode_transaction(relay.roster.network, key, Renew(relay.time, key.id)))
            cluster.world.run(1)
        assert sum(bool(host.sealing_key) for host in gateway.ledger.roster.hosts()) > 150
        assert sum(sizes) / 40 < 2000

    def test_it_asks_rarely_and_checks_few_signatures(self, monkeypatch):
        counts: Counter[str] = Counter()

        def verify(*arguments):
            counts["checks"] += 1
            return CHEAP.verify(*arguments)

        def count(sender, receiver, message):
            counts["polls"] += sender in rig.followers and isinstance(message, Follow)
            return message

        monkeypatch.setattr(CheapFollower, "scheme", replace_field(CHEAP, verify=verify))
        rig = followed().run(20)
        rig.meddle = count
        counts.clear()
        rig.run(240)
        assert counts["polls"] <= 32 and 0 < counts["checks"] <= 32

    @pytest.mark.parametrize("lie", ["silent", "stale", "forged"])
    def test_a_lying_relay_costs_at_most_one_more_check_in_each_of_its_turns(self, monkeypatch, lie):
        checks = []
        scheme = replace_field(CHEAP, verify=lambda *each: checks.append(each) or CHEAP.verify(*each))
        monkeypatch.setattr(CheapFollower, "scheme", scheme)
        rig = followed().run(20)
        liar, rig.on_accusation = rig.relays[0], lambda *_: None
        tell = {
            "silent": lambda _: None,
            "stale": partial(first_step, liar),
            "forged": partial(forge, liar.ledger),
        }
        rig.meddle = lambda by, _, sent: tell[lie](sent) if by is liar and isinstance(sent, Heads) else sent
        checks.clear()
        rig.run(480)
        assert len(checks) <= 64 * 4 / 3 and rig.followers[0].ledger.leased()

    def test_only_a_message_moves_the_roster_and_watchers_hear_of_it_at_once(self):
        rig, told, inbox = followed().run(20), [], []
        ledger = rig.followers[0].ledger
        ledger.watch(told.extend)
        ledger.on_message = lambda *message: inbox.append(message)
        rig.convict()
        rig.run(30)
        assert not (ledger.leased() or ledger.following() or ledger.heard_within(26))
        assert ledger.roster.verdict_count == 0 and not told
        del ledger.on_message
        for message in inbox:
            ledger.on_message(*message)
        assert ledger.roster.verdict_count == 1 == sum(isinstance(change, Judged) for change in told)
        assert ledger.leased()

    def test_a_hand_over_is_applied_though_nobody_asks(self):
        rig = before_a_hand_over()
        ledger, relay = rig.followers[0].ledger, rig.relays[0].ledger
        before = ledger.committee.digest
        rig.run(40)
        assert before != ledger.committee.digest == relay.committee.digest and ledger.leased()

    def test_true_heads_after_a_hand_over_do_not_excuse_its_false_proof(self):
        rig, forgers, accused = before_a_hand_over(), [], []
        ledger = rig.followers[0].ledger

        def spoil(sender, receiver, sent):
            hands_over = isinstance(sent, Heads) and sent.steps[-1].head.successor
            if hands_over and receiver is rig.followers[0] and not forgers:
                forgers.append(sender)
                return replace(sent, proof=replace(sent.proof, view=sent.proof.view + 1))
            return sent

        rig.meddle, rig.on_accusation = spoil, lambda sender, receiver, error: accused.append(sender)
        assert rig.world.run_until(lambda: accused, 40) and ledger.roster.epoch.number == 0
        assert stays_leased(rig, 10) and ledger.roster.epoch.number == 1
        assert accused == forgers

    def test_it_mends_its_lease_after_a_stall_and_not_when_it_is_next_needed(self):
        rig = followed().run(20)
        rig.world.isolate(node.machine for node in rig.relays[2:])
        rig.run(30)
        rig.world.heal()
        assert rig.serves_within(15, rig.relays)
        assert rig.run(10).followers[0].ledger.leased()

    def test_forgeries_never_give_a_lease_and_blame_only_the_forger(self):
        rig, accused = followed().run(20), []
        ledger, liar = rig.followers[0].ledger, rig.relays[0]
        rig.on_accusation = lambda sender, receiver, error: accused.append(sender)
        rig.meddle = lambda by, _, sent: (
            forge(by.ledger, sent) if by is liar and isinstance(sent, Heads) else sent
        )
        rig.run(45)
        assert ledger.leased() and ledger.roster.verdict_count == 0
        assert set(accused) == {liar}


@pytest.mark.parametrize("lies", [False, True])
def test_parts_come_while_hand_overs_do_and_a_false_word_of_them_holds_nothing_up(lies, monkeypatch):
    for module in archive, leap:
        monkeypatch.setattr(module, "PAGE_PROOFS", 2)
    monkeypatch.setattr(chain, "PART_BYTES", 200)
    rig, kinds = Rig(8, committee_seats=4, epoch_seconds=10, snapshot_blocks=8), []
    rig.start().run(150)

    def meddle(sender, receiver, message):
        if receiver in rig.followers and isinstance(message, Parts | Handovers):
            kinds.append("certified" if getattr(message, "checkpoint", None) else type(message))
        if lies and isinstance(message, Handovers) and message.ahead:
            return replace(message, ahead=replace(message.ahead, roster=(bytes(32), bytes(31) + b"!")))
        return message

    rig.meddle = meddle
    restart(rig.followers[0], disk={})
    assert rig.world.run_until(lambda: rig.followers[0].ledger.height, LEAP_PATIENCE_SECONDS)
    assert (kinds.index(Parts) < kinds.index("certified")) is not lies
    assert rig.serves_within(5)


def test_a_link_that_lost_requests_for_parts_is_asked_again_while_another_drips(monkeypatch):
    """A relay drops requests once a link has spent its allowance."""
    monkeypatch.setattr(chain, "PART_BYTES", 40)
    rig, times = followed(snapshot_blocks=16).run(80), [0.0]
    follower, (dripper, honest), lost = rig.followers[0], rig.relays[:2], []

    def meddle(sender, receiver, message):
        if not isinstance(message, Parts):
            return message
        if sender is honest:
            return message if len(lost) == PARTS_AHEAD else lost.append(message)
        if sender is dripper:
            times.append(max(times[-1], rig.world.time) + 0.75 * LEAP_PATIENCE_SECONDS)
            deliver = partial(follower.ledger.on_message, link_to(dripper), MESSAGES.encode(message))
            follower.machine.call_later(times[-1] - rig.world.time, deliver)
        return None

    def link_to(relay):
        return next(link for link in follower.ledger._courier.links if link.peer == relay.key.id)

    rig.meddle = meddle
    restart(follower, disk={})
    assert rig.serves_within(10)


@pytest.mark.parametrize("known", [0, 1], ids=["at its first head", "after a head that it has"])
def test_an_entry_cannot_have_a_page_that_does_not_chain_unpacked_again_and_again(monkeypatch, known):
    rig, unpacked, unpack = followed().run(40), [], squeeze.unpack
    ledger, archive = rig.followers[0].ledger, rig.relays[0].ledger.chain.archive
    page = archive.heads(ledger.height - 1, ledger.height - 1)
    stray = replace(ledger.head, height=ledger.height + 1, parent=bytes(len(ledger.head.parent)))
    heads = [replace(ledger.head, body=stray.parent)] * known + [stray]
    steps = tuple(replace(page.steps[0], head=head) for head in heads)
    forged = replace(page, steps=steps, packed=squeeze.pack([encode([])] * len(steps)))
    monkeypatch.setattr(squeeze, "unpack", lambda *given: unpacked.append(1) or unpack(*given))
    with suppress(PeerError):  # That would close the link.
        for _ in range(100):
            ledger.on_message(ledger._courier.links[0], MESSAGES.encode(forged))
    assert len(unpacked) < 10
    rig.run(30)
    assert ledger.leased() and ledger.height > stray.height


def test_a_relay_packs_no_page_that_a_link_has_not_paid_for(monkeypatch):
    """Packing a full page takes 40 ms, so one link that asked for 16 a second took most of a core."""
    rig, packed = followed().run(40), []
    ledger, link = rig.relays[0].ledger, Mock(backlog=0)
    monkeypatch.setattr(squeeze, "pack", lambda blocks, pack=squeeze.pack: packed.append(1) or pack(blocks))
    assert ledger._feed.afford(link, feed.LINK_BURST_BYTES - feed.REQUEST_BYTES)
    ledger._feed.on_request(link, Follow(1, whole=False, wait=False))
    assert not packed and not link.send.called
    ledger._feed.on_request(other := Mock(backlog=0), Follow(1, whole=False, wait=False))
    assert packed and other.send.called
