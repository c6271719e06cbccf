"""Made-up requests."""

import pytest
from msgspec.structs import replace

from hearthnet.audit.prompts import logprobs_request, probe_request
from hearthnet.models.engine import Grade
from hearthnet.models.odds import MAX_TOP
from hearthnet.models.standin import STANDIN
from hearthnet.models.text import estimate_tokens
from tests.audit.support import Town
from tests.gateway.rig import request

SEEDS = [bytes([number]) * 32 for number in range(200)]


def test_probes_vary_in_size_and_most_have_a_system_message():
    probes = [probe_request(STANDIN, seed) for seed in SEEDS]
    sizes = sorted(map(estimate_tokens, probes))
    assert sizes[-1] > 20 * sizes[0]
    assert 120 < sum(probe.messages[0].role == "system" for probe in probes) < 180


@pytest.mark.parametrize("make", [probe_request, logprobs_request])
def test_a_probe_and_its_answer_fit_a_small_context(make):
    model = replace(STANDIN, context=256)
    for seed in SEEDS:
        probe = make(model, seed)
        assert estimate_tokens(probe) + probe.max_tokens <= model.context


def test_probes_for_logprobs_are_as_short_as_the_answers_that_prove_nothing():
    probes = [logprobs_request(STANDIN, seed) for seed in SEEDS]
    assert {1, 23} <= {probe.max_tokens for probe in probes} <= set(range(1, 24))
    assert {probe.logprobs for probe in probes} == set(range(1, MAX_TOP + 1))


def test_a_host_whose_logprobs_are_only_ever_doubted_is_suspended():
    """Jurors doubt them here as a real model's do in a short answer. The stand-in's would fail them."""
    town = Town("invent", audit_rate=1.0)
    for host in town.hosts.values():

        def leniently(job, done, grade=host.juror._grade):
            return grade(job, lambda found: done(Grade.DOUBT if found is Grade.FAIL else found))

        host.juror._grade = leniently
    for seed in range(120):
        town.ask(request(f"Question {seed}", seed, max_tokens=8, logprobs=3))
        town.world.run(0.5)
    assert town.is_out(town.cheats[0]) and town.honest_unharmed()
