# Tool calls stay slow after an overload

Status: partly fixed

Script: `tool_calls_stay_slow_after_overload`. Found by an independent tester, a model, whose part was checking a record
against every promise.

This is part of K20.

**How it shows.** Thirty gateways send 14 tool calls a second for a minute, and then 1.2. Calls sent 15 to 30 s later
took about 50 s, where 5 is usual.

**Cause.** A gateway sheds early only once its own queue has grown by eight, so light users' queries wait for half of
their deadlines, and the network owes them all at relief. Ten hosts carry about 1.6 such calls a second (computed), so
0.4 is left to work that off. And shedding emptied a light user's queue, which ended its overload, so it had to grow by eight again.
At relief only 7 of the 30 were shedding.

**Fix.** A short queue stays overloaded until none of its queries has been refused for 10 s.

| In a simulation of that load | Queued at relief | Median, 15 to 30 s later |
|---|---|---|
| Before | 157 | 52 s |
| **The fix** | 79 | 12 s |
| For 20 s, and joining no queue at a host meanwhile | 84 | Most were refused |

**Second fix.** That left the script at its limit of 15 s: its median was 38, 14.3, 15.1 and 9.7 s in four runs. A simulation showed no waste: four hearings a call, which is the jury's two fifths.
But some gateways fell out of shedding, since a light user often sends nothing for 10 s, and each then kept up to eight queries for a minute.
[An overload now ends](../shedding-in-rounds.md) only once two queries have been served, or after a minute without a refusal.

| Six seeds of that simulation | Median, 15 to 30 s later | 30 to 45 s later |
|---|---|---|
| Before | 10.9 to 18.2 s | 8.8 to 28.0 s |
| **Now** | 7.3 to 12.4 s | 5.5 to 6.7 s |

The script's median was then 8.2 and 9.4 s.

**What is left.** About 20 calls are at hosts and jurors at relief, and a network that is three quarters full takes half a minute to work them off.
A shorter overload, in which no queue grows by eight, is not shed at all.

**What else we tried.**

- Counting a queue as overloaded if it had doubled and its oldest query had waited 15 s. The median was still 30 s, and 20 of 111 calls sent after relief were refused.
- Letting a query that has waited 5 s ask as a spare, so that hosts prefer new ones. After an overload of 25 s the median was 26 s, and 22 without.
  New calls still wait behind old ones at their own gateways and at jurors.
- Joining a host's queue only if it is under 1.5 s, and not 3. Medians were 6.9 to 13.6 s, and 20 of 108 calls were refused in that time, not 2.
- Shedding after 2.5 s, and not 5. Medians were 5.7 to 9.5 s, but 7 calls were refused, and a refusal is worse than a wait.

Refusing every light user after 5 s would cure it, but would also refuse them in any passing hold-up, and small batch jobs always.

**Tests.** `test_a_light_users_queue_stays_short_for_as_long_as_an_overload_lasts` and `test_a_light_user_who_asks_nothing_for_a_while_is_still_shed`.
`test_tool_calls_are_quick_again_15_s_after_an_overload_by_many_light_users` has the shorter overload.

## Again, with polls

