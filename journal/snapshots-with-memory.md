# Snapshots that bring back memory and clock

**Problem.** Relays that wake from such snapshots see no restart and no pause, and ask no witness. If no host that has a lost verdict is on, queries are served without it as soon as enough others are: 31 of 100, or 4 of 10.
After a restart it takes 41, or 5. [A second reader](forks-and-lost-verdicts.md#a-second-reading), a model, saw that this band is left, and named a fix. We built it, and another. **Both lost.**

Neither could save the verdict, since no relay has it. They could only refuse queries in that band, until a witness returns and stops the ledger.

| Rule | Patch in `experiments/` |
|---|---|
| **Links.** A seat that loses all its hosts' links within a lease, and more than may collude, asks witnesses as after a pause | `a-seat-that-loses-its-hosts-asks.patch` |
| **Dates.** A host whose clock is over a lease ahead of a fresh head signs its date, and doors pass that to the seats. They ask once more hosts say so than may collude | `hosts-tell-the-date.patch` |
| **Dates, strict.** The same, but it takes over twice as many | The same, with `2 *` before `colluders_among` |

`experiments/snapshots_with_memory.py` simulates four relays and ten hosts, of which four are on at night. These are seconds of the next 120, the worst of three seeds, which differed by 2 at most.

| | Today | Links | Dates | Dates, strict |
|---|---|---|---|---|
| **A node holds a lease without the ban** | | | | |
| Snapshots wake at night | 119 | 0 | 20 | 20 |
| And one host lies about the date | 119 | 0 | 20 | 20 |
| And another's clock is slow | 119 | 0 | 20 | **119** |
| **No node holds a lease, though nothing was lost** | | | | |
| All ten hosts lose power for 5 s | 0 | 0 | 0 | 0 |
| The night's four do | 0 | **106** | 0 | 0 |
| All ten go for good | 0 | **108** | 0 | 0 |
| A colluder, the only host on, dials anew | 0 | 0 | 0 | 0 |
| A colluder says that it is later | 0 | 0 | 0 | 0 |
| It does, and one honest host's clock is fast | 0 | 0 | **99** | 0 |
| The relays' clocks are set back a minute | 1 | 1 | **98** | **98** |

Each figure in bold goes on until a fifth host comes, or the founders sign a recovery.

**Links** closes the case, and turns a 5 s cut of the hosts' power or line into a halt until morning. A club whose hosts all go off can't even vote for `shrink`, since its ledger has stopped.
No rule on links can do better. In one world the night's hosts lose their line and dial again. In the other the snapshots wake, and the same hosts dial. Seats get the same in both.

**Dates** tell those two apart, and cost nothing where clocks are right. But hosts need no right clocks today, and colluders sign what they like. Of 31 hosts, 16 say that it is later and 15 don't. In one world those are the 15 colluders and one
fast clock, and the ledger must go on. In the other they are the honest hosts, before woken snapshots. A threshold that catches the second lets colluders and one wrong clock halt any night. A higher one they evade, and it still halts for relays whose clocks
were merely set back, which the ledger [outlasts today](clocks-that-are-set-back.md). It also lets queries through for a lease, since a host must have one to know that a head is fresh.

So the case rests on the demand that a ledger go on, at night, through a fault of its hosts' lines. It also takes relays whose clocks stay wrong by all the time that was lost, where the manual asks for 2 s. Once NTP steps such a clock forward
by over a lease, the relay counts that as a pause, and asks. We had not known that, and it now has a test: `test_snapshots_with_memory_ask_witnesses_once_their_clocks_are_put_right`. A daemon that only slews the clock doesn't bring that about.

**Wrong guesses.** We expected colluders to be able to trigger the first rule. A floor on the number of fallen links prevents that, and the honest cut is what fails. Our first run showed it to gain nothing, because the script had left absent hosts' links open.
