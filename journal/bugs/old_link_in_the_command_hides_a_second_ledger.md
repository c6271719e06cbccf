# An old short link in a relay's command made it drop the true ledger

Status: fixed

Script `old_link_in_the_command_hides_a_second_ledger`. Found by an independent tester, a model.

**How it showed.** Five of six relays were rolled back to before a ban. The sixth returned with the short link that it always had, set its store aside, and joined them. No relay said `forked`.

**Cause.** A short link gives a new checkpoint at each start, and the relay took that for the new link with which an owner chooses a branch.

**Fix.** A folder remembers short links as it does files. One that was used before gives no checkpoint to a relay that has all its blocks, knows of no other branch, and has missed no recovery.

**A wrong guess.** Ignoring every known link would close the way out of two branches: a member's `network share` prints the same link each time, so the "new link" is often the old one.
The script `same_link_leads_out_of_two_branches` follows the founder guide with such a link. A date in the link would tell them apart, but changes its format.

**Tests.** `test_only_a_new_short_link_takes_a_relay_off_its_ledger` and the one after it, in `tests/node/test_kept_join.py`.

**Cost.** A relay that follows a false chain, and sees nothing wrong, needs a join file or a link that it has not had.

**Limits.** A link counts as new at its first start under this release, and so does a join file that someone renews. A relay that has reported `forked`, or runs from a copy, follows its old link
at the next start, if the ledger runs there. Hosts and gateways always do, and [keep their proofs](a_newer_join_file_erases_the_proof_of_a_saved_ban.md).
