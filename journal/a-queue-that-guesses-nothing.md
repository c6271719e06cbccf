# A queue that guesses nothing

This design lost. [The queue that waits](a-queue-that-waits.md) and [its shedding](shedding-in-rounds.md) stay, and get no further rule.

**Problem.** A gateway guesses from its queue's trend whether it faces a batch, which should wait, or an overload, which should be shed. Several known refusals are wrong guesses.

**The option.** Stop telling them apart. Keep every backlog, make it yield to other users, and let a client state a shorter wait. The prototype is
`experiments/a-queue-that-guesses-nothing.patch`, for commit `25a1af8b`. It deletes `trend.py`, a net 237 lines and 17 constants, and adds four constants.

**Why it lost.** In simulation no batch lost a query, goodput held at ten times capacity, and light users were refused less. But a program that overloads the network then waits behind its own
backlog for 36 to 103 s, where it now waits 0 to 13 s. With `Hearthnet-Wait: 5` that is 0 to 11 s, but unchanged programs don't send it. We see no way round that choice, since a backlog that can still
meet its deadlines is a batch. Most known refusals also stayed, being a lack of capacity, and the prototype has five regressions.

## The contract

1. Every query gets one ending, by its deadline.
2. It waits for room until about twice its program's recent answer time is left, or for `Hearthnet-Wait` seconds. It is then refused, with `Retry-After`.
3. Programs take turns, and each is served oldest first. Queries that state a wait have their own line.
4. While over four of a program's queries wait, all but one of those that run get only the room that others leave.
5. Room means hosts, jurors, relays, and your own uplink and processor.

Rule 4 uses 0.6.0's spare tier at hosts. Jurors call a backlog's poll full at two readings, not three, which adds a field to `Poll`. The answer time includes jurors and the gateway's CPU. The window, pacer and intake stay.

## What others do

Some of this was read, and some recalled.

| Source | Use here |
|---|---|
| Kubernetes, llm-d, vLLM | Queue for each sender, and order within it by age. Taken |
| OpenAI's flex tier and Batch API | The client states its patience. Taken, but waiting is the default, so that unchanged scripts lose nothing |
| DAGOR | A request's priority goes with it to every stage. Taken |
| VTC | The least served goes next. We count queries under way, not tokens |
| CoDel, adaptive LIFO | Not taken: a worker's next job would starve its older ones |
| Breakwater | Not taken: credits would let hosts draw work, and name gateways |
| Netflix, Envoy | Not taken: here latency says more about length than load |

## Results

All are simulated on whole nodes with six hosts, by the patch's `experiments/overloads.py`, two seeds each, with the tally of templates off for speed. Rule 4's "all but one" was chosen on those seeds. Cells are **0.6.0 / new**, and then new with a wait of 5 s.

Overloads last 60 s, with deadlines of 60 s, and half load follows. No client gives up. Light users send short prompts, and none was refused. A sender has recovered once its median is within 2 s of calm.

| Scarce | Load, senders | Goodput, % of capacity | Refused, % | Light p99, s (calm: 1.1 to 1.6) | Senders recover, s |
|---|---|---|---|---|---|
| Reading | 10×, 2 | 97 / 97 / 97 | 90 / 82 / 89 | 1.1 / 1.1 / 1.1 | 0 / 96–103 / 0–2 |
| Streams | 10×, 2 | 101 / 101 / 102 | 88 / 85 / 88 | 1.1 / 1.2 / 1.1 | 4–7 / 36–50 / 4–7 |
| Jurors | 10×, 2 | 85 / 84 / 87 | 90 / 86 / 90 | 3.2 / 4.3 / 3.5 | 1–5 / 58–59 / 7–11 |
| Jurors | 5×, 20 | 87 / 90 / 88 | 79 / 73 / 79 | 3.9 / 6.2 / 3.8 | 13 / 49–56 / 10–11 |

Kept backlogs cost 21 to 52% more attempts for each answer, and so probably more readers. Four of 3,294 tool calls ran out their deadlines, where none did.

