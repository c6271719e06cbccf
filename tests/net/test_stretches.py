"""The share of a loop that work gets by stretches, on a clock that only work moves."""

from collections import deque
from types import SimpleNamespace

import pytest

from hearthnet.net.lag import STRETCH_SECONDS
from hearthnet.net.stretches import MOST_STRETCHES, Stretches

STEP_SECONDS = 0.001
CALM, URGENT = SimpleNamespace(deadline_near=False), SimpleNamespace(deadline_near=True)


def play(other_seconds, clock):
    """Endless work, beside so much other work in each turn. Returns its share, and its longest stretch."""
    soon, time = deque(), SimpleNamespace(now=0.0, worked=0.0)

    def step():
        time.now += STEP_SECONDS
        time.worked += STEP_SECONDS
        return True

    loop = SimpleNamespace(call_soon=lambda *call: soon.append(call))
    Stretches(loop, lambda: time.now, clock).add(step)
    longest = 0.0
    for _ in range(1000):
        time.now += other_seconds
        (callback, *arguments), began = soon.popleft(), time.now
        callback(*arguments)
        longest = max(longest, time.now - began)
    return time.worked / time.now, longest


@pytest.mark.parametrize("other_seconds", [0.0005, 0.002, STRETCH_SECONDS])
def test_new_requests_that_fill_the_free_turns_leave_links_half_of_the_core(other_seconds):
    assert play(other_seconds, CALM)[0] > 0.5


@pytest.mark.parametrize(
    ("other_seconds", "clock", "most"),
    [(0, CALM, 1), (3, CALM, MOST_STRETCHES), (3, URGENT, 1), (3, None, 1)],
)
def test_a_stretch_grows_only_at_a_busy_gateway_with_no_deadline_near(other_seconds, clock, most):
    assert play(other_seconds, clock)[1] < most * STRETCH_SECONDS + 1.5 * STEP_SECONDS
