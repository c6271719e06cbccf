import json
import subprocess
import sys
from collections import Counter
from hashlib import sha256
from math import exp

import jsonschema
import pytest
from msgspec.structs import replace

from hearthnet.models.admission import check_request
from hearthnet.models.engine import Finish
from hearthnet.models.request import Message, RequestError, ToolCall
from hearthnet.models.standin import STANDIN, STANDIN_SMALL, Draft, reference, weights_of
from hearthnet.models.standin.weights import LOGITS_PER_NAT
from hearthnet.models.tool_calls import ToolCallParser
from tests.models.support import TIDE, ask, text_of


def say(request, model=STANDIN):
    return text_of(reference(model, request).tokens)


def test_answers_are_the_same_on_every_machine():
    texts = [say(ask(seed=-5, temperature=t, top_p=p)) for t in (0, 0.7, 2) for p in (0.5, 0.9, 1)]
    assert sha256("".join(texts).encode()).hexdigest()[:16] == "64e93af0f38c7d3d"


def test_every_byte_of_the_context_shapes_the_answer():
    prompt = "a" * 600
    prompts = [prompt[:i] + "b" + prompt[i + 1 :] for i in range(600)]
    assert len({say(ask(text, max_tokens=8, temperature=0)) for text in [prompt, *prompts]}) == 601


def test_seed_temperature_top_p_and_model_all_matter():
    requests = [ask(), ask(seed=2), ask(temperature=0.7), ask(top_p=0.7)]
    assert len({*map(say, requests), say(ask(), STANDIN_SMALL)}) == 5
    assert say(ask(temperature=0)) == say(ask(seed=2, temperature=0)) == say(ask(seed=3, top_p=0))


@pytest.mark.parametrize("cutoffs", [{}, {"top_k": 2}, {"min_p": 0.4}, {"top_k": 3, "presence_penalty": 1}])
def test_sampling_follows_the_softmax_within_its_cutoffs(cutoffs):
    weights = weights_of(STANDIN)
    drawn = Counter(Draft(STANDIN, ask(seed=seed, **cutoffs), 0).write(1)[0] for seed in range(4000))
    odds = [exp(logit / LOGITS_PER_NAT) for logit in weights.logits[0]]
    least = max(cutoffs.get("min_p", 0), odds[cutoffs.get("top_k", 0) - 1])
    odds = [odd * (odd >= least) for odd in odds]
    for token, odd in zip(weights.candidates[0], odds, strict=True):
        assert drawn[token] / 4000 == pytest.approx(odd / sum(odds), abs=0.03)


@pytest.mark.parametrize("penalty", ["frequency_penalty", "presence_penalty", "repetition_penalty"])
def test_a_penalty_makes_tokens_recur_less(penalty):
    def distinct(**fields):
        return sum(len(set(reference(STANDIN, ask(seed=seed, **fields)).tokens)) for seed in range(20))

    assert distinct(**{penalty: 2}) > 1.02 * distinct()


@pytest.mark.parametrize("request_", [ask(), ask(frequency_penalty=1, top_p=0.9)])
def test_tokens_do_not_depend_on_how_they_are_batched_or_who_wrote_them(request_):
    stepwise, continued = Draft(STANDIN, request_, 7), Draft(STANDIN, request_, 7)
    tokens = Draft(STANDIN, request_, 7).write(200)
    assert [stepwise.write(1)[0] for _ in range(200)] == tokens
    continued.read(tokens[:150])
    assert continued.agrees(tokens[150:])


def test_an_answer_runs_to_its_limit_or_a_stop_string():
    whole = reference(STANDIN, ask())
    assert (len(whole.tokens), whole.finish) == (300, Finish.LENGTH)
    stopped = reference(STANDIN, ask(stop=(text_of(whole.tokens)[38:46],)))
    assert (stopped.tokens, stopped.finish) == (whole.tokens[:12], Finish.STOP)


def test_the_context_bounds_prompt_and_answer():
    nearly = reference(STANDIN, ask("word" * (STANDIN.context - 13)))
    assert (len(nearly.tokens), nearly.finish) == (10, Finish.LENGTH)
    with pytest.raises(RequestError) as refusal:
        check_request(STANDIN, ask("word" * STANDIN.context))
    assert refusal.value.code == "context_length_exceeded"


NODE = {"type": "object", "properties": {"next": {"anyOf": [{"$ref": "#/$defs/node"}, {"type": "null"}]}}}


@pytest.mark.parametrize(
    "schema",
    [
        {"type": "object"},
        json.loads(TIDE.parameters),
        {"type": "array", "items": {"enum": ["é", 2]}, "minItems": 3},
        {"type": "integer", "exclusiveMinimum": 2, "maximum": 4},
        {"type": "number", "exclusiveMinimum": 0, "exclusiveMaximum": 1},
        {"type": "number", "maximum": -3},
        {"type": ["string", "null"], "minLength": 30, "maxLength": 31},
        {"$ref": "#/$defs/node", "$defs": {"node": NODE | {"required": ["next"]}}},
    ],
)
def test_a_schema_is_met(schema):
    for seed in range(20):
        answer = reference(STANDIN, ask(seed=seed, schema=json.dumps(schema)))
        assert answer.finish == Finish.STOP
        jsonschema.validate(json.loads(text_of(answer.tokens)), schema)


