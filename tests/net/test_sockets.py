"""Links on real sockets: both address families, proxies that fail closed, and other releases."""

import asyncio
import socket
import subprocess
import sys
import time
from itertools import count, pairwise
from unittest.mock import Mock

import pytest

from hearthnet import RELEASE
from hearthnet.net import dialling, sockets, stretches, watchdog
from hearthnet.net import link as links
from hearthnet.net.dialling import proxy_for
from hearthnet.net.mesh import Mesh
from hearthnet.net.relay_links import RelayLinks
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node.config import make_config
from hearthnet.node.errors import SetupError
from hearthnet.node.service import wait_until
from hearthnet.overlay.wire.cells import LAST_TICKET
from hearthnet.relay.strain import SHEDDING_SECONDS, Strain
from tests.net.socks import Socks
from tests.net.test_link import RELAY, Recorder

pytestmark = pytest.mark.real


def free_port():
    """On every address, since a port that is free on 127.0.0.1 may be in use on another."""
    family = socket.AF_INET6 if (both := socket.has_dualstack_ipv6()) else socket.AF_INET
    with socket.socket(family) as probe:
        if both:
            probe.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        probe.bind(("", 0))
        return probe.getsockname()[1]


def has_ipv6():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


async def dial(address, proxy="none"):
    """The dialler's links, once its first dial has opened or failed."""
    near = Recorder()
    relay_links = RelayLinks(SocketRuntime(asyncio.get_running_loop(), proxy), None, near)
    relay_links.want({RELAY.id: address})
    while not (near.opened or near.closed):
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.05)
    return relay_links


def with_relay(scene, host="127.0.0.1", serves_clients=False):
    async def run():
        runtime, far, port = SocketRuntime(asyncio.get_running_loop()), Recorder(), free_port()
        runtime.serves_clients = serves_clients
        runtime.listen(f"{host}:{port}", RELAY, far)
        try:
            await asyncio.wait_for(scene(port, far), 30)
        finally:
            runtime.close()

    asyncio.run(run())


async def serve_proxy(scheme, port, asked, pieces=(b"HTTP/1.1 200 OK\r\n\r\n",)):
    """A proxy that notes each name that it is given, and connects to our own relay."""

    async def carry(reader, writer):
        while data := await reader.read(1 << 16):
            writer.write(data)
        writer.close()

    async def on_client(reader, writer):
        if scheme == "http":
            asked.append((await reader.readuntil(b"\r\n\r\n")).split()[1].rpartition(b":")[0])
            for piece in pieces:
                writer.write(piece)
                await asyncio.sleep(0.002)
        else:
            await reader.readexactly((await reader.readexactly(2))[1])
            writer.write(b"\5\0")
            asked.append((await reader.readexactly((await reader.readexactly(5))[4] + 2))[:-2])
            writer.write(b"\5\0\0\1" + bytes(6))
        back, onward = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(carry(reader, onward), carry(back, writer))

    server = await asyncio.start_server(on_client, "127.0.0.1", 0)
    return server, f"{scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"


@pytest.mark.parametrize("scheme", ["http", "socks5", "socks5h"])
def test_a_proxy_carries_the_link_and_looks_the_name_up(scheme):
    async def scene(port, far):
        asked = []
        server, url = await serve_proxy(scheme, port, asked)
        assert (await dial(f"relay.invalid:{port}", url)).open
        assert asked == [b"relay.invalid"]
        server.close()

    with_relay(scene)


REPLY = b"HTTP/1.1 200 Connection established\r\nVia: 1.1 proxy\r\n\r\n"


@pytest.mark.parametrize(
    ("pieces", "opens"),
    [
        (REPLY.splitlines(keepends=True), True),
        ([bytes([byte]) for byte in REPLY], True),
        ([b"HTTP/1.0 200 OK\n", b"\n"], True),
        ([b"HTTP/1.1 407 Who is that?\r\n", b"Content-Length: 2\r\n\r\nno"], False),
        ([b"HTTP/1.1 200 OK\r\n", b"Via: " + b"x" * 70_000], False),
    ],
    ids=["by lines", "by bytes", "bare line feeds", "a refusal", "without end"],
)
def test_an_http_proxys_reply_may_come_in_any_pieces(pieces, opens):
    async def scene(port, far):
        server, url = await serve_proxy("http", port, [], pieces)
        relay_links = await dial(f"relay.invalid:{port}", url)
        assert bool(relay_links.open) == opens and ("would not connect" in relay_links.trouble) != opens
        server.close()

    with_relay(scene)


