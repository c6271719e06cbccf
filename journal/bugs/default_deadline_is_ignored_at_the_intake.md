# The intake ignored default deadlines, and refused late lists while idle

Status: fixed

An independent tester, a model, found both. They came with [the fix for bursts of lists](bursts-of-lists-end-late-or-are-refused.md), so no release has them.

| Script | How it showed | Cause |
|---|---|---|
| `default_deadline_is_ignored_at_the_intake` | A prompt behind its program's 700 lists had no ending after 60 s, where it had about 31 | A default deadline follows from the body, so an unparsed request had none |
| `idle_gateway_refuses_a_late_list` | A list that was pipelined for 70% of its deadline was refused as `overloaded` | A list waits at each 48th query, and the limit on that wait counted from its arrival |

**Fix.** A request that states no deadline waits as if it had the least default, 30 s. When that patience ends it is parsed, keeps its place, and goes by its true deadline. Refusing it then would have been
simpler, but would refuse batches that have hours. In the head of the line, patience counts from when the request came to the intake.

**Result.** The prompt is refused after 18.6 s. The late list completes, three times of three.

**Cost.** A request that waits over 17.5 s is parsed twice. For a list of 128 prompts a parse takes 0.2 ms.

**Tests.** Both of `tests/gateway/api/test_intake_deadlines.py` fail without the fix.
