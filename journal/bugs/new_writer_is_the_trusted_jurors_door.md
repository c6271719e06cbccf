# A later step's new writer was the trusted juror's door

Status: partly fixed

Found by an independent tester, a model, with the script `new_writer_is_the_trusted_jurors_door`.

**How it showed.** After a host paused, the new writer's own relay delivered the step to the trusted juror in 15 of 27 steps. One operator so had the text, and what is often the user's address.

**Cause.** A later step's preview leaves before its prompt, so the writer was not yet among the readers whom [that juror's paths avoid](a-trusted-jurors-doors-see-each-call.md). Nor did anything keep an earlier door from writing.

**Fix.** The writer is recorded before its preview. A conversation remembers its doors to a trusted juror, prefers them again, and passes over their operators as writers while another host can be asked.
An ordinary last choice would have waited for an outage, and in a club those operators may be all who are left.

**Test.** `test_a_later_steps_new_writer_is_no_door_of_the_trusted_juror`. Of 36 new writers, 21 were the step's door, and now none is. Among 9 or 12 people, 11 of 24 had been the step before's, and now none has.

**Script.** It holds, with 0 of 13. Its control failed, with 1 of 40, on an overloaded machine. There the juror had one door besides the writer's.
By the code, only a late or broken path through that one lets the writer's be used, but this was not traced.

**What is left.** That fallback, and an earlier door writes if no other host can. Closing either would refuse calls that are served now.
`test_no_writer_is_the_trusted_jurors_door_when_the_others_fail` is expected to fail. It shows the fallback with dead doors, but not with late ones.
