"""Asks relays from a command: about themselves, and whether they can dial this one."""

import asyncio
import socket
from collections.abc import Mapping
from enum import Enum
from ipaddress import ip_address

from hearthnet.net.runtime import Runtime
from hearthnet.net.sockets import split_address
from hearthnet.node.config import RelayConfig
from hearthnet.node.process import bind_error
from hearthnet.node.visit import Visit
from hearthnet.relay.reach import Answer, Dialled, DialMe, Doorbell, Inquiry, Knock, Question

# Under the usual limit of open files.
_LINKS_AT_ONCE = 200


class Reach(Enum):
    YES = "yes"
    NO = "no"
    UNKNOWN = "unknown"


async def answers(runtime: Runtime, address: str, relay: bytes) -> bool:
    outcome: asyncio.Queue[bool] = asyncio.Queue()
    Knock(runtime, address, relay, outcome.put_nowait)
    return await outcome.get()


async def ask_relays(
    runtime: Runtime, relays: Mapping[bytes, str], question: Question
) -> dict[bytes, Answer | str]:
    """Each one's reply, or the trouble with its link."""
    places = asyncio.Semaphore(_LINKS_AT_ONCE)

    async def ask(relay: bytes) -> Answer | str:
        outcome: asyncio.Queue[Answer | str] = asyncio.Queue()
        async with places:
            Inquiry(runtime, relays[relay], relay, question, outcome.put_nowait)
            return await outcome.get()

    return dict(zip(relays, await asyncio.gather(*map(ask, relays)), strict=True))


async def check_reach(visitor: Visit, config: RelayConfig, listening: bool) -> tuple[Reach, str]:
    """Unless the relay is `listening` already, this listens in its place until the visit ends."""
    address, key = config.address, visitor.folder.key
    name, port = split_address(address)
    try:
        found = await asyncio.get_running_loop().getaddrinfo(name, port, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError):
        return Reach.NO, f"the name in {address} has no IP address; correct it with --address"
    named = {str(each[4][0]) for each in found}
    if not listening:
        try:
            visitor.runtime.listen(config.bind, key, Doorbell())
        except OSError as error:
            raise bind_error(config.bind, "listen", error) from error
    replies = await _ask_to_be_dialled(visitor, key.id, port, named)
    reached = [reply.ip for reply in replies if reply.reached]
    if named.intersection(reached):
        return Reach.YES, f"another relay reached this one at {address}"
    seen_elsewhere = replies and not named.intersection(reply.ip for reply in replies)
    # A machine with several addresses may dial out from another than the one that it offers. Other relays
    # dial back only the first, so it tries the second itself.
    plausible = seen_elsewhere and (reached or _no_more_private(named, replies[0].ip))
    if plausible and await answers(visitor.runtime, address, key.id):
        return Reach.YES, f"this machine dials out from {replies[0].ip}, and reached itself at {address}"
    if not replies:
        return Reach.UNKNOWN, f"no other relay answered, so run hearthnet doctor later to check {address}"
    if seen_elsewhere:
        return Reach.NO, (
            f"other relays see this machine as {replies[0].ip}, and did not reach it at {address}; "
            "give its public address with --address"
        )
    return Reach.NO, (
        f"other relays can't reach {address}; open TCP port {port} in the firewall and forward it to this "
        "machine, or run a host, which needs no open port"
    )


async def _ask_to_be_dialled(visitor: Visit, node: bytes, port: int, named: set[str]) -> list[Dialled]:
    """The replies, up to the first that settles it."""
    others = {relay: address for relay, address in visitor.some_relays().items() if relay != node}
    outcomes: asyncio.Queue[Answer | str] = asyncio.Queue()
    for relay, address in others.items():
        Inquiry(visitor.runtime, address, relay, DialMe(node, port), outcomes.put_nowait)
    replies = []
    for _ in others:
        if isinstance(reply := await outcomes.get(), Dialled):
            replies.append(reply)
            if reply.reached and reply.ip in named:
                break
    return replies


def _no_more_private(named: set[str], seen: str) -> bool:
    """A machine reaches itself at a private address too, which others can't if they see a public one."""
    ranks = [(not ip.is_loopback, ip.is_global) for ip in map(ip_address, (seen, *named))]
    return max(ranks[1:]) >= ranks[0]
