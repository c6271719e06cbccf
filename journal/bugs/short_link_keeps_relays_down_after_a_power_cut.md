# Relays with a short link in their command could not restart a halted ledger

Status: fixed

**Script:** `short_link_keeps_relays_down_after_a_power_cut`. Found by an independent tester, a model, whose part was the
ledger and its disks.

**How it showed.** Three of seven relays had `--join` with a short link in their start command, as a container does. After a
power cut each waited 21 s and exited, because the ledger had halted. It was waiting for them.

**Cause.** Every start fetched the link's offer, and that demands a lease.

**Fix.** A failed fetch is a warning if the folder is in that network already, and the node starts from its folder. The same
goes for an `https` address. A missing file is still an error, since that is a slip in the command.

**Test.** `test_a_joined_node_starts_although_its_short_link_brings_nothing` in `tests/node/test_failed_starts.py`.

**Cost.** During a halt such a start still waits 21 s before it gives up. Skipping the fetch for a link that was used before
would spare that, but the same short link is also how a node whose relays have all gone finds new ones.
