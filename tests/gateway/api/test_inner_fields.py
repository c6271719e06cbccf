"""Fields inside messages, blocks and tools follow the same rule as those at the top."""

import copy
import json

import anthropic as sdk
import pytest
from anthropic.types import beta
from msgspec.structs import replace
from openai.types import chat as chat_types
from openai.types import responses as responses_types
from openai.types.responses.response_input_param import FunctionCallOutput

from hearthnet.models.request import RequestError
from tests.gateway.api.front import HELLO, MODEL, complete
from tests.gateway.api.test_replies import CALL
from tests.gateway.api.test_requests import (
    FULL_CHAT,
    FULL_MESSAGES,
    FULL_RESPONSES,
    USER,
    anthropic,
    chat,
    responses,
)

DONE = {"role": "assistant", "content": "Done."}
ONCE = {"role": "system", "content": "Be brief.", "clear_at": "next_user_message"}
SEA = {"type": "namespace", "name": "sea", "description": "Metric.", "tools": [{"name": "a"}, {"name": "b"}]}
DESCRIBED = {"type": "json_schema", "description": "A walk.", "schema": {"description": "Legs."}}
FAILED = [
    {"role": "assistant", "content": [{"type": "tool_use", "id": "a", "name": "tide", "input": {}}]},
    {
        "role": "user",
        "content": [{"type": "tool_result", "tool_use_id": "a", "content": "7", "status": "failed"}],
    },
]


def objects(value, path=""):
    """Each object of a request with its path, but for schemas, arguments and what is dropped whole."""
    if isinstance(value, list):
        for index, item in enumerate(value):
            yield from objects(item, f"{path}[{index}]")
    elif isinstance(value, dict) and value.get("type") != "thinking":
        yield path, value
        for key, item in value.items():
            free = key in ("parameters", "input_schema", "schema", "cache_control") or (
                path and key == "input"
            )
            if not free:
                yield from objects(item, f"{path}.{key}".lstrip("."))


@pytest.mark.parametrize(
    ("parse", "body"),
    [
        (chat, FULL_CHAT),
        (responses, FULL_RESPONSES | {"tools": [*FULL_RESPONSES["tools"], SEA]}),
        (anthropic, FULL_MESSAGES | {"context_management": {"edits": []}}),
    ],
)
def test_an_unknown_field_is_refused_by_name_wherever_it_stands_unless_it_is_empty(parse, body):
    changed = copy.deepcopy(body)
    for path, place in list(objects(changed)):
        place["unheard_of"] = 0
        with pytest.raises(RequestError) as caught:
            parse(**changed)
        assert caught.value.param == f"{path}.unheard_of".lstrip(".")
        place["unheard_of"] = None
    assert parse(**changed) == parse(**body)


@pytest.mark.parametrize(
    ("parse", "body", "path", "kind"),
    [
        (chat, FULL_CHAT, "messages[0]", chat_types.ChatCompletionSystemMessageParam),
        (chat, FULL_CHAT, "messages[1].content[0]", chat_types.ChatCompletionContentPartTextParam),
        (chat, FULL_CHAT, "messages[2]", chat_types.ChatCompletionAssistantMessageParam),
        (responses, FULL_RESPONSES, "input[1]", responses_types.ResponseOutputMessageParam),
        (responses, FULL_RESPONSES, "input[1].content[0]", responses_types.ResponseOutputTextParam),
        (responses, FULL_RESPONSES, "input[2]", responses_types.ResponseFunctionToolCallParam),
        (responses, FULL_RESPONSES, "input[3]", FunctionCallOutput),
        (anthropic, FULL_MESSAGES, "messages[1].content[1]", beta.BetaTextBlockParam),
    ],
)
def test_every_field_that_the_official_clients_have_there_is_known(parse, body, path, kind):
    for name in kind.__annotations__:
        changed = copy.deepcopy(body)
        dict(objects(changed))[path].setdefault(name, "odd")
        try:
            parse(**changed)
        except RequestError as error:
            assert error.code != "unknown_parameter"


