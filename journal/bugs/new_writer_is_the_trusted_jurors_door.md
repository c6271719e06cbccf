# A later step's new writer was the trusted juror's door

*Replaced by [a trusted juror that decides alone](../trusted-jurors.md). This page tells of commit `25a1af8b`.*

Status: partly fixed

A [proxy](../proxies.md) now hides that juror's address from its doors. The rest is a [limit of the design](../../docs/threat-model.md#leaks).

Found by an independent tester, a model, with the script `new_writer_is_the_trusted_jurors_door`.

**How it showed.** After a host paused, the new writer's own relay delivered the step to the trusted juror in 15 of 27 steps. One operator so had the text, and what is often the user's address.

**Cause.** A later step's preview leaves before its prompt, so the writer was not yet among the readers whom [that juror's paths avoid](a-trusted-jurors-doors-see-each-call.md). Nor did anything keep an earlier door from writing.

**Fix.** The writer is recorded before its preview. A conversation remembers its doors to a trusted juror, prefers them again, and passes over their operators as writers while another host can be asked.
An ordinary last choice would have waited for an outage, and in a club those operators may be all who are left.

**Test.** `test_a_later_steps_new_writer_is_no_door_of_the_trusted_juror`. Of 36 new writers, 21 were the step's door, and now none is. Among 9 or 12 people, 11 of 24 had been the step before's, and now none has.

**Script.** It holds, with 0 of 13. Its control failed, with 1 of 40, on an overloaded machine. There the juror had one door besides the writer's.
By the code, only a late or broken path through that one lets the writer's be used, but this was not traced.

**The fallback is narrower.** No reader's relay is that juror's door while the usual jurors can take over, as they do when it is away.
Its last door is passed over as a writer, or among three relays they would take over with no fault at all. `test_no_writer_is_the_trusted_jurors_door_when_the_others_fail` failed before.

**Cost.** Once all of its doors' operators have read a conversation, as in a club after one step without it, the usual jurors check the rest. We first kept the rule on nights with too few of them as well. That [lost calls which 0.5.0 served](chat_loses_its_trusted_juror.md), so a reader's relay is then used. The table's middle column is of that first rule.

**What is left.** A door can read afterwards: as a writer if no other host can, or as one of those jurors. We tried barring that too. Each cell has 50 simulated conversations of two steps, among five to nine people:

| Conversations with a door that read, and refused ones | With the fallback | Without | No door ever reads |
|---|---|---|---|
| No fault | 0, 0 | 0, 0 | 0, 0 |
| One door is dead | 3, 0 | 0, 0 | 0, 0 |
| One pauses for 4 s at each step | 11, 0 | 6, 0 | 3, 2 |
| The first writer leaves | 20, 0 | 20, 0 | 0, 13 |

Among six people with six relays, one writer's leaving then ended 10 of 10 conversations as `no_jury`, so we took it out. `test_an_earlier_door_reads_no_later_step_in_a_club` is expected to fail.
