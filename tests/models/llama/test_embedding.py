"""Embeddings through the gateway's API, against the vectors that sentence-transformers gives."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from threading import Event
from unittest.mock import Mock

import numpy as np
import ollama
import openai
import pytest

from hearthnet.models.llama.embedder import Embedder
from tests.gateway.api.front import Front
from tests.models.llama import test_damaged_files

hub = test_damaged_files.hub
MODEL = "all-minilm"
# Every 64th value of each reference vector.
REFERENCE = {
    "The river runs over smooth stones.": [0.0227, -0.0304, -0.0119, 0.0733, 0.0083, -0.0456],
    "Café naïve, 한국어 and 漢字 🙂": [-0.0137, -0.0287, 0.0247, 0.0575, 0.0394, 0.0064],
    "A long day by the old river. " * 60: [-0.027, -0.051, -0.0307, 0.0688, -0.0222, -0.0552],
}


@pytest.fixture(scope="module")
def front():
    with closing(Front(aliases=("text-embedding-*=all-minilm", "*=standin"))) as front:
        yield front


def embed(front, texts, model=MODEL, **options):
    client = openai.OpenAI(base_url=f"{front.url}/v1", api_key="any", max_retries=0)
    return np.array(
        [each.embedding for each in client.embeddings.create(model=model, input=texts, **options).data]
    )


def test_every_path_and_format_gives_the_reference_vectors(front):
    texts, client = list(REFERENCE), ollama.Client(front.url)
    for vectors in (
        embed(front, texts),
        embed(front, texts, "text-embedding-3-small", encoding_format="float", dimensions=384),
        client.embed(f"{MODEL}:latest", texts, keep_alive="5m", options={"num_ctx": 512}).embeddings,
        [client.embeddings(MODEL, text).embedding for text in texts],
    ):
        assert np.array(vectors)[:, ::64] == pytest.approx(np.array(list(REFERENCE.values())), abs=1e-3)


def test_a_text_s_vector_does_not_depend_on_the_others_in_its_request(front):
    draw, words = random.Random(1), ["river", "stone", "cloud", "gateway", "seven", "quietly"]
    texts = [" ".join(draw.choices(words, k=draw.choice([0, 1, 3, 9]))) for _ in range(40)]
    texts += [" ".join(draw.choices(words, k=count)) for count in (300, 208, 510, 1)]
    assert embed(front, texts) == pytest.approx(np.array([embed(front, [t])[0] for t in texts]), abs=1e-3)


def test_a_text_over_the_context_is_cut_only_where_the_api_says_so(front):
    full, client = "river " * 510, ollama.Client(front.url)
    with pytest.raises(openai.BadRequestError, match=r"input\[1\].*512 tokens"):
        embed(front, [full, full + "stone"])
    with pytest.raises(ollama.ResponseError, match="512 tokens"):
        client.embed(MODEL, full + "stone", truncate=False)
    cut = client.embed(MODEL, full + "stone " * 100_000)
    assert cut.prompt_eval_count == 512 and cut.embeddings == client.embed(MODEL, full).embeddings


@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"input": [[9906, 1917]]}, "check_embedding_ctx_length=False"),
        ({"input": []}, "must not be empty"),
        ({"input": ["a"] * 2049}, "more than 2048"),
        ({"input": "a", "dimensions": 64}, "except as 384"),
        ({"input": "a", "model": "standin"}, "only embedding model"),
    ],
)
def test_what_can_not_be_honoured_is_refused_by_name(front, fields, words):
    reply = front.send("/v1/embeddings", {"model": MODEL} | fields)
    assert reply.status == 400 and words in json.load(reply)["error"]["message"]


def test_a_chat_is_answered_while_a_pass_is_under_way(front, monkeypatch):
    begun, go_on, embed_some = Event(), Event(), Embedder.embed_some
    monkeypatch.setattr(Embedder, "embed_some", lambda *a: begun.set() or (go_on.wait() and embed_some(*a)))
    with ThreadPoolExecutor() as pool:
        batch = pool.submit(embed, front, ["river"])
        try:
            assert begun.wait(120) and front.chat().status == 200
        finally:
            go_on.set()
    assert batch.result().shape == (1, 384) and len(front.gateway.queries) == 1


def test_no_download_goes_around_the_gateway_s_proxy(hub, monkeypatch):
    monkeypatch.setattr("huggingface_hub.utils._http.time", Mock())  # It waits between tries.
    with (
        closing(Front(proxy="socks5://127.0.0.1:9")) as front,
        pytest.raises(openai.APIError, match="Can't download"),
    ):
        embed(front, ["river"])
    assert not hub.requests


@pytest.mark.parametrize("cut", [False, True], ids=["a block is zeroed", "it is cut short"])
def test_a_damaged_copy_is_made_again(monkeypatch, tmp_path, cut):
    def vector():
        embedder = Embedder(1, proxy="")
        return embedder.embed_some(embedder.tokenize(["river"], 16))[0]

    monkeypatch.setattr("hearthnet.models.llama.files.cache_folder", lambda: tmp_path)
    right, (path,) = vector(), tmp_path.glob("*.gguf")
    whole, middle = path.read_bytes(), path.stat().st_size - (5 << 20)
    path.unlink()
    path.write_bytes(whole[:middle] + (b"" if cut else bytes(4096) + whole[middle + 4096 :]))
    assert vector() == right
