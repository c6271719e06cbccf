# A founding that was interrupted at its first block stayed halted

Status: fixed

Found by an independent tester, a model, with the script `founding_halts_for_good_at_block_one`. It came with [the rule for empty stores](host_with_an_empty_disk_is_a_witness.md), and no release had it.

**How it showed.** Relays restarted between the first block and the hosts' first lease. No host was a witness, so no block came.

**Cause.** We had seen that window, and guessed that it lasts a second. It lasts as long as a founding relay is late.

**Fix.** An empty store is dated. A host that is given the first block, and whose store is no younger, has forgotten nothing. Seats ask such a host again. The script holds, also with `--cut`.
A host whose clock is wrong by more than it started early still needs a lease.

**What failed.** We first allowed the store to be 2 s younger, for clocks. A test on real processes restored a host within those, and it bore witness.

**Test.** `test_a_founding_outlives_a_power_cut_at_its_first_block`, which failed before.
