"""Every message to a host passes one of its doors, so all of them together decide what its jurors see."""

import pytest

from hearthnet.ledger.records import Standing
from hearthnet.overlay.wire.onion import FRAME_BYTES, ROOM_BYTES
from hearthnet.relay.forwarder import SIGNED_BYTES
from tests.audit.support import Town


def muffle(town, host, doors):
    """So many of its doors drop the host's tokens, and pass its replies to pings. They go by size."""
    for door in town.gateway.ledger.roster.doors(town.node(host))[:doors]:
        forwarder = town.relays[door.id].forwarder

        def on_frame(link, kind, name, body, pass_on=forwarder.on_frame):
            if link.peer != host or len(body) < SIGNED_BYTES or 0 < len(body) - ROOM_BYTES < FRAME_BYTES:
                pass_on(link, kind, name, body)

        forwarder.on_frame = on_frame


FRAMED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Jurors see what a staller shows them")


@pytest.mark.parametrize("doors", [3, 4, pytest.param(5, marks=FRAMED)])
def test_colluding_doors_have_no_honest_host_suspended(doors):
    town = Town(hosts=6, relays=12)
    muffle(town, host := town.honest[0], doors)
    assert not town.load(90, until=lambda: town.is_out(host), rate=2)


def test_a_host_that_its_doors_had_suspended_returns_behind_others():
    town = Town(hosts=6, relays=12, epoch_seconds=20.0)
    muffle(town, host := town.honest[0], doors=5)
    doors = set(town.node(host).doors)
    assert town.load(120, until=lambda: town.is_out(host), rate=2)
    assert town.world.run_until(lambda: town.node(host).standing is Standing.VERIFIED, 200)
    assert set(town.node(host).doors) != doors
