# A long holiday allowed waivers

Status: partly fixed

Script: `holiday_unlocks_waivers`. Found by an independent tester, a model. It came with [the fix for the last relay's waiver](last_relay_can_never_waive_again.md).

**How it showed.** A network was off for 29 days, and resumed with all of its hosts. For eight weeks, `recover waive` was then accepted seconds into any halt.

**Cause.** The state noted a long halt, but not how it had ended.

**Fix.** The note is dropped at the end of the next epoch, if enough hosts are present then to be witnesses.

**What is left.** Until then a waiver is still accepted, so the script, which waits for nothing, still fails. The first blocks list the hosts of before the halt, whether or not they are back.
It takes the operators of a quorum, and a late witness still stops them. Undoing the first fix would bring back a halt of four weeks, which is worse.

**Test.** `test_a_long_halt_from_which_the_hosts_return_allows_no_later_waiver` failed after two epochs. Its case with none is expected to fail.
