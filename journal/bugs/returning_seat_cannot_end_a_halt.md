# A seat that had been unlisted could not end a halt

Status: fixed

**Script:** `returning_seat_cannot_end_a_halt`. Found by an independent tester, a model, who first met it by chance in a plain upgrade.

**How it showed.** Of six relays, one was away until it was unlisted, and then another died. The first came back, so five seats ran, and the
ledger stayed halted for good.

**Cause.** An unlisted relay keeps its seat until the epoch ends, or a sixth of the seats have gone. Consensus knew that, and the relay around it
didn't: only links from listed relays were used for sending. The same mistake was in three more places. Only listed relays could state or ask for an address, a
busy relay dropped the others' ledger messages, and their heartbeats were forgotten at every beat.

**Fix.** `Roster.is_relay` counts seats, and all four ask it. No one has an unlisted seat's address, so it dials the committee as every relay does, and
two such seats find each other by [asking their peers](relays_moved_together_halt_the_ledger.md).

A reader's lead on that asking was real too: each peer's answer replaced the last, so a liar undid a true one at each of its turns. Answers are now kept for each peer.

**Tests.** In `tests/relay/test_addresses.py`, `test_seats_that_were_unlisted_end_a_halt_when_they_return`, with one seat and with two that need each other, and
`test_a_true_guess_is_kept_beside_a_later_false_one`. Our first cases for two seats had ten relays, where losing two vacates their seats at once.
