# Queries are refused beside very long held answers

Status: partly fixed

It has no script. It is two seeds of `hearthnet lab run random`, found at the end of [a search](../scenarios-of-change.md#the-search). Both have answers of about 7,600 tokens, of which half wait
for their audit. Every failure that the checks named is an explicit `overloaded`. Each seed has a fault of the gateway's, now fixed, on top of a true overload. Both still break a check.

## Seed 710452: a home link

**How it showed.** Behind a link of 125 KB a second, 39 of 292 queries failed, and service returned 18 s after a stall, where 15 are allowed.

**Cause.** Hearings and queries are meant to get half of the link each. But a hearing of 115 KB takes a second, and no query was admitted behind half a second of others, each counted twice.
So only about 30 KB of queries were waiting when a hearing had left, and the next hearing followed those.

**Fix.** As many bytes of queries may wait as the next hearing has. Beside 48 such hearings, 120 of 120 queries complete, and 69 did. The seed loses 19 of 287.

**Cost.** A query's choice of host may be older, by twice a hearing's time, when its prompt leaves. Hearings get only their half while queries want the rest.

**What is left.** 28 of 40 hosts had been cut off. Each of their long answers then sends up to 98 KB to a new host, ahead of new queries, and its first part to jurors. Held answers alone want about
98 KB a second (computed). The link is full for the rest of the run, and service still returns after 18 s.

## Seed 710463: jurors

**How it showed.** Beside another gateway's surge on 13 hosts, with every answer audited, 270 of 2,108 queries failed, where a tenth may. Most were tool calls. It is not the lab's timing: with [the surge judged by its true end](a-drawn-surge-outlasts-its-fault.md), 227 of 1,606 fail at `5ce9692`, and 259 of 1,603 at `e1459e0`.

**Cause.** After slow findings, a gateway began no held answer while any held case was open. One or two long cases that lacked only their last jurors kept it shut for 40 s, and nothing could show that the others were quick again.

**Fix.** Only a case that lacks over half of its findings keeps it shut.

| | Light users' refusals for want of room | Beside the surge | After it, of 355 |
|---|---|---|---|
| As found | | 270: broken | 0 |
| After [a change to the queue](batch_that_obeys_retry_after_is_refused_for_good.md), and others | 303 | 263: broken | 38, nearly all behind those long cases |
| With the fix | 211 | Under a tenth | 6: broken |

Each row is one run, judged with the surge lasting until its last deadline. Judged by its true end, as the lab now does, 200 of 1,604 fail beside it at `9e7bdf0`, which is still over a tenth. Relief after [an overload by tool calls](tool_calls_stay_slow_after_overload.md) is the same in its test, at 22.2 s.

**Cost.** In an overload a gateway may begin its next held answer once half of the last one's jurors have answered.

**What is left.** A held answer of that length is 46,000 tokens of jurors' reading. Three in a row put some jurors over 30 s behind, even after the surge.

## Seed 710236

A third seed showed once surges had their old timing back. In 710236, six or seven of eight hosts are cut off for 150 s, from just before the end of a surge of such answers. At `5ce9692` the surge's gateway
served again 21.7 s after the heal, where 15 are allowed, and the other two within 2 s. At `e1459e0` it takes 13.1 s and passes. We found neither the cause nor why it is shorter, so it doesn't count as fixed.
That gateway's waiting audits may be the cause.

## Tests

`tests/audit/test_long_held_answers.py` has the first fix, and what is left of the first seed, which is expected to fail. The second fix has
`tests/audit/test_agents.py::test_a_case_that_waits_for_its_last_jurors_keeps_no_other_answer_from_beginning`. We found no quick test of what is left of the second: beside 100 such answers of another gateway's, 40 of 40 tool calls completed.
