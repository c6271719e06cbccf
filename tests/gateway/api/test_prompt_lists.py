"""Lists of prompts that compete for a gateway's places. The front is real, over a simulated network."""

import asyncio
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from hearthnet.gateway.api import app
from hearthnet.lab.devnet import wait_for
from tests.gateway.api.test_endings import Scene

pytestmark = pytest.mark.real


def send_list(front, count):
    body = {"model": "standin", "prompt": ["Hello"] * count, "max_tokens": 3}
    with front.send("/v1/completions", body, Hearthnet_Deadline="300") as reply:
        return reply.status


@pytest.mark.parametrize("places", [16, 12])
def test_of_two_lists_that_come_together_one_completes_if_there_are_places_for_it(front, monkeypatch, places):
    scene, both = Scene(front), asyncio.Barrier(2)

    async def together(*_):
        await both.wait()
        return False

    monkeypatch.setattr(app, "is_any_banned", together)  # The last step before a list's queries are made.
    scene.gateway.places = places
    with ThreadPoolExecutor() as pool:
        replies = [pool.submit(send_list, front, 8) for _ in range(2)]
        wait_for(lambda: len(scene.queries) >= 8, 30, "the queries to begin")
        while wait(replies, timeout=0.05).not_done:
            scene.run(0.2)
    assert 200 in [each.result() for each in replies]