@pytest.mark.real
def test_what_the_official_clients_return_can_be_sent_back(front):
    front.play("<think>Hm.</think>Looking.", CALL, complete())
    schema = {"type": "object", "properties": {"town": {"type": "string"}}}
    tool, client = {"name": "tide", "parameters": schema, "strict": True}, front.client()
    tools = [{"type": "function", "function": tool}]
    with client.chat.completions.stream(model=MODEL, messages=HELLO, tools=tools) as stream:
        message = stream.get_final_completion().choices[0].message
    output = client.responses.parse(model=MODEL, input=HELLO, tools=[{"type": "function"} | tool]).output
    asked, messages = {"model": MODEL, "max_tokens": 9}, front.anthropic().messages
    with messages.stream(**asked, messages=HELLO, tools=[{"name": "tide", "input_schema": schema}]) as stream:
        blocks = stream.get_final_message().content
    front.play("Done.", complete())
    for echo in (message, message.model_dump()):
        client.chat.completions.create(model=MODEL, messages=[*HELLO, echo])
    for echoes in (output, [item.model_dump(warnings=False) for item in output]):
        client.responses.create(model=MODEL, input=[*HELLO, *echoes])
    for echoes in (blocks, [block.model_dump(warnings=False) for block in blocks]):
        messages.create(**asked, messages=[*HELLO, {"role": "assistant", "content": echoes}])
    echoed = [query.request.messages for query in front.gateway.queries if not query.request.tools]
    assert len(echoed) == 6 and len(set(echoed)) == 1


def test_a_namespace_s_description_is_said_once_whichever_of_its_tools_may_be_called():
    said = "About all sea.* tools: Metric."
    assert [tool.description for tool in responses(tools=[SEA]).tools] == [said, ""]
    (only,) = responses(tools=[SEA], tool_choice={"type": "function", "namespace": "sea", "name": "b"}).tools
    assert only.description == said


def test_a_format_and_its_schema_both_keep_their_descriptions():
    assert json.loads(chat(response_format=DESCRIBED).schema) == {"description": "A walk.\n\nLegs."}


def test_an_instruction_for_one_turn_ends_with_the_user_s_next_message():
    assert anthropic(messages=[USER, ONCE]).messages[1].content == "Be brief."
    assert anthropic(messages=[USER, ONCE, DONE, USER]) == anthropic(messages=[USER, DONE, USER])


def test_a_result_whose_status_is_failed_reads_as_an_error():
    assert anthropic(messages=FAILED).messages[1].content == "Error: 7"


def test_an_empty_turn_of_the_user_s_is_still_a_turn():
    empty = {"role": "user", "content": []}
    assert anthropic(messages=[USER, DONE, empty]) == chat(messages=[USER, DONE, empty])


@pytest.mark.parametrize(
    ("parse", "fields"),
    [
        (responses, {"tools": [SEA]}),
        (chat, {"response_format": DESCRIBED}),
        (chat, {"messages": [USER, DONE | {"refusal": "No."}, USER]}),
        (anthropic, {"messages": [USER, ONCE, DONE, USER]}),
        (anthropic, {"messages": FAILED}),
        (anthropic, {"messages": [USER, DONE, {"role": "user", "content": []}]}),
    ],
)
def test_the_stand_in_is_asked_what_any_model_is(parse, fields):
    assert parse(**fields, model="standin") == replace(parse(**fields), model="standin")


@pytest.mark.real
@pytest.mark.parametrize("stream", [False, True])
def test_anthropic_s_tool_loop_goes_on_without_a_thread(front, stream):
    @sdk.beta_tool
    def tide(town: str) -> str:
        """Gives the time of high water."""
        front.play("At 14:05.", complete())
        return f"14:05 in {town}"

    front.play(CALL, complete())
    asked = {"model": MODEL, "max_tokens": 9, "messages": HELLO, "tools": [tide], "stream": stream}
    client = sdk.Anthropic(base_url=front.url, api_key="any")
    assert client.beta.messages.tool_runner(**asked).until_done().content[0].text == "At 14:05."
    said = [message.content for message in front.gateway.queries[-1].request.messages]
    assert said == ["Hello", "", "14:05 in Bergen"]
