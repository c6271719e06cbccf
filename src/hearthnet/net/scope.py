"""Which addresses a node may dial. A relay lists its own, and could name one behind the node's firewall.

A network is public if all its founding relays are, and its nodes then dial only public addresses. One that
was founded on a private network, or on one machine, has no such limit.
"""

import asyncio
import socket
from collections.abc import Iterable
from ipaddress import ip_address

# Founders' names may have had no address only because the machine was offline.
LOOK_AGAIN_SECONDS = 600.0


def is_numeric(host: str) -> bool:
    try:
        ip_address(host)
    except ValueError:
        return False
    return True


def _is_public(ip: str) -> bool:
    address = ip_address(ip)
    return (getattr(address, "ipv4_mapped", None) or address).is_global


class Scope:
    def __init__(self, founders: Iterable[str]) -> None:
        """`founders` are the hosts in the founding relays' addresses."""
        hosts = set(founders)
        self._ips = set(filter(is_numeric, hosts))
        self._names = hosts - self._ips
        self._lookup: asyncio.Task[set[str]] | None = None
        self._look_again = 0.0

    async def admits(self, ip: str, look_up: bool) -> bool:
        """Without `look_up`, as behind a proxy, no name is looked up, and so none counts."""
        if _is_public(ip) or not all(map(_is_public, self._ips)):
            return True
        founders = self._ips | (await self._named() if look_up else set())
        return not (founders and all(map(_is_public, founders)))

    async def _named(self) -> set[str]:
        loop = asyncio.get_running_loop()
        if not self._lookup or loop.time() >= self._look_again:
            self._lookup = loop.create_task(_look_up(self._names))
            self._look_again = loop.time() + LOOK_AGAIN_SECONDS
        return await asyncio.shield(self._lookup)


async def _look_up(names: Iterable[str]) -> set[str]:
    lookups = (asyncio.to_thread(socket.getaddrinfo, name, None, type=socket.SOCK_STREAM) for name in names)
    answers = await asyncio.gather(*lookups, return_exceptions=True)
    return {str(each[4][0]) for found in answers if isinstance(found, list) for each in found}
