"""Real client libraries against a real test network. `make test-clients` installs them and runs this."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.devnet import Devnet

pytestmark = pytest.mark.real

HERE = Path(__file__).parent
QUESTION = "Name a river."

CLIENTS = [
    "openai_chat",
    "openai_responses",
    "anthropic_messages",
    "ollama_chat",
    "node_ollama",
    "node_chat",
    "node_responses",
    "langchain_chat",
    "langchain_responses",
    "litellm_chat",
    "llm_chat",
    "pydantic_ai_chat",
    "pydantic_ai_responses",
]

NO_TELEMETRY = {
    "DO_NOT_TRACK": "1",
    "LANGSMITH_TRACING": "false",
    "LITELLM_LOCAL_MODEL_COST_MAP": "True",
    "LITELLM_TELEMETRY": "False",
    "LOGFIRE_SEND_TO_LOGFIRE": "false",
    "OTEL_SDK_DISABLED": "true",
}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("network"), "--relays", 6, "--hosts", 6) as network:
        yield network


@pytest.fixture(scope="module")
def right_answer(network):
    model = network.listing.model
    body = {"model": model, "temperature": 0, "messages": [{"role": "user", "content": QUESTION}]}
    words = [sys.executable, "-m", "hearthnet", "reference", "--model", model]
    return json.loads(subprocess.check_output(words, input=json.dumps(body).encode()))["content"]


@pytest.fixture
def ask(network, tmp_path):
    def ask(client, headers):
        python = Path(os.environ["CLIENTS_VENV"], "bin", "python")
        program = ["node", HERE / "ask.mjs"] if client.startswith("node") else [python, HERE / "ask.py"]
        environment = NO_TELEMETRY | {
            "PATH": os.environ["PATH"],
            "HOME": tmp_path,
            "LLM_USER_PATH": tmp_path,
            "OPENAI_BASE_URL": f"{network.gateway.url}/v1",
            "OPENAI_API_KEY": "any",
        }
        words = [*program, client, network.listing.model, QUESTION, json.dumps(headers)]
        return subprocess.run(words, env=environment, capture_output=True, text=True)

    return ask


@pytest.mark.parametrize("client", CLIENTS)
def test_the_client_gets_the_right_answer(ask, client, right_answer):
    result = ask(client, {})
    assert result.returncode == 0, result.stderr
    assert result.stdout.strip() == right_answer.strip()


@pytest.mark.parametrize("client", CLIENTS)
def test_the_client_sees_a_failure_in_mid_stream_as_an_error(ask, client, right_answer):
    # A host makes 40 tokens a second, so the answer needs over 7 s.
    result = ask(client, {"Hearthnet-Deadline": "3"})
    shown = result.stdout.strip()
    assert shown and shown != right_answer.strip() and right_answer.strip().startswith(shown), result.stderr
    assert result.returncode != 0 and "deadline" in result.stderr.lower(), result.stderr


@pytest.mark.parametrize("client", ["anthropic_tool_loop", "anthropic_streamed_tool_loop"])
def test_the_tool_loop_calls_its_tool_and_then_gets_an_answer(ask, client):
    result = ask(client, {})
    assert result.returncode == 0, result.stderr
    assert result.stdout.split() == ["tool_use", "max_tokens"]  # The stand-in's prose runs to its limit.
