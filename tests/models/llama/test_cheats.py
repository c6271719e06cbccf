"""Each cheat is caught by a juror that shares nothing with it but the ledger's description."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from hearthnet.lab.cheats.llama import TRICKS
from hearthnet.models.engine import Grade
from hearthnet.models.request import Message, Request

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


@pytest.mark.parametrize("trick", [*sorted(TRICKS.keys() - {"fixup"}), pytest.param("fixup", marks=UNSEEN)])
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
