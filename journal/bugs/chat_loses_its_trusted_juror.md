# A club's chat lost its trusted juror, and its calls ran out their deadline

Status: partly fixed

Found by an independent tester, a model, with the script `chat_loses_its_trusted_juror`. No release had it.

**How it showed.** Among five people, chats had 16 plain turns, and then one host paused. Up to 5 of 6 chats' tool calls ended as `deadline_exceeded`, with the trusted juror up. 0.5.0 served all.

**Cause.** [An earlier fix](new_writer_is_the_trusted_jurors_door.md) let no reader's relay be that juror's door, and in a club everyone soon reads. The juror could not be reached, but still counted among the usual jurors, so the call was begun and waited for it.

**Fix.** A reader's relay is its door only if no other door works, and too few other hosts seem present to write and pass a call. That is judged anew for each path, so it also covers jurors who stop without notice. A trusted host that can't be reached is not asked to write.

Each column has 40 simulated conversations of two steps, among five to seven people. In 32, hosts or a door stop between the steps:

| | Never a reader's door | **If others are too few** | Whenever no other door works |
|---|---|---|---|
| Refused | 7 | 0 | 0 |
| With a door that read | 4 | 8 | 9 |

So the strict rule is a failed attempt, and under such faults a club keeps little of its gain. We didn't build the tester's proposal, to keep one door's operator from reading: it would take a juror from a club that has none to spare.

**Test.** `test_a_trusted_juror_is_reached_through_a_reader_if_other_jurors_are_too_few` failed before.

**Script.** In three runs, 0 of 18 calls were refused. It still exits with 1, since the usual jurors checked 9 of 18 calls before the pause. That is meant: it costs no answer, and shows no reader the juror's address.

**Cost.** On such a night one operator has the text and the juror's address, as in 0.5.0. A club's member can bring that about by pausing. `test_no_reader_is_a_trusted_jurors_door_though_other_jurors_are_too_few` is expected to fail.
Usual jurors who are there, but full or slow, count as present, so the trusted juror doesn't stand in for them through a reader (untested).

**What is left.** Such a chat's calls rest on the usual jurors, and its user is not told. `test_a_trusted_juror_checks_a_conversation_that_all_its_doors_have_read` is expected to fail. Asking the juror there brings back the leak, as the last column shows.
