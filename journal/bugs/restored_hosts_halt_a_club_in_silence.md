# Restored hosts leave a club halted, and nothing says why

Status: fixed

Found by an independent tester, a model, with the script `restored_hosts_halt_a_club_in_silence`.

**How it shows.** Four hosts of six are restored from their keys during a power cut. The ledger stays halted, and `status` says to start the hosts, which are running. 0.5.0 resumed.

**Cause.** They are [no witnesses](host_with_an_empty_disk_is_a_witness.md), which is meant, but they were silent about it.

**Fix.** They now answer that they can't tell. A relay's `status` counts them and names `hearthnet recover`, and so does such a host's own.

**The halt stays,** so the script, which waits for the ledger, still exits 1. No fix is possible for that half: the four may have seen a ban that the two others missed, and the relays can't tell a power cut from a rollback.

**Test.** `test_a_restored_host_says_why_a_halted_ledger_does_not_count_it`, which failed before.
