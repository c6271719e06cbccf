# Overdue audits send prompts to slow jurors

Status: open

The scenario `fixed/scenarios/50072.json`, and K76. Testers, who were models, found them with `hearthnet lab run`.

**How it shows.** Five honest hosts, two of them slow, audit every answer. After one user's batch, 22 of 190 queries are refused in calm.

**Cause.** The slow jurors fall behind, so the fast hosts' cases are overdue, and the gateway avoids those hosts. Its prompts then go to the slow jurors, and fill them.
At nearly every refusal of a traced run, three hosts were barred. [The loop is old](../judging-from-notes.md), and small changes decide whether a seed meets it: 50072 passed on one commit, and failed again a few later.

**What we tried.** Each figure is one run of that scenario.

| Refused as `overloaded`, with seed | 50072 | 50073 | 50075 | 50076 | Why it was not kept |
|---|---|---|---|---|---|
| As it is | 28 | 89 | 32 | 0 | |
| Send no prompt to a juror at work on an overdue case | 46 | 33 | 22 | 0 | The same seeds fail |
| ... or on any case in which it is late | 35 | 185 | 48 | 11 | Worse |
| Use the host while a juror is at work, but check each answer before it completes | 1 | 0 | 0 | 0 | Two seeds still fail, by unchecked answers and deadlines |
| Use the host while a juror is at work, if another has passed the answer | 0 | 2 | 0 | 1 | See below |
| Use the host while a juror is at work | 0 | 0 | Not run | Not run | See below |

The last two confirm the cause. But a gateway promises to avoid a host whose case is overdue. Without that, whoever keeps honest jurors busy keeps a cheat in use, and nothing holds back the audits' backlog.

## The seeds of K76

| Seed | Now |
|---|---|
| 1400078 | Passes, by [an earlier fix](hung-relays-hid-jurors-from-tool-calls.md#again-with-three-away) |
| 1100605 | Breaks both checks. Every answer is audited, and at the refusals that we read, up to ten hosts were barred. Its later ones are on a full home link |
| 1200089 | Breaks `completions`: 33 of 477. Those that we read were new conversations with tools, refused while 9 to 19 of their gateway's were under way and took about half of their deadline. [The jurors are full](slow-jurors-fill-up-first.md) |
| 1200094 | Breaks `service_returns`, but by the check's fault. The overload's last answer ends at about 577 s, and the only gateway that is still asked anything is asleep from 571 to 601 s. It refuses nothing, and gives text 0.5 s after waking. The check counts its sleep |

We tried three more changes on those seeds, with one run each, and kept none:

| Change | Lost in calm, in 1200089 | 1100605 |
|---|---|---|
| None | 32 of 476 | Breaks both checks |
| Slow answers shorten a queue's wait only on a full uplink | 8 of 473, and some by their deadlines | Not run |
| ... with a quota that is taken early, and only once a poll has been answered | 19 of 479 | Breaks both checks |
| ... or with held hearings by arrival, and no reading ahead beside audits | 37 of 468 | Not run |

In 1200089 each juror is asked for about 1,100 tokens a second (computed), and the slow ones read 1,000. Calls that waited longer were refused at 30 s instead.

**Test.** `tests/gateway/test_busy_jurors.py::test_slow_jurors_do_not_keep_a_batch_from_fast_hosts` is expected to fail. It shows that only slow hosts are left in use. Small loads seldom went on to refusals.
