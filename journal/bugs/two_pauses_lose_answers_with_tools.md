# Two pauses lost every answer with tools

Status: fixed

Script: `two_pauses_lose_answers_with_tools`. Found by an independent tester, a model, whose part was the query path.

**How it showed.** A gateway was paused twice for 20 s, and 24 of 24 requests with tools ended as `no_jury`, while every
audit passed.

**Cause.** Each host was blamed for the gateway's pause, and rested for longer each time. A resting host also counted as
an absent juror, so no answer could be confirmed.

**Fix.** [A pause is charged to no peer](../a-pause-blames-no-one.md). And a juror counts as absent only for 10 s after
it was found away, whatever it did as a host. The script loses 0 of 24.

**Tests.** `test_pause_after_pause_loses_no_answer_with_tools` and
`test_a_host_that_rests_for_its_stalls_is_still_counted_on_as_a_juror`.

**Cost.** A host that has just died in mid-answer is counted on as a juror until a hearing finds it gone.
