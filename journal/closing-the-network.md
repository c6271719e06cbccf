# Closing the network

*Its rule is replaced by [an exact count](exact-count.md) and [two fifths of usual](two-fifths-of-usual.md).*

**Problem.** The first release replaced whoever was away. With 34 honest hosts of 40 down for four epochs, every answer
was wrong and none was refused, and the 6 colluders then dropped or suspended 18 to 27 of those who returned. With a fifth
of the relays off, three colluders of twenty censored renewals and inherited every seat. Both are one fault: colluders are
always online, so any rule that goes on with whoever is left selects for them.

**Choice.** One rule for relays and jurors, in `ledger/state/turnout.py`. The ledger remembers each body's peak, counts who
is reachable, and closes under 60%. On real processes the same host outage now gives 0 wrong answers after the closing,
0 honest hosts harmed, and all 6 cheats dropped within 68 s of the return.

What each part is for, by taking it out of `hearthnet lab absence --schedules 200 --mutant RULE`, at commit `8f259a7`:

| Taken out | Schedules that fail | How |
|---|---|---|
| Nothing | 0 | |
| Closing | 141 | Open with a third of its jurors |
| Relays' reports, so that only expiry counts | 60 | Open until the dead expire |
| No expiry and no findings while closed | 68 | It doesn't reopen when all are back |
| Reserves | 60 | The same |
| Thin juries only suspend | 21 | An honest host is dropped |

## What we tried, and what we got wrong

**An hour's memory alone lets a slow decline through.** A third of the hosts leaving each 70 minutes never trips 60%, and
four such steps leave little but the colluders, with the network open. We added a floor at a quarter of the day's peak. In
300 schedules, suspensions of honest hosts fell from 277 to 114, and the rest are at the floor, where 15% is 60%. A higher
floor would end them, but a 3:1 swing reaches a third. Hours a day closed under that swing, over 10 days:

| | 15 hosts | 30 | 100 (4 days) |
|---|---|---|---|
| No floor, with and without 15% who never leave | 1.15 and 0.20 | 0 and 0.10 | 0 |
| A quarter | 1.15 and 0.27 | 0 and 0.10 | 0 |

The 1.15 is one seed. Another gave 0.11 over 30 days, so a network of 15 has rare long closings and not many short ones.

**A report is a share and the count that it was a share of.** A bare share counts the dead twice in the block in which they
expire: 65% of the 65% who are left is 42%, which closes a healthy network. A bare count closes it when newcomers arrive.
With both, the ledger takes whichever is kinder until the next report. We found both by thinking it through, and kept the
first as a test.

**Reserves.** Hosts that leave in good order are out of the next epoch's pool, so their return would reopen nothing for up
to twenty minutes. Adding them to the pool as they return changes every jury, and lets colluders choose among many draws by
who returns when. So recent members are drawn with the rest and skipped while away. Returning can then only add oneself.

**A decree is a roll call.** At first it lowered the remembered size and expired the overdue. On real processes the network
served again, but a newcomer was not admitted within a minute: the 12 dead hosts of 20 were not overdue yet, held their
seats, and left no quorum to admit or convict. Now the decree withdraws every member host, and the living join again.

**Relays expire by name.** If the state machine expired every overdue relay, then "no vote for a block that expires a relay
I hear" would let one relay halt the ledger, by staying linked and never renewing. So the leader names whom it expires.

**Doors must refuse too.** A lazy gateway applies heads only when its lease runs out, so it could serve on for 20 s after
the closing. With 8 s between signs of life, 6 s for the watchdog and two blocks, that is 39 s for paused hosts, and we
measured 25. A door that refuses makes the gateway catch up at once: 14 to 16 s.

**Counting walks the roster.** A block in which someone's presence changes costs 2.9 ms at 3,000 hosts and 25 ms at 30,000,
where it cost 0.06 and 0.4. That is about 1% of a core at ten times the peak, so we kept the plain count over counters that
every handler would have to maintain.

## Left open

Colluders who are needed for every quorum choose what goes into blocks. They can't expire an honest relay, but can leave out
reports and hosts' renewals. A door could refuse blocks that expire its own linked hosts, but a leader can't know who is
linked elsewhere, so a few hosts that stay linked and never renew would keep every dead juror in its seat.
