# Pauses and waivers waited for witnesses at the wrong times

Status: fixed

It has no script. A tester, a model, found these by reading, and reproduced each in simulation.

| How it shows | Cause | Fix |
|---|---|---|
| Snapshots with memory that straddle a hand-over resumed with no witness, in 5 of 6 seeds | Only a relay that had a seat noticed its pause. One that was seated a moment after waking said that it had stayed in touch | Every relay notices |
| One of two relays slept, and then waited for hosts although the other had run on | The other had heard no one, and said for 10 s that it was wary. It was never asked again | A seat that woke asks such seats again |
| After a waiver, three hosts of ten needed another four weeks' halt at each power cut | A waiver could be repeated only while the network was closed. Three keep it open, and five must confirm it | It can be repeated until the ledger has run for eight weeks |
| One waiver let operators skip the wait for good, on any night on which the network was closed | The same rule | The same |

Eight weeks are four for absent founders to lose their say, and four for the rest to vote.

**Test.** `tests/ledger/test_late_witnesses.py` and `test_witness_limits.py`.