| Light users' queries are as large as the overload's (5×) | Light refused | Light median, s |
|---|---|---|
| Tool calls, one sender, mixed hosts (goodput fell 7%) | 1 / 0 of 26 | 15 / 15 |
| Tool calls, 20 senders | 15 / 6 of 26 | refused / 19 |
| Documents, 20 senders | 5 / 3 of 56 | 17 / 7 |

| Batch | Refusals | Lost for good |
|---|---|---|
| Tool calls, 60 workers on ten gateways, two retries | 314 / 0 | 30 / 0 of 480 |
| Documents, 120 workers, two retries | 0 / 0 / 1,109 | 0 / 0 / 156 of 960 |
| 400 long answers at once | 42 / 0 | 42 / 0 of 800 |

The second row shows why 5 s must not be the default. A 15 s answer asked behind the third row took 21 / 61 / 17 s at the median.

With the peak's traffic on 16 hosts, one run each, p99 to a first token was 2.77 s on both sides. With a fifth of conversations calling tools it was 24 / 19 s.

## Tests whose demand changes

Of 286 cases about load, 75 now fail. The patch leaves them so. Another 151 gateway cases pass. Most other tests were not run, and no load ran on real processes. Names are shortened.

| The user | Cases | Tests |
|---|---|---|
| **Gains:** an expected failure passes | 5 | `workers_that_think…as_they_start`, `a_batch_that_gets_few_streams`, `no_question_just_after_such_a_burst`, `a_light_users_tool_calls_are_served`, `a_flood_of_several_lanes` |
| **Gains** a chance of service, for a slower refusal | 13 | `a_batch_recovers_from_an_overload`, `a_batch_that_follows_an_overload`, `a_growing_flow_waits_long`, `new_conversations_are_refused_within_5_s`, `a_new_conversation_outwaits`, `a_light_users_queue_stays_short`, `…shed_without_a_break`, `…is_still_shed`, `…refuses_at_half_time_and_says_why` |
| **Loses** quick recovery from its own overload, unless it states a wait | 45 | `an_overload_delivers`, `an_overload_of_tool_calls`, `an_overload_is_shed`, `an_overload_that_began_with_a_burst`, `an_overload_by_light_users`, all three `service_returns_within_15_s`, `such_a_network_drops`, `new_queries_keep_passing`, `a_light_user_is_served_within_15_s`, `tool_calls_are_quick_again`, `no_tool_call_is_refused_15_s_after` |
| **Loses** passing its own batch, unless it states a wait | 7 | `a_lone_question`, `follow_up_questions`, `one_question_after_another`, `…goes_first_only_once`, `…piled_up_during_a_pause` |
| **Loses** by a regression, which should be fixed | 5 | Below |

- `…each_gets_all_or_none`: some requests got four of their eight answers.
- `more_checked_answers_than_a_home_link`: some answers begin too late.
- `…served_past_half_time`: 4 of 110 are refused, since rule 2 forgets its first estimate slowly.
- `no_more_prompts_go_to_hosts`: a spare poll has its own quota. It should share one.
- `new_conversations_wait_behind…later_turns`: that order was dropped, and should return.

Rule 2's estimate is the weak part. Allowing `max(0.1, 1 - 2 * needed)` of the deadline cures the first two, but was not run on the loads.

**Unchanged expected failures:** slow jurors, marked answers, new keys, five hosts, calls begun too late, a starved gateway, and a modified one. Most are a lack of capacity, which no queue cures.

## What failed

- **A backlog that is wholly spare.** Light users beside 20 senders lost only 2 of 82. But small batches had five refusals, probably by starving, and took a quarter longer. Making every line of two spare did the same.
- **Spare hearings at jurors.** A light user's median beside one sender fell from 12 to 5 s. With 20 senders, 9 of 459 calls then ran out their deadlines (three other seeds).
- **Polls that are full at one reading.** A batch took 173 s, not 146 (one run).
