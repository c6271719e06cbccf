"""What programs send to a paused gateway all reaches the network when it wakes."""

import pytest

from hearthnet.lab.backends.simulated import simulate
from hearthnet.lab.checks import judge
from hearthnet.lab.faults import Fault
from hearthnet.lab.history import History
from hearthnet.lab.scenario import Load, Scenario

LOADS = (
    Load(name="documents", rate=0.233, prompt_tokens=7683, deadline=60),
    Load(name="agent", rate=0.605, turns=6, pause=1, prompt_tokens=1091, deadline=60, tools=True),
)
PAUSE = Fault(kind="pause", nodes=("gateway-0", "gateway-1"), start=10, end=120)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its backlog keeps hosts and jurors full")
def test_agents_lose_no_query_that_they_send_15_s_after_a_long_pause():
    """Not every seed shows it, so one that a change happens to mend does not make this pass."""
    for seed in range(2, 8):
        scenario = Scenario(
            seed=seed, relays=6, hosts=17, gateways=2, seconds=180, loads=LOADS, faults=(PAUSE,)
        )
        assert not judge(History([simulate(scenario)]))["completions"].examples
