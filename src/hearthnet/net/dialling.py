"""Opens the TCP connection under a link: directly, or through the user's proxy and then in no other way."""

import asyncio
import os
import socket
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore[attr-defined]

import aiohappyeyeballs

from hearthnet.net.names import Found, Names, Target, literal
from hearthnet.net.scope import Scope, public_part

DIRECT = "none"
FROM_ENVIRONMENT = ""
# The wait before a name's next address is tried beside the first (RFC 8305), so a dead route costs little.
NEXT_ADDRESS_SECONDS = 0.25
# How long a proxy may take to connect. Tor's own limit, `SocksTimeout`, is two minutes.
PROXY_SECONDS = 120.0
AWAITING_PROXY = "The proxy has yet to connect to a relay, and is given two minutes."
PRIVATE_ADDRESS = (
    "A relay's address is a private one, and this network is public, so it was not dialled. If that relay is "
    "on your own LAN, start this node with --private-addresses."
)
_FORM = "a proxy is given as socks5://HOST:PORT or http://HOST:PORT"
_USUAL_PORTS = {"socks5": 1080, "socks5h": 1080, "http": 80}


class DialFailed(OSError):
    """Its text is for the user, and has none of the proxy's words and no password."""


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
    # What python-socks can send to either kind. SOCKS gives a length one byte, and HTTP ends a user at ":".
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


def proxy_for(setting: str, host: str, port: int) -> str | None:
    if setting != FROM_ENVIRONMENT:
        return None if setting == DIRECT else setting
    proxies = getproxies_environment() | named_proxies()
    exempt = proxy_bypass_environment(f"{host}:{port}", proxies)
    return None if exempt else proxies.get("all") or proxies.get("https")


class Dialler:
    def __init__(self, proxy: str, scope: Scope | None) -> None:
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
        if not (found := await self._allowed(target, await self._names.find(target))):
            raise OSError("the name has no address")
        return await aiohappyeyeballs.start_connection(found, happy_eyeballs_delay=NEXT_ADDRESS_SECONDS)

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
    from python_socks.async_.asyncio import Proxy

    try:
        socks, name, number, user, password = parse_proxy(url)
    except ValueError as error:
        raise DialFailed(f"The proxy can't be used: {error}.") from error
    kind = ProxyType.SOCKS5 if socks else ProxyType.HTTP
    try:
        # The proxy looks names up, so that no DNS query shows which relays are used.
        return await Proxy(kind, name, number, user, password, rdns=True).connect(host, port, PROXY_SECONDS)
    except (ProxyError, ProxyTimeoutError) as error:
        raise DialFailed(f"The proxy at {name}:{number} would not connect to a relay.") from error
    except OSError as error:
        raise DialFailed(f"The proxy at {name}:{number} can't be reached.") from error
