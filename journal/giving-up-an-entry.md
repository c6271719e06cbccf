# Giving up an entry

## The problem

[The two sides](two-sides.md) make each new entry cost a juror for a week. Among five people that is all tool calls. 0.7.0 spent jurors on the gateway's own troubles: a dead line, a sleep, a full disk or a wrong date.
A tester, a model, showed seven such cases on real processes. Our stories had missed them, since they asked only whether the sides mixed, and whether service was back two weeks later.

## The rule

An entry is given up only on a fresh failure. Its successor rests from the tenth minute of silence, as before, and reads again as soon as the entry carries a reply. Once the week is over, the entry and its operator's other relays must fail anew,
with no sleep in between: for 20 s under a lease, and otherwise for a minute. No entry is given up unless the user is asking.

| Option | Result |
|---|---|
| Bring over no successor while nothing answers | The tester's proposal. Colluding entries could then strand a user for good |
| Let a successor read again if it was dialled and never answered | It may have seen the address, and kept quiet. Against promise 2 |
| One fresh failure, whoever asks | A desktop whose line is down for sixteen days fails afresh all the time, and bars a host a week (argued) |
| A minute's failure, and one query | Our first build. A laptop that wakes without a network, and is asked once, gave up its entries in 3 of 8 stories. Two of them then refused tool calls |
| Ten minutes' failure | It would spare more laptops, but a user who is really stranded would have to ask for as long (argued) |
| A minute's failure, through which the user asks for 30 s | Our second. A tester, a model, showed that it [stranded a light user for good](bugs/seven-gaps-in-the-fixes-to-the-sides.md) |
| **A minute's failure, and two queries in vain, 30 s or more apart** | Chosen. A sleep may come between them |

**What is left.** A gateway whose line was down a week ago, is down again, and is asked twice, sees just what one sees whose entries are gone: no answer from anyone whom it may dial. It must treat both alike.
If it dials no successor, the second is stranded for good. If it does, the first has spent a juror for a week. We chose the week.
A second reader, a model, noted that this holds only where packets vanish. A dial that fails on this machine, for want of a route or a proxy, shows a dead line. Not counting those is left to try.

## Entries that have moved

A new address can come only from a relay, or from outside the network. If all entries have moved and all other relays' operators have read, every relay that could tell would see the address of someone whose prompts it knows.

| Option | Result |
|---|---|
| Ask a relay whose operator hasn't read | It would pass the tester's script, whose user had asked once. But a club's hosts have all read after a few queries, and for a light user each drop of the line would spend the last spare juror (argued) |
| Relays list a second address beforehand | Few know their next one. A name does the same already |
| **The checkpoint of the user's own host or relay, and else a join file** | Chosen. A node saves its checkpoint as soon as one relay in eight has moved, so the file is fresh enough, and no one is dialled |

## Spare entries in a small network

A relay whose operator has no host costs no juror, so it was a free spare. But a roster forgets a host that is away.

| Option | Result |
|---|---|
| Remember who has had a host | A user who joins at night never saw it |
| Under twenty jurors, presume that every operator has one | It also took the spares and scouts from five hosts behind 32 relays of other people. Four tests of gateways that find the ledger again failed |
| **The same, unless all members are present and none runs a relay** | Chosen. It is wrong only if the owners of such relays start their first hosts within a week of being dialled. Those hosts are extra, and the others still read |

## Stories that check service

`tests/overlay/stories/year.py` draws sleeps, dead lines, full disks, wrong dates, holidays, moved relays, lost entries and restarts, among five to thirty people, some with two relays.
After each, everyone returns, and a minute later a plain query, a checked one and a tool call must be served. The onlooker still watches the sides.

Our first build failed two of the first eight stories, as above. After that change, the four that we ran again or anew had no refusal and no crossing, in 210 days. Six more found two faults among five people. While a reader was on holiday, its relay seemed a free second entry. And on a full disk, weeks went on ending in memory.
The presumption now covers a new second entry, and no week ends while a write is stuck. A story of six steps takes a minute of CPU, so CI tells four short ones.
For more, run `python -m tests.overlay.stories year FIRST LAST`.
