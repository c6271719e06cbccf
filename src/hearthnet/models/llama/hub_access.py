"""How the model hub is asked: by which route, in whose name, and what its failures mean to the user."""

import errno
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import TypeVar

import httpx2
import huggingface_hub as hub
from huggingface_hub.utils._http import default_client_factory, hf_request_event_hook

from hearthnet.models.engine import EngineError
from hearthnet.net.dialling import parse_proxy, proxy_for

T = TypeVar("T")
Token = str | bool
"""An account's token, or False for none."""

# With these the hub turns a stranger away from a gated or private repository.
_TURNED_AWAY = 401, 403, 404

_find_token: ContextVar[Callable[[], str | None]] = ContextVar("find_token", default=hub.get_token)


class _Routes(httpx2.BaseTransport):
    """Sends each request, a redirected one too, the way that a link to its host would go."""

    def __init__(self, proxy: str) -> None:
        self._proxy = proxy
        self._transports: dict[str | None, httpx2.HTTPTransport] = {}

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        port = request.url.port or (443 if request.url.scheme == "https" else 80)
        if (url := proxy_for(self._proxy, request.url.host, port)) not in self._transports:
            self._transports[url] = httpx2.HTTPTransport(proxy=_as_proxy(url) if url else None)
        return self._transports[url].handle_request(request)

    def close(self) -> None:
        for transport in self._transports.values():
            transport.close()


def _as_proxy(url: str) -> httpx2.Proxy:
    socks, host, port, user, password = parse_proxy(url)
    address = httpx2.URL(scheme="socks5h" if socks else "http", host=host, port=port)
    return httpx2.Proxy(address, auth=(user, password) if user else None)


def route(proxy: str) -> None:
    """From now on the whole process asks the hub by a node's setting `proxy`, and in no other way.

    The client's native transport, Xet, is off, since it reads the proxy variables by rules of its own and
    goes direct where it can't use them.
    """
    hub.constants.HF_HUB_DISABLE_XET = hub.constants.HF_HUB_DISABLE_TELEMETRY = True
    hooks = {"request": [hf_request_event_hook]}
    hub.set_client_factory(
        lambda: httpx2.Client(transport=_Routes(proxy), event_hooks=hooks, follow_redirects=True)
    )


@contextmanager
def as_gateway(proxy: str) -> Iterator[None]:
    """Within it the hub learns no more of the user than a relay does. `proxy` is the gateway's setting."""
    settings = hub.constants
    before = settings.HF_HUB_DISABLE_XET, settings.HF_HUB_DISABLE_TELEMETRY
    route(proxy)
    finder = _find_token.set(lambda: os.environ.get("HF_TOKEN"))
    try:
        yield
    finally:
        _find_token.reset(finder)
        hub.set_client_factory(default_client_factory)
        settings.HF_HUB_DISABLE_XET, settings.HF_HUB_DISABLE_TELEMETRY = before


def anonymously_first(ask: Callable[[Token], T]) -> T:
    """The user's account is named only if the hub won't answer without one."""
    try:
        return ask(False)
    except hub.errors.HfHubHTTPError as error:
        if error.response.status_code not in _TURNED_AWAY or not (token := _find_token.get()()):
            raise
    return ask(token)


@contextmanager
def asking_the_hub(source: str) -> Iterator[None]:
    try:
        yield
    except hub.errors.GatedRepoError as error:
        raise EngineError(
            f"{source} is only for accounts that have accepted its terms. Do that and set HF_TOKEN, or set "
            "'weights' to a copy on this machine."
        ) from error
    except Exception as error:  # The client raises its own errors and those of two transports.
        raise EngineError(
            disk_fault(error)
            or f"Can't download {source} from the model hub {_cause(error)} A host can also have 'weights' "
            "set to a copy on this machine."
        ) from error


def is_busy(error: Exception) -> bool:
    status = _status(error)
    return status == 429 or status >= 500


def _status(error: Exception) -> int:
    return error.response.status_code if isinstance(error, hub.errors.HfHubHTTPError) else 0


def _cause(error: Exception) -> str:
    kind = f"status {status}" if (status := _status(error)) else type(error).__name__
    return f"({kind}). {'Try again later' if is_busy(error) else 'Check the name and the connection'}."


def disk_fault(error: Exception) -> str:
    """The hub's errors are OSErrors too, and its native transport gives the system's only as text."""
    for number in (errno.ENOSPC, errno.EDQUOT, errno.EROFS):
        if getattr(error, "errno", None) == number or os.strerror(number) in str(error):
            return (
                f"The model's files can't be written to the disk: {os.strerror(number)}. Free some space, or "
                "set XDG_CACHE_HOME to a folder on another."
            )
    return ""