def test_an_http_proxy_is_given_the_login_and_an_ipv6_address_in_brackets():
    async def scene():
        async def refuse(reader, writer):
            heard.append(await reader.readuntil(b"\r\n\r\n"))
            writer.close()

        async with await asyncio.start_server(refuse, "127.0.0.1", 0) as server:
            await dial("[::1]:7700", f"http://me:a%20b@127.0.0.1:{server.sockets[0].getsockname()[1]}")

    heard = []
    asyncio.run(scene())
    lines = heard[0].splitlines()
    assert lines[0] == b"CONNECT [::1]:7700 HTTP/1.1" and b"Proxy-Authorization: Basic bWU6YSBi" in lines


@pytest.mark.parametrize(
    "form", ["socks5://me:secret@127.0.0.1:{}", "http://127.0.0.1:{}", "ftp://127.0.0.1:{}"]
)
def test_a_proxy_that_is_down_is_never_gone_round(form):
    async def scene(port, far):
        relay_links = await dial(f"127.0.0.1:{port}", form.format(free_port()))
        assert not relay_links.open and not far.opened
        assert "proxy" in relay_links.trouble and "secret" not in relay_links.trouble

    with_relay(scene)


def test_a_proxy_may_take_longer_to_connect_than_a_relay_may_to_answer(monkeypatch):
    monkeypatch.setattr(watchdog, "SWEEP_SECONDS", 0.2)

    async def scene(port, far):
        with Socks([f"127.0.0.1:{port}"], seconds=2) as proxy:
            assert (await dial(f"127.0.0.1:{port}", proxy.url)).open

    with_relay(scene)


