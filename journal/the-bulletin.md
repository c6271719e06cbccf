# The bulletin

Replaced by [listed texts](listed-texts.md), which keep the withering slots.

## The problem

A gateway asks about once in 20 s, and can't learn by itself that a prefix is popular. With one slot for each part, a seventh of all first turns go to one host.
So gateways must be told widths, by a way that no entry can forge, that shows relays nothing of a query, and whose cost doesn't follow the traffic.

## Options

Costs are computed for the peak, which has about 800 popular parts and 6,400 slots. Only the last was built here.

| Option | Why not |
|---|---|
| Doors count a tag on each first turn, and gossip (the prototype) | A door with a colluding entry ties an address to a guessable prefix. Gateways believe their entries. |
| Hosts tell doors their rates, and doors report to the ledger, capped by their counts | 10 transactions and 1,000 entries a second, even when nothing changes. The cap is no bound, since junk costs colluders nothing. |
| Each host reports its rates every minute | 50 transactions a second, and 500 at ten times the size |
| Only a part's slots may speak for it | The ledger would need the ring, and a colluding slot 0 could still stay silent |
| The ledger lists each slot's host, and balances them | It would cure half of the [imbalance](routing-by-lot.md#what-the-tail-is). But it needs departures, expiry and a draw among uninvited hosts. It is the best thing left to try. |
| **A host asks for one more slot, and slots wither** | About 7 transactions a second, as many as renewals, and none to narrow |

The last is additive increase and multiplicative decrease. A host keeps a token bucket for each part, so the width follows demand within a minute. Withering is a
formula over the ledger's time, in integers, so it needs no block and no message. An allowance for each member bounds the work, the table and the colluders at once.

## What colluders make of it

Shares of queries read in `lab routesim`, by colluders who boast and have the hardware for it, with the doors' rules of the time:

| They also | Read |
|---|---|
| Do nothing more | 18% |
| Ask for no slots, and keep a part's whole demand | 21% |
| ... and widen the parts whose next slots are theirs, knowing every part, while their doors turn others away | 24% |
| The same, with further slots placed by a seed that is drawn with the entry | 22 to 23% |

Spending the allowance on spoiling caches added 0.09 s to p99. Hiding demand is the cost of asking hosts and not doors. Jurors see an unbiased sample that no host can hide, but
one sighting can't tell a private document from a popular one, and the bulletin is public. So we did not use them.

## Wrong guesses

- The rate for a slot hardly matters. From 0.05 to 0.25 first turns a second, p99 moved by 0.03 s: more slots balance better, and copy more prefixes.
- We expected the ledger's delay to matter. From 1 to 8 s it cost 0.02 s, because doors spread a crowd meanwhile.
