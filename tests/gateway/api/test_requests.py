"""Every parameter is honoured, dropped because it can't shape the answer, or refused by name."""

import copy
import json

import pytest
from anthropic.types.message_create_params import MessageCreateParamsStreaming
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from openai.types.chat.completion_create_params import CompletionCreateParamsStreaming
from openai.types.completion_create_params import CompletionCreateParamsStreaming as TextParams
from openai.types.responses.response_create_params import ResponseCreateParamsStreaming

from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.gateway.api.completions import parse_completion
from hearthnet.gateway.api.fields import MAX_NESTING
from hearthnet.gateway.api.messages_request import parse_messages
from hearthnet.gateway.api.responses_memory import ResponseCache
from hearthnet.gateway.api.responses_request import parse_responses
from hearthnet.lab.world import World
from hearthnet.models.request import MAX_ANSWER_TOKENS, Message, Request, RequestError, Tool, ToolCall
from hearthnet.net.wire import Codec

USER = {"role": "user", "content": "Tide?"}
CHAT = {"model": "m", "seed": 1, "messages": [USER]}
RESPONSES = {"model": "m", "seed": 1, "input": "Tide?"}
SCHEMA = {"type": "object", "properties": {"town": {"type": "string"}, "km": {"type": "integer"}}}
SCHEMA_TEXT = '{"type":"object","properties":{"town":{"type":"string"},"km":{"type":"integer"}}}'
TOOLS = [{"type": "function", "function": {"name": name, "parameters": SCHEMA}} for name in ("tide", "wind")]


def chat(**fields) -> Request:
    return parse_chat(json.dumps(CHAT | fields)).request


def read_responses(text):
    return parse_responses(text, ResponseCache(World(1).machine("10.0.0.1"))).parsed


def responses(**fields) -> Request:
    return read_responses(json.dumps(RESPONSES | fields)).request


def anthropic(**fields) -> Request:
    return parse_messages(json.dumps(CHAT | fields)).request


def completion(**fields) -> Request:
    return parse_completion(json.dumps({"model": "m", "seed": 1, "prompt": "High"} | fields))[0].request


def call(call_id, arguments='{"town":"Tromsø"}'):
    return {"id": call_id, "type": "function", "function": {"name": "tide", "arguments": arguments}}


def result(call_id, content="14:05"):
    return {"role": "tool", "tool_call_id": call_id, "content": content}


def nested(depth):
    return {"items": nested(depth - 1)} if depth else 1


def test_the_fields_that_shape_an_answer_are_honoured():
    assert chat(max_completion_tokens=9.0, temperature=0, top_p=0.5, stop="\n", seed=-4) == Request(
        "m", (Message("user", "Tide?"),), seed=-4, max_tokens=9, temperature=0.0, top_p=0.5, stop=("\n",)
    )
    sampling = {
        "top_k": 40,
        "min_p": 0.1,
        "frequency_penalty": 0.5,
        "presence_penalty": -1,
        "repetition_penalty": 1.1,
    }
    assert chat(**sampling, reasoning_effort="high") == replace(chat(), **sampling, thinking=True)
    assert chat(chat_template_kwargs={"enable_thinking": False}).thinking is False
    assert chat(
        messages=[USER, {"role": "assistant", "content": "At"}], continue_final_message=True
    ).continues


def test_minus_one_asks_for_the_default():
    assert len({chat(seed=seed).seed for seed in (None, None, -1, -1)}) == 4
    assert chat(max_tokens=-1, top_k=-1) == chat()


def test_a_limit_above_any_context_is_no_limit():
    assert (
        chat(max_tokens=262_144).max_tokens
        == responses(max_output_tokens=10**9).max_tokens
        == MAX_ANSWER_TOKENS
    )


@pytest.mark.parametrize("parse", [chat, responses, anthropic, completion])
def test_what_local_servers_take_is_honoured_or_asks_for_nothing(parse):
    hardware = {"num_ctx": 4096, "num_thread": 4, "use_mmap": False, "id_slot": 3}
    neutral = {"mirostat": 0, "mirostat_tau": 5.0, "typical_p": 1.0, "repeat_last_n": 64, "logit_bias": []}
    empty = {"grammar": "", "lora": [], "unheard_of": {}}
    assert parse(**hardware, **neutral, **empty) == parse(options=hardware | neutral) == parse()
    assert parse(options={"num_predict": 9, "top_k": 4, "seed": 1}) == replace(parse(), max_tokens=9, top_k=4)


