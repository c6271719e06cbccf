"""Links deliver whole messages in order, and a bad peer costs only its link."""

from random import Random
from unittest.mock import Mock

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from noise.connection import Keypair, NoiseConnection

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.world import World
from hearthnet.net import noise
from hearthnet.net.buffers import MAX_HELD_BYTES
from hearthnet.net.link import CHUNK_BYTES, MAX_MESSAGE_BYTES, SecureLink
from hearthnet.net.watchdog import Watchdog

RELAY = SigningKey(b"r" * 32)
HOST = SigningKey(b"h" * 32)


class Recorder:
    def __init__(self):
        self.opened, self.messages, self.closed = [], [], []

    def on_open(self, link):
        self.opened.append(link)

    def on_message(self, link, message):
        self.messages.append(message)

    def on_close(self, link):
        self.closed.append(link)


class Wire(bytearray):
    write = bytearray.extend

    def __bool__(self):
        return True

    def get_write_buffer_size(self):
        return 0

    def close(self):
        pass

    abort = close

    def drain(self):
        data = bytes(self)
        self.clear()
        return data


def connect(key=None, relay=RELAY.id):
    world, near, far = World(1), Recorder(), Recorder()
    world.machine("10.0.0.1").listen("10.0.0.1:1", RELAY, far)
    link = world.machine("10.0.0.2").dial("10.0.0.1:1", relay, key, near)
    return world, link, near, far


def by_hand():
    """An open dialler and listener whose bytes the test carries across."""
    world, far, out, back = World(1), Recorder(), Wire(), Wire()
    machine = world.machine("10.0.0.1")
    dialler = SecureLink(machine, Watchdog(machine), Recorder(), None, RELAY.id)
    listener = SecureLink(machine, Watchdog(machine), far, RELAY, None)
    dialler.attach(out, "")
    listener.attach(back, "")
    listener.data_received(out.drain())
    dialler.data_received(back.drain())
    listener.data_received(out.drain())
    return world, dialler, listener, out, far


@pytest.mark.parametrize("we_dial", [True, False])
def test_handshake_agrees_with_an_independent_noise_library(we_dial):
    secret = b"s" * 32
    static = X25519PrivateKey.from_private_bytes(secret)
    theirs = NoiseConnection.from_name(noise.NAME)
    theirs.set_prologue(b"prologue")
    ours = noise.Handshake(b"prologue", b"e" * 32, static.public_key() if we_dial else static)
    if we_dial:
        theirs.set_as_responder()
        theirs.set_keypair_from_private_bytes(Keypair.STATIC, secret)
        theirs.start_handshake()
        theirs.read_message(ours.write())
        ours.read(bytes(theirs.write_message()))
    else:
        theirs.set_as_initiator()
        theirs.set_keypair_from_public_bytes(Keypair.REMOTE_STATIC, static.public_key().public_bytes_raw())
        theirs.start_handshake()
        ours.read(bytes(theirs.write_message()))
        theirs.read_message(ours.write())
    sending, receiving = ours.split()
    assert ours.hash == theirs.get_handshake_hash()
    for counter in range(3):
        nonce = counter.to_bytes(12)
        assert theirs.decrypt(sending.encrypt(nonce, b"out", None)) == b"out"
        assert receiving.decrypt(nonce, theirs.encrypt(b"back"), None) == b"back"


def test_messages_of_every_size_arrive_whole_and_in_order():
    world, link, _, far = connect()
    sizes = [1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 2 * CHUNK_BYTES, MAX_MESSAGE_BYTES]
    messages = [b"\1" + Random(size).randbytes(size - 1) for size in sizes]
    for message in messages:
        link.send(message)
    world.run(1)
    assert far.messages == messages


def test_a_stream_reads_the_same_byte_by_byte():
    _, dialler, listener, out, far = by_hand()
    dialler.send(b"\1one")
    dialler.send(b"\1two")
    for byte in out.drain():
        listener.data_received(bytes([byte]))
    assert far.messages == [b"\1one", b"\1two"]


