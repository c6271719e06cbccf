# Tool calls stay slow after an overload

Status: open

Script: `tool_calls_stay_slow_after_overload`. Found by an independent tester, a model, whose part was checking a record
against every promise.

This is part of K20.

**How it shows.** Thirty gateways send 14 tool calls a second for a minute, and then 1.2. Calls sent 15 to 30 s later
take about 40 s, where 5 is usual.

**Cause.** A gateway sheds early only once its own queue has grown by eight, so light users' queries wait for half of
their deadlines, and the network owes them all at relief. Ten hosts carry about 1.6 such calls a second (computed), so
0.4 is left to work that off.

**What we tried.** We also counted a queue as overloaded if it had doubled and its oldest query had waited 15 s. In a
simulation of that load the median was still 30 s, 20 of 111 calls sent after relief were refused, and checks took 9 s
where 3 is usual. Sixty-seven of the overload's calls still completed after relief, which is 42 s of the network's time.
Most light queues never double, and jurors' backlog is not in any gateway's queue. We took it out.

**What is left to try.** Letting a query that has waited long ask as a spare, so that hosts prefer new ones. Refusing
every light user after 5 s would cure it, but would also refuse them in any passing hold-up, and small batch jobs
always.

On today's code the script's median is 51 s.

**Test.** `test_tool_calls_are_quick_again_15_s_after_an_overload_by_many_light_users`, which is expected to fail.
