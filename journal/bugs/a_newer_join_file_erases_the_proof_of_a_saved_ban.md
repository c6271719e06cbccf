# A newer join file erased the proof of a saved ban

Status: fixed

Script `a_newer_join_file_erases_the_proof_of_a_saved_ban`. Found by an independent tester, a model.

**How it showed.** Hosts restarted with a renewed join file from the healthy ledger. All relays then went back to old copies, and no host could stop them.

**Cause.** A link [outranks what a follower can prove](receipts-outlive-a-forfeit.md), and new proofs were saved only with the next verdict.

**Fix.** A follower saves its proofs whenever its roster counts verdicts that no saved one covers: so also after a link, a leap or a recovery.
Keeping the old proofs over a link passed the test too. But a follower that is moved off a mistaken recovery's branch would then stop the ledger that it joins.

**Test.** `tests/ledger/test_rolled_back.py::test_a_newer_link_leaves_a_follower_the_proof_of_a_verdict`.
