# Colluding doors can hide a host's death, or have it suspended

Status: partly fixed

This is K28, from the threat model of 0.5.0. It has no script.

**How it showed.** If a host's two honest doors had each opened a call in this epoch, three silent ones kept it listed after its death until the next.

**Cause.** The last two doors to open a call were barred for the epoch. The ledger can't tell two honest doors from two liars, and one host in six has two liars (computed).

**What failed.** We first let a door call again once one other has. Two lying doors could then keep a live host answering in every block, and `test_a_minority_of_its_doors_cannot_keep_a_host_answering` failed.

**Fix.** While two doors are barred, they may call a host that has not been heard for a minute. So a death is hidden for a minute at most. A lone liar gains nothing.

**Cost.** Two liars can have a host answer once a minute, and so can one after an honest door's call. Among 3,000 hosts that is about eight more small transactions a second (computed).
Each call is also a chance to [withdraw a slow host](slow-hosts-can-be-withdrawn.md).

**Tests.** `test_three_silent_doors_do_not_hide_a_hosts_death` fails without the fix. `test_a_minority_of_its_doors_has_a_host_answer_at_most_once_a_minute` bounds the cost.

**What is open.** All five doors, which one host in 13,000 draws, can pass jurors' pings and drop their probes, and so have it [suspended for silence](../proving-silence.md). It returns behind new doors.
Every message to a host passes a door, so jurors get just what a stalling host behind honest doors would give them. Only a path round the doors could tell those apart, and any complaint would then show the host's address to more relays.

Colluders whom every certificate needs can leave calls out of their blocks. They could as well halt the ledger. Nothing was built for either, and neither has a test.
