# Restored hosts leave a club halted, and nothing says why

Status: open

Found by an independent tester, a model, with the script `restored_hosts_halt_a_club_in_silence`.

**How it shows.** Four hosts of six are restored from their keys during a power cut. The ledger stays halted, and `status` says to start the hosts, which are running. 0.5.0 resumed.

**Cause.** They are [no witnesses](host_with_an_empty_disk_is_a_witness.md), which is meant, but they don't say so. No fix was tried.

**Test.** `test_a_restored_host_says_why_a_halted_ledger_does_not_count_it` is expected to fail.
