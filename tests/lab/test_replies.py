"""The load's HTTP client takes only the replies that the API allows."""

import asyncio
import json
import socket
import threading
import time
from unittest.mock import Mock

import aiohttp
import pytest
import uvloop

from hearthnet.gateway.outcome import Completion, Options
from hearthnet.lab.bench.http import DatedResponse, HttpGateway, ReplyReader
from hearthnet.lab.network import Reading
from hearthnet.lab.world import World
from tests.gateway.rig import request

ERROR = {"error": {"code": "host_lost", "message": "The answer broke off."}}
HOSTS = {"hearthnet": {"hosts": ["ab"]}}
EVENTS = {
    "t": {"choices": [{"delta": {"content": "one "}}]},
    "f": {"choices": [{"delta": {}, "finish_reason": "length"}]} | HOSTS,
    "n": {"choices": [{"delta": {}, "finish_reason": "length"}]},
    "e": ERROR,
    "x": {"error": {"code": None, "message": ""}},
}
BYTES = {name: f"data: {json.dumps(event)}\n\n".encode() for name, event in EVENTS.items()}
BYTES |= {"d": b"data: [DONE]\n\n", ":": b": waiting\n\n", "g": b'data: {"err', "j": b"junk\n\n"}
WHOLE = {"choices": [{"message": {"content": "one "}, "finish_reason": "stop"}]} | HOSTS


def endings(status, streamed, body, dropped):
    reading = Reading(World(1), None, 0)
    reader = ReplyReader(reading, streamed)
    reader.status = status
    for place in range(len(body)):
        reader.feed(body[place : place + 1])
    reader.close(dropped)
    return ["complete" if isinstance(each, Completion) else each.code for each in reading.endings]


@pytest.mark.parametrize(
    ("parts", "dropped", "expected"),
    [
        (":tt:fd", False, ["complete"]),
        ("te", True, ["host_lost"]),
        ("t", True, ["connection_lost"]),
        ("tg", True, ["connection_lost"]),
        ("tfd", True, ["complete", "connection_lost"]),
        ("t", False, ["malformed"]),
        ("td", False, ["malformed"]),
        ("tf", False, ["malformed"]),
        ("tnd", False, ["malformed"]),
        ("tffd", False, ["malformed"]),
        ("tjfd", False, ["malformed"]),
        ("tfe", True, ["malformed"]),
        ("tx", True, ["malformed"]),
        ("te", False, ["host_lost", "malformed"]),
        ("tfdt", False, ["complete", "malformed"]),
    ],
)
def test_a_stream(parts, dropped, expected):
    assert endings(200, True, b"".join(BYTES[part] for part in parts), dropped) == expected


@pytest.mark.parametrize(
    ("parts", "sound"), [("", True), ("ttg", True), ("tf", True), ("tj", False), ("tft", False)]
)
def test_a_stream_that_the_client_hangs_up_on(parts, sound):
    reader = ReplyReader(reading := Reading(World(1), None, 0), streamed=True)
    reader.status = 200
    reader.feed(b"".join(BYTES[part] for part in parts))
    reader.abandon()
    assert [each.code for each in reading.endings] == ([] if sound else ["malformed"])


@pytest.mark.parametrize(
    ("status", "body", "expected"),
    [(200, WHOLE, "complete"), (503, ERROR, "host_lost"), (200, ERROR, "malformed"), (503, {}, "malformed")],
)
def test_a_whole_reply(status, body, expected):
    assert endings(status, False, json.dumps(body).encode(), dropped=False) == [expected]


@pytest.mark.real
@pytest.mark.parametrize("late", [0, 0.6])
def test_a_recorder_that_reads_late_dates_a_reply_when_it_came_and_never_sooner(late):
    body = json.dumps({"error": {"code": "deadline_exceeded", "message": "Late."}}).encode()
    sent, dated, replied = [], [], threading.Event()

    def serve(server):
        with server.accept()[0] as connection:
            connection.recv(65536)
            head = b"HTTP/1.1 504 Late\r\nTransfer-Encoding: chunked\r\n\r\n"
            connection.sendall(b"%s%x\r\n%s\r\n" % (head, len(body), body))
            time.sleep(0.2)
            sent.append(time.monotonic())
            connection.sendall(b"0\r\n\r\n")
            sent.append(time.monotonic())
            replied.set()
            while connection.recv(65536):
                pass

    def stall():
        replied.wait(30)
        time.sleep(late)

    async def record(port):
        asker = Mock(on_read=lambda unread: dated.append(time.monotonic() - unread))
        asker.on_sent = lambda: asyncio.get_running_loop().call_later(0.05, stall)
        async with aiohttp.ClientSession(response_class=DatedResponse) as session:
            await HttpGateway(session, f"http://127.0.0.1:{port}").ask(request(), Options(), asker)

    with socket.create_server(("127.0.0.1", 0)) as server:
        (gateway := threading.Thread(target=serve, args=[server])).start()
        uvloop.run(record(server.getsockname()[1]))
        gateway.join()
    # The kernel counts in ticks of up to 10 ms.
    assert dated[-1] > sent[0] - 0.02 and (not late or dated[-1] < sent[1] + late)
