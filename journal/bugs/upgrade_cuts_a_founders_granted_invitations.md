# The upgrade cut a founder's granted invitations

Status: partly fixed

**Script:** `upgrade_cuts_a_founders_granted_invitations`. Found by an independent tester, a model. 0.3.0 has it too.

**How it showed.** Under 0.2.0 a founder used its 64 invitations, was granted 30 and spent one. The upgrade left it none.

**Cause.** The upgrade took 64 from a founder's quota and added a new network's, which charged the old spending to the grant. [The earlier fix](upgrade_cuts_granted_invitations.md) covered only guests.

**Fix.** The accounts show how much was granted to a founder and all below it. Whatever the founder holds, or has spent on its own guests, beyond 64 was surely granted to it, and it keeps that.

**What failed.** We first guessed too: a founder who held no more than the whole grant had probably run out, and came before guests who held more. That passed the script. But a tester, a model, granted 100 to a member who still held 5, and the upgrade
gave 58 of them to its founder (`upgrade_gives_a_members_grant_to_its_founder`). That is worse than the bug, since a vote restores a lost grant, and only `expel` removes a surplus. The guess is undone.
So **the script still fails**: its founder spends the 64 by handing 63 to one guest, which is the case below.

**Tests.** `test_an_upgrade_leaves_a_founder_what_decrees_granted_it` in `tests/ledger/test_founders.py`. The next two hold that a founder gets none of a guest's grant.

**What is left.** 0.2.0 recorded neither a grant nor what an invitation handed on. A founder who hands on 50 and is granted 30 leaves the same accounts as one who hands on 20 to a guest who is granted 30. No rule is right for both, and the guest keeps it. Leaving it to both was rejected, since invitations buy seats, and a lost grant takes only another vote. `test_an_upgrade_knows_whose_grant_it_was_when_founder_and_guest_both_hold_more` is expected to fail.

Only a ledger that comes straight from 0.1 or 0.2 runs this, and the journal of votes keeps its name.
