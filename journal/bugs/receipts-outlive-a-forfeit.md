# A forfeited verdict stopped relays that joined after the recovery

Status: fixed

It has no script. A second reader, a model, found it in the change that has followers keep the proof of a verdict over a restart, and showed it in simulated time.

**How it shows.** All relays go back to snapshots, and a follower stops them. The founders recover the ledger and forfeit the verdict. Two of six relays then start from a new link. When the follower next restarts, they report `forked`, and the ledger halts.

**Cause.** The follower kept its proof for good, and showed it at every start. Only a relay that has seen the recovery knows that those blocks were given up, and one that starts from a later link has not.

**Fix.** A follower forgets the proofs up to a recovery's draft when it passes that recovery, and at first also those up to a link's date, which [lost too much](a_newer_join_file_erases_the_proof_of_a_saved_ban.md).

**Test.** `test_a_forfeited_verdict_stops_no_relay_that_joined_after_the_recovery`.

A follower that was off during the recovery [could still stop them](a_gateway_that_slept_through_a_forfeit_halts_the_recovered_ledger.md).
