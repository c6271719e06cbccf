"""Nodes stay listed with keys that rotate, and every leased roster shows a key that still opens."""

import pytest
from msgspec.structs import replace

from hearthnet.crypto.sealing import SealingKeys
from hearthnet.lab.ledgersim.cluster import application_of, key_of
from hearthnet.ledger.follow import presence
from hearthnet.ledger.follow.presence import Presence
from hearthnet.ledger.roster import Called
from hearthnet.ledger.state.transactions import Call, Join, Renew, decode_transaction, encode_transaction
from tests.ledger.cluster_rig import Rig
from tests.ledger.test_one_ledger import drafted, show

HOST = key_of("host", 0)


def hosted(**parameters) -> tuple[Rig, SealingKeys, Presence]:
    """The first follower is a host, and the second watches it."""
    rig = Rig(4, followers=2, **parameters)
    rig.present_hosts.remove(HOST)
    host = rig.start().followers[0]
    keys = SealingKeys(host.machine.random)
    return rig, keys, Presence(host.machine, host.ledger, HOST, keys, application_of(HOST, relay=False))


def shown_key(rig: Rig) -> bytes:
    node = rig.followers[1].ledger.roster.nodes.get(HOST.id)
    return node.sealing_key if node else b""


def test_keys_rotate_each_epoch_and_are_erased_only_once_no_roster_shows_them():
    rig, keys, _ = hosted(epoch_seconds=10)
    rig.run(5)
    seen = {}
    for _ in range(100):
        seen[shown_key(rig.run(1))] = rig.world.time
        assert all(keys.holds(key) for key, last in seen.items() if rig.world.time - last < 20)
    assert 8 <= len(seen) <= 12
    assert not any(keys.holds(key) for key, last in seen.items() if rig.world.time - last > 35)


def test_in_a_large_network_a_key_lasts_several_epochs_and_its_host_never_expires(monkeypatch):
    monkeypatch.setattr(presence, "KEYS_AN_EPOCH", 1)
    monkeypatch.setattr(presence, "MAX_KEY_EPOCHS", 4)
    rig, keys, _ = hosted(epoch_seconds=40)
    rig.run(5)
    shown = [shown_key(rig.run(4)) for _ in range(120)]
    assert all(shown) and 3 <= len(set(shown)) <= 4
    assert not keys.holds(shown[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a large network's keys last up to 12 epochs")
def test_a_key_stolen_in_a_large_network_opens_nothing_from_three_epochs_ago(monkeypatch):
    monkeypatch.setattr(presence, "KEYS_AN_EPOCH", 1)
    rig, keys, _ = hosted(epoch_seconds=40)
    rig.run(5)
    shown = []
    for _ in range(12):
        shown.append(shown_key(rig.run(40)))
        assert not any(map(keys.holds, shown[:-3]))


def test_a_host_whose_presence_expired_while_it_slept_comes_back():
    rig, keys, _ = hosted(epoch_seconds=20)
    rig.run(5).followers[0].machine.pause()
    assert not shown_key(rig.run(120))
    rig.followers[0].machine.resume()
    assert keys.holds(shown_key(rig.run(20)))


def test_a_host_gets_doors_again_as_soon_as_relays_return_after_a_recovery():
    rig, _, _ = hosted()
    survivor, *gone = rig.run(20).relays
    for relay in gone:
        relay.crash()
    show(rig, drafted(rig.run(30), gone), [survivor])
    roster = survivor.ledger.roster
    assert (
        rig.serves_within(30, [survivor])
        and len(rig.run(30).relays[0].ledger.roster.nodes[HOST.id].doors) == 1
    )
    for relay in gone:
        relay.start()
    assert rig.world.run_until(lambda: len(roster.relay_numbers) == 4, 120)
    assert rig.world.run_until(lambda: len(roster.nodes[HOST.id].doors) >= 3, 20)
    key = shown_key(rig.run(20))
    assert shown_key(rig.run(60)) == key


def test_a_host_that_leaves_stays_away():
    rig, _, host = hosted(epoch_seconds=10)
    assert shown_key(rig.run(5))
    host.leave()
    assert not shown_key(rig.run(10)) and not shown_key(rig.run(30))


def test_a_call_is_answered_at_once_however_long_an_earlier_presence_has_waited(monkeypatch):
    rig, keys, _ = hosted(epoch_seconds=20, doors=2)
    ledger, lost = rig.run(5).followers[0].ledger, []
    with monkeypatch.context() as patch:
        patch.setattr(ledger, "submit", lost.append)
        rig.world.run_until(lambda: len(lost) == 4, 60)
    assert len(lost) == 4
    host = ledger.roster.nodes[HOST.id]
    for door in rig.relays:
        call = Call(door.ledger.time, (host.number,))
        door.ledger.submit(encode_transaction(ledger.roster.network, door.key, call))
    heard = []
    ledger.watch(heard.extend)
    for _ in range(15):
        ledger.hurry()
        assert keys.holds(shown_key(rig.run(1))) and ledger.roster.nodes[HOST.id].sealing_key
    assert [change.called for change in heard if isinstance(change, Called)] == [True, False]


@pytest.mark.parametrize(("moved", "kind"), [(False, Renew), (True, Join)])
def test_a_restarted_relay_states_its_application_again_only_if_it_has_moved(moved, kind):
    rig, key, sent = Rig(4).start().run(5), key_of("relay", 0), []
    relay, keys = rig.relays[0], SealingKeys(rig.relays[0].machine.random)
    submit, relay.ledger.submit = relay.ledger.submit, lambda each: (sent.append(each), submit(each))
    stated = application_of(key)
    stated = replace(stated, address="elsewhere:1") if moved else stated
    Presence(relay.machine, relay.ledger, key, keys, stated)
    listed = rig.relays[1].ledger.roster.nodes
    assert rig.world.run_until(lambda: listed[key.id].sealing_key == keys.public, 10)
    assert listed[key.id].address == stated.address and type(decode_transaction(sent[0]).body) is kind


def test_a_relay_that_restarts_under_another_operator_is_not_listed_as_present():
    rig, key = Rig(4).start().run(5), key_of("relay", 0)
    relay, keys = rig.relays[0], SealingKeys(rig.relays[0].machine.random)
    Presence(relay.machine, relay.ledger, key, keys, replace(application_of(key), operator=HOST.id))
    listed = rig.relays[1].ledger.roster.nodes
    assert not rig.world.run_until(lambda: listed[key.id].sealing_key == keys.public, 10)
