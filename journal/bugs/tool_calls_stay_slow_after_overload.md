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
`test_tool_calls_are_quick_again_15_s_after_an_overload_by_many_light_users` has the shorter overload, and is expected to fail.
