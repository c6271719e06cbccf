# A newer join file erased the proof of a saved ban

Status: fixed

Script `a_newer_join_file_erases_the_proof_of_a_saved_ban`. Found by an independent tester, a model.

**How it showed.** Hosts restarted with a renewed join file from the healthy ledger. All relays then went back to old copies, and no host could stop them.

**Cause.** A link [outranks what a follower can prove](receipts-outlive-a-forfeit.md), and new proofs were saved only with the next verdict.

**Fix.** A link makes a follower forget only proofs of recoveries, which would stop the ledger that it joins if that recovery was a mistake. Other blocks that were given up are harmless,
now that [every relay knows every recovery](a_gateway_that_slept_through_a_forfeit_halts_the_recovered_ledger.md). A follower also saves a proof after a leap or a recovery, if its roster counts verdicts.

**What failed.** We first let the link erase all, and saved the next head in their place. That passed our test and failed the script: its ban is a vote, which is a hand-over, and relays from before that can't check a later head.
The test now has a hand-over too.

**Test.** `tests/ledger/test_rolled_back.py::test_a_newer_link_leaves_a_follower_the_proof_of_a_verdict`.
