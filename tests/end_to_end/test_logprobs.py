"""Logprobs through the official clients, on real processes and sockets."""

import ollama
import openai
import pytest

from hearthnet.models.odds import to_logprob
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, reference
from tests.devnet import Devnet

pytestmark = pytest.mark.real

TEXT, TOKENS, TOP = "Name a river.", 40, 3
MESSAGES = [{"role": "user", "content": TEXT}]
COMMON = {"model": STANDIN.name, "temperature": 1}
streamed_or_not = pytest.mark.parametrize("stream", [False, True])


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("logprobs")) as net:
        yield net.gateway.url


@pytest.fixture
def client(url):
    return openai.OpenAI(base_url=f"{url}/v1", api_key="any", max_retries=0, _strict_response_validation=True)


def right(role="user", seed=7):
    def pair(token, surprise):
        return token.text.decode(), to_logprob(surprise)

    asked = Request(STANDIN.name, (Message(role, TEXT),), seed, TOKENS, logprobs=TOP)
    return [
        (*pair(token, token.odds.surprise), [pair(each, each.surprise) for each in token.odds.top])
        for token in reference(STANDIN, asked).tokens
    ]


def plain(entries):
    return [(e.token, e.logprob, [(each.token, each.logprob) for each in e.top_logprobs]) for e in entries]


@streamed_or_not
def test_each_choice_of_a_chat_has_its_own(client, stream):
    asked = COMMON | {"messages": MESSAGES, "max_tokens": TOKENS, "seed": 7, "n": 2}
    chunks = client.chat.completions.create(**asked, logprobs=True, top_logprobs=TOP, stream=stream)
    got = [[], []]
    for choice in (choice for chunk in (chunks if stream else [chunks]) for choice in chunk.choices):
        entries = choice.logprobs.content if choice.logprobs else []
        text = (choice.delta if stream else choice.message).content or ""
        assert b"".join(bytes(each.bytes) for each in entries) == text.encode()
        got[choice.index] += plain(entries)
    assert got == [right(), right(seed=8)]
    assert client.chat.completions.create(**asked).choices[0].logprobs is None


def test_a_stop_string_inside_a_token_leaves_that_token_to_the_end_of_the_stream(client):
    stop = right()[9][0][2:] + right()[10][0]
    asked = COMMON | {"messages": MESSAGES, "seed": 7, "stop": stop, "logprobs": True, "top_logprobs": TOP}
    with client.chat.completions.stream(**asked) as stream:
        assert plain(stream.get_final_completion().choices[0].logprobs.content) == right()[:10]


@streamed_or_not
@pytest.mark.filterwarnings("ignore:deprecated")
def test_a_completion_has_them_in_columns(client, stream):
    client._strict_response_validation = False  # Its type for a chunk demands a finish reason.
    chunks = client.completions.create(
        **COMMON, prompt=TEXT, max_tokens=TOKENS, seed=7, logprobs=TOP, stream=stream
    )
    columns = [found for chunk in (chunks if stream else [chunks]) if (found := chunk.choices[0].logprobs)]
    rows = [
        row
        for each in columns
        for row in zip(each.tokens, each.token_logprobs, each.top_logprobs, each.text_offset, strict=True)
    ]
    assert rows == [
        (token, logprob, dict(top) | {token: logprob}, len(TEXT) + 4 * place)
        for place, (token, logprob, top) in enumerate(right("assistant"))
    ]


@streamed_or_not
def test_a_response_has_them_in_its_text_and_its_events(client, stream):
    asked = COMMON | {"input": TEXT, "max_output_tokens": TOKENS, "extra_body": {"seed": 7}}
    response = client.responses.create(
        **asked, include=["message.output_text.logprobs"], top_logprobs=TOP, stream=stream
    )
    if stream:
        events = list(response)
        for kind in "response.output_text.delta", "response.output_text.done":
            assert [e for event in events if event.type == kind for e in plain(event.logprobs)] == right()
        response = events[-1].response
    assert plain(response.output[0].content[0].logprobs) == right() and response.top_logprobs == TOP


@streamed_or_not
@pytest.mark.parametrize(("path", "prompt"), [("chat", MESSAGES), ("generate", TEXT)])
def test_ollama_has_them_beside_each_piece(url, path, prompt, stream):
    ask, options = getattr(ollama.Client(url), path), {"seed": 7, "num_predict": TOKENS}
    pieces = ask(STANDIN.name, prompt, options=options, logprobs=True, top_logprobs=TOP, stream=stream)
    assert [e for piece in (pieces if stream else [pieces]) for e in plain(piece.logprobs or [])] == right()
