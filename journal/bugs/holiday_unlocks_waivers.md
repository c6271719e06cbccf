# A long holiday allowed waivers

Status: fixed

Script: `holiday_unlocks_waivers`. Found by an independent tester, a model. It came with [the fix for the last relay's waiver](last_relay_can_never_waive_again.md).

**How it showed.** A network was off for 29 days, and resumed with all of its hosts. For eight weeks, `recover waive` was then accepted seconds into any halt.

**Cause.** The state noted a long halt, but not how it had ended.

**Fix.** After a halt the ledger calls the hosts. It drops the note once as many have answered as relays wait for, and one function gives both that number.
That alone left the seconds before the answers are committed, and the test still failed. So a relay that counted enough witnesses itself stores that, and ignores the note from its first lease.

**What went wrong.** The first fix dropped the note only at the end of the next epoch, by an estimate that still counted expelled hosts.

**Cost.** One stored key, and a walk of all accounts in each block while those calls are open. A relay that counted no witness goes by the note until the answers are in.
Where more witnesses are needed than the 256 hosts a model that are called, that can be until the epoch ends. Hosts that return and leave again mean a new wait of four weeks, or a recovery.

**Tests.** `test_a_long_halt_from_which_the_hosts_return_allows_no_later_waiver` and `test_a_relay_that_asked_no_host_after_a_long_halt_waives_only_if_too_few_came` failed before.
`test_hosts_that_are_only_listed_after_a_long_halt_forbid_no_waiver` keeps the earlier bug away. All are simulated. The script was not rerun.