def test_thinking_is_switched_in_each_client_s_words():
    assert [chat(think=value).thinking for value in (True, False, "high", None)] == [True, False, True, None]
    kinds = ("enabled", "adaptive", "disabled", "between_tools")
    assert [anthropic(thinking={"type": kind}).thinking for kind in kinds] == [True, True, False, False]
    for odd, param in (
        ({"type": "disable"}, "type"),
        ({"display": "no"}, "display"),
        ({"budget": 9}, "budget"),
    ):
        with pytest.raises(RequestError) as caught:
            anthropic(thinking=odd)
        assert caught.value.param == f"thinking.{param}"


@pytest.mark.parametrize(
    "more",
    [
        {"display": "updates"},
        {"display": "titles"},
        {"block_binding": {"prefix_mismatch_behavior": "drop_block"}},
        {"budget_tokens": -1},
    ],
)
def test_what_anthropic_s_beta_client_adds_to_thinking_changes_nothing(more):
    assert anthropic(thinking={"type": "enabled"} | more) == anthropic(thinking={"type": "enabled"})


def test_a_thinking_budget_reaches_the_host_only_if_it_can_limit_a_thought():
    asked = [("enabled", 1024), ("enabled", 0), ("enabled", 10**9), ("disabled", 1024)]
    requests = [anthropic(thinking={"type": kind, "budget_tokens": tokens}) for kind, tokens in asked]
    assert [request.thinking_budget for request in requests] == [1024, 0, None, None]


def test_the_official_clients_options_for_tools_are_dropped_if_neutral_and_otherwise_refused():
    neutral = {"allowed_callers": ["direct"], "async": False}
    for parse in (responses, anthropic):
        assert parse(tools=[{"name": "t"} | neutral]) == parse(tools=[{"name": "t"}])
        with pytest.raises(RequestError, match="allowed_callers' is not supported, except"):
            parse(tools=[{"name": "t", "allowed_callers": ["programmatic"]}])
    with pytest.raises(RequestError, match="disable_paralel"):
        anthropic(tool_choice={"type": "auto", "disable_paralel_tool_use": True})


def test_a_json_schema_format_without_a_schema_asks_for_any_json():
    assert chat(response_format={"type": "json_schema", "json_schema": {"name": "a"}}).schema == "{}"


@pytest.mark.parametrize(
    "fields",
    [
        {"prompt": ""},
        {"prompt": ["a", ""]},
        {"prompt": [7]},
        {"suffix": "}"},
        {"logprobs": 0, "echo": True},
        {"logprobs": 21},
        {"best_of": 2},
    ],
)
def test_what_a_plain_completion_can_not_honour_is_refused_by_name(fields):
    with pytest.raises(RequestError) as caught:
        completion(**fields)
    assert caught.value.param in fields


def test_history_that_an_agent_cut_is_still_read():
    turn = {"role": "assistant", "tool_calls": [call("a", '{"to')]}
    asked, told = chat(messages=[turn, result("a", "😀 \ud83d")]).messages
    assert (asked.tool_calls[0].arguments, told.content) == ('{"to', "😀 \ufffd")


def test_nothing_else_leaves_the_machine():
    personal = {"user": "alice", "metadata": {"team": "x"}, "safety_identifier": "a", "prompt_cache_key": "k"}
    neutral = {
        "n": 1,
        "frequency_penalty": 0.0,
        "logit_bias": {},
        "logprobs": False,
        "tools": [],
        "stop": [""],
    }
    notes = USER | {"id": "local-7", "timestamp": 5, "cache_control": {"type": "ephemeral"}}
    assert chat(**personal, **neutral, messages=[notes], store=True, unheard_of=None) == chat()


@pytest.mark.parametrize(
    ("parameters", "parse"),
    [
        (CompletionCreateParamsStreaming, chat),
        (ResponseCreateParamsStreaming, responses),
        (MessageCreateParamsStreaming, anthropic),
        (TextParams, completion),
    ],
)
def test_no_parameter_of_the_official_client_is_silently_ignored(parameters, parse):
    ignored = set()
    for name in parameters.__annotations__:
        try:
            if parse(**{name: "odd"}) == parse():
                ignored.add(name)
        except RequestError as error:
            assert error.param == name
    harmless = {"metadata", "prediction", "safety_identifier", "service_tier", "store", "user"}
    assert {name for name in ignored if "cache" not in name} <= harmless | {
        "max_tool_calls",
        "storage_routing",
        "diagnostics",
        "inference_geo",
        "speed",
    }