With [the queue that waits](../a-queue-that-waits.md) and [polls of jurors](../what-jurors-keep.md#overload), the script's median was back at 44 s, and 7 of 18 calls were refused. A simulation showed three causes:

- One answer at its jurors let a gateway keep its whole queue, as if that were a batch. About 100 calls were queued at relief, and 43 still were 10 s later.
- One clear poll let a whole queue in. A gateway that so got four answers under way kept the rest of its queue too.
- Six hosts now read each call. So the calm load keeps them 85% busy, and little is left to work a backlog off.

**Fix.** A new conversation waits past 5 s only behind four of its own flow's answers, or behind one if the flow has not grown since it began. After three full polls in a row, clear ones admit a quota, which doubles.
The script's median was then 11.8 s, with 2 of 18 refused (one run).

| Simulated: refused, of calls sent 15 to 30 s later | The test's minute | 40 s of overload, three or four seeds |
|---|---|---|
| Before | 10 of 18 | |
| Four under way, but only once the flow has had a refusal | | 33 of 54 |
| Four under way while jurors are full, but for batches | 6 of 18 | 2 of 72 |
| ... and the first clear poll after three full ones admits one | | 4 of 72 |
| Four while hosts are full too, but for batches | 4 of 18 | |
| **... and the quota** | 1 of 18 | 2 of 72 |
| ... and a poll every second | 3 of 18 | 2 of 72 |

Past the first two rows these differ by little more than chance. We kept the quota because a trace without it showed two gateways that still queued 16 old calls 10 s after relief.
With no exception for batches, and no quota, the figures were 0 of 18 and 11 of 54, but a small batch is then refused.

**Cost.** A program that adds calls over time, and has under four under way, is refused after 5 s on a full network. After a long run of full polls a queue takes up to 4.5 s longer to flow freely.
Of the calls sent during the script's overload 90 are served, where 110 were. Batches of 60 calls from three and from six gateways lost nothing, and took 50 s, against 49 and 53.
Colluders who are 15% get three full polls in a row once in 50,000 (computed). Who judges an answer, and for how long, is unchanged.

**Still open.** Jurors stay near the level at which polls are full. For a minute calls take about 10 s, where 6 is usual at this load in simulation, and about one in twenty is refused.

**The gateway's own gate stayed,** [for a time](../one-gate-for-jurors.md). It held answers back while its findings were slow, and removing it did not help here. Polls hold back only new conversations. Without the gate,
an overload of later turns on the peak's mix of hosts completed 75 calls, not 89, and 34 ran out their deadlines, where none had. On equal hosts it costs a tenth of what is completed in an overload.
And without it `test_a_club_with_many_new_keys_serves_three_fifths_of_the_peak` passed, so it may be too strict with young keys.

**Tests.** `test_a_growing_flow_waits_long_for_jurors_only_if_it_may_have_filled_them` and `test_room_returns_by_steps_but_only_after_more_full_polls_than_colluders_get`.
`test_no_tool_call_is_refused_15_s_after_a_minutes_overload_by_many_light_users` requires the median, and is expected to fail, by a refusal or a median over 8 s.

**The fix was too sharp at first.** In a club of five, a program with a long backlog had ten calls refused, because for 5 s it had three answers under way, not four.
The four now include a query that is still seeking its host. Counting a flow as a batch until it doubled, or after any burst, did not cure it. Letting any flow that
had once had four keep its backlog did, and five of six seeds then refused no call after the minute's overload. But calls 15 s after one user's overload took 2.6 s, not 1.7.

## Letting a lone call wait

What is still open is K87. We tried exempting a program's only open call from both limits of 5 s. Their backlogs add up: in the test's minute, the median of later calls rose to over 15 s. So it was not kept. Without it the script still fails, with a median of 15.2 s in one run on crowded cores.

## Stricter polls

**Cause, traced again.** In a simulation of the script, the calm load alone keeps hosts over 90% busy, and calls take 7 to 8 s with no overload at all. So almost nothing is left to work a backlog off.
Thirty gateways poll 20 times a second, and one clear poll in 15 is enough to fill the network (computed). Jurors therefore settle well past their limit: at relief, the ten had about 50 s of reading to do.

Each row is one run on each of three seeds, and is about the 18 calls that each sends 15 to 30 s after relief. A gateway is rationed after three full polls in a row.

| Rule | Medians, in seconds | Refused, of 54 |
|---|---|---|
| As found | 11.5, 16.0, 10.0 | 3 |
| A juror that is at work is not replaced | 10.3, 22.7, 12.6 | 5 |
| Held hearings go by arrival | 13.5, 13.7, 14.8 | 2 |
| A juror stays behind until it is half empty | 11.1, 11.6, 11.2 | 3 |
| A host counts its hearings in the wait that it names | 12.9, 13.3, 12.6 | 2 |
| **[A quota is taken before a host is asked](an-overload-completes-73-calls.md)** | 13.7, 11.1, 12.3 | 1 |
| ... and can fall to a sixteenth | 9.7, 12.7, 13.4 | 1 |
| ... or a rationed gateway takes half full for full | 10.3, 12.0, 6.9 | 0 |
| ... but half full doesn't prolong its rationing | 13.5, 15.0, 10.6 | 2 |

Taking half full for full made K87's test pass. But a gateway that isn't rationed then keeps jurors half full, and shuts its rationed neighbour out. With two gateways, calls were refused over 15 s after an overload, where none had been.
Holding every gateway with four open cases to the same rule cured that, and left hosts idle: 72 to 76 calls completed where 74.07 are required, and four seeds of five failed. So only the bold row was kept.

The script still fails. Its median was 15.8 s before that fix and 17.5 s after it, in one run each on crowded cores. Its control holds, at 9.0 s.
