# Two nodes named different committees at one height

Status: fixed

K12. The check `one_committee` failed once, in [a run of 3,000 hosts](../large-runs.md).

**Cause, as guessed.** A gateway applied a waiting hand-over between reading its committee and its height. The records were not kept, so that is still unconfirmed.

**Fix.** None was made now. Followers had already stopped applying blocks when they are read.

**Test.** `test_every_status_names_one_committee_for_a_height_across_hand_overs` polls `/status` of real relays, hosts and a gateway until each has named four committees. It passes, and we never saw it fail.
A second reading agrees: `/status` takes the height and the committee in one step, in which no block can be applied.
