# Reading the roster changes nothing

**Problem.** A gateway [followed lazily](following-the-ledger.md). Heads waited unchecked until someone called `leased()` or `heard_within()`, so the roster could move in the middle of any step.
Callers had to ask before they read, and watchers had to put off their work. Laziness had caused [two faults](verdicts-in-mid-answer.md), and had nine conditions under which a head might not wait.

| Option | Result |
|---|---|
| Stay lazy, and have callers refresh first | The first design, given up because a long stream lost its lease. A timer would mend that, but the docket, the checkup and each HTTP route would need a refresh, and a missed one is a false refusal. Not built again |
| **Apply heads as they arrive, as hosts do** | Chosen. It deletes 130 lines. [Resting](following.md#resting) still spares the gateways that nobody uses |

**Why it is safe.** Hosts have always followed this way. A head is checked before any of it is used, as before, and a ban or a receipt takes effect no later than it did.

## What it costs

A gateway checks a certificate every 8 s, which takes 2.3 ms with 101 signers. These are single runs on a busy 2.1 GHz machine. The lazy follower is that of `b9fbc1be`.

| | Lazy | Now |
|---|---|---|
| An idle gateway's process, with 7 hosts: share of a core | 0.013% | 0.045% |
| Following 3,000 simulated hosts, with a query every 20 s: share of a core | 0.016% | 0.055% |
| ... and CPU a query, ms | 3 | 10 |
| ... and the part of it that a query waits for: mean and longest, ms | 2.4, 8.8 | 0 |
| 533 idle gateways in one process, with 8 hosts: share of a core | 7% | 22% |
| ... and the longest turn of its loop in each block: median and worst, ms of CPU | 1, 2 | 7, 12 |

A user won't notice that, but a test bed will: 40,000 gateways need about 16 more cores (computed).

The last row was 19 and 36 ms at first. The benchmark started its gateways 40 at a time, just after a block, and they polled together ever after. It now spreads their starts over a block.
A long halt may bunch them again. That was not measured, and nor was an epoch's turn in such a process, which [once stalled one](gateways-short-of-cpu.md). One follower's longest step across a turn was 5 ms.
