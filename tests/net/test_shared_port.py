"""One port serves a forwarder and a lane, and a flood of connections displaces only its own."""

import asyncio
import socket
from contextlib import ExitStack, closing

import pytest

from hearthnet.net import shared_port
from hearthnet.net.crowd import Crowd
from hearthnet.net.runtime import LANE
from hearthnet.net.shared_port import LANE_BYTE, Handoff
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node import system
from hearthnet.node.service import wait_until
from tests.net.test_link import RELAY, Recorder
from tests.net.test_sockets import free_port


def connect(stack, port, source):
    return stack.enter_context(socket.create_connection(("127.0.0.1", port), source_address=(source, 0)))


def is_closed(connection):
    try:
        return not connection.recv(1, socket.MSG_DONTWAIT)
    except OSError as error:
        return not isinstance(error, BlockingIOError)


def test_a_crowd_evicts_the_oldest_of_its_largest_source_and_serves_sources_in_turn():
    crowd = Crowd(4, (evicted := []).append)
    for member in ("a1", "b1", "b2", "b3", "b4", "c1"):
        crowd.add(member[0], member)
    assert evicted == ["b1", "b2"] and [crowd.next_in_turn() for _ in range(3)] == ["a1", "b3", "c1"]


@pytest.mark.real
@pytest.mark.parametrize("said", [b"", LANE_BYTE])
def test_each_link_reaches_its_side_through_a_flood_of_half_open_connections(monkeypatch, said):
    monkeypatch.setattr(shared_port, "MAX_OPENING", 10)

    async def run():
        with ExitStack() as stack:
            runtime = stack.enter_context(closing(SocketRuntime(asyncio.get_running_loop())))
            forwarder, lane, address = Recorder(), Recorder(), f"127.0.0.1:{(port := free_port())}"
            runtime.listen(address, RELAY, forwarder)
            runtime.listen(address + LANE, RELAY, lane)
            slow, *flood = [connect(stack, port, "127.0.0.2" if n else "127.0.0.1") for n in range(101)]
            for connection in slow, *flood:
                connection.send(said)
            assert await wait_until(lambda: sum(map(is_closed, flood)) == 91, 4) and not is_closed(slow)
            for suffix, side in (LANE, lane), ("", forwarder):
                stack.enter_context(closing(runtime.dial(address + suffix, RELAY.id, RELAY, Recorder())))
                assert await wait_until(side.opened.copy, 4)
            assert len(lane.opened) == len(forwarder.opened) == 1

    system.run(run())


@pytest.mark.real
def test_a_connection_is_handed_to_a_busy_process_ahead_of_an_earlier_flood():
    async def run():
        with ExitStack() as stack:
            near, far = map(stack.enter_context, socket.socketpair())
            near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
            handoff, sources = stack.enter_context(closing(Handoff(near))), []
            server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            for source in ["127.0.0.2"] * 100 + ["127.0.0.1"]:
                connect(stack, server.getsockname()[1], source)
                handoff.put(server.accept()[0])
            while len(sources) < 101:
                _, (descriptor,), _, _ = await asyncio.to_thread(socket.recv_fds, far, 1, 1)
                with socket.socket(fileno=descriptor) as connection:
                    sources.append(connection.getpeername()[0])
            assert sources.index("127.0.0.1") < 20

    system.run(run())
