# A gateway's wrong entries break its host's commands

Status: open

Found by an independent tester, a model, with the script `strange_entries_break_a_hosts_commands`.

**How it shows.** After a gateway's failed join with another network's `entries`, a healthy host's commands fail, and `doctor` calls it cut off. 0.5.0 worked.

**Cause.** Commands now keep to a neighbouring gateway's entries, even if the network has none of them. No fix was tried.

**Test.** `test_doctor_calls_no_host_cut_off_for_a_gateways_entries` is expected to fail.
