"""The default deadline is no shorter than the manual says, and what says to ask again may be retried."""

import pytest
from msgspec.structs import replace

from hearthnet.gateway import refusals
from hearthnet.gateway.api.bodies import refusal
from hearthnet.gateway.core import default_deadline
from hearthnet.gateway.outcome import Failure
from hearthnet.models.standin import STANDIN
from tests.gateway.rig import request

REAL = replace(STANDIN, engine="llama", default_max_tokens=0)


@pytest.mark.parametrize("text", ["7" * 8000, "é" * 4000])
def test_the_default_deadline_allows_a_real_model_a_token_for_each_byte(text):
    assert default_deadline(REAL, request(text, max_tokens=8)) >= 30 + 8000 / 20 + 8 / 2


def test_the_default_deadline_allows_for_no_longer_prompt_than_fits():
    assert default_deadline(replace(REAL, context=2000), request("7" * 8000, max_tokens=8)) == 30 + 100 + 4


def test_every_failure_that_says_to_ask_again_may_be_retried():
    failures = [each for each in vars(refusals).values() if isinstance(each, Failure)]
    again = [each for each in failures if " again" in each.message]
    assert refusals.DISPROVED in again
    for failure in again:
        headers = refusal(failure).headers
        assert headers["x-should-retry"] == "true" and "Retry-After" in headers, failure
