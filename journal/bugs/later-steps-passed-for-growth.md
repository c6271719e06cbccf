# A conversation's later steps passed for a growing queue

Status: partly fixed

`fixed/scenarios/715.json` broke `service_returns` and `completions` under `hearthnet lab run`, as it had [once before](../judging-from-notes.md#what-the-saved-failures-were).

**How it showed.** Both gateways are paused for 110 s. Agents' later steps were refused over 30 s after that, having waited 5 to 7 s of their 60.

**Cause.** A growing queue [keeps twice the time](../a-queue-that-waits.md#what-went-wrong) that its answers have lately taken, and two had taken 31 s at busy jurors. But this queue was not growing.
An arrival is growth if no served query has left it a place. A conversation's first step is served in another flow than its later ones, so every second step counted.

We tried these against the scenario, and against `test_a_club_serves_marked_answers_at_four_fifths_of_the_peak`, whose queries may be refused but may not run out their deadlines.

| Option | The scenario | The club's 581 queries: complete, refused, out of time |
|---|---|---|
| As it was | Broken | 391, 190, 0 |
| Delete that rule, or keep the time only once | Holds | 496, 53, 32 |
| Apply it only when jurors or the uplink are full | Holds | 511, 56, 14 |
| Use a running mean of the times, with a quarter for the latest | Holds | 496, 53, 32 |
| ... with a half | Broken | 421, 160, 0 |
| **A later step takes the place of the step before** | Holds | It has no later steps |

Deleting the rule passed 216 other tests of the queue, among them that of the home link for which it was made. It completes a quarter more in the club, but begins answers that it can't finish.

**Limit.** With seed 1 in place of 715, the same scenario lost 9 of 671 queries in calm, with the rule or without it, and 8 of 672 with the fix. 0.6.0 lost 11 of 686.
A tester, a model, traced them. All that was sent in the pause arrives at once, and keeps hosts full for 30 s, and then jurors. A new conversation with tools waits only about 5 s for full jurors, so those are refused.
That stays open, since a cure would be one more rule for shedding. `test_agents_lose_no_query_that_they_send_15_s_after_a_long_pause` shows the backlog on a smaller network, which loses 5 of 191 queries, and none without the pause.

**Test.** `test_a_conversation_s_later_steps_are_no_growth_and_outwait_a_slow_answer`.
