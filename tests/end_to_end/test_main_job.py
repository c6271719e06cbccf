"""The main job on real processes and sockets, as the official OpenAI client meets it."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest

from hearthnet.lab.devnet import wait_for
from tests.devnet import Devnet
from tests.end_to_end.folders import contents
from tests.ports import out_of_the_way

pytestmark = pytest.mark.real


def client_of(net):
    return openai.OpenAI(base_url=f"{net.gateway.url}/v1", api_key="any", max_retries=0)


def request(net, text, **more):
    messages = [{"role": "user", "content": text}]
    return {"model": net.listing.model, "messages": messages, "seed": 7, "max_tokens": 40} | more


def reference(net, bodies):
    words = [sys.executable, "-m", "hearthnet", "reference", "--model", net.listing.model]
    lines = "".join(json.dumps(body) + "\n" for body in bodies)
    output = subprocess.run(words, input=lines, text=True, capture_output=True, check=True).stdout
    return [json.loads(line)["content"] for line in output.splitlines()]


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("honest")) as net:
        yield net


def test_answers_equal_the_reference_whole_and_streamed(net):
    bodies = [request(net, "Hello"), request(net, "Grüße, 世界. " * 500, temperature=0.7, max_tokens=90)]
    client = client_of(net)
    assert [model.id for model in client.models.list()] == [net.listing.model]
    for body, right in zip(bodies, reference(net, bodies), strict=True):
        whole = client.chat.completions.create(**body)
        assert whole.choices[0].message.content == right
        assert set(whole.hearthnet["hosts"]) <= {host.id for host in net.hosts}
        chunks = list(client.chat.completions.create(**body, stream=True))
        assert "".join(chunk.choices[0].delta.content or "" for chunk in chunks) == right
        assert chunks[-1].choices[0].finish_reason == "length"


def test_the_next_turn_returns_to_its_host_and_hits_the_cache(net):
    body = request(net, "Tell me about the tides. " * 100)
    first = client_of(net).chat.completions.create(**body)
    body["messages"] += [
        {"role": "assistant", "content": first.choices[0].message.content},
        {"role": "user", "content": "Go on."},
    ]
    second = client_of(net).chat.completions.create(**body)
    assert second.hearthnet["hosts"] == first.hearthnet["hosts"]
    assert second.usage.prompt_tokens_details.cached_tokens >= first.usage.prompt_tokens - 64
    assert [second.choices[0].message.content] == reference(net, [body])


def test_a_malformed_request_gets_a_4xx_that_names_the_field(net):
    with pytest.raises(openai.BadRequestError) as raised:
        client_of(net).chat.completions.create(**request(net, "Hello", temperature=-1))
    assert raised.value.param == "temperature"


def test_no_prompt_or_answer_reaches_a_log_or_a_disk(net):
    body = request(net, "a-secret-that-stays-in-memory " * 10)
    reply = client_of(net).chat.completions.create(**body, extra_headers={"Hearthnet-Audit": "always"})
    secrets = [b"a-secret-that-stays-in-memory", reply.choices[0].message.content[:40].encode()]
    files = contents(net.folder)
    assert len(files) > len(net.listing.nodes)
    assert not [path for path, data in files.items() if any(secret in data for secret in secrets)]


def test_a_swap_host_is_dropped_on_real_traffic_and_gets_no_query_30_s_later(tmp_path):
    with Devnet(tmp_path, "--relays", 10, "--hosts", 8, "--cheat", "swap=1", *out_of_the_way()) as net:
        (cheat,) = (host for host in net.hosts if host.cheat)
        client = client_of(net)
        asked = []

        def traffic():
            bodies = [request(net, f"Question {len(asked) + step}", max_tokens=20) for step in range(16)]
            asked.extend(bodies)
            with ThreadPoolExecutor(8) as users:
                return bodies, list(users.map(lambda body: client.chat.completions.create(**body), bodies))

        def dropped():
            return [verdict for verdict in net.gateway.verdicts() if verdict["standing"] == "dropped"]

        wait_for(lambda: traffic() and dropped(), 120, "a verdict")
        (verdict,) = dropped()
        assert verdict["host"] == cheat.id

        # Stricter than the promise, and shorter: no query from 5 s after the verdict was seen.
        time.sleep(5)
        reached = cheat.status()["queries"]
        for _ in range(4):
            bodies, replies = traffic()
            assert [reply.choices[0].message.content for reply in replies] == reference(net, bodies)
        assert cheat.status()["queries"] == reached > 0

        saved = net.gateway.verdicts()
        bans = [(each["host"], each["standing"]) for each in saved if each["standing"] != "verified"]
        # Four of its seven jurors suspend it, and the fifth drops it.
        assert bans == [(cheat.id, "suspended"), (cheat.id, "dropped")]
        for node in net.listing.nodes:
            if not node.cheat:
                wait_for(lambda node=node: node.verdicts()[: len(saved)] == saved, 30, "the same verdicts")

    with Devnet(tmp_path, "--relays", 10, "--hosts", 8, "--cheat", "swap=1") as resumed:
        assert resumed.gateway.verdicts()[: len(saved)] == saved
