# Relays that woke after a recovery kept a second ledger

Status: partly fixed

Script `returning_relays_keep_a_second_ledger`. Found by an independent tester, a model. It was known as K2.

**How it showed.** Five of seven relays were suspended, the founders recovered with two, and the five woke together. They went on among themselves, and new gateways took leases on either ledger.

**Cause.** A paused seat has lost nothing, so it voted at once. Afterwards the other branch was only "a block that does not chain".

**Fix.** A seat that has heard no relay for a lease calls the roll, and waits up to 10 s for every seat. A survivor's answer leads it to the recovery. Nodes that are shown
[two branches](../halting-not-forking.md#two-branches) stop, and say why.

**What was rejected.** Treating every long halt as a restart would need three quarters of the seats to end it, where two thirds do now. A quorum of all caretakers would take more colluders to fork a recovery,
but let any one of them veto it. It was not built.

**What is left.** A quorum that reaches no survivor can't tell a recovery from the survivors' death, which it must outlast. It forks, and stops when [the two meet](branches-that-never-meet.md).
No fix is possible for that. A quorum that was only cut off never paused, and gets the same messages as one whose other seats have died. To stop it, one dead seat would have to halt the ledger, or a recovery would need
over a third of the seats, and then those who are left could not always reopen a network. A colluding survivor counts towards that quorum, but can't hide the recovery from relays that reach an honest one:
`test_relays_that_return_beside_a_colluder_follow_a_recovery_or_stop_when_they_meet_it` plays both.

**Tests.** In `tests/ledger/test_branches.py`: `test_relays_that_wake_after_a_recovery_follow_it` and `test_nodes_that_are_shown_two_branches_stop_until_the_founders_choose`.
`test_relays_that_return_out_of_reach_of_a_recovery_start_no_second_ledger` is expected to fail.

**Cost.** A seat that was alone or paused for 20 s votes [5 to 10 s later](one-dead-seat-delays-a-return.md), if another seat is down.

## Two more forks

These are numbered as in the list for 0.5.0.

**K9.** If the missing relays return, the old committee's quorum and the caretakers' may share only colluders. With 9 of 20 seats gone, 15% were enough.

The caretakers' quorum now shares more seats than that with the committee's, wherever enough are left: 10 of 11 or 12 survivors of 20, where it was 9.
`tests/ledger/test_caretakers_quorum.py::test_three_colluders_of_twenty_fork_no_ledger_whose_nine_missing_relays_return` forked before.

The price is that fewer caretakers can hold such a recovery up: two of 11 or three of 12, where it took one more. A new draft drops those that have died. If one answers but won't vote,
founders can name relays with `--gone` until under half of the seats are left. Three quarters of those then suffice.

With just half gone, only a unanimous quorum would do. We built that too, and `test_no_message_grows_with_the_views_that_have_failed` failed: one dead caretaker of four stopped a recovery that used to work.
Any colluder could have done the same, so we took it out.

With over half of the seats gone, no fix is possible. The missing relays and 15% are then a quorum of the old committee by themselves, whatever the caretakers sign: four and one of seven.
`tests/ledger/test_open_recoveries.py::test_one_colluder_of_seven_forks_no_ledger_whose_missing_relays_return` is expected to fail, though its caretakers are unanimous.

**K6.** A branch [ignored another's recovery](../recoveries-list-recoveries.md) if its signers were by then under half of its founders, since former founders could forge one. So two recovered ledgers could meet and both go on.

A branch now also stops for a majority of the founders who were in office at its own last recovery. The price is that their keys can stop it once, even after they have been replaced. They could already, with one member host.
The next recovery ends that power. In `tests/ledger/test_recoveries_and_founders.py`, `test_two_recoveries_stop_though_most_founders_on_each_side_are_not_their_signers` failed before, and
`test_the_signers_of_a_recovery_lose_their_say_at_the_next` shows the limit.

Two branches still go on if each has replaced its founders and then been recovered again. No fix is possible for that: stolen keys can sign any number of such recoveries, so heeding them would let those keys halt a network for good.
