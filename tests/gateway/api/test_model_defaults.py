"""In every API, a real model gets its own sampling settings, or else Ollama's, where the client gave none."""

import ollama
import pytest
from msgspec.structs import asdict, replace

from hearthnet.audit.prompts import as_a_user_sends, probe_request
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.sampling import Sampling
from tests.gateway.api.front import HELLO, MODEL

pytestmark = pytest.mark.real

OLLAMAS = {"temperature": 0.8, "top_k": 40, "top_p": 0.9}
NEUTRAL = {"temperature": 1, "top_k": 0, "top_p": 1, "min_p": 0, "repetition_penalty": 1}
NEUTRAL |= {"frequency_penalty": 0, "presence_penalty": 0, "penalty_window": None}
OWN = {"temperature": 0.6, "top_k": 20, "repetition_penalty": 1.05}
APIS = {
    "chat": lambda front, given: front.client().chat.completions.create(
        model=MODEL, messages=HELLO, extra_body=given
    ),
    "completions": lambda front, given: front.send(
        "/v1/completions", {"model": MODEL, "prompt": ["a", "b"]} | given
    ).read(),
    "responses": lambda front, given: front.client().responses.create(
        model=MODEL, input="a", extra_body=given
    ),
    "messages": lambda front, given: front.anthropic().messages.create(
        model=MODEL, messages=HELLO, max_tokens=9, extra_body=given
    ),
    "ollama": lambda front, given: ollama.Client(front.url).chat(MODEL, HELLO, options=given),
}


def settings_of(request):
    return {name: asdict(request)[name] for name in NEUTRAL}


def serve(front, name, *features):
    model = replace(BUILT_IN[name], name=MODEL, features=features)
    front.gateway.ledger.roster.models[MODEL] = model
    return model


@pytest.mark.parametrize("api", APIS)
@pytest.mark.parametrize(
    ("model", "given", "expected"),
    [
        (["smollm2-360m"], {}, OLLAMAS),
        (["smollm2-360m", Sampling(**OWN).feature], {}, OLLAMAS | OWN),
        (["smollm2-360m"], {"temperature": 1, "top_k": -1}, {"top_p": 0.9}),
        (
            ["smollm2-360m", Sampling(**OWN).feature],
            {"repeat_last_n": 9},
            OLLAMAS | OWN | {"penalty_window": 9},
        ),
        (
            ["smollm2-360m", Sampling(**OWN).feature],
            {"repeat_penalty": 1, "top_k": 0},
            {"temperature": 0.6, "top_p": 0.9},
        ),
        (["standin"], {}, {}),
    ],
    ids=["Ollama's", "its own", "the client's", "a window for its penalty", "switched off", "the stand-in"],
)
def test_settings_that_the_client_left_out_are_the_models(front, api, model, given, expected):
    serve(front, *model)
    APIS[api](front, given)
    assert front.gateway.queries
    assert all(settings_of(each.request) == NEUTRAL | expected for each in front.gateway.queries)


def test_a_response_reports_the_settings_that_were_used(front):
    serve(front, "smollm2-360m")
    response = APIS["responses"](front, {})
    assert (response.temperature, response.top_p) == (0.8, 0.9)


@pytest.mark.parametrize("features", [(), (Sampling(**OWN).feature,), (Sampling(penalty_window=64).feature,)])
def test_a_probe_has_the_settings_of_a_query_that_gave_none(front, features):
    model = serve(front, "smollm2-360m", *features)
    APIS["chat"](front, {})
    probe = as_a_user_sends(model, probe_request(model, b"seed"), 0)
    assert settings_of(probe) == settings_of(front.gateway.queries[0].request)
