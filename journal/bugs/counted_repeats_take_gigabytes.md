# A pattern of counted repeats took gigabytes

Status: fixed

**Script:** `counted_repeats_take_gigabytes`. Found by an independent tester, a model, who reviewed [the second version of the gateway's check](right_answer_fails_beside_a_one_of.md).

**How it showed.** A pattern of thousands of `a{0,999}`, repeated no times, took gigabytes of the gateway and stopped it for seconds.

**Cause.** RE2 writes counted repeats out before it compiles, and its `max_mem` covers only the program. We had taken that option for a limit on all its memory.

**Fix.** Each count is charged as so many steps before RE2 sees the pattern.

**Test.** A case of `test_a_pattern_is_checked_within_the_budget_or_left_open_and_is_never_logged` in `tests/models/test_fitting.py`.