@pytest.mark.parametrize(
    ("fields", "param"),
    [
        ({"model": None}, "model"),
        ({"model": 4}, "model"),
        ({"messages": []}, "messages"),
        ({"messages": "Hi"}, "messages"),
        ({"messages": ["Hi"]}, "messages[0]"),
        ({"messages": [USER] * 40_000}, "messages"),
        ({"messages": [USER, {"role": "robot", "content": ""}]}, "messages[1].role"),
        ({"messages": [{"role": "user"}]}, "messages[0].content"),
        ({"messages": [{"role": "user", "content": [{"type": "image_url"}]}]}, "messages[0].content[0].type"),
        ({"messages": [USER | {"images": ["..."]}]}, "messages[0].images"),
        ({"messages": [result("lost")]}, "messages[0].tool_call_id"),
        ({"temperature": float("nan")}, "temperature"),
        ({"temperature": "0.5"}, "temperature"),
        ({"temperature": True}, "temperature"),
        ({"top_p": 10**400}, "top_p"),
        ({"max_tokens": 0}, "max_tokens"),
        ({"max_tokens": 1.5}, "max_tokens"),
        ({"max_tokens": float("inf")}, "max_tokens"),
        ({"max_tokens": 5, "max_completion_tokens": 6}, "max_tokens"),
        ({"seed": 2**63}, "seed"),
        ({"stop": ["a"] * 33}, "stop"),
        ({"stop": ["x" * 257]}, "stop"),
        ({"stream": "true"}, "stream"),
        ({"n": 17}, "n"),
        ({"presence_penalty": 2.5}, "presence_penalty"),
        ({"top_k": -2}, "top_k"),
        ({"temprature": 1}, "temprature"),
        ({"temprature": 0}, "temprature"),
        ({"mirostat": 2}, "mirostat"),
        ({"options": {"tfs_z": 0.9}}, "tfs_z"),
        ({"options": {"seed": 2}}, "options"),
        ({"repeat_penalty": 1.1, "repeat_last_n": -2}, "repeat_last_n"),
        ({"web_search_options": {}}, "web_search_options"),
        (
            {"tools": [{"name": "a", "parameters": {}, "input_schema": {"type": "object"}}]},
            "tools[0].input_schema",
        ),
        (
            {
                "messages": [
                    {"role": "user", "content": "Hi"},
                    {"role": "assistant", "content": "A", "prefix": False},
                ]
            },
            "messages[1].prefix",
        ),
        ({"json_schema": {}}, "json_schema"),
        ({"guided_json": {}}, "guided_json"),
        ({"format": {}}, "format"),
        ({"\ud800": 1}, "\\ud800"),
        ({"tools": [{"type": "file_search"}]}, "tools[0].type"),
        ({"tools": TOOLS * 2}, "tools[2].function.name"),
        ({"tools": [{"name": "t", "parameters": nested(MAX_NESTING + 1)}]}, "tools[0].parameters"),
        ({"tools": [{"name": "t", "parameters": {"maximum": float("inf")}}]}, "tools[0].parameters"),
        ({"tool_choice": "required"}, "tool_choice"),
        ({"tools": TOOLS, "tool_choice": {"type": "function", "function": {"name": "sun"}}}, "tool_choice"),
        (
            {"response_format": {"type": "json_schema", "json_schema": {"schema": 1}}},
            "response_format.json_schema.schema",
        ),
        ({"response_format": {"type": "text", "schema": SCHEMA}}, "response_format.schema"),
        ({"continue_final_message": True}, "continue_final_message"),
    ],
)
def test_a_bad_field_is_refused_by_name(fields, param):
    with pytest.raises(RequestError) as caught:
        chat(**fields)
    assert caught.value.param == param and param.encode() in str(caught.value).encode()


@pytest.mark.parametrize("body", [b"", b"[]", b"{", b'{"model": "\xff"}', b"[" * 100_000, b"1" * 100_000])
def test_a_body_that_is_no_json_object_is_refused(body):
    with pytest.raises(RequestError, match="request body"):
        parse_chat(body)


def test_a_turn_reads_the_same_however_a_client_echoes_it():
    echoes = [
        {"content": None, "tool_calls": [call("a")]},
        {"content": "", "tool_calls": [call("a", '{ "town": "Troms\\u00f8" }')], "refusal": None},
        {"content": [], "tool_calls": [call("a", {"town": "Tromsø"}) | {"index": 0}], "annotations": []},
        {"tool_calls": [call("a")], "function_call": None, "audio": None},
    ]
    assert {chat(messages=[USER, {"role": "assistant"} | echo, result("a")]).messages for echo in echoes} == {
        (
            Message("user", "Tide?"),
            Message("assistant", "", (ToolCall("tide", '{"town":"Tromsø"}'),)),
            Message("tool", "14:05", name="tide"),
        )
    }


