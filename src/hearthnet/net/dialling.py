"""Opens the TCP connection under a link: directly, or through the user's proxy and then in no other way."""

import asyncio
import socket
from functools import partial
from ipaddress import ip_address
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore[attr-defined]

import aiohappyeyeballs

DIRECT = "none"
FROM_ENVIRONMENT = ""
# The wait before a name's next address is tried beside the first (RFC 8305), so a dead route costs little.
NEXT_ADDRESS_SECONDS = 0.25
_USUAL_PORTS = {"socks5": 1080, "socks5h": 1080, "http": 80}


class ProxyFailed(OSError):
    """Its text is for the user, and has none of the proxy's words and no password."""


def parse_proxy(url: str) -> tuple[bool, str, int, str, str]:
    """Whether it is SOCKS, and its host, port, user and password. Raises ValueError."""
    parts = urlsplit(url if "://" in url else f"http://{url}")
    if parts.scheme not in _USUAL_PORTS or not parts.hostname:
        raise ValueError("a proxy is given as socks5://HOST:PORT or http://HOST:PORT")
    user, password = unquote(parts.username or ""), unquote(parts.password or "")
    return parts.scheme != "http", parts.hostname, parts.port or _USUAL_PORTS[parts.scheme], user, password


def proxy_for(setting: str, host: str, port: int) -> str | None:
    if setting != FROM_ENVIRONMENT:
        return None if setting == DIRECT else setting
    proxies = getproxies_environment()
    exempt = proxy_bypass_environment(f"{host}:{port}", proxies)
    return None if exempt else proxies.get("all") or proxies.get("https")


async def connected_socket(host: str, port: int, proxy: str) -> socket.socket:
    """Raises OSError."""
    # Guard: test_a_proxy_that_is_down_is_never_gone_round
    if url := proxy_for(proxy, host, port):
        return await _through_proxy(url, host, port)
    # The standard library's thread and not uvloop's look-up, which raises if it outlasts the loop.
    lookup = partial(socket.getaddrinfo, host, port, type=socket.SOCK_STREAM)
    found = lookup() if _is_numeric(host) else await asyncio.to_thread(lookup)
    return await aiohappyeyeballs.start_connection(found, happy_eyeballs_delay=NEXT_ADDRESS_SECONDS)


def _is_numeric(host: str) -> bool:
    try:
        ip_address(host)
    except ValueError:
        return False
    return True


async def _through_proxy(url: str, host: str, port: int) -> socket.socket:
    # Imported here, since few nodes have a proxy.
    from python_socks import ProxyError, ProxyType
    from python_socks.async_.asyncio import Proxy

    try:
        socks, name, number, user, password = parse_proxy(url)
    except ValueError as error:
        raise ProxyFailed("The proxy must be given as socks5://HOST:PORT or http://HOST:PORT.") from error
    kind = ProxyType.SOCKS5 if socks else ProxyType.HTTP
    try:
        # The proxy looks names up, so that no DNS query shows which relays are used.
        return await Proxy(kind, name, number, user, password, rdns=True).connect(host, port)
    except ProxyError as error:
        raise ProxyFailed(f"The proxy at {name}:{number} would not connect to a relay.") from error
    except OSError as error:
        raise ProxyFailed(f"The proxy at {name}:{number} can't be reached.") from error
