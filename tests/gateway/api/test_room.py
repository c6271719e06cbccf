"""Requests are counted in bytes and sockets. The heaviest program waits or gives way, and no other."""

import asyncio
import gc
import json
import random
import socket
import threading
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.client import HTTPResponse

import pytest
from aiohttp import web

from hearthnet.gateway.api import bodies, room
from hearthnet.gateway.api.room import Refused, Room
from hearthnet.lab.devnet import wait_for
from hearthnet.models.embedding import NAME, Embeddings
from hearthnet.node import connections
from tests.gateway.api.front import HELLO, MODEL, ScriptedGateway, complete

pytestmark = pytest.mark.real

MB = 1 << 20


def body_of(size, **fields):
    return json.dumps(
        {"model": MODEL, "messages": [{"role": "user", "content": "a" * size}]} | fields
    ).encode()


@pytest.fixture
def connect(front):
    with ExitStack() as links:
        yield lambda: links.enter_context(socket.create_connection(("127.0.0.1", front.port), 30))


def begin(link, length, sent=b"", **headers):
    lines = "".join(f"{name.replace('_', '-')}: {value}\r\n" for name, value in headers.items())
    head = f"POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n{lines}\r\n"
    link.sendall(head.encode() + sent)
    return link


def send(link, body, **headers):
    """In a thread, since the gateway may leave it unread."""

    def upload():
        with suppress(OSError):
            begin(link, len(body), body, **headers)

    threading.Thread(target=upload, daemon=True).start()
    return link


def ending(link):
    (reply := HTTPResponse(link)).begin()
    return reply.status, json.loads(reply.read()).get("error", {}).get("code")


def restart(front):
    front.stop()
    front.start()


