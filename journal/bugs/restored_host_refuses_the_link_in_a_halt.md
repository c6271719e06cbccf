# A restored host refused a short link in a halt

Status: fixed

Found by an independent tester, a model, with the script `restored_host_refuses_the_link_in_a_halt`. 0.5.0 has it.

**How it showed.** It exited with "The ledger has halted", where a relay takes the halted ledger's checkpoint.

**Cause and fix.** The exception was only for relays, and is now for hosts too. The host starts and waits. It [can't end the halt](host_with_an_empty_disk_is_a_witness.md).

**Test.** `test_a_host_is_restored_by_a_short_link_while_the_ledger_is_halted`, which fails without the fix. The script holds.
