# Returning sooner

**Problem.** In [the last peak](large-runs.md#the-peak-again), service returned 18.4 s after a third of the relays were started again, where 15 are allowed. One query ended 0.74 s late.
[The earlier trace](returning-from-a-power-cut.md) had found a chain of waits, and no one fault.

**Result.** In simulation at full size, the last gateway is ready about 2 s sooner. A machine's six relays have read their stores 1 s sooner, which is partly the test bed's. [The large runs](large-runs.md) say what that gave on real machines.

## Where the seconds go

`experiments/scale/power.py` plays the cut on whole nodes in virtual time, with the peak's delays, liars and slow relays. Its relays start within 2.5 s of each other, and no work takes time.

| Phase | In the peak | The least, with these rules | What it waits for |
|---|---|---|---|
| The start | 7 | 1 | Three Python programs in a row import their code, and six ledgers share four cores with everyone's handshakes |
| Up to the first block | 4.5 | 2.3 | The roll call takes 2 s, or 3 while the nonce rule might work, or 5 if one of 16 relays without seats is silent. Then a view must fail and another succeed |
| Two more blocks | 4.3 | 1 | The first calls the jurors and voids all leases. The third has their answers and the new nonces |
| The gateways | 2.6 | 0.1 | Polls, lost nonces, and in the test bed CPU |

Witnesses are not on this path. Over half of the seats kept running, so none is needed. Restarted relays publish their keys in the same three blocks, and hosts and gateways have dialled again before the first.

| Seconds from the first start: mean, and worst | Cuts | First block | Median gateway ready | Last of 60 |
|---|---|---|---|---|
| 300 relays, before | 5 | 5.2, 5.8 | 6.4, 7.0 | 7.9, 8.9 |
| ... after | 6 | 4.6, 5.7 | 5.6, 6.9 | 6.2, 8.2 |
| 100 relays, before | 8 | 5.5, 6.7 | 6.2, 7.4 | 7.8, 9.5 |
| ... after | 16 | 4.5, 6.6 | 5.3, 7.7 | 5.8, 9.7 |

We chose the changes on the seeds with 100 relays, and not on the one with 300. The rows lack the last change below. The first five cuts with 300 gave the same figures with it, to 0.05 s, and we did not reach the sixth, which had the 8.2.

## What we changed

One cut differs from the next by more than most changes gain. So each was timed in the case that it is for, among 7 to 12 simulated relays. The first five are means of ten seeds, and the rest follow from timers. `tests/ledger/test_power_cuts.py` has them all.

| Change | Seconds | Before | After |
|---|---|---|---|
| A seat that starts in a halt calls the roll at once | To its first vote | 3.5 | 3.0 |
| It gives up a silent leader as soon as over a third have. Those who kept running know who is down | To the block | 1.8 | 0.5 |
| It leads before it may vote. Up to a third of the leaders were mute for the first blocks | The block is late by | 1.0 | 0 |
| Every seat shows a notarization to the next leader | To the block, if only one seat got it | 2.3 | 0.8 |
| In a halt, relays keep repeated requests for the next block | Until the last node has it | 0.44 | 0.05 |
| A follower without a lease asks the relay whose stamp names a later block | Beside a silent relay | Up to 1 | A round trip |
| It sends a new nonce when a link closes. Many sent theirs to standbys, and then hung up on those | To the next try | 3 | 0 |
| One that awaits the jurors' answers expects quick blocks | Beside a silent relay | Up to 3 | 1 |

A seat may always nullify, and Simplex is safe under any leader, so no bound changes. The roll call waits as long as it did, but from half a second sooner.
The cost is one more small message from each seat for each block, and up to three copies of the first page after a halt. We take the withheld notarization for the peak's gap of 3.5 s, since the timeouts add up to that, but that run has no trace.
A leader that shows its certificate to no one still costs two timeouts.

**The start.** Each ledger worked out the network's first state, with its 3,300 founders, and then replaced that with its snapshot. It now does so only without one. That gained 0.5 s for six relays on two cores, and gains nothing where founders are few.
The test bed also imported the whole lab and built the first roster before it started any relay. With all three changes, six relays on four shared cores had read their stores after 1.5 to 2.0 s, against 2.5 to 3.3.

**To trace a return,** give the relays `log_level = "debug"`, and their logs to `experiments/large/steps.py`.

## What went wrong on the way

| Mistake | How it showed | Now |
|---|---|---|
| The early roll call also asked witnesses early | Nine tests of rolled-back disks failed. Inquiries fetch what a gateway has shown other relays, and these came before it had | Witnesses are asked when they were |
| A seat led a network's first block before the roll call | Relays 2.2 s apart lost their leases on 16 seeds of 16. We take it that nonces missed that block, which made the first leases shorter | A founding counts as a halt |
| Repeated requests lay in a `TTLCache` | A tester, who was a model, saw that copying one raises if an entry lapses meanwhile | A plain table |

Of 300 fresh seeds of `lab run ledger`, one made no progress, [for an older cause](bugs/leads-not-followed.md#followed-and-no-bug). None forked.

## Not built

| Idea | Why not |
|---|---|
| Skip the wait for relays without seats if most seats kept running | Those seats may be cut off from a recovery that a restarted one can hear of |
| Time the wait for a certificate from the seat's own vote | It saves 1 s under a lying leader, but a slow leader beside a slow voter would just miss it |
| Send nonces during the halt | Such an anchor is up to 3 s old, and would shorten every lease for an hour. The jurors take until the third block anyway |
| Accept no link until the ledger has read its store | We computed 0.4 s, since the handshakes would then compete with the roll call. A restarted door would also call its hosts too soon |
| Spare gateways the checkpoint that they write after a halt | It takes about 7 ms, and what a gateway remembers can stop relays that were rolled back |

## A gateway's CPU

We ran 122 real gateways in one process against `experiments/scale/stage.py`, with 3,000 hosts and a query for each every 20 s. A script cut off a sixth of the hosts, halted the ledger, and closed a third of the relays. Certificates were checked once a process. Other work shared the cores.

| A gateway's CPU, ms: two runs side by side | Before | After |
|---|---|---|
| 20 s with the turn that redraws the listings | 32, 37 | 36, 36 |
| 30 s of a site's cut | 102, 106 | 87, 97 |
| 20 s of the return | 65, 84 | 53, 66 |

The gain is from not recounting jurors when a host is only called or gets a door, and from drawing six hosts for a test of entries without shuffling all. **The turn is no cheaper.** Its 4,500 listings take under 6 ms, and the rest is spread out.
So one gateway's work was small already, though we did not time its single turns. But 122 that get the first block together held their process up for 2.1 to 3.6 s, which is how the query ended late.

**In the test bed, idle gateways therefore take turns** at the ledger's messages, and one with a query goes first. That is no gain of the product's. It cut the longest delay to 0.6 and 1.3 s.
But on three cores a load with 1,066 gateways then never started, probably because late replies brought new requests. So turns begin once all have started, and nothing joins a queue that has stood for 2.5 s. That load then started, and we stopped it before its report.
**In this form it gained next to nothing in our one run,** on very crowded cores: 3.2 s against 3.6. A process that is short of CPU can still end a query late.

## Against 0.7.0

Nothing that we read in the changes since 0.7.0 adds a wait to the start or the return. A relay's imports take the same 0.55 to 0.7 s of CPU, and one simulated cut among 40 relays gave the same times to 0.05 s before our changes. We ran no more.
