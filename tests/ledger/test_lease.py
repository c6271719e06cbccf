"""A lease ends within its length of the making of its head."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import Cluster
from hearthnet.ledger.follow.blocks import genesis_head
from hearthnet.ledger.follow.lease import Lease
from hearthnet.ledger.follow.merkle import climb
from hearthnet.ledger.records import Parameters

WRONG_CLOCKS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="dates may be 2 s off")


@pytest.mark.parametrize("error_ms", [0, pytest.param(1900, marks=WRONG_CLOCKS)])
def test_a_lease_ends_20_s_after_its_head_was_made(error_ms):
    """The anchor's leader has a slow clock, and the last leader a fast one, whose head is delayed."""
    cluster = Cluster(1, 4, 0, Parameters())
    lease, first = Lease(machine := cluster.relays[0].machine, Parameters()), genesis_head(cluster.genesis)
    nonce = lease.draw_nonce()
    lease.on_head(anchor := replace(first, time=100_000 - error_ms, nonces=climb(nonce, ())), machine.now())
    lease.on_stamp(nonce, (), anchor)
    cluster.world.run(6)
    lease.on_head(replace(first, time=102_000 + error_ms), machine.now())
    cluster.world.run(15)
    if not lease.held():
        pytest.fail("the lease ended early")
    cluster.world.run(1.5)
    assert not lease.held()
