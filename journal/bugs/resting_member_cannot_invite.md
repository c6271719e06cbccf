# A resting member could not invite, or be granted quota

Status: fixed

Script: `resting_member_cannot_invite`. Found by an independent tester, a model.

**How it showed.** Once a paused host was off the roster, `network invite` said that it was no listed member, and `grant-quota` for it was refused.

**Cause.** Both commands looked only at the roster. The ledger goes by accounts, which outlast an absence.

**Fix.** For a node that is not listed, they ask relays. `invite` asks about a sample link, which also shows whether the quota is enough.

**Test.** `test_a_member_that_is_off_the_roster_invites_and_is_granted_quota`, in which the link then admits a friend.

**Cost.** Such a member isn't told how many invitations it has left.
