"""An entry sends a busy gateway's frames together, and delays nothing that a user waits for."""

import pytest

from hearthnet.lab.world import World
from hearthnet.net.wire import encode
from hearthnet.overlay.wire import cells, onion
from hearthnet.overlay.wire.cells import Fault
from hearthnet.overlay.wire.messages import Facts, Frame
from hearthnet.relay.forwarder import (
    GATHER_CIRCUITS,
    GATHER_SECONDS,
    MAX_GATHERED,
    SMALL_CELL_BYTES,
    Forwarder,
    Layers,
)

KEY = bytes(onion.KEY_BYTES)


def sealed(frame):
    return onion.Layer(KEY).seal(onion.pad(encode(frame), 0))


LARGEST_EMPTY = sealed(Frame(2**31, b"", None, b"", Facts(2**31, 2**31, 0.1), 2**15))
SMALLEST_SIGNED = sealed(Frame(0, b"ab", None, bytes(64), Facts(1, 0, 0.0), 1))


class Link:
    backlog = 0

    def __init__(self):
        self.sent = []
        self.send, self.expect = self.sent.append, tuple


class Rig:
    def __init__(self, circuits=GATHER_CIRCUITS, first=SMALLEST_SIGNED, beside=None, **layers):
        self.world, self.inner, self.outer = beside.world if beside else World(1), Link(), Link()
        self.forwarder = beside.forwarder if beside else Forwarder(self.world.machine("relay"))
        for number in range(circuits):
            self.forwarder.open(self.inner, number.to_bytes(8), self.outer, cells.PASS, b"", Layers(**layers))
        self.names = [cells.split(cell)[1] for cell in self.outer.sent]
        assert self.frames(first) == circuits
        self.inner.sent.clear()

    def frames(self, body):
        """Give each circuit one, and count those that leave at once."""
        before = len(self.inner.sent)
        for name in self.names:
            self.forwarder.on_frame(self.outer, cells.FRAME, name, body)
        return len(self.inner.sent) - before


def test_a_busy_gateways_frames_leave_together_and_soon():
    rig = Rig()
    for rounds in 1, 2:
        assert rig.frames(SMALLEST_SIGNED) == 0
        rig.world.run(1.01 * GATHER_SECONDS)
        assert len(rig.inner.sent) == rounds * GATHER_CIRCUITS


def test_a_first_token_does_not_wait_however_many_empty_frames_came_before():
    rig = Rig(first=LARGEST_EMPTY)
    assert rig.frames(LARGEST_EMPTY) == rig.frames(SMALLEST_SIGNED) == GATHER_CIRCUITS


def test_a_light_users_frames_do_not_wait():
    assert Rig(GATHER_CIRCUITS - 1).frames(SMALLEST_SIGNED) == GATHER_CIRCUITS - 1


@pytest.mark.parametrize("circuits", [GATHER_CIRCUITS, MAX_GATHERED])
def test_a_strangers_wait_does_not_show_when_another_gateways_frames_came(circuits):
    """Or a host could find its user's entry, by timing frames to itself through each relay."""
    stranger = Rig(beside=(user := Rig(circuits)))
    user.frames(SMALLEST_SIGNED)
    user.world.run(0.8 * GATHER_SECONDS)
    stranger.frames(SMALLEST_SIGNED)
    user.world.run(0.99 * GATHER_SECONDS)
    assert len(user.inner.sent) == circuits and not stranger.inner.sent
    user.world.run(0.02 * GATHER_SECONDS)
    assert len(stranger.inner.sent) == GATHER_CIRCUITS


def test_only_entries_gather():
    for layers in {"door": onion.RelayLayer(KEY)}, {"middle": onion.MiddleLayer(KEY)}:
        assert Rig(**layers).frames(SMALLEST_SIGNED) == GATHER_CIRCUITS


@pytest.mark.parametrize("kind", [cells.FRAME, cells.LAST, cells.FAIL])
def test_a_circuits_next_cell_leaves_at_once_behind_the_frame_that_waited(kind):
    rig, body = Rig(), bytes([Fault.NO_HOST])
    rig.frames(b"waits")
    if kind == cells.FAIL:
        rig.forwarder.on_fail(rig.outer, rig.names[0], Fault.NO_HOST)
    else:
        rig.forwarder.on_frame(rig.outer, kind, rig.names[0], body)
    assert rig.inner.sent == [cells.FRAME + bytes(8) + b"waits", kind + bytes(8) + body]
    rig.world.run(1)
    assert len(rig.inner.sent) == GATHER_CIRCUITS + 1


def test_nothing_is_sent_on_a_circuit_that_the_gateway_has_closed():
    rig = Rig()
    rig.frames(b"waits")
    rig.forwarder.on_close(rig.inner, bytes(8), b"")
    rig.world.run(1)
    assert [cells.split(cell)[1] for cell in rig.inner.sent] == list(rig.forwarder.circuits(rig.inner))


def test_what_waits_is_bounded():
    assert Rig().frames(bytes(SMALL_CELL_BYTES + 1)) == GATHER_CIRCUITS
    assert Rig(MAX_GATHERED + 5).frames(SMALLEST_SIGNED) == 5
