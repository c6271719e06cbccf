# Why CI fails at times

**Problem.** `test_partitions` and `test_processes` failed now and then, with queries 1 to 10 s late, and once a ledger halted beside them. The records were gone before anyone read them. A stalled disk [was blamed first](bugs/a-stalled-disk-stops-a-node.md), and then stolen CPU,
because a probe had seen 90% stolen near one failure. Neither was shown.

## Reproducing it

We ran `hearthnet lab run quick`, which is `test_processes`, and took its cores away for 80 s. Each run has 1,077 queries, some with deadlines of 0.1 to 2 s.

| How the CPU was taken | A probe's worst wake | Late queries | Worst, s |
|---|---|---|---|
| Busy loops at nice -20, on 90% of five cores | 0.17 s | 0 | |
| Real-time loops, on 90% of three cores, all stopping together for 0.15 s on average | 0.47 s | 7 | 2.6 |
| The same again | 0.93 s | 8 | 3.3 |

The first row was a wrong guess. Linux gives a process that wakes a slice at once, however low its weight, so a crowded machine is not one that stands still. That is why the tests pass beside other work, and fail under a hypervisor's steal.

The other two have the old failures' shape: a handful of queries, seconds late, and no wrong answer. **Every late query had a deadline under 1.8 s.** Both also broke `service_returns`, which the old failures may not have.
So this shows that stolen CPU is enough. It can't show that it was the cause then.

## Who was late

We captured the gateways' packets in the last run, and compared them with the record.

| Deadline, s | Late by the record | Late on the wire |
|---|---|---|
| 1.39 | 2.48 | 0.27 |
| 1.76 | 1.49 | In time |
| 1.40 | 1.23 | In time |
| 0.50 | 1.14 | 0.62 |
| 0.31 | 3.25 | 1.63 |

The test allows 1 s. So four of these five failures were the recorder's: it is one process, ran up to 3 s behind, and dated each reply when it got round to reading it.

**Fix.** The recorder asks the kernel when a reply's last byte came, as the gateway does for requests. That can never be earlier than the ending's arrival, but for a clock's tick, and no limit, load or seed changed.
In a third run, the record agreed with the capture within 0.01 s for all six late queries.

A second reader, a model, found that this could hide one late ending: a whole reply was dated by its last data, though the empty chunk that ends it might come seconds later. It is now dated again at the body's end.

## What is left

Those six were really late, by 0.8 to 2.1 s, with deadlines of 0.16 to 1.6 s. A refusal takes a gateway about seven turns of its loop, and the machine stood still for up to half a second between any two. The gateway ends queries early when its loop is slow,
but can't end one before it has read it. That is the known issue of a gateway that is short of CPU, and at 90% stolen these tests still fail.

We did not make them skip, or try again, on a starved machine: that would be an excuse that could hide a real stall. Instead each real test's failure now shows the worst seconds of stolen CPU, of waits for a disk and of a thread's oversleeping, so the next one needs no guess.

The short link's test in `test_commands` failed once beside them, when its ledger halted. We did not reproduce that.