def test_results_follow_the_order_of_their_calls_because_ids_stay_here():
    turn = {"role": "assistant", "tool_calls": [call("a"), call("b")]}
    messages = chat(messages=[turn, result("b", "second"), result("a", "first"), USER]).messages
    assert [message.content for message in messages] == ["", "first", "second", "Tide?"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A request holds only the tools that may be called"
)
def test_a_tool_that_may_not_be_called_is_still_shown_to_the_model():
    tools = [{"type": "function", "function": {"name": "tide", "description": "Gives high water."}}]
    assert "high water" in repr(chat(tools=tools, tool_choice="none"))


def test_tool_choice_narrows_the_tools():
    wind = {"type": "function", "function": {"name": "wind"}}
    named = chat(tools=TOOLS, tool_choice=wind)
    assert (named.tools, named.must_call) == ((Tool("wind", "", SCHEMA_TEXT),), True)
    allowed = chat(
        tools=TOOLS, tool_choice={"type": "allowed_tools", "allowed_tools": {"mode": "auto", "tools": [wind]}}
    )
    assert (allowed.tools, allowed.must_call) == (named.tools, False)
    assert chat(tools=TOOLS, tool_choice="none") == chat()


FULL_CHAT = CHAT | {
    "messages": [
        {"role": "system", "content": "Be brief."},
        {"role": "user", "content": [{"type": "text", "text": "Tide?"}]},
        {"role": "assistant", "content": "Looking.", "tool_calls": [call("a")]},
        result("a"),
    ],
    "tools": TOOLS,
    "tool_choice": {"type": "function", "function": {"name": "tide"}},
    "response_format": {
        "type": "json_schema",
        "json_schema": {"name": "w", "strict": True, "schema": SCHEMA},
    },
    "max_tokens": 50,
    "stop": ["."],
    "stream_options": {"include_usage": True},
}
FULL_RESPONSES = RESPONSES | {
    "instructions": "Be brief.",
    "input": [
        {"role": "user", "content": [{"type": "input_text", "text": "Tide?"}]},
        {"type": "message", "role": "assistant", "content": [{"type": "output_text", "text": "Looking."}]},
        {"type": "function_call", "call_id": "a", "name": "tide", "arguments": '{"town": "Tromsø"}'},
        {"type": "function_call_output", "call_id": "a", "output": "14:05"},
    ],
    "tools": [{"type": "function"} | tool["function"] for tool in TOOLS],
    "tool_choice": {"type": "function", "name": "tide"},
    "text": {"format": {"type": "json_schema", "name": "w", "schema": SCHEMA}},
    "max_output_tokens": 50,
    "stop": ".",
    "include": ["reasoning.encrypted_content"],
}

FULL_MESSAGES = CHAT | {
    "system": [{"type": "text", "text": "Be brief.", "cache_control": {"type": "ephemeral"}}],
    "messages": [
        USER,
        {
            "role": "assistant",
            "content": [
                {"type": "thinking", "thinking": "Hm.", "signature": ""},
                {"type": "text", "text": "Looking."},
                {"type": "tool_use", "id": "a", "name": "tide", "input": {"town": "Tromsø"}},
            ],
        },
        {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "a", "content": "14:05"}]},
    ],
    "tools": [{"name": name, "input_schema": SCHEMA} for name in ("tide", "wind")],
    "tool_choice": {"type": "tool", "name": "tide", "disable_parallel_tool_use": True},
    "output_config": {"format": {"type": "json_schema", "schema": SCHEMA}},
    "max_tokens": 50,
    "stop_sequences": ["."],
}


def test_a_format_s_description_travels_in_its_schema():
    form = {"type": "json_schema", "json_schema": {"description": "A walk.", "schema": {"type": "object"}}}
    assert chat(response_format=form).schema == '{"description":"A walk.","type":"object"}'


def test_all_three_apis_give_the_same_request():
    system, user, step, result = (asked := chat(**FULL_CHAT)).messages
    assert responses(**FULL_RESPONSES) == asked
    thoughtful = system, user, replace(step, thought="Hm."), result
    assert anthropic(**FULL_MESSAGES) == replace(asked, messages=thoughtful)
    assert chat(**FULL_CHAT).schema == SCHEMA_TEXT