def test_a_damaged_or_replayed_record_closes_the_link():
    for spoil in (lambda data: data[:-1] + bytes([data[-1] ^ 1]), lambda data: data + data):
        world, dialler, listener, out, far = by_hand()
        dialler.send(b"\1one")
        listener.data_received(spoil(out.drain()))
        world.run(0.1)
        assert far.closed == [listener]
        assert far.messages in ([], [b"\1one"])


def test_an_oversized_message_closes_the_link():
    world, link, near, far = connect()
    link.send(b"\1" * (MAX_MESSAGE_BYTES + 1))
    world.run(1)
    assert (far.messages, near.closed) == ([], [link])


@pytest.mark.parametrize("key", [None, HOST])
def test_the_listener_learns_an_id_only_if_the_dialler_proves_one(key):
    world, _, _, far = connect(key)
    world.run(1)
    assert [link.peer for link in far.opened] == [key and key.id]


def test_a_relay_with_another_key_is_refused():
    world, link, near, far = connect(relay=HOST.id)
    world.run(1)
    assert (near.opened, far.opened, near.closed) == ([], [], [link])


def test_an_expected_peer_keeps_its_link_by_pongs_and_loses_it_by_silence():
    world, link, near, _ = connect()
    world.run(1)
    link.expect()
    world.run(20)
    assert not near.closed
    world.machine("10.0.0.1").pause()
    link.expect()
    world.run(7)
    assert near.closed == [link]


@pytest.mark.parametrize("delay", [1.0, 1.2, 1.6, 2.2, 2.4])
@pytest.mark.parametrize("since_a_sweep", [0.0, 0.9])
def test_a_slow_link_opens(delay, since_a_sweep):
    world, near, far = World(1, delay), Recorder(), Recorder()
    machine = world.machine("10.0.0.2")
    world.machine("10.0.0.1").listen("10.0.0.1:1", RELAY, far)
    machine.dial("10.0.0.3:1", RELAY.id, HOST, Recorder())
    world.run(since_a_sweep)
    machine.dial("10.0.0.1:1", RELAY.id, HOST, near).send(b"\1one")
    world.run(30)
    assert (far.messages, near.closed, far.closed) == ([b"\1one"], [], [])


@pytest.mark.parametrize(("steps", "closed_within"), [(0, 6.1), (1, 8.3), (2, None)])
def test_a_listener_waits_for_each_step_of_a_slow_handshake_and_no_longer(steps, closed_within):
    """A tunnel connects at once, so the listener's wait begins three delays before the hello comes."""
    world, far, out, back = World(1), Recorder(), Wire(), Wire()
    machine = world.machine("10.0.0.1")
    dialler = SecureLink(machine, Watchdog(machine), Recorder(), None, RELAY.id)
    listener = SecureLink(machine, Watchdog(machine), far, RELAY, None)
    back.close = Mock()
    dialler.attach(out, "")
    listener.attach(back, "")
    trips = [(listener, out), (dialler, back), (listener, out)]
    for receiver, wire in trips[: (0, 1, 3)[steps]]:
        world.run(2.2)
        receiver.data_received(wire.drain())
    world.run((closed_within or 30) - world.time)
    assert (back.close.called, far.opened) == ((True, []) if closed_within else (False, [listener]))


def test_unfinished_messages_share_one_limit_and_the_oldest_holders_lose():
    world = World(1)
    machine, far = world.machine("10.0.0.1"), Recorder()
    watchdog, listeners = Watchdog(machine), []
    for _ in range(80):
        out, back = Wire(), Wire()
        dialler = SecureLink(machine, Watchdog(machine), Recorder(), None, RELAY.id)
        listener = SecureLink(machine, watchdog, far, RELAY, None)
        dialler.attach(out, "")
        listener.attach(back, "")
        listener.data_received(out.drain())
        dialler.data_received(back.drain())
        dialler.send(b"\1" * MAX_MESSAGE_BYTES)
        listener.data_received(out.drain()[:-1])
        listeners.append(listener)
        assert sum(each.held for each in listeners) <= MAX_HELD_BYTES
    world.run(0.1)
    assert far.closed == listeners[: len(far.closed)] != []
