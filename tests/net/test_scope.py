"""In a public network, no relay can aim a node's dials at a private address. These dial only loopback."""

import asyncio
import socket
from contextlib import closing
from types import SimpleNamespace

import pytest

from hearthnet.net.runtime import Runtime
from hearthnet.node.state import folder_runtime
from tests.net.test_link import RELAY, Recorder
from tests.net.test_sockets import serve_proxy, with_relay

# Founders' addresses are only classified.
PUBLIC = "1.2.3.4"
NAMES = {"public.test": PUBLIC, "private.test": "10.0.0.1", "ours.test": "127.0.0.1"}


@pytest.fixture(autouse=True)
def looked_up(monkeypatch):
    real, names = socket.getaddrinfo, []

    def getaddrinfo(host, port, *others, **options):
        names.append(host)
        return real(NAMES.get(host, host), port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    return names


def runtime_among(founders: list[str], proxy: str = "none") -> Runtime:
    addresses = ["", *(f"{host}:7700" for host in founders)]
    genesis = SimpleNamespace(founders=[SimpleNamespace(address=address) for address in addresses])
    return folder_runtime(SimpleNamespace(proxy=proxy), genesis)


async def opens(runtime: Runtime, address: str) -> bool:
    near = Recorder()
    link = runtime.dial(address, RELAY.id, None, near)
    while not (near.opened or near.closed):
        await asyncio.sleep(0.01)
    link.close()
    return bool(near.opened)


@pytest.mark.parametrize("listed", ["127.0.0.1", "ours.test", "2130706433", "[::ffff:127.0.0.1]"])
@pytest.mark.parametrize("founders", [[PUBLIC], ["public.test", "gone.test"]])
def test_a_public_network_dials_no_private_address_however_it_is_spelt(founders, listed):
    async def scene(port, far):
        assert not await opens(runtime_among(founders), f"{listed}:{port}")

    with_relay(scene)


@pytest.mark.parametrize("founders", [["127.0.0.1"], [PUBLIC, "private.test"], ["gone.test"]])
def test_a_network_that_is_not_known_to_be_public_dials_any(founders):
    async def scene(port, far):
        assert await opens(runtime_among(founders), f"ours.test:{port}")

    with_relay(scene)


def test_a_proxy_is_given_no_private_address_and_no_founder_is_looked_up_beside_it(looked_up):
    async def scene(port, far):
        asked = []
        server, url = await serve_proxy("http", port, asked)
        with closing(server):
            runtime = runtime_among([PUBLIC, "public.test"], url)
            assert not await opens(runtime, f"127.0.0.1:{port}") and not asked
            assert await opens(runtime, f"public.test:{port}")  # Our proxy leads only to our relay.
        assert not NAMES.keys() & looked_up

    with_relay(scene)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a proxy looks names up itself")
def test_a_name_leads_a_proxy_to_no_private_address():
    async def scene(port, far):
        server, url = await serve_proxy("http", port, [])
        with closing(server):
            assert not await opens(runtime_among([PUBLIC], url), f"ours.test:{port}")

    with_relay(scene)
