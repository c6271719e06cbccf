# A slow reader got a whole answer that was listed as failed

Status: fixed

A tester, a model, found it. Its script is `slow_reader_gets_an_answer_listed_as_failed`. It came with [an earlier fix](slow_reader_completes_a_disproved_answer.md).

**How it showed.** A client read a reply of 240 kB after its deadline. It got all of it, while the gateway listed `deadline_exceeded`.

**Cause.** The deadline failed and closed the query, but only a disproof reset a connection whose ending was half sent. A closed query hears of no disproof, so a later one stopped nothing either.

**Fix.** Any failure resets such a connection. Lifting the deadline instead would let answers complete late.

**Cost.** A client that pauses past its deadline loses a large ending, which 0.5.0 delivered late. It sees a reset and no 504, since the status has been sent.

**Test.** `test_an_ending_that_is_half_sent_at_the_deadline_is_not_finished`. The script didn't expect a reset, so we ran a copy that takes one for an incomplete reply. That holds, as does the control.
