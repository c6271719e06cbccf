# A host that was restored from its keys bore witness

Status: partly fixed

Found by an independent tester, a model, with the script `host_with_an_empty_disk_is_a_witness`. 0.5.0 has it.

**How it showed.** Four hosts of six saw a ban. All relays were restored from earlier copies, and one of those hosts from its two keys. It made up the number of witnesses, and the ledger resumed without the ban.

**Cause.** A host signs that it knows no later block, which is true of an empty disk. Only relays noted that their keys had been restored.

**Fix.** A host's folder that is set up around existing keys gets the file `restored`. Until the host has held a lease, it gives no testimony.

**Cost.** Such a host no longer helps to end a halt, even an innocent one. A host whose `state` and `checkpoint` are both deleted, but not its settings, is not noticed. Nor is one with an old copy of its folder.

**Test.** `test_a_restored_host_is_a_witness_only_once_it_has_caught_up`, which fails without the fix. The script holds.
For a lost store in a folder that is otherwise whole, `tests/ledger/test_witness_limits.py::test_a_host_that_has_lost_its_store_but_not_its_settings_is_no_witness` is expected to fail.
Another tester, a model, showed that on real processes with `host_without_its_state_is_a_witness`. A lost or damaged `state` alone is enough. Nothing was tried for that.
