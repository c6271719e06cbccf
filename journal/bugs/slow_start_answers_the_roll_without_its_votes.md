# A relay that was slow to start answered the roll without its votes

Status: fixed

Script `slow_start_answers_the_roll_without_its_votes`. Found by an independent tester, a model.

**How it showed.** After a power cut within the manual's bounds, the one relay whose disk held a ban's notarization was held up for 4 s. The others committed another block.

**Cause.** The ledger process reads waiting messages before its first timer, and that timer loads the journal. So the answer had the right height and no certificates.

**Fix.** At the caller's height only a member answers, since only it has read the votes. The note's flag for "has started" would have left the same empty answer from a
seat that is below its floor, or that a recovery has unseated.

**Test.** `tests/ledger/test_restarts.py::test_a_relay_answers_no_roll_call_before_it_has_read_its_votes`. The simulator's story `restores` draws slow starts.

**Cost.** The caller asks again after 0.5 s.

**Run again after 0.5.0.** The script ended in its set-up, since relays now wait for [witnesses](../witnesses.md). An adapted copy also starts the two hosts, which have not seen the ban.
It kept the ban in 5 of 5 restarts. So did its control, and a run in which the four old disks had old `floor` files too.

But both forms also hold with the fix taken out, so only the test above guards it. We guess that the wait for witnesses gives the slow relay time to send its votes, and did not trace that.
