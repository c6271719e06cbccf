"""Opens the TCP connection under a link: directly, or through the user's proxy and then in no other way."""

import asyncio
import os
import re
import socket
from base64 import b64encode
from collections.abc import Mapping
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore[attr-defined]

import aiohappyeyeballs

from hearthnet.net.names import Found, Names, Target, literal
from hearthnet.net.scope import Scope, public_part

DIRECT = "none"
FROM_ENVIRONMENT = ""
Proxy = str | Mapping[str, str]
"""A URL, one of those two, or the `proxy_variables` of another process."""
# The wait before a name's next address is tried beside the first (RFC 8305), so a dead route costs little.
NEXT_ADDRESS_SECONDS = 0.25
# How long a proxy may take to connect. Tor's own limit, `SocksTimeout`, is two minutes.
PROXY_SECONDS = 120.0
AWAITING_PROXY = "The proxy has yet to connect to a relay, and is given two minutes."
PRIVATE_ADDRESS = (
    "A relay's address is a private one, and this network is public, so it was not dialled. If that relay is "
    "on your own LAN, start this node with --private-addresses."
)
NOT_PERMITTED = "It was not dialled, since it may not see your address."
# The most to read of an HTTP proxy's reply, which is a line and a few headers.
_MAX_REPLY_BYTES = 64 << 10
_FORM = "a proxy is given as socks5://HOST:PORT or http://HOST:PORT"
_USUAL_PORTS = {"socks5": 1080, "socks5h": 1080, "http": 80}


class DialFailed(OSError):
    """Its text is for the user, and has none of the proxy's words and no password."""


class _TunnelRefused(Exception):
    pass


def parse_proxy(url: str) -> tuple[bool, str, int, str, str]:
    """Whether it is SOCKS, and its host, port, user and password. Raises ValueError, which quotes none."""
    try:
        parts = urlsplit(url if "://" in url else f"http://{url}")
        port = parts.port
    except ValueError:
        raise ValueError(_FORM) from None
    if parts.scheme not in _USUAL_PORTS or not parts.hostname:
        raise ValueError(_FORM)
    user, password = unquote(parts.username or ""), unquote(parts.password or "")
    # What can be sent to either kind. SOCKS gives a length one byte, and HTTP ends a user at ":".
    if not (user + password).isascii() or max(len(user), len(password)) > 255 or ":" in user:
        raise ValueError(
            "a proxy's user and password take up to 255 ASCII characters each, and a user no colon"
        )
    return parts.scheme != "http", parts.hostname, port or _USUAL_PORTS[parts.scheme], user, password


def named_proxies() -> dict[str, str]:
    """Those that the environment names, as curl reads it. To urllib, an empty `all_proxy` hides ALL_PROXY."""
    names = {scheme: f"{scheme}_proxy" for scheme in ("all", "https")}
    return {
        scheme: url
        for scheme, name in names.items()
        if (url := os.environ.get(name) or os.environ.get(name.upper()))
    }


def proxy_variables() -> dict[str, str]:
    """The environment's proxies and what it exempts from them. Empty if it names none."""
    proxies = named_proxies()
    return proxies and proxies | {"no": getproxies_environment().get("no", "")}


def proxy_for(setting: Proxy, host: str, port: int) -> str | None:
    if isinstance(setting, str) and setting != FROM_ENVIRONMENT:
        return None if setting == DIRECT else setting
    proxies = proxy_variables() if isinstance(setting, str) else setting
    exempt = proxy_bypass_environment(f"{host}:{port}", proxies)
    return None if exempt else proxies.get("all") or proxies.get("https")


class Dialler:
    def __init__(self, proxy: Proxy, scope: Scope | None) -> None:
        """Without a `scope` it dials any address."""
        self._proxy = proxy
        self._scope = scope
        self._names = Names()

    def is_proxied(self, host: str, port: int) -> bool:
        return bool(proxy_for(self._proxy, host, port))

    async def connect(self, host: str, port: int) -> socket.socket:
        """Raises OSError."""
        target = host, port
        # Guard: test_a_proxy_that_is_down_is_never_gone_round
        if url := proxy_for(self._proxy, host, port):
            await self._allowed(target, literal(target))
            return await _through_proxy(url, host, port)
        if self._scope:
            self._scope.survey(self._ask_unless_proxied)
        return await _connect_to(await self._allowed(target, await self._names.find(target)))

    async def _allowed(self, target: Target, found: Found) -> Found:
        """These very addresses are then dialled, so no name gets round the check."""
        scope, public = self._scope, public_part(found)
        if not scope or public == found or target in scope.named or await scope.is_private():
            return found
        # Guard: test_a_refused_address_is_named_with_its_remedy
        if not public:
            raise DialFailed(PRIVATE_ADDRESS)
        return public

    def _ask_unless_proxied(self, target: Target) -> asyncio.Future[Found]:
        if not self.is_proxied(*target):
            return self._names.ask(target)
        (unasked := asyncio.get_running_loop().create_future()).set_result(literal(target))
        return unasked


async def _through_proxy(url: str, host: str, port: int) -> socket.socket:
    # Imported here, since few nodes have a proxy.
    from python_socks import ProxyError, ProxyTimeoutError, ProxyType
    from python_socks.async_.asyncio import Proxy as Socks

    try:
        socks, name, number, user, password = parse_proxy(url)
    except ValueError as error:
        raise DialFailed(f"The proxy can't be used: {error}.") from error
    try:
        # The proxy looks names up, so that no DNS query shows which relays are used.
        if socks:
            proxy = Socks(ProxyType.SOCKS5, name, number, user, password, rdns=True)
            return await proxy.connect(host, port, PROXY_SECONDS)
        async with asyncio.timeout(PROXY_SECONDS):
            return await _tunnel((name, number), user and f"{user}:{password}", host, port)
    except (ProxyError, ProxyTimeoutError, TimeoutError, _TunnelRefused) as error:
        raise DialFailed(f"The proxy at {name}:{number} would not connect to a relay.") from error
    except OSError as error:
        raise DialFailed(f"The proxy at {name}:{number} can't be reached.") from error


async def _tunnel(proxy: Target, login: str, host: str, port: int) -> socket.socket:
    """Through an HTTP proxy. python-socks reads only once, and would leave the reply's end to the link."""
    loop, authority = asyncio.get_running_loop(), f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    request = f"CONNECT {authority} HTTP/1.1\r\nHost: {authority}\r\n"
    if login:
        request += f"Proxy-Authorization: Basic {b64encode(login.encode()).decode()}\r\n"
    connection = await _connect_to(await Names().find(proxy))
    try:
        await loop.sock_sendall(connection, f"{request}\r\n".encode())
        reply = b""
        # A relay speaks only when spoken to, so nothing follows the reply.
        while not reply.endswith((b"\n\r\n", b"\n\n")):
            if not (more := await loop.sock_recv(connection, _MAX_REPLY_BYTES - len(reply))):
                raise _TunnelRefused
            reply += more
            if b"\n" in reply and not re.match(rb"\S+ +2\d\d\s", reply):
                raise _TunnelRefused
    except BaseException:
        connection.close()
        raise
    return connection


async def _connect_to(found: Found) -> socket.socket:
    if not found:
        raise OSError("the name has no address")
    return await aiohappyeyeballs.start_connection(found, happy_eyeballs_delay=NEXT_ADDRESS_SECONDS)
