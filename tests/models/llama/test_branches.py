"""Branches on a real model. A juror without the salt reads all again, and so notices a wrong state."""

import pytest

from hearthnet.models.engine import Grade
from hearthnet.models.placement import Placement
from hearthnet.models.request import Message, Request
from tests.models.support import Puller

SUMS = [(f"What is {n} plus {n + 7}?", f"It is {2 * n + 7}.") for n in range(12)]
SHAPES = {
    "turns": lambda sums, last: (
        *(
            Message(role, text)
            for pair in sums
            for role, text in zip(("user", "assistant"), pair, strict=True)
        ),
        Message("user", last),
    ),
    "raw": lambda sums, last: (Message("assistant", "\n".join([*map(" ".join, sums), last])),),
}


@pytest.mark.parametrize("shape", SHAPES)
def test_branches_reuse_their_trunk_and_pass_a_fresh_reading(driver, engine, model, shape):
    def answers(*counts):
        texts = (SHAPES[shape](SUMS[:count], f"Name {count} rivers. " * count) for count in counts)
        requests = [Request(model.name, messages, 1, max_tokens=6, raw=shape == "raw") for messages in texts]
        pullers = [Puller(engine, each, placement=Placement(shape.encode())) for each in requests]
        driver.run_until(lambda: all(puller.ended for puller in pullers))
        return list(zip(requests, pullers, strict=True))

    done, grades = [*answers(12, 11, 8), *answers(5, 12)], []
    for request, puller in done:
        engine.score(request, puller.answer(), grades.append)
    driver.run_until(lambda: len(grades) == len(done))
    assert grades == [Grade.PASS] * len(done)
    # A branch may overtake a trunk that has begun. They then share its first reading, and neither is cold.
    runs = [puller.generation for _, puller in done]
    assert sum(each.cached_tokens < 64 for each in runs) <= 1
    assert sum(each.prompt_tokens - each.cached_tokens for each in runs) >= runs[0].prompt_tokens
