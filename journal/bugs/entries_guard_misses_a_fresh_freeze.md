# Behind `entries`, `expel` misses a relay that has just frozen

Status: fixed

Found by an independent tester, a model, with the script `entries_guard_misses_a_fresh_freeze`. It was what remained of K62.

**How it showed.** One of four relays froze 1 to 5 s before the last vote to expel another. The voter's gateway had `entries`. The vote carried without `--force`, and the ledger halted, in three runs. A relay whose links close is noticed, and so is a frozen one without `entries`.

**Cause.** Relays outside the entries may not be dialled, so [the guard](entries_switch_off_the_expel_guard.md) used the ledger's count of seats. A heartbeat counts there for 12.5 s, and for up to 150 s in a large committee. Nor does a count say [whose seat is missing](entries_guard_keeps_a_dead_relay.md).

**Fix.** A relay counts only if it has said, since the command began, that it can vote. Each entry asks the others over its own links, with a new nonce, and over half of the entries that reply must have heard it.

| Other options, none built | Trouble |
|---|---|
| Wait until the count has stood for a heartbeat's life | Up to 150 s a vote, and it names no one |
| Collect the signers of new blocks | A certificate needs only a quorum, so a slow seat may be in none |
| Have entries dial each relay | Any stranger could cause hundreds of handshakes |

**Cost.** Four small messages. A frozen relay delays the command by 5 s, or 10 beside another asker. Strangers can make a relay ask up to 256 others every 5 s. Further relays have no seats, and are taken to be up.
One of two entries can cause a needless refusal. As without `entries`, a relay that stops after it has answered is missed.

**Tests.** `test_behind_entries_expel_does_not_count_on_a_relay_that_has_just_frozen` failed before, and now asks simulated relays. `tests/relay/test_canvass.py` has the rounds. The script holds.
