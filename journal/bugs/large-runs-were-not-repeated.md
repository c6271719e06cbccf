# The large runs failed, and were not repeated

Status: open

Known as K23, from our own runs. It has no script. [Performance](../../docs/performance.md) has the commands and figures.

**The 30-minute peak,** on 3,000 hosts at `c770d0f`, failed three checks. Two of 3,557,035 queries ended 0.5 and 1.9 s past
their deadline. Some were still refused 15 s after a heal. And over 0.1% failed outside the serious faults, mostly those of
heavy users. Its faults on crowded gateways were [reproduced on one machine and reduced](../gateways-short-of-cpu.md).

**Ten times the peak,** at `bb58e51`, collapsed. Of 1,974,200 queries 65% were right, and 30% were refused for want of a
fresh block. The relays' machines seem to have
[filled their tunnels](../thirty-thousand-hosts.md#twenty-thousand-queries-a-second).
[Relays that are short of CPU](starved_relays_starve_their_ledger.md) still let their ledger halt on one machine.

Neither has been run since, so nothing shows that 0.4.0 passes either, or that it does no worse.

**Test.** None. The runs took 61 and 168 machines.
