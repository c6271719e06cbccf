# A host that was restored from its keys bore witness

Status: fixed

Found by an independent tester, a model, with the script `host_with_an_empty_disk_is_a_witness`. 0.5.0 has it.

**How it showed.** Four hosts of six saw a ban. All relays were restored from earlier copies, and one of those hosts from its two keys. It made up the number of witnesses, and the ledger resumed without the ban.

**Cause.** A host signs that it knows no later block, which is true of an empty disk. Only relays noted that their keys had been restored.

**First fix.** A folder that was set up around existing keys got a file `restored`. Another tester, a model, showed with `host_without_its_state_is_a_witness` that a lost or damaged `state` alone still did it.

**Fix.** The store itself notes that it began empty, until the host's first lease, and the file is gone. Until then the host testifies only that it can't tell. That counts at a founding, if the host has seen no block.

**A wrong guess.** We first let a time of 0 mean "can't tell". The simulator's stand-in hosts and the tests' forgers use 0 as a true time, so 36 tests failed, and a test of forgeries would have checked nothing.

**Cost.** Such a host no longer helps to end a halt, even an innocent one, and nor does one that has never held a lease. A host with an old copy of its store is not noticed, which is K1's limit.
If all relays go back to before their first block, and hosts to empty disks, that can't be told from a founding.

**Tests.** `test_a_restored_host_is_a_witness_only_once_it_has_caught_up` and `test_a_host_that_has_lost_its_store_but_not_its_settings_is_no_witness`, which failed before. Both scripts hold.
