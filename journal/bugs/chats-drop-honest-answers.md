# Chats took honest answers out

Status: fixed

A tester, a model, gave both ways as leads from reading the code. They have no script.

**A verdict that only repeats a suspension.** A juror that is outvoted gets a verdict with its standing as it is. If it was suspended for silence
just then, that read as a ban for wrong answers, so its open answers failed and its finished ones left the chats. `Verdict` can't gain a field, so
`discredits` now knows that verdict by its reason, which has begun alike in every release. The test is
`test_a_juror_that_is_unseated_while_suspended_for_silence_is_not_discredited`.

**A count from before the gateway woke.** The terminal noted the count of verdicts before it asked, and took any later ban for a ban of that answer's
host. A gateway that had slept gave an old count, so a suspension that was long over took the new answer out. The page did the same, which the lead
had missed. Now the gateway notes the count when the answer completes, and gives it in `/hearthnet/queries/ID`. That is exact, since no answer
completes after a ban of its host. The tests are `test_a_ban_that_a_gateway_slept_through_takes_no_later_answer_out` and its twin in three browsers.

**Not chosen.** The count could have come with the answer, which would save the terminal a local request. But that changes every reply of the API.
