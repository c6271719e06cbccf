*Its whole proposals, and seats that feed every other relay, are replaced by [blocks in pieces](blocks-in-pieces.md).*

# Simplex, one height at a time, with votes sent to the leader

*The code, scripts and commands named here are those of commit `707f28b`.*

**Problem.** Followers get roster changes, not transactions, so a head must carry the digest of its own changes. Simplex as
published chains a new block on to any notarized one, so a voter would have to execute on state that may be thrown away. Its
hand-over (empty descendants until the last block commits) was untested, and so was the restart rule across it.

**Choice.** Each height is its own run of Simplex. After a notarization the only valid proposal is the same head again,
by digest. This gives up pipelining, which is worth nothing at one block in 2 s, and removes three problems:

- `Book.plan` only ever sees committed state.
- A hand-over is one field of a head. The old committee decides height h, and the new one h + 1.
- The restart rule becomes a line: the block with my nonce was made after my last vote, so I have never voted above it.

The price is that a block which is notarized but not finalized keeps its old time when it commits, and so renews leases by less.

## Who gets the votes

Per member, with 151 seats and the peak's transactions (`python -m experiments.broadcast_votes`; cores only, on a busy machine):

| | CPU, ms a second | Received, KB/s | Messages a second |
|---|---|---|---|
| Every vote to every seat | 28.0 | 34.4 | 151 |
| Notarize and finalize votes to the leader | 7.4 | 3.4 | 3.3 |

Broadcasting would cost the committee three more cores, or 1.5 ms for each query of the peak, before system calls. Sending to
the leader adds two one-way delays to a block, and lets a leader keep a certificate from some members. Nullify votes still go
to all, since they are needed exactly when the leader is no use.

Votes are added up unchecked and verified once. A bad one is found by halving, and its seat is ignored for the rest of the
committee's term. Checking each vote would take the leader 101 × 1.6 ms twice a block.

## Timeouts

The first version gave each leader 1 s, plus 0.25 s a view, and helped a lagging member only when it repeated its vote. I
reckoned on five silent leaders in a row, and missed that a leader who *withholds* costs far more than a silent one: both rounds
time out, the members who lack the notarization wait for a repeat, and the block then commits with its old time. A fault run
saw heads 17 s old, of a 20 s lease.

Age of the newest head, sampled for 9,000 simulated seconds, with the test bed's Byzantine relay
(`python -m experiments.head_ages`):

| Seats, dead, lying | Before (`d00eb19^`): p99, worst | After (`d00eb19`) |
|---|---|---|
| 7, 1, 1 | 6.4 s, 9.9 s | 4.4 s, 7.2 s |
| 10, 1, 2 | 7.2 s, 15.9 s | 5.1 s, 10.1 s |
| 10, 0, 2 | 6.9 s, 15.9 s | 4.6 s, 8.1 s |

Three changes did it. A leader that missed its last turn, or whose link fell, gets 0.3 s until it is heard from. A first
nullify vote for a notarized view is answered with the notarization. The pause after a notarization is a fixed 0.7 s.

Back-off is linear and starts again at each height. Views don't advance without a quorum, so a long partition leaves
timeouts as short as it found them. [Colluders disproved that](when-the-ledger-stalls.md#colluders-slow-the-return).

## How many leaders get an offer

Offers first went to two leaders. Both are silent for 2% of heights, and a nonce then misses the block. Among 13 relays with
two silent, a restarted follower waited 5.0 s for its lease at p99, and 6.1 s at worst. With three leaders it is 3.2 s and 4.2 s.
