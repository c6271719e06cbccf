# A club's chat lost its trusted juror, and its calls ran out their deadline

*Replaced by [a trusted juror that decides alone](../trusted-jurors.md). This page tells of commit `25a1af8b`.*

Status: fixed

Found by an independent tester, a model, with the script `chat_loses_its_trusted_juror`. No release had it.

**How it showed.** Among five people, chats had 16 plain turns, and then one host paused. Up to 5 of 6 chats' tool calls ended as `deadline_exceeded`, with the trusted juror up. 0.5.0 served all.

**Cause.** [An earlier fix](new_writer_is_the_trusted_jurors_door.md) let no reader's relay be that juror's door, and in a club everyone soon reads. The juror could not be reached, but still counted among the usual jurors, so the call was begun and waited for it.

**Fix.** A reader's relay is its door only if no other door works, and too few other hosts seem present to write and pass a call. That is judged anew for each path, so it also covers jurors who stop without notice. A trusted host that can't be reached is not asked to write.

Each column has 40 simulated conversations of two steps, among five to seven people. In 32, hosts or a door stop between the steps:

| | Never a reader's door | **If others are too few** | Whenever no other door works |
|---|---|---|---|
| Refused | 7 | 0 | 0 |
| With a door that read | 4 | 8 | 9 |

So the strict rule is a failed attempt, and under such faults a club keeps little of its gain.

**Test.** `test_a_trusted_juror_is_reached_through_a_reader_if_other_jurors_are_too_few` failed before.

**Script.** In three runs, 0 of 18 calls were refused. But the usual jurors checked 9 of 18 calls before the pause, with no fault at all.

**A second fix.** Samples had made readers of the doors' operators, one turn after another. A sample now asks last whoever has been that juror's door for the conversation, or is the last who can be, as the choice of a writer does.
We had wrongly thought that sparing a door must take a juror from a club. One who is asked last is still there for a dispute.
`test_samples_of_a_long_chat_leave_its_trusted_juror_a_door` failed before in three of its four clubs. The price is that such a chat's samples fall on fewer jurors, of whom the trusted one is usually one.

**Cost.** On such a night one operator has the text and the juror's address, as in 0.5.0. A club's member can bring that about by pausing. `test_no_reader_is_a_trusted_jurors_door_though_other_jurors_are_too_few` is expected to fail.
Usual jurors who are there, but full or slow, count as present, so the trusted juror doesn't stand in for them through a reader (untested).

**What is left.** All doors still come to read if the usual jurors check a step, as while the trusted one is away, or if a sample is disputed. The chat's later calls then rest on the usual jurors too, with their usual bound, and its user is not told.
`test_a_trusted_juror_checks_a_conversation_that_all_its_doors_have_read` is expected to fail. Every path to that juror then ends at a reader, so the call must leak, be refused or go without it. We built the first, which is the last column, and the second loses calls that are served now.
