# A gateway's wrong entries break its host's commands

Status: fixed

Found by an independent tester, a model, with the script `strange_entries_break_a_hosts_commands`.

**How it shows.** After a gateway's failed join with another network's `entries`, a healthy host's commands fail, and `doctor` calls it cut off. 0.5.0 worked.

**Cause.** Commands now keep to a neighbouring gateway's entries, even if the network has none of them.

**Fix.** If that gateway has joined no network, and a running host knows none of its entries, the host's commands ignore them. Otherwise the command dials nothing, and names the gateway's file.
A stopped host's roster may just be too old to have those relays, so dialling others could show a hidden address.

**Test.** `test_doctor_calls_no_host_cut_off_for_a_gateways_entries` has the stopped host. The script, whose host runs, holds with its control.
