# A host whose store was damaged while it ran stayed a witness

Status: fixed

Found by an independent tester, a model, with the script `store_damaged_while_running_is_a_witness`. 0.5.0 has it.

**How it showed.** Such a host made up the number of witnesses, and restored relays resumed without a decree.

**Cause.** A host looked whether [its store began empty](host_with_an_empty_disk_is_a_witness.md) only at its start.

**Fix.** It looks whenever its store starts over, and is a witness again at its next leased block. The script holds.

**Test.** `test_a_host_whose_store_starts_over_is_blank_until_the_next_block`, which failed before.
