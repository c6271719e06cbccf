"""The thought behind a call comes back with the call's result, until the user speaks again."""

import ollama
import pytest
from msgspec.structs import replace

from hearthnet.models.request import Message, Request, ToolCall
from hearthnet.models.tool_calls import format_call
from hearthnet.routing.prompt import Prompt
from tests.gateway.api.front import HELLO, MODEL, complete

pytestmark = pytest.mark.real

PLAN, CALL = "First the tide.", ToolCall("tide", "{}")
ANSWER = f"<think>{PLAN}</think>{format_call(CALL)}"
FUNCTION = {"name": "tide", "parameters": {"type": "object"}}
TOOLS = [{"type": "function", "function": FUNCTION}]
LATER = [{"role": "user", "content": "Thanks."}]


def chat(front, later):
    create = front.client().chat.completions.create
    said = create(model=MODEL, messages=HELLO, tools=TOOLS).choices[0].message
    result = {"role": "tool", "tool_call_id": said.tool_calls[0].id, "content": "Low."}
    create(model=MODEL, messages=[*HELLO, said, result, *later], tools=TOOLS)


def ollama_chat(front, later):
    create = ollama.Client(front.url).chat
    said = create(MODEL, HELLO, tools=TOOLS).message
    create(MODEL, [*HELLO, said, {"role": "tool", "content": "Low."}, *later], tools=TOOLS)


def responses(earlier):
    def loop(front, later):
        create, tools = front.client().responses.create, [{"type": "function", **FUNCTION}]
        first = create(model=MODEL, input=HELLO, tools=tools)
        result = {"type": "function_call_output", "call_id": first.output[-1].call_id, "output": "Low."}
        items, more = earlier(first)
        create(model=MODEL, input=[*items, result, *later], tools=tools, **more)

    return loop


def messages(display, stream):
    def loop(front, later):
        api = front.anthropic().messages
        tools = [{"name": "tide", "input_schema": {"type": "object"}}]
        same = {"model": MODEL, "max_tokens": 99, "tools": tools}
        same["thinking"] = {"type": "adaptive", "display": display}
        if stream:
            with api.stream(messages=HELLO, **same) as events:
                blocks = events.get_final_message().content
        else:
            blocks = api.create(messages=HELLO, **same).content
        assert blocks[0].thinking == ("" if display == "omitted" else PLAN)
        result = {"type": "tool_result", "tool_use_id": blocks[-1].id, "content": "Low."}
        turns = [{"role": "assistant", "content": blocks}, {"role": "user", "content": [result]}]
        api.create(messages=[*HELLO, *turns, *later], **same)

    return loop


LOOPS = {
    "chat": chat,
    "ollama": ollama_chat,
    "responses": responses(lambda first: ([*HELLO, *first.output], {})),
    "stored response": responses(lambda first: ([], {"previous_response_id": first.id})),
    "stored items": responses(lambda first: ([*HELLO, *({"id": each.id} for each in first.output)], {})),
    "messages": messages("summarized", stream=False),
    "streamed messages": messages("summarized", stream=True),
    "undisplayed": messages("omitted", stream=False),
    "undisplayed and streamed": messages("omitted", stream=True),
}


@pytest.mark.parametrize("api", LOOPS)
@pytest.mark.parametrize(("later", "thought"), [([], PLAN), (LATER, "")], ids=["in the loop", "after it"])
def test_a_client_that_sends_a_reply_back_brings_its_thought(front, api, later, thought):
    front.play(ANSWER, complete())
    LOOPS[api](front, later)
    assert front.gateway.queries[1].request.messages[1] == Message("assistant", "", (CALL,), thought=thought)


def test_a_conversation_is_still_recognised_once_its_thoughts_are_dropped():
    step = Message("assistant", "", (CALL,), thought=PLAN)
    asked, result = Message("user", "When?"), Message("tool", "Low.", name="tide")
    later = asked, replace(step, thought=""), result, Message("assistant", "Now."), Message("user", "Thanks.")
    in_loop = Prompt.of(Request("m", (asked, step, result), 1))
    assert in_loop.exchange("Now.") in Prompt.of(Request("m", later, 1)).exchanges
