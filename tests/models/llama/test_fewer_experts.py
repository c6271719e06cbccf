"""Grades of the spreads that were measured on a model with experts. See journal/audits-with-experts.md."""

import pytest

from hearthnet.models.engine import Grade
from hearthnet.models.llama.evidence import Evidence, Limits, Sample

TOLERANCES = {"margin": 3.3, "mean_margin": 0.1, "spread": 2.29, "mean_spread": 0.53}


def grade_of(spread):
    evidence = Evidence()
    for id in range(48):
        evidence.add(Sample(id, 0.0, spread), steered=False)
    return evidence.grade(TOLERANCES, Limits(18.3, 0.72), experts=True)


def test_the_noisiest_honest_answer_passes():
    assert grade_of(0.35) is Grade.PASS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An honest machine may be as noisy")
def test_an_answer_with_the_typical_errors_of_seven_experts_does_not_pass():
    assert grade_of(0.44) is not Grade.PASS
