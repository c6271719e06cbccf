"""The real engine end to end: the official client, a gateway, relays and hosts as processes."""

import json
import time
from urllib.request import urlopen

import anthropic
import ollama
import openai
import pytest

from tests.devnet import Devnet
from tests.models.llama.unfinished import PROMPT, TOKENS, launcher

pytestmark = pytest.mark.timeout(900)

BRIEF = {"role": "system", "content": "You are a patient teacher. Answer plainly and briefly. " * 6}


@pytest.fixture(scope="module")
def net(tmp_path_factory, model, weights):
    options = "--relays", 6, "--hosts", 7, "--model", model.name, "--set", "audit_rate=0"
    small = "--config", "host.threads=1", "--config", "host.max_streams=2"
    python = launcher(tmp_path_factory.mktemp("launcher"))
    with Devnet(tmp_path_factory.mktemp("llama"), *options, *small, patience=600, python=python) as net:
        yield net


@pytest.fixture
def chat(net, model):
    client = openai.OpenAI(base_url=f"{net.gateway.url}/v1", api_key="any", max_retries=0)
    return lambda messages, **more: client.chat.completions.create(
        model=model.name, messages=messages, **more
    )


def user(content):
    return {"role": "user", "content": content}


def test_an_audited_answer_is_sensible_and_the_second_turn_hits_the_cache(chat):
    messages = [BRIEF, user("What is the capital of France?")]
    first = chat(messages, temperature=0, max_tokens=24, extra_headers={"Hearthnet-Audit": "always"})
    assert "Paris" in first.choices[0].message.content
    second = chat([*messages, first.choices[0].message, user("And of Italy?")], temperature=0, max_tokens=24)
    assert "Rome" in second.choices[0].message.content
    assert second.usage.prompt_tokens_details.cached_tokens >= 64


def test_after_an_answer_a_prompt_in_another_script_is_counted_closely(net, chat, model):
    messages = [user("მდინარე ზღვაში ჩაედინება. " * 5)]
    true = pytest.approx(chat(messages, max_tokens=1).usage.prompt_tokens, rel=0.125)
    count = anthropic.Anthropic(base_url=net.gateway.url, api_key="any").messages.count_tokens
    end = time.monotonic() + 120
    while count(model=model.name, messages=messages).input_tokens != true:
        assert time.monotonic() < end
        chat([user("Hello")], max_tokens=1)  # A fetch that failed is tried again after an answer.
        time.sleep(1)


def test_a_tool_call_arrives_and_an_impossible_request_gets_a_400(chat):
    town = {"type": "object", "properties": {"town": {"enum": ["Bergen"]}}, "required": ["town"]}
    tool = {"name": "tide", "parameters": town | {"additionalProperties": False}}
    tools = [{"type": "function", "function": tool}]
    reply = chat([user("High tide?")], tools=tools, tool_choice="required", temperature=0)
    assert json.loads(reply.choices[0].message.tool_calls[0].function.arguments) == {"town": "Bergen"}
    with pytest.raises(openai.BadRequestError) as refusal:
        chat([user("1" * 9000)])
    assert (refusal.value.param, refusal.value.code) == ("messages", "context_length_exceeded")


@pytest.mark.filterwarnings("ignore:deprecated")
def test_a_raw_completion_passes_two_jurors_before_it_completes_and_a_chat_none(net, chat, model):
    def passes():
        return sum(host.metrics()["hearthnet_audit_found_pass"] for host in net.hosts)

    client, before = openai.OpenAI(base_url=f"{net.gateway.url}/v1", api_key="any", max_retries=0), passes()
    chat([user("What is the capital of France?")], temperature=0, max_tokens=8)
    assert passes() == before
    reply = client.completions.create(model=model.name, prompt="Paris is the", temperature=0, max_tokens=8)
    assert "capital" in reply.choices[0].text and passes() >= before + 2


def test_logprobs_pass_jurors_and_reach_both_official_clients(net, chat, model):
    asked, checked = [user("What is the capital of France?")], {"Hearthnet-Audit": "always"}
    reply = chat(asked, temperature=0, max_tokens=24, logprobs=True, top_logprobs=20, extra_headers=checked)
    tokens = reply.choices[0].logprobs.content
    assert "".join(each.token for each in tokens) == reply.choices[0].message.content
    assert reply.hearthnet["audit"] == "passed"
    [paris] = [each for each in tokens if each.token == " Paris"][:1]
    assert len(paris.top_logprobs) == 20 and paris.top_logprobs[0].logprob == paris.logprob > -1
    options = {"temperature": 0, "num_predict": 24}
    pieces = ollama.Client(net.gateway.url).chat(
        model.name, asked, options=options, logprobs=True, stream=True
    )
    others = {each.token: each.logprob for piece in pieces for each in piece.logprobs or ()}
    assert others[" Paris"] == pytest.approx(paris.logprob, abs=0.2)


def test_an_answer_continues_on_another_host_after_a_kill(net, chat):
    """The writer can't finish first, and the gateway tells it from a rival that has lost the race."""
    story = {"name": "story", "schema": {"const": "The river ran on to the sea. " * 70}}
    shape = {"type": "json_schema", "json_schema": story}
    stream = chat([user(PROMPT)], max_tokens=TOKENS, seed=1, response_format=shape, stream=True)
    next(chunk for chunk in stream if chunk.choices[0].delta.content)
    with urlopen(f"{net.gateway.url}/hearthnet/queries") as reply:
        newest, *_ = json.load(reply)
    [writer] = [host for host in net.hosts if host.id == newest["hosts"][0]]
    net.kill(writer)
    *_, last = stream
    assert last.choices[0].finish_reason == "length"
    assert len(last.hearthnet["hosts"]) == 2
    assert last.hearthnet["hosts"][0] == writer.id
    assert all(verdict["standing"] == "verified" for verdict in net.gateway.verdicts())
