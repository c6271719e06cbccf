"""Keeps web pages and other machines away from a node's local HTTP address.

A page on another site can make the user's browser send requests to loopback, and can point its own name
there to read the replies. The first shows in Origin or Sec-Fetch-Site, and the second in Host. A key
does the work of the Host check, so a node with a key may be called by any name.
"""

import base64
import contextlib
import hmac
import ipaddress
import re
from collections.abc import Sequence
from functools import partial
from urllib.parse import unquote, urlsplit

from aiohttp import web
from aiohttp.typedefs import Handler

from hearthnet.node.errors import SetupError

# A scheme's default port, which browsers leave out of an Origin.
_DEFAULT_PORT = re.compile(r"^(?:(http://.*):80|(https://.*):443)$")
_ASK_PASSWORD = {"WWW-Authenticate": 'Basic realm="The password is api_key in config.toml", charset="UTF-8"'}
_GIVE_PASSWORD = "Reload, and give the api_key in this node's config.toml as the password, with any name."

PUBLIC = "public"
"""The name of the route that needs no key: files that are the same on every node."""
OWNERS_PAGE = "page"
"""The name of the route that a browser opens by itself, and so asks for the key as a password."""
OWNERS_BUTTON = "button"
"""The name of the route to which that page's form is sent."""
FROM_SCRIPT = "X-Requested-With"
"""The header with which that page refreshes itself. A browser's dialog for a password would stall that."""

PAGE_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


def check_exposure(address: str, api_key: str) -> None:
    if not api_key and not is_loopback(address):
        raise SetupError(
            f"anyone who can reach {address} could use this node; set api_key, or listen on 127.0.0.1"
        )


def protect(app: web.Application, address: str, api_key: str, origins: Sequence[str] = ()) -> None:
    """Protect every route of `app`, which will listen at "host:port". Pages from `origins` may call it."""
    check_exposure(address, api_key)
    allowed = frozenset(_DEFAULT_PORT.sub(r"\1\2", origin.rstrip("/").lower()) for origin in origins)

    @web.middleware
    async def check(request: web.Request, handler: Handler) -> web.StreamResponse:
        headers = request.headers
        route = request.match_info.route.name
        refuse = partial(error_reply, as_ollama=request.path.startswith("/api/"))
        opened = route in (PUBLIC, OWNERS_PAGE) and headers.get("Sec-Fetch-Dest") == "document"
        if not api_key and not is_loopback(headers.get("Host", "localhost")):
            return refuse(403, "forbidden_host", "Call this node at 127.0.0.1 or localhost, or set api_key.")
        if headers.get("Origin") in allowed:
            if request.method == "OPTIONS":
                return _preflight()
        elif _from_another_site(request) and not opened:
            return refuse(
                403,
                "forbidden_origin",
                "Other web pages may not call this node. If you trust this one, add it to allowed_origins.",
            )
        if api_key and route != PUBLIC and not _has_key(request, api_key):
            if route == OWNERS_PAGE and FROM_SCRIPT in headers:
                return refuse(401, "invalid_api_key", _GIVE_PASSWORD)
            if route == OWNERS_PAGE or (route == OWNERS_BUTTON and "text/html" in headers.get("Accept", "")):
                return web.Response(status=401, text=_GIVE_PASSWORD, headers=_ASK_PASSWORD)
            return refuse(401, "invalid_api_key", "Send this node's api_key as 'Authorization: Bearer KEY'.")
        return await handler(request)

    async def let_origin_read(request: web.Request, response: web.StreamResponse) -> None:
        if (origin := request.headers.get("Origin", "")) in allowed:
            response.headers["Access-Control-Allow-Origin"] = origin
            response.headers["Access-Control-Expose-Headers"] = "*"
            response.headers["Vary"] = "Origin"

    app.middlewares.append(check)
    if allowed:
        app.on_response_prepare.append(let_origin_read)


def is_loopback(authority: str) -> bool:
    """Whether "host" or "host:port" can only mean this machine. No name is looked up."""
    try:
        parts = urlsplit(f"//{authority}")
        if parts.netloc != authority or "@" in authority:
            return False
        return parts.hostname == "localhost" or ipaddress.ip_address(parts.hostname or "").is_loopback
    except ValueError:
        return False


def _from_another_site(request: web.Request) -> bool:
    if (origin := request.headers.get("Origin")) is not None:
        host = request.headers.get("Host")
        return origin not in (f"http://{host}", f"https://{host}")
    return request.headers.get("Sec-Fetch-Site", "none") not in ("none", "same-origin")


def _has_key(request: web.Request, api_key: str) -> bool:
    """Anthropic's clients send it as x-api-key, and the gateway's page sends it percent-encoded.

    A browser repeats a password unasked, so one opens only the owner's page and its button.
    """
    scheme, _, credentials = request.headers.get("Authorization", "").partition(" ")
    bearer = credentials if scheme.lower() == "bearer" else ""
    offers = [bearer, unquote(bearer), request.headers.get("x-api-key", "")]
    if scheme.lower() == "basic" and request.match_info.route.name in (OWNERS_PAGE, OWNERS_BUTTON):
        with contextlib.suppress(ValueError):
            offers.append(base64.b64decode(credentials).decode().partition(":")[2])
    return any(
        hmac.compare_digest(key.strip().encode(errors="surrogateescape"), api_key.encode()) for key in offers
    )


def _preflight() -> web.Response:
    return web.Response(
        status=204,
        headers={
            "Access-Control-Allow-Methods": "GET, POST",
            "Access-Control-Allow-Headers": "Authorization, *",
            "Access-Control-Max-Age": "600",
        },
    )


def error_object(status: int, code: str, message: str, param: str | None = None) -> dict[str, str | None]:
    """In OpenAI's form."""
    kind = {429: "rate_limit_error"}.get(status, "invalid_request_error" if status < 500 else "server_error")
    return {"message": message, "type": kind, "param": param, "code": code}


def error_reply(status: int, code: str, message: str, as_ollama: bool = False) -> web.Response:
    headers = {"WWW-Authenticate": "Bearer"} if status == 401 else None
    body = {"error": message, "code": code} if as_ollama else {"error": error_object(status, code, message)}
    return web.json_response(body, status=status, headers=headers)
