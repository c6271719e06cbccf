# An audit showed a private prompt to the shared cache

Status: fixed

Script `audits_ignore_private_cache`. Found by an independent tester, a model.

**How it showed.** After a `private_cache` user's answers were audited, 31 of 36 wrong guesses had left the jurors' caches, and no right one.

**Cause.** A hearing without kept jurors has no placement, and so lost the private flag. The juror outlined the prompt, which contested the guesses.

**Fix.** The contest is [gone](../sharing-by-lot.md). A job without a salt also has no outline, so it doesn't even read a shared part, which would show in
how long the juror is busy. Nothing on the wire tells jurors who is private. With the stranger claiming the lot, 1 of 12 right guesses and 0 of 12 wrong ones
missed afterwards. The control also had one guess that wasn't cached, with no audit at all.

**Tests.** `tests/models/test_prefixes.py::test_a_queue_is_the_same_whether_a_stranger_has_planted_the_right_guess_or_not` times such an audit, and
`tests/lab/test_guessing.py::test_a_prompt_that_did_not_draw_the_lot_leaves_no_trace` has the attack on a juror.

**Cost.** Audits by lottery read a popular system prompt again each time.
