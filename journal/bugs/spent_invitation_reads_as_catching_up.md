# A dead invitation reads as catching up

Status: fixed

The script is `spent_invitation_reads_as_catching_up`. An independent tester, a model whose part was the operator's tools, found it.

**How it showed.** A relay whose inviter had no quota left said "Catching up with the ledger" without end.

**Cause.** Only a listed relay gets a lease, and each block began its wait anew. That problem hid the one that names the invitation.

**Fix.** A relay that gets blocks and is not listed says that it is asking to be listed, what makes that fail, and which command gives a new
invitation. It can't be sure of the cause: a returning member's invitation is spent too, and works.

**Test.** `test_a_relay_that_gets_blocks_and_is_not_listed_names_its_invitation`.
