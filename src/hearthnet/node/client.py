"""Asking a node on this machine."""

import http.client
import json
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager
from typing import Any
from urllib.parse import urlsplit

NODE_HEADER = "Hearthnet-Node"


class OtherNode(OSError):
    """The node that answered is not the one that was meant."""


def meant_for(node: bytes) -> dict[str, str]:
    """Headers for which any other node refuses a request. A folder's address may be another's by now."""
    return {NODE_HEADER: node.hex()} if node else {}


def read_verdicts(base_url: str, timeout: float, after: int = 0) -> list[dict[str, Any]]:
    found: list[dict[str, Any]] = []
    while page := json.loads(fetch(f"{base_url}/verdicts?after={after + len(found)}", timeout)):
        found += page
    return found


def fetch(url: str, timeout: float, api_key: str = "", body: Any = None, node: bytes = b"") -> bytes:
    """The body of the reply to a `request`. Raises OSError unless the reply is a 200."""
    with request(url, timeout, api_key, body, meant_for(node)) as reply:
        if reply.status == http.client.MISDIRECTED_REQUEST:
            raise OtherNode("another node has that address")
        if reply.status != http.client.OK:
            raise OSError(f"HTTP {reply.status}")
        return reply.read()


@contextmanager
def request(
    url: str, timeout: float | None, api_key: str, body: Any = None, headers: Mapping[str, str] = {}
) -> Iterator[http.client.HTTPResponse]:
    """A GET, or a POST of bytes or JSON, which no proxy setting or redirect can divert. Raises OSError."""
    try:
        parts = urlsplit(url)
        parts.netloc.encode("idna")
        path = url.partition(parts.netloc)[2]
    except ValueError as error:
        raise OSError("it is no http address") from error
    kind = http.client.HTTPSConnection if parts.scheme == "https" else http.client.HTTPConnection
    # As UTF-8, which is how a node reads it. Given text, http.client would use Latin-1.
    key = {"Authorization": f"Bearer {api_key}".encode()} if api_key else {}
    try:
        with closing(kind(parts.netloc, timeout=timeout)) as connection:
            data = body if isinstance(body, bytes | None) else json.dumps(body)
            connection.request("GET" if body is None else "POST", path, data, {**headers, **key})
            with connection.getresponse() as reply:
                yield reply
    except http.client.HTTPException as error:
        raise OSError("no whole HTTP reply came") from error
