"""Streams one answer to standard output through a client library: ask.py CLIENT MODEL QUESTION HEADERS.

It runs in the clients' own environment. OPENAI_BASE_URL names the gateway, and an exception is a failure.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

CLIENT, MODEL, QUESTION = sys.argv[1:4]
HEADERS = json.loads(sys.argv[4])
URL = os.environ["OPENAI_BASE_URL"]
MESSAGES = [{"role": "user", "content": QUESTION}]


def openai_chat():
    from openai import OpenAI

    client = OpenAI(default_headers=HEADERS)
    for chunk in client.chat.completions.create(model=MODEL, messages=MESSAGES, temperature=0, stream=True):
        yield chunk.choices[0].delta.content or ""


def openai_responses():
    from openai import OpenAI

    client = OpenAI(default_headers=HEADERS)
    for event in client.responses.create(model=MODEL, input=QUESTION, temperature=0, stream=True):
        if event.type == "response.output_text.delta":
            yield event.delta


def ollama_chat():
    from ollama import Client

    client = Client(URL.removesuffix("/v1"), headers=HEADERS)
    for part in client.chat(MODEL, MESSAGES, options={"temperature": 0}, stream=True):
        yield part.message.content


def anthropic_messages():
    from anthropic import Anthropic

    client = Anthropic(base_url=URL.removesuffix("/v1"), api_key="any", default_headers=HEADERS)
    with client.messages.stream(
        model=MODEL, messages=MESSAGES, max_tokens=300, extra_body={"temperature": 0}
    ) as stream:
        yield from stream.text_stream


def anthropic_tool_loop(stream=False):
    """Gives the reason why each turn stopped."""
    from anthropic import Anthropic, beta_tool

    @beta_tool
    def length(river: str) -> str:
        """Gives a river's length."""
        return "6,650 km"

    client = Anthropic(base_url=URL.removesuffix("/v1"), api_key="any", default_headers=HEADERS)
    asked = {"model": MODEL, "messages": MESSAGES, "max_tokens": 60, "tools": [length], "stream": stream}
    for turn in client.beta.messages.tool_runner(**asked, max_iterations=5):
        yield f"{(turn.get_final_message() if stream else turn).stop_reason} "


def anthropic_streamed_tool_loop():
    return anthropic_tool_loop(stream=True)


def langchain_chat(responses=False):
    from langchain_openai import ChatOpenAI

    chat = ChatOpenAI(model=MODEL, temperature=0, default_headers=HEADERS, use_responses_api=responses)
    return (chunk.text for chunk in chat.stream(QUESTION))


def langchain_responses():
    return langchain_chat(responses=True)


def litellm_chat():
    import litellm

    litellm.suppress_debug_info = True  # It would go to standard output.
    options = {"api_base": URL, "extra_headers": HEADERS, "temperature": 0, "stream": True}
    for chunk in litellm.completion(f"openai/{MODEL}", MESSAGES, **options):
        yield chunk.choices[0].delta.content or ""


def llm_chat():
    entry = {"model_id": MODEL, "model_name": MODEL, "api_base": URL, "headers": HEADERS}
    Path(os.environ["LLM_USER_PATH"], "extra-openai-models.yaml").write_text(json.dumps([entry]))
    words = [sys.executable, "-m", "llm", "--no-log", "-m", MODEL, "-o", "temperature", "0", QUESTION]
    sys.exit(subprocess.run(words, stdin=subprocess.DEVNULL).returncode)


def pydantic_ai_chat(kind="openai-chat"):
    from pydantic_ai import Agent

    agent = Agent(f"{kind}:{MODEL}", model_settings={"temperature": 0, "extra_headers": HEADERS})
    return agent.run_stream_sync(QUESTION).stream_text(delta=True, debounce_by=None)


def pydantic_ai_responses():
    return pydantic_ai_chat("openai-responses")


for text in globals()[CLIENT]():
    print(text, end="", flush=True)
