"""Each cheat is caught by a juror that shares nothing with it but the ledger's description."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from hearthnet.lab.cheats.llama import TRICKS
from hearthnet.models.engine import Grade
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import Evidence, Limits, Sample
from hearthnet.models.request import Message, Request
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings
from hearthnet.node.errors import SetupError
from tests.models.llama import tiny

# A slip drops a host once it shows on probes. The near ones have logits like a faulty honest machine's.
GROSS, NEAR = {Grade.FAIL, Grade.SLIP, Grade.GROSS_SLIP}, {Grade.FAIL, Grade.DRIFT}
GRADES = {"swap": {Grade.FAIL}, "4bit": {Grade.DRIFT}, "pruned": NEAR, "nosystem": NEAR}
MESSAGES = Message("system", "You are a pirate."), Message("user", "Write a long story about a river.")


UNSEEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it stays within honest machines' noise"
)
UNPROVED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a crafted request could cause it")


def grade_of(driver, llama, trick, marked=True):
    request = Request(llama.model.name, MESSAGES, seed=1, max_tokens=40)
    with closing(TRICKS[trick](llama)) as cheat:
        [answer] = driver.answer(cheat, [request])
    return driver.weigh(llama, request, replace(answer, marked=marked)).grade(llama.model.tolerances)


@pytest.mark.parametrize(
    "trick", [*sorted(TRICKS.keys() - {"fixup", "experts", "invent"}), pytest.param("fixup", marks=UNSEEN)]
)
def test_a_cheat_does_not_pass(driver, llama, trick):
    assert grade_of(driver, llama, trick) in GRADES.get(trick, GROSS)


def test_a_cheat_that_forges_every_tenth_token_is_dropped_for_one_users_answer(driver, llama):
    assert grade_of(driver, llama, "partial") is Grade.FAIL


@pytest.mark.parametrize("marked", [False, True], ids=["no mark", "a false mark"])
@pytest.mark.parametrize("trick", ["junk", "truncate"])
def test_a_gross_cheat_is_suspended_or_dropped_for_one_users_answer(driver, llama, trick, marked):
    assert grade_of(driver, llama, trick, marked) in (Grade.GROSS_SLIP, Grade.DRIFT, Grade.FAIL)


@UNPROVED
@pytest.mark.parametrize("trick", ["junk", "truncate"])
def test_a_gross_cheat_is_dropped_for_one_users_answer(driver, llama, trick):
    assert grade_of(driver, llama, trick) is Grade.FAIL


# Those of Granite 3.1 1B-A400M, roughly.
WIDE = {"margin": 2.3, "mean_margin": 0.05, "spread": 2.0, "mean_spread": 0.5}


def varied(spread, margin=0.0):
    evidence = Evidence()
    for id in range(40):
        evidence.add(Sample(id, margin * (id == 9), spread), steered=False)
    return evidence


def test_with_wide_tolerances_a_models_own_limits_suspend_what_was_only_doubted_and_drop_no_one():
    limits = Limits.above([varied(0.2), varied(0.35, margin=1.5)], WIDE)
    loop, few_experts, searched = varied(0.3, margin=18), varied(0.8), varied(0.4, margin=12)
    assert [each.grade(WIDE) for each in (loop, few_experts)] == [Grade.SLIP, Grade.DOUBT]
    grades = [each.grade(WIDE, limits) for each in (loop, few_experts, searched, varied(0.5))]
    assert grades == [Grade.GROSS_SLIP, Grade.DRIFT, Grade.SLIP, Grade.PASS]


def test_a_token_that_a_search_has_tipped_past_the_models_own_limit_suspends_no_one():
    tipped = Evidence()
    tipped.add(Sample(1, margin=22, spread=1.6), steered=False)
    assert tipped.grade(WIDE, Limits(18, 0.7)) is tipped.grade(WIDE) is Grade.SLIP
    # Nor does it lend its place to a token that comes after a steered one.
    tipped.add(Sample(2, margin=0, spread=0), steered=True)
    tipped.add(Sample(3, margin=20, spread=0.2), steered=False)
    assert tipped.grade(WIDE, Limits(18, 0.7)) is Grade.SLIP


def test_a_quiet_model_gets_the_usual_limits_which_a_record_without_any_keeps(model):
    assert Limits.of(model) == Limits(12 * model.tolerances["margin"], 2 * model.tolerances["mean_spread"])
    quiet = {"margin": 0.8, "mean_margin": 0.015, "spread": 0.5, "mean_spread": 0.15}
    assert Limits.above([varied(0.1)], quiet) == Limits(9.6, 0.3)


def test_a_calibration_that_saw_no_tipped_token_still_allows_for_a_searched_one():
    """A short search reached a margin of 9 on such a model."""
    assert Limits.above([varied(0.3)], WIDE | {"spread": 0.9}).blunder == 12


@pytest.mark.parametrize(("trick", "limits"), [("experts", Limits(99, 0.04)), ("junk", Limits(3, 99))])
def test_a_juror_suspends_by_the_limits_in_a_models_record(driver, tmp_path, monkeypatch, trick, limits):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    (model, path), grades = tiny.make(tmp_path, experts=True), []
    model = replace(model, tolerances=model.tolerances | {"margin": 5, "mean_spread": 1})
    request = Request(model.name, MESSAGES, seed=1, max_tokens=60, temperature=2)
    for record in model, replace(model, features=(*model.features, limits.feature)):
        with closing(juror := Scheduler(driver, Llama(driver, record, path, EngineSettings(threads=1)))):
            with closing(TRICKS[trick](juror.backend)) as cheat:
                [answer] = driver.answer(cheat, [request])
            juror.score(request, answer, grades.append)
            driver.run_until(lambda record=record: len(grades) == 1 + (record is not model))
    assert grades == ([Grade.DOUBT, Grade.DRIFT] if trick == "experts" else [Grade.SLIP, Grade.GROSS_SLIP])


def test_a_dense_model_has_no_experts_to_leave_out(llama):
    with pytest.raises(SetupError, match="has experts"):
        TRICKS["experts"](llama)


@pytest.mark.parametrize(("experts", "grade"), [(False, Grade.FAIL), (True, Grade.GROSS_SLIP)])
def test_three_forged_tokens_in_a_users_answer_drop_no_host_of_a_model_with_experts(
    driver, tmp_path, monkeypatch, experts, grade
):
    """A search can tip such a model that far at one token. On a probe, a gross slip drops its host."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    (model, path), grades = tiny.make(tmp_path, experts=experts), []
    request = Request(model.name, MESSAGES, seed=1, max_tokens=8, temperature=2)
    add = Evidence.add

    def with_three_forged(evidence, sample, steered):
        position = len(evidence.margins)
        add(evidence, Sample(position, margin=99 * (position < 3), spread=0), steered=False)

    with closing(juror := Scheduler(driver, Llama(driver, model, path, EngineSettings(threads=1)))):
        [answer] = driver.answer(juror.backend, [request])
        monkeypatch.setattr(Evidence, "add", with_three_forged)
        juror.score(request, answer, grades.append)
        driver.run_until(lambda: grades)
    assert grades == [grade]
