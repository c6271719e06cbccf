# `invite --quota` hands nothing to a member that is away

Status: fixed

An independent tester, a model, found this on real processes, with the script `invite_hands_no_quota_to_a_member_that_is_away`.

**How it showed.** A member relay has left. `invite CARD --quota 2` exits with 0 and writes an invitation, and the relay returns with no quota. The inviter loses none.

**Cause.** Only a node's first invitation counts, and a member that has left is in the committee's book alone, where no command can see it.

**Fix.** The command asks its relays whether an unlisted node is a member, and goes by most of those that answer. If it is one, `--quota` fails and names `grant-quota`, as for a listed member.
The first fix refused only founding nodes, which the genesis shows, and warned of the rest. That was no fix.

| Option | Why not |
|---|---|
| The ledger honours a second invitation | A node sends its invitation with every `Join`, so the book would have to know each one that was spent, and earlier releases kept none |
| The command fetches the committee's book, which is certified | Megabytes for one bit, and a snapshot is minutes old |

**Cost.** The answer is the relays' word. If most of those that answer lie, the command refuses a newcomer's quota, or writes an invitation that hands nothing on. Neither changes the ledger.

**Second reading.** The command waited for every relay, so one that was frozen held it up until its link timed out. It now stops once most agree: with one of six real relays frozen, it took 1.5 s.

**Test.** `tests/node/test_absent_members.py`. The script and its control hold.