@pytest.mark.parametrize(
    "schema",
    [
        '{"type":"string","pattern":"a+"}',
        '{"$ref":"#"}',
        '{"anyOf":[{"$ref":"#"},{"$ref":"#"},{"$ref":"#"},{"$ref":"#"}]}',
        '{"type":"array","minItems":1000000000}',
        '{"type":"string","minLength":1000000000}',
        '{"type":"integer","minimum":"x"}',
        "[",
        "3",
    ],
)
def test_a_schema_that_cannot_be_met_is_refused_by_name(schema):
    with pytest.raises(RequestError) as refusal:
        check_request(STANDIN, ask(schema=schema))
    assert refusal.value.param == "response_format"


@pytest.mark.parametrize("quote", ["a <tool_call> and so on", "ab<tool_call>c</tool_call> and", "<b>c</b>"])
def test_cut_json_may_quote_a_call(quote):
    history = (*ask().messages, Message("assistant", "", (ToolCall("tide", "{}"),)), Message("tool", "14:05"))
    for limit in range(1, 10):
        request = ask(schema=json.dumps({"const": quote}), max_tokens=limit)
        assert say(request) == json.dumps(quote)[: 4 * limit]
        with_tools = replace(request, messages=history, tools=(TIDE,))
        assert say(with_tools) == say(request)


def test_a_tool_is_called_and_its_result_answered():
    request = ask(tools=(TIDE,))
    [call] = ToolCallParser().feed(say(request))
    assert isinstance(call, ToolCall)
    jsonschema.validate(json.loads(call.arguments), json.loads(TIDE.parameters))
    history = (*request.messages, Message("assistant", "", (call,)), Message("tool", "14:05", name="tide"))
    assert "<" not in say(replace(request, messages=history))
    for limit, finish in (None, Finish.STOP), (300, Finish.LENGTH):
        answer = reference(STANDIN, replace(request, messages=history, max_tokens=limit))
        assert (len(answer.tokens), answer.finish) == (300, finish)
    assert say(replace(request, messages=history, must_call=True)).startswith("<tool_call>")


@pytest.mark.real
def test_the_reference_command_prints_a_line_for_each_request():
    body = {"model": "standin", "messages": [{"role": "user", "content": "Name a river."}], "seed": 1}
    lines = "\n".join([json.dumps(body), "{", json.dumps(body | {"max_tokens": 2})])
    command = [sys.executable, "-m", "hearthnet", "reference", "--model", "standin"]
    result = subprocess.run(command, input=lines, capture_output=True, text=True)
    whole, refused, short = map(json.loads, result.stdout.splitlines())
    assert (whole, short) == ({"content": say(ask())}, {"content": say(ask())[:8]})
    assert "error" in refused
    assert result.returncode == 1


def test_calls_and_json_are_the_same_on_every_machine():
    walk = {"type": "array", "items": {"$ref": "#/$defs/node"}, "minItems": 40}
    schemas = [
        json.loads(TIDE.parameters),
        walk | {"$defs": {"node": NODE | {"required": ["next"]}}},
        {"properties": {"a": {"enum": [1, "b"]}, "c": {"type": "number", "maximum": 1e300}}},
        {"anyOf": [{"properties": {"a": {"minLength": 90}, "b": {"pattern": "c"}}}, {"type": "boolean"}]},
        {"type": "array", "minItems": 10**9},
    ]
    tools = tuple(replace(TIDE, parameters=json.dumps(schema)) for schema in schemas)
    texts = [say(ask(seed=seed, tools=tools)) for seed in range(20)]
    texts += [say(ask(schema=tool.parameters, presence_penalty=1)) for tool in tools[:-1]]
    assert sha256("".join(texts).encode()).hexdigest()[:16] == "580d56e41fa0a0f7"


@pytest.mark.parametrize("text", ["Once", "One,  é"])
def test_a_raw_prompt_is_continued(text):
    request = replace(ask(temperature=0, max_tokens=8), messages=(Message("assistant", text),))
    whole = say(request)
    begun = replace(request, messages=(Message("assistant", text + whole[:16]),), max_tokens=4)
    assert say(begun) == whole[16:]


@pytest.mark.parametrize("text", ["", "Ber", "One,  é"])
def test_a_turn_of_a_chat_is_continued(text):
    def after(begun, tokens):
        request = ask(temperature=0, max_tokens=tokens)
        return say(replace(request, messages=request.messages + (Message("assistant", begun),) * bool(begun)))

    whole = after(text, 8)
    assert after(text + whole[:16], 4) == whole[16:]


def test_penalised_answers_are_those_of_every_release_and_a_window_shortens_their_memory():
    texts = [say(ask(frequency_penalty=2, penalty_window=window)) for window in (None, 300, 64, 0)]
    assert sha256(texts[0].encode()).hexdigest()[:16] == "e67c418eaeebc927"
    assert texts[0] == texts[1] != texts[2] != texts[3] == say(ask())
    assert texts[0][: 4 * 65] == texts[2][: 4 * 65]
