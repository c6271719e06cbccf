"""What one frame costs a relay, beside a bare loop that only copies it. Linux.

    python experiments/forwarding.py [FRAMES_A_SECOND [SECONDS] | --quick]

A `Forwarder` with real links and a throttle passes frames as a middle does. A relay at the peak gets about
600 a second. At 20,000 it seldom sleeps, which gives the cost that bounds a full machine.
"""

import asyncio
import os
import socket
import sys
import time
from multiprocessing import Process
from pathlib import Path
from types import SimpleNamespace

import uvloop

from hearthnet.crypto.signing import SigningKey
from hearthnet.net.sockets import SocketRuntime
from hearthnet.overlay.wire import cells
from hearthnet.overlay.wire.onion import MiddleLayer
from hearthnet.relay.forwarder import Forwarder, Layers
from hearthnet.relay.throttle import Throttle

KEY = SigningKey(bytes(32))
FRAME = bytes(272)


async def relay(port):
    runtime, links = SocketRuntime(asyncio.get_running_loop()), []
    sys.modules[Throttle.__module__].FIRST_RATE = 1e9
    forwarder, throttle = Forwarder(runtime), Throttle(runtime, id)

    def on_open(link):
        link.send_through(throttle.wrap)
        links.append(link)
        if len(links) == 2:
            forwarder.open(links[0], bytes(8), link, cells.EXTEND, b"", Layers(MiddleLayer(bytes(16))))

    def on_message(link, message):
        forwarder.on_frame(link, *cells.split(message))

    runtime.listen(
        f"127.0.0.1:{port}", KEY, SimpleNamespace(on_open=on_open, on_message=on_message, on_close=id)
    )
    await asyncio.Event().wait()


async def bare(port):
    class Copier(asyncio.Protocol):
        def connection_made(self, transport):
            self.write = transport.write

        def data_received(self, data):
            self.write(data)

    await (await asyncio.get_running_loop().create_server(Copier, "127.0.0.1", port)).serve_forever()


async def through_relay(port):
    """What sends a frame, and what counts those that have come back."""
    runtime, opened, back = SocketRuntime(asyncio.get_running_loop()), asyncio.Future(), []

    def on_message(link, message):
        kind, name, _ = cells.split(message)
        back.append(None) if kind == cells.FRAME else opened.set_result((link, name))

    for _ in range(2):
        handler = SimpleNamespace(on_open=id, on_close=id, on_message=on_message)
        runtime.dial(f"127.0.0.1:{port}", KEY.id, None, handler)
    link, name = await opened
    return lambda: link.send(cells.FRAME + name + FRAME), back.__len__


async def through_bare(port):
    sizes, protocol = [], type("Counter", (asyncio.Protocol,), {})()
    protocol.data_received = lambda data: sizes.append(len(data))
    transport, _ = await asyncio.get_running_loop().create_connection(lambda: protocol, "127.0.0.1", port)
    return lambda: transport.write(FRAME), lambda: sum(sizes) // len(FRAME)


async def microseconds(connect, port, pid, rate, seconds):
    def cpu():
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1000

    await asyncio.sleep(0.5)
    (send, returned), count = await connect(port), rate * seconds
    before, began = cpu(), time.monotonic()
    for number in range(count):
        send()
        await asyncio.sleep(0)
        while time.monotonic() < began + number / rate:
            await asyncio.sleep(0)
    await asyncio.sleep(0.3)
    assert returned() == count, "frames were lost"
    return (cpu() - before) / count


def main(rate=600, seconds=5):
    ours, theirs, *_ = *sorted(os.sched_getaffinity(0)), min(os.sched_getaffinity(0))
    for serve, connect in (bare, through_bare), (relay, through_relay):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        (server := Process(target=lambda *job: uvloop.run(job[0](job[1])), args=(serve, port))).start()
        try:
            os.sched_setaffinity(server.pid, [theirs])
            os.sched_setaffinity(0, [ours])
            each = uvloop.run(microseconds(connect, port, server.pid, rate, seconds))
            print(f"{serve.__name__} {each:.1f} µs")
        finally:
            server.kill()


if __name__ == "__main__":
    main(100, 1) if "--quick" in sys.argv else main(*map(int, sys.argv[1:]))
