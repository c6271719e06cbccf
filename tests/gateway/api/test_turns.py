"""Programs take turns at the reading of large requests and of PDFs."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random

import pytest

from hearthnet.gateway.api import reading
from hearthnet.gateway.api.turns import Asker, Turns
from hearthnet.routing.prompt import Prompt

pytestmark = pytest.mark.real


def test_another_program_s_long_question_is_read_before_the_rest_of_a_batch(front, monkeypatch):
    order, go, arrived, of, measure = [], threading.Event(), threading.Semaphore(0), Prompt.of, reading.texts
    monkeypatch.setattr(reading, "texts", lambda request: arrived.release() or measure(request))

    def outline(request, cache):
        go.wait(30)
        order.append(request.messages[0].content[0])
        return of(request, cache)

    monkeypatch.setattr(Prompt, "of", outline)
    with ThreadPoolExecutor(9) as pool:
        for key in "bbbbbbbbq":
            messages = [{"role": "user", "content": key * reading.LARGE_CHARACTERS}]
            body = {"model": "tiny", "messages": messages}
            pool.submit(front.send, "/v1/chat/completions", body, Authorization=key)
            assert arrived.acquire(timeout=30)
        go.set()
    assert "".join(order) == "bbqbbbbbb"


@pytest.mark.parametrize("seed", range(20))
def test_clients_that_leave_at_any_moment_neither_share_a_turn_nor_lose_one(seed):
    random, working, most = Random(seed), [], []

    async def work():
        working.append(1)
        most.append(len(working))
        await asyncio.sleep(0)
        working.pop()

    async def play():
        turns, asking = Turns(), []
        for _ in range(200):
            ask = partial(turns.run, Asker(random.choice("abc")), work)
            asking.append(asyncio.create_task(ask()))
            for _ in range(random.randrange(6)):
                await asyncio.sleep(0)
                if waiting := [each for each in asking if not each.done()][:3] * (random.random() < 0.2):
                    random.choice(waiting).cancel()
        await asyncio.wait_for(asyncio.gather(*asking, ask(), return_exceptions=True), 30)
        assert all(each.cancelled() or each.result() is None for each in asking)

    asyncio.run(play())
    assert set(most) == {1}
