"""In a public network, no relay should be able to aim a node's dials at a private address."""

import asyncio
import socket
import threading
from contextlib import closing

import pytest
from msgspec.structs import replace

from hearthnet.lab.launch.plan import Plan
from hearthnet.net import names
from hearthnet.net.dialling import PRIVATE_ADDRESS
from hearthnet.net.scope import Scope, public_part
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node.config import GatewayConfig, HostConfig, RelayConfig
from hearthnet.node.folder import Folder
from hearthnet.node.visit import Visit
from tests.net.test_link import RELAY, Recorder
from tests.net.test_sockets import with_relay

pytestmark = pytest.mark.real


def test_a_public_network_dials_no_private_address(tmp_path):
    genesis = Plan(seed="s", sizes={"relay": 4, "host": 5, "gateway": 0}, first_port=2000).genesis()
    # The founders' address is never dialled here.
    founders = tuple(replace(each, address=each.address and "1.2.3.4:7700") for each in genesis.founders)
    (folder := Folder(tmp_path)).config = HostConfig()

    async def scene(port, far):
        with closing(Visit(folder, replace(genesis, founders=founders))) as visitor:
            visitor.runtime.dial(f"127.0.0.1:{port}", RELAY.id, None, near := Recorder())
            while not (near.opened or near.closed):
                await asyncio.sleep(0.01)
            assert not near.opened

    with_relay(scene)


PUBLIC, PRIVATE = "1.2.3.4", "127.0.0.1"


@pytest.fixture
def dns(monkeypatch):
    """By name, an address, or an event that the look-up of a dead name waits for."""
    records, real = {}, socket.getaddrinfo

    def getaddrinfo(host, port, type=0, flags=0):
        if not flags and isinstance(records.get(host), threading.Event):
            records[host].wait(30)
        address = records.get(host) if not flags and isinstance(records.get(host), str) else host
        return real(address, port, type=type, flags=socket.AI_NUMERICHOST)

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    return records


def founded_at(path, hosts, config=None):
    genesis = Plan(seed="s", sizes={"relay": len(hosts), "host": 5, "gateway": 0}, first_port=2000).genesis()
    left = list(hosts)
    founders = tuple(
        replace(each, address=each.address and f"{left.pop()}:7700") for each in genesis.founders
    )
    folder = Folder(path)
    folder.config, folder.genesis = config or HostConfig(), replace(genesis, founders=founders)
    return folder


async def dial(runtime, address):
    link = runtime.dial(address, RELAY.id, None, near := Recorder())
    while not (near.opened or near.closed):
        await asyncio.sleep(0.01)
    return bool(near.opened) or link.trouble


def started(folder):
    return SocketRuntime(asyncio.get_running_loop(), folder.proxy, folder.scope())


@pytest.mark.parametrize("host", [PRIVATE, "2130706433", "0x7f.1", "[::ffff:127.0.0.1]", "home.test"])
def test_a_refused_address_is_named_with_its_remedy(tmp_path, dns, host):
    dns["home.test"] = PRIVATE

    async def scene(port, far):
        assert await dial(started(founded_at(tmp_path, [PUBLIC] * 4)), f"{host}:{port}") == PRIVATE_ADDRESS
        assert not far.opened

    with_relay(scene)


@pytest.mark.parametrize(
    "host",
    [
        *("10.0.0.1", "169.254.1.1", "100.64.0.1", "0.0.0.0", "224.0.0.1"),
        *("::1", "fe80::1", "fd00::1", "fec0::1", "::10.0.0.1", "64:ff9b::a00:1", "2002:a00:1::1"),
        *("64:ff9b:1::a00:1", "::ffff:0:a00:1"),
        *("64:ff9b:1:a00:0:100:102:304", "64:ff9b:1:10a:0:1:102:304", "64:ff9b:1:101:a:0:102:304"),
    ],
)
def test_each_kind_of_private_address_is_known(host):
    found = [(0, 0, 0, "", (each, 1)) for each in (host, PUBLIC, "2606:4700::1", "64:ff9b::102:304")]
    assert public_part(found) == found[1:]


@pytest.mark.parametrize(
    ("addresses", "private"),
    [
        ([PUBLIC, PUBLIC, PUBLIC, PRIVATE], False),
        ([PUBLIC, PUBLIC, PRIVATE, PRIVATE], True),
        ([None, None, PRIVATE, PRIVATE], True),
        ([None, PUBLIC, PUBLIC, PUBLIC], False),
    ],
)
def test_the_founders_names_decide_once(tmp_path, dns, addresses, private):
    hosts = [f"relay{number}.test" for number in range(4)]
    dns.update(zip(hosts, addresses, strict=True))

    async def scene(port, far):
        for _ in range(2):
            result = await dial(started(founded_at(tmp_path, hosts)), f"{PRIVATE}:{port}")
            assert result == (private or PRIVATE_ADDRESS)
            dns.update(dict.fromkeys(hosts, PUBLIC if private else PRIVATE))

    with_relay(scene)


