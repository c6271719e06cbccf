# Late blocks can hide an outage

Status: fixed

This is K7, known from [the project's own journal](../when-the-ledger-stalls.md). It has two halves.

**The sample.** After a halt a pool of over 64 was counted by a sample, which flattered it as often as not. With 105 of 300 hosts left, queries
were then served until doors found the dead. We first counted two standard deviations more as silent, which still let a pool at the very limit through.
The sample is now 256, and the margin four. These chances are computed for 3,000 jurors:

| Sample, and margin | Served though one juror short | Refused for a while with 55% there | With 60% |
|---|---|---|---|
| 64, two | 1 in 26 | 25% | 7% |
| 64, four | 1 in 14,000 | 91% | 70% |
| **256, four** | 1 in 50,000 | 17% | 0% |

Pools of up to 256 are now counted exactly, and no size does worse than 1 in 25,000, which is what is asked of held answers. Only calling everyone would make it never,
and that takes sixteen full blocks at 30,000 hosts. `test_no_sample_gets_a_network_served_that_is_one_juror_short` draws 300 such outages.
It costs four times the answers after a halt. With 270 hosts and 16 relays in simulated time, service was back after 4.6 s, before and after, for a third more CPU in those seconds.
Under about 53% of usual, a sampled pool is still refused for up to 20 s.

**The leader.** A colluder who led a late block could leave the doors' calls out, and the block still renewed every lease.

Calling a sample after every late block would need no door's word. But a ledger that only limps, as on slow links, would then always be awaiting
answers, and refuse queries with all its hosts there. A veto like the one for answers took [five rules](../voters-guard-a-call.md) to make safe, because
colluders can choose which voters to show an answer to.

But seats are doors too, and in an outage each has calls of its own. So a voter refuses a block that is over three intervals late and leaves out a call
which it made itself, two seconds or more ago. No one can plant that. It then sends the call to every seat, and it objects three times a height at most,
so full blocks or lost offers can't halt the ledger.

On whole simulated nodes, 14 of 20 hosts died while three of seven relays paused for 9 to 11 s:

| The late block's leader | Before | Now |
|---|---|---|
| Honest | Refused, 0.2 s after the pause | The same |
| Leaves the calls out | Served on | Refused after 1.5 s |

**Seats that were paused.** It takes a third of the seats to object, and a seat that was paused has made no calls. So a colluding leader still won a lease where few
honest seats had run. Now a door also shows its calls to every seat once the block is two seconds overdue. A seat objects for others' calls only if they would leave a model
short of jurors, and the block would not.

Objecting for any call that a seat was shown would let colluders plant calls on voters, and cost each late block three views. Asking that a call have been held for two seconds
would miss just the paused, who read it as they wake. A shortage needs neither guard, since 15% of the doors can't show one.

Our first test of a real pause had one honest door awake, and failed with the fix too. One door's call is no evidence even to an honest leader. Such an outage waits for the paused doors' calls.

**Tests.** `tests/ledger/test_late_blocks.py`. It replaces a test on the state machine alone, which had no voters.

**Cost.** An honest leader of a late block who never got the calls loses its view. While a block is late, each call goes to every seat. Colluders who are doors of
enough hosts to feign a shortage, as two relays of seven can be, can cost a late block up to three views.
