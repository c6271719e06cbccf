"""`invite --quota` hands nothing to a member, and says so even if that member is away."""

import asyncio
import time
from contextlib import closing
from socket import create_server
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from hearthnet.cli.network import _invitation
from hearthnet.ledger.consensus.feed import Feed
from hearthnet.ledger.follow.messages import MESSAGES
from hearthnet.ledger.roster import Departed
from hearthnet.ledger.state.transactions import Opinion
from hearthnet.net.sockets import SocketRuntime
from hearthnet.net.watchdog import SOONEST_CLOSE_SECONDS
from hearthnet.node.errors import SetupError
from tests.ledger.book_rig import Rig, key
from tests.net.test_sockets import free_port

pytestmark = pytest.mark.real


def invite(invitee: str, quota: int, relays: int = 3, liars: int = 0, of: str = "", frozen: bool = False):
    """Past relays on real sockets, one of them dead. The founder `r1` and the member `guest` are away.

    So is the dropped host `cheat`. The invitee has the operator of the node `of`.
    """
    rig = Rig(relays=12)
    rig.block(rig.joining("guest", invitation=rig.invitation("r0", "guest")))
    rig.block(rig.joining("cheat"))
    rig.present.append("cheat")
    for opinion in (Opinion.ADMIT, Opinion.FAIL):
        rig.rule("cheat", opinion)
    operator = rig.node(of).operator if of else None
    rig.follower.apply([Departed(rig.node(name).number) for name in ("r1", "guest", "cheat")])
    lying = SimpleNamespace(
        has_member=lambda node: not rig.book.has_member(node), bars=lambda *ids: not rig.book.bars(*ids)
    )

    async def run():
        with (
            closing(SocketRuntime(asyncio.get_running_loop())) as runtime,
            create_server(("127.0.0.1", 0)) as mute,
        ):
            addresses = {key("dead").id: f"127.0.0.1:{mute.getsockname()[1] if frozen else free_port()}"}
            for number in range(relays):
                chain = Mock(book=lying if number < liars else rig.book)
                feed = Feed(runtime, chain, Mock(), Mock(), lambda: False)
                handler = Mock(
                    on_message=lambda link, data, feed=feed: feed.on_request(link, MESSAGES.decode(data))
                )
                relay, address = key(f"r{number + 2}"), f"127.0.0.1:{free_port()}"
                runtime.listen(address, relay, handler)
                addresses[relay.id] = address
            visitor = Mock(
                catch_up=AsyncMock(), checkpoint=bytes, runtime=runtime, some_relays=lambda: addresses
            )
            visitor.ledger.roster, visitor.folder.genesis, visitor.folder.key = (
                rig.follower,
                rig.genesis,
                key("r0"),
            )
            visitor.ledger.time = rig.time
            return await _invitation(key(invitee).id, operator, quota, 600, visitor)

    return asyncio.run(run())


@pytest.mark.parametrize("liars", [0, 1])
@pytest.mark.parametrize("absent", ["r1", "guest"])
def test_no_invitation_with_quota_is_written_for_a_member_that_is_away(absent, liars):
    with pytest.raises(SetupError, match="member already"):
        invite(absent, 2, liars=liars)


def test_one_lying_relay_stops_no_invitation_with_quota():
    assert invite("newcomer", 2, liars=1).invitation


def test_only_an_invitation_with_quota_needs_a_relays_word():
    assert invite("newcomer", 0, relays=0).invitation
    with pytest.raises(SetupError, match="no relay says"):
        invite("newcomer", 2, relays=0)


@pytest.mark.parametrize("liars", [0, 1])
@pytest.mark.parametrize(("invitee", "of"), [("cheat", ""), ("its relay", "cheat")])
def test_no_invitation_is_written_despite_a_ban_whose_host_is_no_longer_listed(invitee, of, liars):
    with pytest.raises(SetupError, match="banned for good"):
        invite(invitee, 0, liars=liars, of=of)
    assert invite("another relay", 0, liars=liars, of="guest").invitation


def test_a_frozen_relay_is_not_waited_for_once_most_agree():
    began = time.monotonic()
    assert invite("newcomer", 2, frozen=True).invitation
    assert time.monotonic() - began < SOONEST_CLOSE_SECONDS