@pytest.mark.parametrize(
    ("fields", "param"),
    [
        ({"previous_response_id": "resp_1"}, "previous_response_id"),
        ({"input": [{"type": "item_reference", "id": "msg_1"}]}, "input[0].id"),
        ({"input": None}, "input"),
        ({"reasoning": {"effort": "some"}}, "reasoning.effort"),
        ({"top_logprobs": 21}, "top_logprobs"),
    ],
)
def test_what_responses_can_not_honour_is_refused_by_name(fields, param):
    with pytest.raises(RequestError) as caught:
        responses(**fields)
    assert caught.value.param == param


@pytest.mark.parametrize("later", [[], [{"role": "user", "content": "Why?"}]])
def test_the_pieces_of_a_continued_turn_join_with_nothing_between(later):
    def read(*contents):
        turns = [{"role": "assistant", "content": content} for content in contents]
        return anthropic(messages=[{"role": "user", "content": "Code!"}, *turns, *later])

    pieces = "import num", "py as"
    blocks = [{"type": "text", "text": piece} for piece in pieces]
    assert read(*pieces) == read(blocks) == read(blocks[:1], blocks[1:]) == read("import numpy as")


@pytest.mark.parametrize(("parse", "field"), [(chat, "messages"), (responses, "input")])
def test_so_do_those_of_a_final_turn_in_openais_apis(parse, field):
    def read(*contents, later=()):
        turns = [{"role": "assistant", "content": content} for content in contents]
        return parse(**{field: [{"role": "user", "content": "Code!"}, *turns, *later]})

    pieces = "import num", "py as"
    assert (
        read(*pieces) == read([{"type": "text", "text": each} for each in pieces]) == read("import numpy as")
    )
    assert len(read("12", "34 items", later=[{"role": "user", "content": "Why?"}]).messages) == 4


def test_a_request_that_should_only_warm_a_cache_is_refused_and_not_answered():
    assert responses(prompt_cache_options={"prewarm": False, "ttl": "30m"}) == responses()
    with pytest.raises(RequestError, match="prewarm"):
        responses(prompt_cache_options={"prewarm": True})


def places(value):
    """Every (container, key) in a JSON value."""
    keys = value if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else ()
    return [place for key in keys for place in [(value, key), *places(value[key])]]


ODD_TEXT = st.text(st.characters(), max_size=4) | st.sampled_from(["\ud800", "type", "function", "tool"])
ANY_JSON = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | ODD_TEXT,
    lambda inner: st.lists(inner, max_size=2) | st.dictionaries(ODD_TEXT, inner, max_size=2),
    max_leaves=4,
)


@settings(derandomize=True, deadline=None, max_examples=400)
@given(
    st.sampled_from(
        [(parse_chat, FULL_CHAT), (read_responses, FULL_RESPONSES), (parse_messages, FULL_MESSAGES)]
    ),
    st.data(),
    ANY_JSON,
)
def test_any_value_anywhere_gives_a_refusal_or_a_request_that_a_host_accepts(endpoint, data, value):
    parse, body = endpoint[0], copy.deepcopy(endpoint[1])
    container, key = data.draw(st.sampled_from(places(body)))
    container[key] = value
    try:
        request = parse(json.dumps(body)).request
    except RequestError as error:
        assert error.param and error.param.encode() in str(error).encode()
    else:
        codec = Codec(Request)
        assert codec.decode(codec.encode(request)) == request


@pytest.mark.parametrize(
    ("parse", "required"), [(chat, "required"), (responses, "required"), (anthropic, {"type": "any"})]
)
def test_a_search_is_dropped_beside_other_tools_and_refused_if_the_request_rests_on_it(parse, required):
    search, delete = {"type": "web_search_20250305"}, {"name": "delete"}
    assert parse(tools=[search, delete]) == parse(tools=[delete])
    for fields in {"tools": [search, delete], "tool_choice": required}, {"tools": [search]}:
        with pytest.raises(RequestError, match="web search") as caught:
            parse(**fields)
        assert caught.value.param == "tools[0].type"


def test_an_empty_second_schema_of_a_tool_is_dropped():
    (tool,) = chat(tools=[{"name": "a", "parameters": {"required": ["x"]}, "input_schema": {}}]).tools
    assert json.loads(tool.schema) == {"required": ["x"]}


def test_a_calls_thought_may_come_back_under_other_servers_names():
    step = {"role": "assistant", "reasoning": "Hm.", "tool_calls": [call("a", "{}")]}
    summary = {"type": "reasoning", "content": None, "summary": [{"type": "summary_text", "text": "Hm."}]}
    items = [USER, summary, {"type": "function_call", "call_id": "a", "name": "tide"}]
    assert (
        chat(messages=[USER, step]).messages[1].thought == responses(input=items).messages[1].thought == "Hm."
    )
