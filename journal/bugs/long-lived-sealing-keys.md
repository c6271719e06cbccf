# A stolen sealing key opens up to two hours of shares

Status: kept by choice

K51 of the list for 0.5.0, and half of an earlier K34. It has been known since [keys were given longer lives](../following-the-ledger.md#ten-times-the-peak). It has no script.

**How it shows.** A key lasts one epoch for each 500 listed nodes up to an hour, and then one for each 4,000, up to twelve. So it is [an hour](../following.md) at the peak, and two
hours beyond 44,000 nodes. The thief needs the node's memory, and also the shares, which only relays on their paths have
had: links have keys of their own.

**Why it stays.** The one-line fix, a key each epoch, was measured before: at 30,000 hosts it takes a gateway's query from
2.6 to 6.4 ms, and its download from 0.5 to 2.4 KB/s, both growing with the roster. We did not trade that rule for this one.
A forward-secure scheme would keep both, but libsodium has none, and we invent no primitives. Not tried: announcing several
epochs' keys at once, which saves signatures but no bytes.

**Test.** `test_a_key_stolen_in_a_large_network_opens_nothing_from_three_epochs_ago` in `tests/ledger/test_presence.py` is
expected to fail.
