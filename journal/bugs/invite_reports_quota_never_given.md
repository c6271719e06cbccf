# `invite` reports invitations that it never gave

Status: fixed

The script is `invite_reports_quota_never_given`. An independent tester, a model whose part was the operator's tools, found it.

**How it showed.** `invite --quota 2` on a member exited with 0, and gave nothing.

**Cause.** The command waited for the node to be a member, which it was already. The ledger takes only a node's first invitation.

**Fix.** For a member it submits nothing, says so, and with `--quota` fails and names `grant-quota`. After a commit it checks the quota too, since
another's invitation may have come first.

**Test.** `test_a_second_invitation_hands_nothing_on_and_says_so`.
