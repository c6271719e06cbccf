# 253 seats outlast a night with 60% of the relays

**Problem.** [The list of relays stays long enough for a safe draw](the-committee-at-night.md), and absent relays on it are drawn like any other. With 151 seats among 3,000 relays, that
was 89% of the peak. So with 60% up, two epochs in five would halt.

The two risks are one sum. A draw is unsafe if a third of its seats collude, and halts if a third are absent. A list that is just safe against colluders who are 16% of the peak
therefore also bears 16% of the peak being absent, at the same odds. **The relays that must stay up are the shortest list less the colluders,** and only more seats shorten the list.

| Seats, among 3,000 relays | 151 | 193 | 229 | 241 | **253** | 301 | 451 |
|---|---|---|---|---|---|---|---|
| Shortest safe list, of the peak | 89% | 82% | 77% | 76% | **75%** | 71% | 65% |
| An epoch halts with 60% up | 0.4 | 0.01 | 3e-5 | 1e-6 | **5e-8** | 2e-16 | Never |
| ... if the colluders stop voting too | 1 | 1 | 1 | 1 | 1 | 0.9 | 0.06 |

These are exact tails. Our study had guessed 451 seats, since it wanted the list to shrink to the relays that are up. It need not.

| Option | Result |
|---|---|
| **The committee grows to 253** | Chosen. One constant changes. [Coded proposals](blocks-in-pieces.md) carry it |
| The fewest seats that bear 60%, for each size | Not built. 1,000 relays would have about 200. It needs a search in the epoch's turn, and 253 gives such networks deeper nights |
| 151 by day, and more by night | Not built. The size would depend on who has left since the candidates were frozen |
| 451 | Colluders could still halt one night epoch in 17, and every seat would get 1.8 times the votes |

`experiments/committee/nights.py` played a day of 3,000 relays with 60% up at midnight, on the real state machine. It halted for 0 hours, and the worst draw gave colluders a third at odds of 1 in
10 million. That is one seed, without churn or consensus. The peak, with 300 relays, keeps 151 seats.

## What it doesn't give

- **Colluders can halt such a night by not voting.** They and the sleepers are then two fifths of the list. No committee that we can carry prevents that. They can't take it over.
- Among 30,000 relays, 253 seats would need 61% up.
- So `status` says how many relays must stay up, wherever seats are drawn by lot. Among 3,000 that is 1,790.

A larger committee made the draw's arithmetic 0.28 s of an epoch's turn, in a profile. Each term of the tail now follows from the last.
