# One module says whether a seat may vote

**Problem.** In 0.6.0 (commit `25a1af8b`), four flags decided it: `rejoining`, `resumed`, `woke` and `wary_until`. Nine lines in two files set them, and three expressions read them in different combinations.
Forgotten combinations had been bugs: [wakers asked the wrong hosts](bugs/wakers-and-waivers-asked-the-wrong-hosts.md), and [caretakers that never stopped asked no one](counted-witnesses.md).

| Option | Result |
|---|---|
| One list of states | The flags answer two separate questions: can the disk be believed, and may the ledger have gone on unheard? Five states times four make a table of twenty rows, which hides that |
| Fold a pause into a restart, for one short list | Not the same behaviour. A restarted seat tells others that it may have lost votes, and a woken one only that it may have missed news |
| **Two small machines in `consensus/seat.py`, each with its table** | Chosen |

What a relay knows that it has lost stays in its floor, since it is stored there. The seat's module alone reads and clears it.

## How we know that nothing changed

`experiments/ledger_histories.py` hashes every message of a story, with its instant and its two ends. It gave the same digests before and after for 12 seeds of each of 15 stories: 180 runs and 641,049 messages.
Stories seldom pause a seat or set a recovery aside, so we hashed 263 tests of restarts, pauses and recoveries in the same way: 1,806,102 messages, all the same. Those reach all but two of the tables' rows,
if the two that apply to every state count as one each. `tests/ledger/test_seat.py` walks every sequence of up to four events.

## Assertions

The ledger had none. Consensus and followers now assert what they promise of themselves:

- A seat casts one vote of a kind in a view, never both nullifies and finalizes it, and votes only for its next height, at or above its floor, in a state that may vote.
- Blocks and heads are applied in order. No node holds a lease while it knows of two branches. No seat resumes with no witness, if the network has ever had a host.
- Constants that depend on each other are compared on import, such as a wait with the dial that it allows for.

None rests on what a peer sent, even if over a third of the seats collude: a peer's fault must close its link, and not stop our process. So we don't assert that two certificates of one height agree.

Two mutants now also get round the assertion that would stop them, so they still test that the simulator's referee notices.

## What a tester found

A tester, a model, read the tables and each assertion, and tripped one. After a read error a relay loads its store again, and its new lease had forgotten the fork at which the relay had stopped.
If its branch ran on for others, it held a lease on one of two branches. The fault is older than the assertion, and is fixed.

Nothing else tripped one, in [631 random stories](counted-witnesses.md#what-a-tester-found), or in 195 histories of 60 blocks of random transactions. Those had 1 to 6 relays and 0 to 8 founding hosts, and included mass departures, expulsions, retired models and recoveries.
