# Slow links between relays halted the ledger

Status: fixed

Script `slow_links_halt_the_ledger`. Found by an independent tester, a model. It was known as K17.

**How it showed.** With 2.2 s of delay each way between ten relays, one block came in two minutes, and 103 of 120 queries were refused.

**Cause.** Voters refuse a block whose date is 2 s from their clock, so delay and clock error shared one allowance. Timeouts knew nothing of delay either.

**Fix.** Each heartbeat returns how late the last one from its receiver looked, so both ends know the round trip, whatever their clocks say. Above a median delay of 0.3 s a seat adds the round trip to its timeouts,
dates its blocks up to 1.5 s ahead, and waits for offers, which would otherwise always arrive after its proposal. Above 0.7 s votes go to every seat, so a height takes four delays and not six.
Voters' bound stays: the note's remedy, to allow older dates, lengthens leases and breaks promise 4.

**What failed.** The first version trusted only the lower of two round trips, so that a pause would not look like delay. It still sent votes through the leader, and the script had 2 refusals. One round trip
is safe once the date's lead is capped. Making the next leader wait a round trip for a finalization cost up to 23 s without a lease as the delay began.

Simulated, ten relays, six seeds, for the two minutes after the delay begins:

| Delay | Blocks | Seconds without a lease |
|---|---|---|
| 0.8 s | 34 to 36 | 0 |
| 1.1 s | 25 to 26 | 0 |
| 1.6 s | 17 to 18 | 0 |
| 2.2 s | 12 to 13 | 0, and 3 in one seed |
| 2.6 s | 10 to 11 | 0 to 9, all at the start |
| 3.0 s | 8 to 10 | 4 to 55 |

The script then had no refusal. Large committees learn of a delay later, since their heartbeats are up to 30 s apart. None was run.

**Test.** `tests/ledger/test_long_halts.py::test_slow_links_between_relays_stop_neither_blocks_nor_verdicts`.

**Cost.** While links are slow, every seat counts votes as a leader does.
