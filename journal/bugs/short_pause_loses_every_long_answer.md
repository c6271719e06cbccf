# A gateway's short pause lost every long answer

Status: fixed

Script: `short_pause_loses_every_long_answer`. Found by an independent tester, a model, whose part was the query path.

**How it showed.** After a pause of 20 s, 240 of 240 long answers ended as `no_jury`.

**Cause.** The first frame that the gateway read on waking was late by the clock, so every host was ended as stalled.
All those parts were audited, which filled the memory for cases. That made every host unusable, and was reported as an
outage, for which a query waits only 10 s.

**Fix.** [A pause is charged to no peer](../a-pause-blames-no-one.md). Full memory is now `jurors_full`, for which new
queries wait, and answers that are under way go on. The script loses 0 of 240.

**Tests.** `test_a_pause_in_mid_answer_costs_no_host_its_stream` and
`test_an_answer_goes_on_and_new_queries_wait_while_open_cases_fill_their_memory`.

**Cost.** A timer twice a second while anything is open. Answers under way can take the cases' memory past its limit, by
their own size.
