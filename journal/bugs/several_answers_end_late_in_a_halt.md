# A request for several answers ended late when the ledger halted

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `several_answers_end_late_in_a_halt`.

**How it showed.** Two answers to one request ended 22 s into a halt. One answer would have completed then. The client
heard nothing for 10 s, and got `no_relays` 7 s after its deadline.

**Cause.** The queries had closed, with their deadlines. `Choices` then asked the relays for any bans since, which only
a relay with a lease gives. This is the cause of [the slow reader's bug](slow_reader_completes_a_disproved_answer.md).

**Fix.** Each query stays open until the request's ending is written, and so hears of bans as any other does. No relay
is asked. That page has the cost.

**Test.** `test_several_answers_complete_under_the_head_that_completes_one` fails on 0.5.0. In the script and its
control, 6 of 6 requests complete after 14 s.
