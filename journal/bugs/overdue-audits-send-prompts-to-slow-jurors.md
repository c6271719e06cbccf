# Overdue audits send prompts to slow jurors

Status: partly fixed

The scenario `fixed/scenarios/50072.json`, and K76. Testers, who were models, found them with `hearthnet lab run`.

**How it shows.** Five honest hosts, two of them slow, audit every answer. After one user's batch, 22 of 190 queries are refused in calm.

**Cause.** The slow jurors fall behind, so the fast hosts' cases are overdue, and the gateway avoids those hosts. Its prompts then go to the slow jurors, and fill them.
At nearly every refusal of a traced run, three hosts were barred. [The loop is old](../judging-from-notes.md), and small changes decide whether a seed meets it: 50072 passed on one commit, and failed again a few later.

**What we tried first.** Each figure is one run of that scenario.

| Refused as `overloaded`, with seed | 50072 | 50073 | 50075 | 50076 | Why it was not kept |
|---|---|---|---|---|---|
| Unchanged | 28 | 89 | 32 | 0 | |
| Send no prompt to a juror at work on an overdue case | 46 | 33 | 22 | 0 | The same seeds fail |
| ... or on any case in which it is late | 35 | 185 | 48 | 11 | Worse |
| Use the host while a juror is at work, but check each answer before it completes | 1 | 0 | 0 | 0 | Two seeds still fail, by unchecked answers and deadlines |
| Use the host while a juror is at work, if another has passed the answer | 0 | 2 | 0 | 1 | See below |
| Use the host while a juror is at work | 0 | 0 | Not run | Not run | See below |

The last two confirm the cause. But a gateway promises to avoid a host whose case is overdue. Without that, whoever keeps honest jurors busy keeps a cheat in use, and nothing holds back the audits' backlog.

**Why the slow jurors fell behind.** In a traced run each had 29 to 57 s of hearings to read from half a minute into the batch until the end, and the fastest juror had almost none. Routine audits are meant to ask slow jurors last.
But an audit counted as routine only if its chance was 2.5% or less. So a higher `audit_rate` for all hosts was taken as a sign against each, and no juror was spared just where there was most to read.

**Fix.** An audit is routine if its host is a member that isn't suspected, nothing raises that host's own rate, and the answer isn't odd. A rate for all hosts, or a voted floor, no longer matters.
Seed 50072, which by then lost 7 of 190 queries in calm, now refuses none and keeps every check. So do 50073, 50075 and 50076.

**Cost.** Such networks now have a default network's odds: colluders who claim speed pass up to 27% of wrong samples, not 18% (computed). Their faster jurors read more prompts. Held answers are checked as before.

**Wrong guess.** Some cases stayed open for over 100 s, so we suspected that a juror's order starved them. With the oldest hearing first between turns, 50072 lost 68 of 187 in calm, and 50073 failed too.

**What is left.** The loop itself. At most 30% of a jury are spared, which is one of four, and none for a newcomer, a suspect or an uninvited host.
The test's batch left only slow hosts in use with all of seeds 1 to 6, and now does so with seed 3, for 13 s. All of its queries complete.