def test_a_relay_that_is_silent_behind_a_proxy_is_given_up(monkeypatch):
    monkeypatch.setattr(watchdog, "SWEEP_SECONDS", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        address = f"127.0.0.1:{silent.getsockname()[1]}"
        with Socks([address]) as proxy:
            assert asyncio.run(asyncio.wait_for(dial(address, proxy.url), 30)).failing


def test_a_proxy_that_never_connects_is_named_while_it_tries_and_afterwards(monkeypatch):
    monkeypatch.setattr(dialling, "PROXY_SECONDS", 1)

    async def scene(port, far):
        with Socks([f"127.0.0.1:{port}"], seconds=30) as proxy:
            relay_links = RelayLinks(SocketRuntime(asyncio.get_running_loop(), proxy.url), None, Recorder())
            relay_links.want({RELAY.id: f"127.0.0.1:{port}"})
            await asyncio.sleep(0.1)
            assert relay_links.trouble == dialling.AWAITING_PROXY
            await wait_until(lambda: relay_links.all_fail, 20)
            assert "would not connect" in relay_links.trouble

    with_relay(scene)


@pytest.mark.parametrize("login", ["me:p%C3%A4ssword", "me:password" + "s" * 250, "m%3Ae:password"])
def test_a_login_that_cannot_be_sent_is_refused_with_its_cause(monkeypatch, login):
    monkeypatch.setenv("all_proxy", url := f"socks5://{login}@127.0.0.1:9")
    monkeypatch.setenv("no_proxy", "")
    monkeypatch.delenv("NO_PROXY", raising=False)
    with pytest.raises(SetupError, match="255 ASCII characters") as refusal:
        make_config({"role": "host", "proxy": url}, "options")
    trouble = asyncio.run(dial("127.0.0.1:9", dialling.FROM_ENVIRONMENT)).trouble
    assert "255 ASCII characters" in trouble and login not in f"{trouble} {refusal.value}"


def test_an_idle_link_is_kept_alive_by_data_which_tcp_repeats_and_a_proxy_passes_on(monkeypatch):
    """Beside `TCP_USER_TIMEOUT`, Linux closes a link that loses one of TCP's own keep-alives."""
    monkeypatch.setattr(sockets, "KEEP_ALIVE_SECONDS", 0.05)

    async def scene(port, far):
        with Socks([f"127.0.0.1:{port}"]) as proxy:
            near = (await dial(f"127.0.0.1:{port}", proxy.url)).open[RELAY.id]
            ends = near, *far.opened
            assert await wait_until(lambda: all(end.received > 5 for end in ends), 20)
            for end in ends:
                assert not end._socket.get_extra_info("socket").getsockopt(
                    socket.SOL_SOCKET, socket.SO_KEEPALIVE
                )
            assert not far.messages

    with_relay(scene)


def test_the_environment_names_the_proxy_unless_a_setting_does(monkeypatch):
    for name in ("all_proxy", "https_proxy", "no_proxy", "ALL_PROXY"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("HTTPS_PROXY", "http://a:1")
    monkeypatch.setenv("NO_PROXY", ".home,10.0.0.1")
    assert proxy_for("", "relay.example", 7000) == "http://a:1"
    monkeypatch.setenv("ALL_PROXY", "socks5://b:2")
    assert proxy_for("", "relay.example", 7000) == "socks5://b:2"
    assert proxy_for("", "relay.home", 7000) is proxy_for("", "10.0.0.1", 7000) is None
    assert proxy_for("none", "relay.example", 7000) is None
    assert proxy_for("http://c:3", "relay.home", 7000) == "http://c:3"


@pytest.mark.parametrize("name", ["all_proxy", "https_proxy"])
def test_an_empty_variable_hides_no_proxy(monkeypatch, name):
    monkeypatch.setattr("os.environ", {name: "", name.upper(): "socks5://b:2"})
    assert proxy_for("", "relay.example", 7000) == "socks5://b:2"


OLD_HEADERS = """
import socket, time
clock, option = time.CLOCK_BOOTTIME, socket.TCP_USER_TIMEOUT
del time.CLOCK_BOOTTIME, socket.TCP_USER_TIMEOUT
from hearthnet.net import sockets
assert sockets._now.args == (clock,) and option in dict(sockets._TCP_OPTIONS)
"""


@pytest.mark.skipif(not hasattr(socket, "TCP_USER_TIMEOUT"), reason="needs Linux's names to compare with")
def test_a_python_built_with_old_headers_has_the_same_clock_and_options():
    assert subprocess.run([sys.executable, "-c", OLD_HEADERS]).returncode == 0


@pytest.mark.skipif(not has_ipv6(), reason="needs IPv6 on the loopback interface")
def test_a_relay_on_every_ipv6_address_takes_ipv4_too_and_tells_its_callers_apart():
    async def scene(port, far):
        assert (await dial(f"127.0.0.1:{port}")).open and (await dial(f"[::1]:{port}")).open
        assert [link.address for link in far.opened] == ["127.0.0.1", "::1"]

    with_relay(scene, "[::]")


def test_a_name_whose_first_address_never_answers_is_reached_at_its_second(monkeypatch):
    async def scene(port, far):
        loop = asyncio.get_running_loop()
        sock_connect, dead = loop.sock_connect, ("127.0.0.2", port)

        def lookup(*name, **hints):
            return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", each) for each in (dead, ("127.0.0.1", port))]

        monkeypatch.setattr(socket, "getaddrinfo", lookup)
        loop.sock_connect = lambda sock, to: asyncio.sleep(3600) if to == dead else sock_connect(sock, to)
        assert (await dial(f"relay.invalid:{port}")).open

    with_relay(scene)


@pytest.mark.parametrize(
    ("reply", "trouble"), [(b"\0\x10hearthnet link 9", links.OTHER_VERSION), (b"", links.HUNG_UP)]
)
def test_a_relay_of_another_release_is_named_as_the_cause(reply, trouble):
    async def on_client(reader, writer):
        await reader.readexactly(50)
        writer.write(reply)
        writer.close()

    async def run():
        async with await asyncio.start_server(on_client, "127.0.0.1", 0) as server:
            return (await dial(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")).trouble

    assert asyncio.run(run()) == trouble


@pytest.mark.parametrize(("seconds", "trouble"), [(1.0, links.HUNG_UP), (6.0, "")])
def test_a_relay_that_tired_of_waiting_for_our_handshake_is_not_taken_for_an_older_release(seconds, trouble):
    runtime = Mock(random=lambda size: b"r" * size, now=lambda: 0.0)
    link = links.SecureLink(runtime, Mock(), Mock(), None, RELAY.id)
    runtime.now = lambda: seconds
    link.attach(Mock(get_write_buffer_size=int), "a:1")
    link.stream_ended()
    assert link.trouble == trouble


@pytest.mark.parametrize("another_answers", [True, False])
def test_a_hang_up_is_told_of_only_if_no_other_relay_answers(caplog, another_answers):
    """A port forward with a dead relay behind it hangs up as an older release does."""
    relay_links = RelayLinks(Mock(random=bytes), None, Mock())
    relay_links.want({b"dead": "a:1", b"other": "b:1"})
    relay_links.on_close(Mock(peer=b"dead", trouble=links.HUNG_UP))
    (relay_links.on_open if another_answers else relay_links.on_close)(Mock(peer=b"other", trouble=""))
    assert len(caplog.records) == (not another_answers)
    assert another_answers or ("port forward" in caplog.text and "older release" in caplog.text)


def test_the_release_that_most_relays_name_is_passed_on_and_no_other_text():
    relay_links = RelayLinks(Mock(random=bytes), None, Mock())
    named = {b"liar": b"66.6.6", b"rude": b"99.0.0 from my.example", b"a": b"99.0.0", b"b": b"99.0.0"}
    relay_links.want(dict.fromkeys(named, "a:1"))
    for relay, release in named.items():
        trouble = links._mismatch(b"hearthnet link 99/" + release)
        assert "example" not in trouble
        relay_links.on_close(Mock(peer=relay, trouble=trouble))
    assert "They name 99.0.0." in relay_links.trouble


def test_a_relay_tells_its_version_to_a_dialler_that_it_cannot_read():
    async def scene(port, far):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(b"\0\x30" + bytes(range(48)))
        assert (await reader.read())[2:] == links.PROLOGUE + f"/{RELEASE}".encode()
        writer.close()

    with_relay(scene)


def test_a_flood_that_is_slow_to_handle_arrives_in_order_and_lets_timers_run(monkeypatch):
    monkeypatch.setattr(stretches, "STRETCH_SECONDS", -1)

    async def scene(port, far):
        link, counts = (await dial(f"127.0.0.1:{port}")).open[RELAY.id], set()
        sent = [b"\1" + number.to_bytes(1000) for number in range(500)]
        for message in sent:
            link.send(message)
        while len(far.messages) < len(sent):
            counts.add(len(far.messages))
            await asyncio.sleep(0)
        assert far.messages == sent and len(counts) > 20

    with_relay(scene)


def test_the_floods_of_many_links_share_one_stretch_and_leave_turns_free(monkeypatch):
    monkeypatch.setattr(stretches, "STRETCH_SECONDS", -1)

    async def scene(port, far):
        links, counts = [(await dial(f"127.0.0.1:{port}")).open[RELAY.id] for _ in range(8)], [0]
        for link in links:
            for _ in range(50):
                link.send(b"\1" * 1000)
        while len(far.messages) < 8 * 50:
            await asyncio.sleep(0)
            counts.append(len(far.messages))
        handled = [b - a for a, b in pairwise(counts)]
        assert max(handled) <= 2 * sockets.SLICE_BYTES // 1000
        assert handled.count(0) > 0.8 * len(handled)

    with_relay(scene, serves_clients=True)


def test_a_long_message_waits_for_a_few_slices_of_each_flood_and_not_for_all_that_was_read(monkeypatch):
    monkeypatch.setattr(stretches, "STRETCH_SECONDS", -1)

    async def scene(port, far):
        *floods, other = [(await dial(f"127.0.0.1:{port}")).open[RELAY.id] for _ in range(4)]
        for link in floods:
            for _ in range(2000):
                link.send(b"\1" * 1000)
        while len(far.messages) < 1000:
            await asyncio.sleep(0)
        before = len(far.messages)
        other.send(block := b"\2" * (sockets.SLICE_BYTES + 1))
        while block not in far.messages:
            await asyncio.sleep(0)
        assert far.messages.index(block) - before <= 3 * len(floods) * (sockets.SLICE_BYTES // 1000 + 1)

    with_relay(scene, serves_clients=True)


def test_many_small_reads_do_not_starve_a_link_that_has_much_to_say(monkeypatch):
    monkeypatch.setattr(stretches, "STRETCH_SECONDS", -1)

    async def scene(port, far):
        *quiet, busy = [(await dial(f"127.0.0.1:{port}")).open[RELAY.id] for _ in range(11)]
        for _ in range(4):
            busy.send(b"\1" * sockets.SLICE_BYTES)
        busy.send(b"last")
        reads = []
        for link in far.opened[:-1]:
            link.data_received = lambda data, plain=link.data_received: reads.append(data) or plain(data)
        while b"last" not in far.messages:
            for link in quiet:
                link.send(b"small")
            await asyncio.sleep(0)
        assert 0 < len(reads) <= 3 * len(quiet)

    with_relay(scene, serves_clients=True)


def test_a_small_read_waits_behind_no_flood(monkeypatch):
    monkeypatch.setattr(stretches, "STRETCH_SECONDS", -1)

    async def scene(port, far):
        *floods, quiet = [(await dial(f"127.0.0.1:{port}")).open[RELAY.id] for _ in range(9)]
        for link in floods * 4:
            link.send(b"\1" * (sockets.SLICE_BYTES // 2))
        while not far.messages:
            await asyncio.sleep(0)
        quiet.send(b"vote")
        while b"vote" not in far.messages:
            await asyncio.sleep(0)
        assert far.messages.index(b"vote") <= 2

    with_relay(scene, serves_clients=True)


def test_a_peer_whose_bytes_wait_for_their_stretch_is_not_taken_for_silent(monkeypatch):
    monkeypatch.setattr(stretches, "STRETCH_SECONDS", -1)
    monkeypatch.setattr(stretches, "FREE_TURNS", 100 * watchdog.CLOSE_AT_SWEEP)

    async def scene(port, far):
        link = (await dial(f"127.0.0.1:{port}")).open[RELAY.id]
        await asyncio.sleep(watchdog.SWEEP_SECONDS)  # The sweep that the handshake asked for.
        monkeypatch.setattr(watchdog, "SWEEP_SECONDS", 0)
        for _ in range(50):
            link.send(b"\1" * 1000)
        while not far.messages:
            await asyncio.sleep(0)
        far.opened[0].expect()
        while len(far.messages) < 50 and not far.closed:
            await asyncio.sleep(0)
        assert not far.closed

    with_relay(scene, serves_clients=True)


def test_a_relay_whose_links_keep_it_busy_turns_new_prompts_away():
    """A round of its links takes twice the wait at which it begins to. The first rounds count as a burst."""

    async def scene(port, far):
        links, admitted = [(await dial(f"127.0.0.1:{port}")).open[RELAY.id] for _ in range(20)], []
        strain = Strain(far.opened[0]._runtime.clock)

        def on_message(link, message):
            time.sleep(2 * SHEDDING_SECONDS[0] / len(links))
            admitted.append(strain.admits(LAST_TICKET))

        far.on_message = on_message
        for link in links * 5:
            link.send(b"\1" * sockets.SLICE_BYTES)
        while len(admitted) < 5 * len(links):
            await asyncio.sleep(0.01)
        assert admitted[0] and not all(admitted)

    with_relay(scene)


def test_a_redial_that_falls_due_while_the_loop_ends_starts_nothing():
    async def scene(port, far):
        runtime, running = SocketRuntime(asyncio.get_running_loop()), asyncio.all_tasks()
        runtime.close()
        runtime.dial(f"127.0.0.1:{port}", RELAY.id, None, Recorder())
        assert asyncio.all_tasks() == running

    with_relay(scene)


@pytest.mark.parametrize("of_relay", [False, True])
def test_a_hang_up_is_forgotten_once_that_relay_refuses_a_dial(of_relay):
    """A relay that is killed hangs up on the dials that it had yet to take."""
    runtime = Mock(random=bytes, now=count(step=10).__next__, call_later=lambda _, act: act())
    dialled = {}
    runtime.dial = lambda address, relay, *_: dialled.setdefault(relay, Mock(peer=relay, trouble=""))
    subject = (
        Mesh(runtime, Mock(), lambda _: ["a:1"], Mock()) if of_relay else RelayLinks(runtime, None, Mock())
    )

    def fail(relay, trouble):
        subject.link(relay) if of_relay else subject.want({b"one": "a:1", b"other": "b:1"})
        link = dialled.pop(relay)
        link.trouble = trouble
        (subject.closed if of_relay else subject.on_close)(link)
        return subject.trouble

    assert fail(b"one", links.HUNG_UP) == fail(b"other", "") == links.HUNG_UP
    assert fail(b"one", "") == ""
