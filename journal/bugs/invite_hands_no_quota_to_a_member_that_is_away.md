# `invite --quota` hands nothing to a member that is away

Status: partly fixed

An independent tester, a model, found this on real processes, with the script `invite_hands_no_quota_to_a_member_that_is_away`.

**How it shows.** A member relay has left. `invite CARD --quota 2` exits with 0 and writes an invitation, and the relay returns with no quota. The inviter loses none.

**Cause.** Only a node's first invitation counts, and a member that has left is in the committee's book alone, where no command can see it.

**Fix.** A founding node is refused, since the genesis shows it. For any other node that isn't listed, the command says that it hands nothing
to an earlier member, and names the vote. That is only a warning.

**Not built.** The ledger could honour a second invitation, but a node sends its invitation with every `Join`, so the book would have to keep each one that was
spent. Or relays could tell a command of absent members, which takes a new question to the ledger's process. We tried neither.

**Test.** `test_no_invitation_with_quota_is_written_for_a_member_that_is_away`, which is expected to fail for an invited member.
