# A relay stayed listed at its stopped copy's address

Status: fixed

**Script:** `relay_keeps_its_copys_address`. Found by an independent tester, a model, whose part was the operator's tools.

**How it showed.** A relay's folder was copied and started at a new address. The owner stopped the copy, as advised, and
five epochs later the roster still had the dead address.

**Cause.** Once it had joined, a node took its place back with a `Renew`, which has a sealing key and no address.

**Fix.** A node sends its whole application whenever the roster shows a key that it doesn't hold, or another address. The
first also restates a host's model and speed. The second covers a `Renew` that was on its way as the copy joined.

**Test.** `test_a_relay_takes_its_address_back_from_a_copy_that_has_stopped` in `tests/relay/test_addresses.py`.

**Cost.** None.
