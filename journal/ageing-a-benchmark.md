# Ageing a benchmark

**Problem.** A text is listed only once three gateways that drew the lot have sent it. A real network has had hours for that, and a benchmark's has two minutes.
Declaring the texts public would be quick, but would also list those that no real network would have.

| Option | Trouble |
|---|---|
| Run the past in the simulator, and start real nodes from its stores | No store holds a text, so every slot would start empty. Not built |
| Move every node's clock forward in steps | The ledger takes each step for a halt. Not built |
| Replay all of the past, faster | Two hours of 80 hosts are 110,000 first turns, and every text would look like a crowd. Not built |
| **Replay only what could list a text** | The past's demand for texts that were listed already is lost, so slots grow to their number in the warm-up |

The last rests on the cache's own rule: a prompt that didn't draw the lot changes nothing that another user can find. So fifteen users in sixteen can be left out.

An ideal cache would have seen the past too. So its prefixes count as ones that a cache could have held, which makes an aged run's added time stricter than a new one's.

## What went wrong

We sent prompts that begin alike one at a time, three seconds apart, and thought that no crowd could form. With several processes each did so, and idle gateways hadn't yet seen the listing.
Among 40 hosts the commonest texts got 55, 35 and 29 slots, where true ageing gives 14, 10 and 9. Pins filled the caches, and hits fell to 72%. After the fix they get 25, 25 and 10, which is still too many.

## Against really waiting

One network of 40 hosts ran for 52 minutes on real processes, at `1fe0706c` and on seed 5101. Another had `--age 3000`. No query failed or was wrong.

| | Queries | Hits, % | Median | p99 |
|---|---|---|---|---|
| Waiting, minutes 1 to 3 | 3,107 | 67 | 0.33 | 1.99 |
| 10 to 12 | 3,225 | 83 | 0.27 | 1.38 |
| 20 to 25 | 7,981 | 83 | 0.29 | 1.76 |
| 30 to 35 | 7,921 | 86 | 0.30 | 1.98 |
| 40 to 45 | 7,748 | 87 | 0.33 | 5.68 |
| 47 to 52 | 8,054 | 87 | 0.30 | 2.33 |
| `--age 3000` | 1,083 | 85 | 0.25 | 1.04 |

**The hits agree, and the times don't.** The machine had up to four busy processes for each core during the long run, which may explain that. But so might something that grows with age, or an epoch's turn in a process of 533 gateways.

So we repeated it for 97 minutes, on five cores that nothing else was given, with 133 gateways to a process and seed 7001. Both networks ran `39dfa0c6`, and the aged one had [the later fixes to ageing](large-runs.md#the-second-try).
Each row is one run's last 400 s. No query failed or was wrong.

| | Queries | Hits, % | Median | p90 | p99 | p99.9 | The load's lag at p99.9 |
|---|---|---|---|---|---|---|---|
| After waiting 90 minutes | 10,719 | 86.9 | 0.219 | 0.49 | 1.00 | 2.55 | 0.53 |
| `--age 5400` | 10,513 | 87.7 | 0.218 | 0.45 | 0.82 | 1.53 | 0.05 |

**Hits and the median agree, and `--age` gave a p99 that was 0.18 s better.** The long run's load paused ten times as long, perhaps to collect its records, and its gateways paused with it. But one pair can't show that this is the whole gap.
So take an aged p99 as up to a fifth too kind.

## An earlier comparison

Honest hosts, aged, beside the manual's runs of `d9013611`. Other tenants disturbed all three, and the first most. The later runs were on other seeds.

| Network | Figure | 0.4.0 | `d9013611` |
|---|---|---|---|
| Aged | Median | 0.44, 0.50, 0.44 | 0.32, 0.24, 0.23 |
| | p99 | 2.29, 3.27, 2.54 | 1.41, 1.18, 1.04 |
| | Cache hits, % | 55, 45, 52 | 86, 83, 85 |
| | Relays' KB a query | 39, 41, 38 | 37, 38, 37 |
| | Prefill, s a query | 0.61, 0.69, 0.60 | 0.23, 0.28, 0.24 |
| | Hosts that read a prompt | 1.31, 1.37, 1.31 | 1.06, 1.06, 1.07 |
