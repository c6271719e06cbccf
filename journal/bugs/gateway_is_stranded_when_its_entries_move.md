# A club's gateway never found entries that had moved

Status: partly fixed

Script: `gateway_is_stranded_when_its_entries_move`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** Both entries got new addresses while the gateway was off. Every query got `no_relays`, and the refusal named only `start-afresh`. 0.6.0 answered after 5 s, through a reader's relay.

**Cause.** Only other relays can give a new address, and in a club their operators read.

**Fix.** A gateway that reaches no relay takes any later checkpoint of its user's own host or relay. Otherwise its refusal names a fresh join file first, which cures it and shows the address to no one.

**What is left.** The script's user has no other node, so it still fails. [We found no way round that](../giving-up-an-entry.md#entries-that-have-moved).

**Tests.** `test_a_gateway_whose_entries_have_moved_names_a_join_file_and_finds_them_in_a_later_checkpoint` and `test_a_gateway_that_is_cut_off_reads_each_new_checkpoint_of_its_users_host`.
`test_a_clubs_gateway_finds_entries_that_have_all_moved_by_itself` is expected to fail.
