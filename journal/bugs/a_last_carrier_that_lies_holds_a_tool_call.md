# A last carrier that lies holds a tool call

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

*[One rule for entries and readers](../one-rule-for-paths.md) has replaced this fix.*

Found by an independent tester, a model, in simulated time. It has no script on real processes. [The rule that spares jurors](one_relay_restart_loses_held_answers_among_six_people.md) brought it in.

**How it shows.** Six people run relays, and one of them three of the eight hosts. One of a tool call's two carriers dies, and the other answers each new path with a false `LIMITED`.
One call in 36 waited 106 s and ended in `rate_limit_exceeded`. Without the rule it completes. Among six people with a host each, the gateway's other calls waited behind such a query, for 67 s on average.

**Cause.** The rule sends everything through the last carrier. The hosts and jurors that it is addressed to count as readers, so soon no other entry may carry the prompt.
One entry's refusal was then believed, and a query waits for room for half of its time, at the head of its queue.

**Fix.** In a small network, if a prompt may take only one of the linked entries and no other refuses the gateway, that entry's `LIMITED` or `OVERLOADED` counts as a lost path (`Exposure.hangs_on_one_entry`).
The query stands aside, and is refused as `no_relays` after about 10 s. The mean of 67 s fell to 1.7 s.

**Cost.** Named entries are [exempt](true_limit_is_called_an_outage_with_named_entries.md). Otherwise a true limit at that one entry is waited out for only 10 s, unless other queries meet it at other entries.

**What is left.** The call is still lost. If its hearings had gone out, its case first waits 30 s for jurors, so it ends after 41 s.

**What was tried for that.** We let the rule lapse after 9 s without a reply. The call still took 106 s and failed, since all four other operators were readers by then.
Taking one of them as an entry would show it both the address and the text.

**Since 0.5.0 (K73).** A restart no longer has a conversation refused that the standby hasn't read, and it may take [a detour](../who-has-read.md) through another standby.
We also tried keeping from every conversation as many standbys' operators as held answers can spare, wherever a gateway has under three entries. This test's call was still lost, and every club
would have had a juror fewer, so that was dropped.

Then we let a detour take any relay whose operator had not read the conversation, and not only a standby. The test's call was still lost. So were the same 3 or 4 of 46 simulated queries among five people,
all of them under way when their lone entry died or froze. Six people lost none, with it or without. It would also show the address to more relays, so it was not kept.

**Tests.** In `tests/gateway/test_spent_readers.py`, `test_a_last_carrier_that_pleads_want_of_room_holds_no_query_past_the_grace` shows the fix.
`test_a_tool_call_outlasts_its_last_carriers_short_limit` and `test_a_last_carriers_limit_is_believed_if_other_queries_meet_it_elsewhere` guard true limits.
`test_a_tool_call_outlives_one_dead_and_one_refusing_carrier` is expected to fail with the lie, and passes without it.