From `01170b0b` a host [dropped a declined prompt after 3 s](../long-private-prompts.md#declined-prompts). Among five hosts that audit everything, it would soon have judged that prompt, so the reading was no waste.
Of seeds 1 to 8, four then met the loop (1, 1, 2 and 14 s), where two did (13 and 1 s). With 13 s for 3, one did (13 s), but that gave back a tenth of the prefill on documents.
Keeping the prompt at hosts that were busy with audits left four of six. A prompt with tools is kept, since its host is in the circle: an overload of calls then served 78.2, not 73.9, on seed 4.
Since `268f8ce4` every declined prompt is read to its end again, and seed 1 passes.

**A second fix was taken back.** A batch [waited while its audits did](../holding-back-at-the-source.md#a-batch-and-its-audits), and another program's chats were then refused.

**Tests.** `tests/gateway/test_busy_jurors.py::test_slow_jurors_do_not_keep_a_batch_from_fast_hosts`, which is expected to fail with seed 3,
and `tests/audit/test_cases.py::test_only_routine_audits_spare_the_slowest_of_a_jury_and_the_others_are_equally_likely`.

## Seed 2200053

On `e851e7e9`, before that fix, this seed of `hearthnet lab run random` lost 11 of 699 queries in calm, and service returned 18.7 s after an overload. 0.5.0 did neither, so we suspected a newer change. That was wrong.

It is the same loop. Five honest hosts audit every answer. At 236 of the 258 refusals from the overload's start on, all three faster hosts had overdue cases.
The fastest wrote nothing for 100 s, and was mostly idle, while the two slow ones were full.

We ran the seed, and four copies with its first fault moved by 0.3, 0.6, 0.9 and 1.2 s. The seed is first in each cell.

| Commit | Lost in calm, of about 700 | Lost beside the overload, of about 460 | Runs that break a check |
|---|---|---|---|
| 0.5.0 | 0, 0, 4, 3, 7 | 71, 18, 13, 50, 73 | 5 |
| `70bee101` | 0, 17, 41, 5, 1 | 11, 13, 32, 50, 0 | 5 |
| `af8c9718` | 11, 3, 2, 2, 21 | 70, 1, 111, 2, 80 | 5 |
| `b7056aeb`, just before the fix | 0, 0, 0, 4, 24 | 2, 36, 41, 30, 26 | 2 |
| `68d6432c`, the fix | 0, 0, 0, 0, 0 | 0, 0, 0, 0, 0 | 0 |

So 0.5.0 fails too, and in two of its copies service returns 15.6 and 18.1 s after the overload. With the fix that takes 1.9 to 4.2 s.
The commits in between lost more in calm than 0.5.0. Five runs that vary so much don't show whether that is chance.

## Four more seeds

These were K76. Each was run once before that fix and once with it, and breaks the same checks in both. The figures are with it.

| Seed | Now |
|---|---|
| 1400078 | Passes, by [an earlier fix](hung-relays-hid-jurors-from-tool-calls.md#again-with-three-away) |
| 1100605 | Breaks `completions`, with 73 of 538 lost beside a batch and 50 of 173 on a home link, and `service_returns`, at 17.3 s. All 153 refusals were of new conversations with tools: 68 for a full uplink, 60 for full jurors and 25 for full hosts. Half of the hosts or more were barred at only 35, so this loop is not the main cause |
| 1200089 | Breaks `completions`: 41 of 480 in calm. All were new conversations with tools, refused as `jurors_full` just after a full poll. [The jurors are full](slow-jurors-fill-up-first.md) |
| 1200094 | Breaks `service_returns`, at 30.6 s, because [the check counts a gateway's sleep](#the-check-that-1200094-breaks) |

Earlier we tried three more changes on those seeds, with one run each, and kept none:

| Change | Lost in calm, in 1200089 | 1100605 |
|---|---|---|
| None | 32 of 476 | Breaks both checks |
| Slow answers shorten a queue's wait only on a full uplink | 8 of 473, and some by their deadlines | Not run |
| ... with a quota that is taken early, and only once a poll has been answered | 19 of 479 | Breaks both checks |
| ... or with held hearings by arrival, and no reading ahead beside audits | 37 of 468 | Not run |

In 1200089 each juror is asked for about 1,100 tokens a second (computed), and the slow ones read 1,000. Calls that waited longer were refused at 30 s instead.

### The check that 1200094 breaks

One model blamed the check, and proposed to count a gateway's 15 s from its waking if it stands still at the heal. A second model checked both.

**The diagnosis is right.** The overload's last answer ends at 571.1 s. Only `gateway-0` is asked anything after that, and it sleeps from 571.0 to 601.3 s.
It gives text 0.4 s after waking, and completes every query that was sent after the heal. With that sleep left out of the scenario, the unchanged checks all hold.

**The change was not made,** since a check gets no new excuse. It passes the recorded run, but two edits of that record show its faults:

- If the sleep begins 0.2 s later, just after the heal, the changed check still reports 30.6 s.
- If the gateway refuses all that is sent in the 35 s after the heal, the changed check passes it.

So the seed still fails, and shows no fault in the gateway.
