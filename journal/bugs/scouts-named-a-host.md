# After a short drop, scouts named a host to other relays

Status: partly fixed

K53. A tester, a model, found it by reading. It has no script.

**How it showed.** In simulation, among 16 relays, two of seven drops of 3 to 30 s had a host send signed transactions to three or more relays that were not its doors.

**Cause.** Its scouts could link before its doors were dialled again, and a follower sent transactions on any link.

**Fix.** A scout's link gets no transaction. At first that held for only 10 s. A host that was cut off from its doors then named itself to three other relays, and so stayed listed for ten minutes in which no query could reach it (three seeds).

**Tests.** In `tests/overlay/test_scouts.py`, `test_a_short_drop_of_a_hosts_connection_names_it_only_to_its_doors` and `test_a_host_that_is_cut_off_from_its_doors_names_itself_to_no_other_relay`.

**Cost.** Such a host is back 1 to 2 s after its doors are, where it was at once. If they have all died it is back after 24 minutes, as before.

**What is left.** Scouts see that [some node has that address](branches-and-scouts-show-a-gateway.md). In a halt, a host without doors names itself to them as a witness.

**Tried.** We let it stay anonymous then too. In `test_relays_move_alone_and_together` the ledger never resumed, and 88 of 136 queries in calm failed: relays that have moved wait for witnesses, who can learn the new addresses only from a block.
So we took it out, and `test_a_host_without_doors_names_itself_to_no_other_relay_in_a_halt` is expected to fail.
