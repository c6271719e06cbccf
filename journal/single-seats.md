# One seat each, and colluders before trees

**Problem.** [0.5.0 gave no tree a third of the seats](seats-by-tree.md), so the other trees had over two thirds, however few their relays.
Three relays of 34 could commit what they liked ([K8](bugs/small-trees-took-the-committee.md)).

**Rule.** Outside a recovery, 15% of the relays' peak get a third of the seats at most once in a million epochs, whichever trees they choose. Within that, no
tree gets a third, or else as small a share as it can. Let C be 16% of the peak, which allows for its fading.

- A committee has at least 3C + 1 single seats, up to 151. Up to a peak of 318 that is safe whoever sits.
- Beyond that, the draw takes the first places of a random order, as many as colluders hold 51 of at most once in a million. Any 151 of those are safe.
  The limit on trees only chooses among them, so the bound needs no assumption about trees.
- The limit is the highest that gives no tree a third. If that fills too few seats, or under four, it is raised until it fills enough.

## Options

| Option | Trees of 31, 1, 1 and 1 | One founder's 7 invitations, among four founders |
|---|---|---|
| 0.4.0, with a set quota: no limit | 3 relays have 3 of 34 | 8 of 11, a quorum |
| 0.5.0: no tree has a third | 3 relays have a quorum | Under a third |
| **Single seats, and a limit that gives way** | 3 of 16 | 1 of 4 |
| The same with weights. Not built | The large tree would have about 71% and not 81%, still a quorum | The same |

For large draws we also weighed a fixed number of seats for each tree, with a binomial bound. That needs rounding by lot for small trees, and is looser.

## Both bounds

`experiments/committee/limits_on_trees.py` computes them, and `tests/ledger/test_committee_bounds.py` checks them on the state machine.

**Colluders.** The chance is 0 up to a peak of 339. Over every peak to 500 and every tenth to 3,000, each with five lengths of the list, the worst is 1.2 in ten million.

**One founder's default invitations** buy no quorum:

| Other trees' relays | 2 | 3 | 4 | 6 | 9 | 13 |
|---|---|---|---|---|---|---|
| The most that the tree lists | 10 | 15 | 20 | 31 | 47 | 65 |
| Its seats | 2 of 4 | 4 of 7 | 6 of 10 | 10 of 16 | 16 of 25 | 24 of 37 |

**Seats alone could not keep both.** An old test showed it: with 60 founding hosts and five relays, one founder's 20 invitations got 9 of 13. If the other trees' relays
are so few that all may collude, they must have under a third, and the large tree has the rest. So the ledger doesn't list the relay that would bring that about, until another
tree grows, or the founders exempt the tree or grant it quota. No founder with the least default, 7, meets this. Nor does a network that set `founder_quota`.

## What it doesn't cover

- The count of colluders is frozen with the candidates, so it follows growth an epoch or two late. Until then the newcomers have at most one seat, which can't make a third.
- If too few candidates have been tried for a safe committee, the sitting one stays. Seating the untried would halt a network whose newcomers stop at once.
- An expulsion can leave a shorter list than is safe. All who are left then sit.
- A tree still gets a quorum if the others' relays leave, or if it grew while they ran under two.

## Cost

- A tree with over 70% of the relays has a third, and with over 84% a quorum. `status` says so. With single seats a third can come sooner: 13, 1, 1, 1 and 1 get 3 of 7, and
  each large tree of 40, 20, 3 and 2 gets 13 of 31.
- Small, uneven networks have fewer seats. If each relay is down 5% of the time, trees of 4, 1, 1 and 1 are halted 1.4% of it, against 0.92%. Large ones gain: 147, 1, 1 and 1 go from 0.73% to under 0.001%.
- Under four trees, the limit now applies too: 3, 3 and 1 get five seats, not seven.
- An upgraded network changes its seats at the next epoch. That halts it if a third of the new seats are down and not yet overdue, until they are back.

Consensus still counts repeated seats, for that last epoch and for stored hand-overs.
