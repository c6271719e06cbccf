# A juror whose five doors were all down was still counted

Status: fixed, but for what is left below

Found by the model that made [refusals begin within 30 s](../thirty-seconds-without-jurors.md), in simulation.

**How it showed.** Of 16 relays, the five doors of one juror stop, which halts nothing. That juror was the fourth of four that the network needs. On real processes the gateway was still ready 50 s later, where the run ends.

**Cause.** Only its doors watched a host that has five. With a third of the relays down, one host in 243 has lost all of them.

**Fix.** Each epoch's seed makes eight seats *sentinels*. Each asks after every other relay once a second, and calls the jurors whose doors it has all lost. It also seconds a call of one that has a single door left. The ledger counts a sentinel as a door, for four calls an epoch and one more
for each hundred jurors. Where the ledger could not outlast four relays, they do nothing.

| Option | Why not |
|---|---|
| Every relay watches every host, as for those with under five doors | Not built. Three liars could keep any host answering for ever, and each relay would walk 30,000 hosts a second |
| Any relay may call any host, once an epoch | Not built. One liar could call all jurors at once, and their answers would take more blocks than they are given |
| A block names silent relays, and the ledger calls their hosts | Not built. Voters judge by heartbeats, which take from 12 s to over a minute to show a frozen relay |
| Sentinels' calls count for no door, like the ledger's own | Built. With frozen doors it took 22 to 32 s, since five late blocks must pass |
| **Sentinels count as doors** | 21 to 27 s in eight of the same cases, among 16 to 40 relays |

Killed doors took 11 to 19 s even by the slower rule. On real processes, once each, the gateway was last ready after 10.6 s with killed doors, and 13.6 s with frozen ones.
A relay's record of its calls was at first cleared when it joined again, as a host's is. That would have given a liar new calls every 15 s.

**One door left.** That door's call counted only after five blocks, which a short halt put off. We froze a juror and four of its doors among 13 relays, and halted the ledger for 6 to 14 s, from 8 to 18 s later.
In 18 of 20 cases a gateway served after 30 s, at worst for 44. With sentinels seconding, that is 2 of 20, and 31 s. Having only the linked doors take turns to ask after a host changed none of the 20, since a frozen door's link looks open.

**What is left.** No honest sentinel may be up: 3 epochs in 1,000, with a third of the seats down and 15% colluding (computed). A sentinel's calls can run out if doors fail again and again in one epoch.
And a halt that begins just as the last door calls still puts refusals off, to 35 s at worst in our runs, since the second call needs a later block. Sentinels might instead tell the ledger beforehand which relays are down. That was not tried.
Hosts with three or four doors get no second call unless four relays are down.

**Cost.** Eight relays ping each idle link to another relay every 3 s. While four relays are down, they walk the roster's hosts once a second. Two colluding sentinels can hurry as many hosts as they may call, as two lying doors can.

**Tests.** The last three of `tests/ledger/test_lost_jurors.py`, of which one is expected to fail, and `tests/ledger/test_calls.py::test_only_its_doors_call_a_host_but_for_a_few_calls_by_each_sentinel`.