def test_large_requests_wait_unread_beside_a_served_program_and_are_then_all_answered(
    front, connect, monkeypatch
):
    monkeypatch.setattr(room, "ADMIT_BYTES", 16 * MB)
    front.play(go_on := threading.Event(), "Hello.", complete())
    body, queries = body_of(MB // 2), front.gateway.queries
    tracemalloc.start()
    try:
        batch = [begin(connect(), len(body), body[:100_000]) for _ in range(60)]
        assert front.send("/v1/models").status == 200
        assert tracemalloc.get_traced_memory()[0] < 4 * MB
    finally:
        tracemalloc.stop()
    for link in batch:
        threading.Thread(target=link.sendall, args=[body[100_000:]], daemon=True).start()
    wait_for(lambda: len(queries) >= 3, 30, "the first documents")
    front.play("Hello.", complete())
    assert ending(send(connect(), body, Authorization="Bearer other")) == (200, None)
    assert front.chat().status == 200
    assert len(queries) <= 4 + 2
    go_on.set()
    assert [ending(link) for link in batch] == [(200, None)] * 60


def test_one_that_finds_no_room_is_refused_by_name_though_its_client_sends_it_all(
    front, connect, monkeypatch
):
    monkeypatch.setattr(room, "ADMIT_BYTES", MB)
    body = body_of(4_000_000)
    assert ending(begin(connect(), len(body), body, Hearthnet_Deadline=0.5)) == (503, "overloaded")


def test_answers_that_outgrow_the_room_cost_the_heaviest_program_its_newest_request(front, connect):
    front.play(go_on := threading.Event(), "Hello.", complete())
    queries, links = front.gateway.queries, []
    for key in "heavy", "heavy", "light":
        links.append(send(connect(), body_of(5), Authorization=key))
        wait_for(lambda: len(queries) == len(links), 30, "its query")
    for query, share in zip(queries, (0.4, 0.3, 0.4), strict=True):
        front.soon(lambda query=query, share=share: query.options.keeps(int(share * room.MAX_BYTES)))
    assert ending(links[1]) == (503, "overloaded")
    assert queries[1].cancelled.wait(30)
    go_on.set()
    assert ending(links[0]) == ending(links[2]) == (200, None)


def test_one_programs_long_answers_shut_out_no_others_large_body(front, connect):
    front.play(threading.Event())
    send(connect(), body_of(5), Authorization="heavy")
    assert front.gateway.asked.wait(30)
    front.soon(lambda: front.gateway.queries[0].options.keeps(room.ADMIT_BYTES + MB))
    front.play("Hello.", complete())
    assert ending(send(connect(), body_of(40_000), Hearthnet_Deadline=10)) == (200, None)


def test_batches_of_embeddings_wait_for_their_vectors_room_and_none_is_refused(front, monkeypatch):
    under_way, most = set(), []

    async def embed(own, texts, form, truncate):
        under_way.add(texts[0])
        most.append(len(under_way))
        await asyncio.sleep(0.05)
        under_way.remove(texts[0])
        return [], 0

    def index(batch):
        return front.send("/v1/embeddings", {"model": NAME, "input": [str(batch)] * 2048}).status

    monkeypatch.setattr(Embeddings, "embed", embed)
    restart(front)
    with ThreadPoolExecutor(40) as pool:
        assert set(pool.map(index, range(40))) == {200}
    assert max(most) <= 8


def test_small_bodies_of_unknown_length_take_little_room(front, connect):
    head = b"POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n"
    body, links = body_of(5), [connect() for _ in range(20)]
    for link in links:
        link.sendall(head + b"Hearthnet-Deadline: 10\r\n\r\n%x\r\n%s\r\n" % (len(body), body))
    front.send("/v1/models").read()
    for link in reversed(links):
        link.sendall(b"0\r\n\r\n")
        assert ending(link) == (200, None)


def test_a_request_that_is_too_large_by_itself_is_not_worth_retrying(front, connect):
    front.play(threading.Event())
    link = send(connect(), body_of(5))
    assert front.gateway.asked.wait(30)
    front.soon(lambda: front.gateway.queries[0].options.keeps(room.MAX_BYTES))
    assert ending(link) == (503, "answer_too_long")


@pytest.mark.parametrize("size", [2000, 2 * MB])
def test_promise_1_a_stalled_upload_ends_at_its_deadline(connect, size):
    link = begin(connect(), size, b" " * 1000, Hearthnet_Deadline=0.2)
    assert ending(link) == (504, "deadline_exceeded")


def test_without_a_deadline_it_ends_after_a_silence(connect, monkeypatch):
    monkeypatch.setattr(bodies, "SILENCE_SECONDS", 0.1)
    assert ending(begin(connect(), 2000, b" " * 1000)) == (408, "upload_stalled")


@pytest.mark.parametrize("size", [MB // 2, 3 * MB])
def test_a_refused_request_is_freed_without_the_collector(front, size):
    picture = {"type": "image_url", "image_url": {"url": "data:image/png;base64," + "A" * size}}
    gc.disable()
    tracemalloc.start()
    try:
        for _ in range(8):
            assert front.chat(messages=[{"role": "user", "content": [picture]}]).status == 400
        wait_for(lambda: tracemalloc.get_traced_memory()[0] < 2 * size, 10, "the requests to be freed")
    finally:
        tracemalloc.stop()
        gc.enable()


def open_at(front):
    return len(front.runner.server.connections)


@pytest.mark.parametrize("kind", ["kept after a reply", "silent", "sending a refused body", "waiting unread"])
def test_one_programs_connections_leave_files_for_another(front, connect, monkeypatch, kind):
    monkeypatch.setattr(connections, "raise_file_limit", lambda: 32)
    monkeypatch.setattr(connections, "OWING_SECONDS", 0.1 if kind == "silent" else 60)
    monkeypatch.setattr(ScriptedGateway, "places", 28)
    monkeypatch.setattr(room, "ADMIT_BYTES", MB)
    restart(front)
    for _ in range(100):
        link = connect()
        if kind == "kept after a reply":
            assert ending(begin(link, len(body := body_of(5)), body)) == (200, None)
        elif kind != "silent":
            begin(link, MB if kind == "waiting unread" else 100 * MB)
    assert front.chat({"Authorization": "other"}, messages=HELLO).status == 200
    assert open_at(front) <= 30


@pytest.mark.parametrize("seed", range(20))
def test_any_mix_of_requests_stays_within_the_room_and_each_ends(seed):
    draw, endings, open_holds = random.Random(seed), [], set()

    async def request(shared):
        size = int(2 ** draw.uniform(10, 26))
        try:
            async with shared.hold(f"sender {draw.randrange(1 + seed)}", size) as hold:
                open_holds.add(hold)
                await hold.reserve(size, 60)
                for _ in range(draw.randrange(5)):
                    hold.add(int(2 ** draw.uniform(10, 27)))
                    holding = [each for each in open_holds if each in each.program.holds]
                    assert sum(each.size for each in holding) <= room.MAX_BYTES and len(holding) <= 100
                    await asyncio.sleep(0)
            endings.append("served")
        except Refused as refusal:
            endings.append(refusal.failure.cause)

    async def flood():
        shared = Room(web.Application(), places=100)
        await asyncio.wait_for(asyncio.gather(*(request(shared) for _ in range(200))), 30)
        assert not (shared._size or shared._count or shared._programs or shared._waiting)

    asyncio.run(flood())
    assert len(endings) == 200 and set(endings) == {"served", "memory_full", "gateway_full"}
