# Queries are refused beside very long held answers

Status: fixed

It has no script. It is three seeds of `hearthnet lab run random`, found at the end of [a search](../scenarios-of-change.md#the-search). All have answers of over 7,000 tokens, of which half wait
for their audit. Each seed has faults of the gateway's on top of a true backlog. All three pass now.

## Seed 710452: a home link

**How it showed.** Behind a link of 125 KB a second, 39 of 292 queries failed, and service returned 18 s after a stall, where 15 are allowed.

**Cause.** Hearings and queries are meant to get half of the link each. But a hearing of 115 KB takes a second, and no query was admitted behind half a second of others, each counted twice.
So only about 30 KB of queries were waiting when a hearing had left, and the next hearing followed those.

**Fix.** As many bytes of queries may wait as the next hearing has. Beside 48 such hearings, 120 of 120 queries complete, and 69 did. The seed loses 19 of 287.

**Cost.** A query's choice of host may be older, by twice a hearing's time, when its prompt leaves. Hearings get only their half while queries want the rest.

**Second cause.** 28 of 40 hosts had been cut off. Each of their long answers then sends up to 98 KB to a new host, and its first part to jurors, which fills the link for 100 s.
Those answers stood at the head of the queue, and each shut it again as it was let in. So chats of a few tokens waited out half of their deadlines behind them.

**Second fix.** An upload of over 16 KB doesn't count against admitting a query that is under a quarter of its size. A new query passes an answer under way that has no room.
And in the link's own queue such small uploads go first, until they have had as many bytes as the large one, so neither kind starves.

| Each adds to the one above | Lost, of about 290 | Service back after the stall |
|---|---|---|
| Before | 26 | 18.6 s |
| Small queries are admitted | 2 | 16.7 s |
| They also go first in the link's queue | 0 | 6.2 s |

With the second row alone, documents still waited 5 s in the link, and were shed after one decline. Our first try discounted only the largest upload, and only one of over 48 KB, which failed the test.

**Cost.** A large upload may take twice as long to leave. In the test, the last of 40 long answers ends no later.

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

**Second cause.** A held answer of that length is about 40,000 tokens of jurors' reading, and the surge's come due together: four minutes of all the hosts' spare time (computed). A heavy user's streams give way to light users', but its
hearings didn't. Held hearings go ahead of prompts, so hosts named long waits to everyone, and light users were refused for `hosts_full`.

**Second fix.** That priority is there so that hosts begin no more than can be checked. A long answer began minutes ago, so there it holds back only other users. If an answer is beyond its gateway's fair share, and longer than its prompt,
its hearings now queue like those of an audit by lottery: they get idle time, and a third of a busy host's.

| One run each | Lost beside the surge, of about 1,600, where 160 may be |
|---|---|
| Before | 197 |
| The gate on slow findings overlooks far longer cases | 175 |
| An audit by lottery waits longer for equally slow jurors | 174 |
| It waits longer for any juror | 164 |
| The gate's change, and that | 142 |
| **Such hearings go ahead of no prompt** | 38 |
| That, and the gate's change | 31 |

We kept only the row in bold. The gate's change needs a request's `max_tokens` to be small, and the longer waits [let silent jurors hold up an audit](slow-jurors-fill-up-first.md).

**Cost.** The heavy user pays. In the last row's run 45 of its 97 long held answers completed, where 62 had, and 17 ended as `answer_unchecked` after all their text had been written. So did one light user's.
Jurors still fall minutes behind, since nothing counts an answer's audit when it begins. The hearing's flag is the gateway's own word, as its tier is.

## Seed 710236

In this one, six or seven of eight hosts are cut off for 150 s, from just before the end of a surge of such answers. The surge's gateway served again 13 to 22 s after the heal, where 15 are allowed, and the other two within 2 s.

**Cause.** Some thirty of its answers had broken off, and each was drawn for an audit. The closure made all those cases overdue, and a host with an overdue case isn't used. So each host waited for the last of its own, behind about 170,000 tokens of reading.

**Fix.** A case that a closure held up gets its time anew when the network reopens. Service returns after 3 to 6 s.

**Cost.** Such a host is used for two more waits before its case is decided, as after any new answer. One that a juror has accused is still avoided.

## Tests

`tests/audit/test_long_held_answers.py` has all of these but the first fix of 710463, which was to
a gate that is [gone](../one-gate-for-jurors.md). An earlier search for a quick test of that seed had failed. It needs light users who
themselves fill over half of the hosts' time: 49 of their 90 calls then completed.