@pytest.mark.parametrize(("first", "later"), [(PRIVATE, PUBLIC), (PUBLIC, PRIVATE)])
def test_one_founders_name_decides_nothing_and_the_others_do_at_the_next_start(tmp_path, dns, first, later):
    hosts = [f"relay{number}.test" for number in range(4)]

    async def scene(port, far):
        for found, address in (hosts[:1], first), (hosts[1:], later):
            dns.update(dict.fromkeys(found, address))
            result = await dial(started(founded_at(tmp_path, hosts)), f"{PRIVATE}:{port}")
            assert result == ((address == PRIVATE and len(found) > 1) or PRIVATE_ADDRESS)

    with_relay(scene)


def test_one_founders_name_opens_no_private_address_even_for_one_run(tmp_path, dns):
    hosts, opened = [f"relay{number}.test" for number in range(4)], []
    dns[hosts[0]] = PRIVATE

    async def scene(port, far):
        opened.append(await dial(started(founded_at(tmp_path, hosts)), f"{PRIVATE}:{port}"))

    with_relay(scene)
    assert opened != [True]


def test_a_dial_that_comes_just_as_the_last_look_up_ends_counts_its_answer():
    async def scene():
        answer = asyncio.get_running_loop().create_future()
        scope = Scope([("relay.test", 1)], (), None, lambda private: None)
        scope.survey(lambda target: answer)
        answer.set_result(names.literal((PRIVATE, 1)))
        assert await scope.is_private()

    asyncio.run(scene())


def test_a_dead_name_holds_up_no_dial_and_no_answers_decide_nothing(tmp_path, dns):
    hosts = [f"relay{number}.test" for number in range(4)]

    async def scene(port, far):
        runtime = started(founded_at(tmp_path, hosts))
        assert await dial(runtime, f"{PRIVATE}:{port}") == PRIVATE_ADDRESS
        dns.update(dict.fromkeys(hosts, PRIVATE) | {hosts[0]: (hung := threading.Event())})
        assert await dial(runtime, f"{PRIVATE}:{port}") is True
        hung.set()

    with_relay(scene)


def test_what_the_user_names_or_allows_is_dialled(tmp_path):
    async def scene(port, far):
        address = f"{PRIVATE}:{port}"
        configs = (
            RelayConfig(address=address),
            GatewayConfig(entries=(address, "0123abcd"), proxy="none"),
            HostConfig(private_addresses=True),
        )
        for config in configs:
            assert await dial(started(founded_at(tmp_path, [PUBLIC] * 4, config)), address) is True

    with_relay(scene)


def test_behind_a_proxy_no_name_is_looked_up_and_no_private_address_asked_for(tmp_path, monkeypatch):
    monkeypatch.setattr(names.Names, "ask", lambda *_: pytest.fail("a name was looked up"))

    async def scene(port, far):
        config = GatewayConfig(proxy=f"socks5://{PRIVATE}:{port}")
        runtime = started(founded_at(tmp_path, ["relay.test"] * 4, config))
        assert await dial(runtime, f"{PRIVATE}:{port}") == PRIVATE_ADDRESS

    with_relay(scene)


def test_a_look_up_that_outlasts_its_dial_serves_the_next(monkeypatch):
    answers, real = threading.Semaphore(0), names.look_up

    def look_up(target, flags=0):
        return real(target, flags) if flags else answers.acquire(timeout=30) and real((PRIVATE, target[1]))

    monkeypatch.setattr(names, "look_up", look_up)

    async def scene(port, far):
        runtime = SocketRuntime(asyncio.get_running_loop())
        given_up = runtime.dial(f"relay.test:{port}", RELAY.id, None, Recorder())
        await asyncio.sleep(0.05)
        given_up.close()
        answers.release()
        await asyncio.sleep(0.5)
        assert await dial(runtime, f"relay.test:{port}") is True
        answers.release()

    with_relay(scene)


def test_dead_names_hold_up_no_other_look_up_no_other_work_and_no_stop(dns):
    dead = [f"dead{number}.test" for number in range(45)]
    dns.update(dict.fromkeys(dead, hung := threading.Event()) | {"relay.test": PRIVATE})
    looking_up = []

    async def scene():
        known = names.Names()
        asked = [known.ask((name, 7700)) for name in dead]
        async with asyncio.timeout(10):
            assert await known.find(("relay.test", 7700))
            await asyncio.to_thread(int)
        looking_up.extend(asked)

    before = set(threading.enumerate())
    try:
        asyncio.run(scene())
        assert not any(answer.done() for answer in looking_up)
        assert all(thread.daemon for thread in set(threading.enumerate()) - before)
    finally:
        hung.set()
