# A query that outlasts its deadline in a pause blames the committee

Status: fixed

It has no script. We saw it while tracing another failure of `hearthnet lab run random --seed 710052`. No check looks at a refusal's cause
while its own gateway is at fault.

**How it showed.** Two gateways were paused for 79 s. On waking they ended eleven tool calls, whose deadline was 60 s, with 503
`no_committee_majority`. The committee had been well throughout, and the manual promises 504 `deadline_exceeded`.

**Cause.** Jurors' findings were read before the deadline's timer had its turn. The answer then waited for a fresh head, had no time
left to wait, and failed with what it was waiting for.

**Fix.** An answer that is already past its deadline at that point fails with the deadline. It costs nothing.

**Test.** `tests/gateway/test_pauses.py::test_an_answer_whose_deadline_passes_in_a_pause_does_not_blame_the_committee`. Its first version passed without the fix,
since it paused the gateway before the hearings had left.
