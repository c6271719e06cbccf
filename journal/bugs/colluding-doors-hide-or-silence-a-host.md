# Colluding doors can hide a host's death, or have it suspended

Status: partly fixed

This is K28, from the threat model of 0.5.0. It has no script.

**How it showed.** If a host's two honest doors had each opened a call in this epoch, three silent ones kept it listed after its death until the next.

**Cause.** The last two doors to open a call were barred for the epoch. The ledger can't tell two honest doors from two liars, and one host in six has two liars (computed).

**What failed.** We first let a door call again once one other has. Two lying doors could then keep a live host answering in every block, and `test_a_minority_of_its_doors_cannot_keep_a_host_answering` failed.

**Fix.** While two doors are barred, they may call a host that has not been heard for a minute. So a death is hidden for a minute at most. A lone liar gains nothing.

**Cost.** Two liars can have a host answer once a minute, and so can one after an honest door's call. Among 3,000 hosts that is about eight more small transactions a second (computed).
Each call is also a chance to [withdraw a slow host](slow-hosts-can-be-withdrawn.md).

**Tests.** `test_three_silent_doors_do_not_hide_a_hosts_death` fails without the fix. `test_a_minority_of_its_doors_has_a_host_answer_at_most_once_a_minute` bounds the cost.

## Five colluding doors: open

All five doors, which one host in 13,000 draws, can pass jurors' pings and drop their probes, and so have it [suspended for silence](../proving-silence.md). It returns behind new doors.
Every message to a host passes a door, so jurors get just what a stalling host behind honest doors would give them. A path round the doors would show the host's address to more relays at any complaint.

`tests/audit/test_colluding_doors.py` has doors that go by a frame's size. Three or four do no harm to the host's standing in 90 s. Five have it suspended in 26 s, which is the expected failure.

**The attempt.** With `experiments/audits/new-doors-first.patch`, an epoch's first quorum for silence only draws the host new doors, and a second suspends it. We ran six hosts and twelve relays in simulated time.

| | Today | With the patch |
|---|---|---|
| The honest host behind five colluders | Suspended in 26 s | Not in 200 s. But four of its new doors were the old ones, and a query needs two shares |
| A staller is suspended after, in three seeds | 26, 24 and 40 s | 152, 32 and 56 s |
| Four fault tests with stallers, in `tests/audit/test_cheats.py` | Pass | Three fail |

So every staller would hold up users for longer, and could have its doors drawn anew in each epoch at no cost. That would spare one host in 13,000 one short suspension, while its doors let it serve no one anyway. We took it out.

## Censored calls: fixed

**How it showed.** Colluders whom every certificate needs can vote only for their own blocks, and leave the doors' calls out. Voters [stood up for their calls](late-blocks-can-hide-an-outage.md) only in a late block, and forgot them at each block. So a row of prompt blocks hid an outage.

We expected that to work at will. But leaders are drawn by lot, so colluders who wait for their turn soon make a late block. They need luck at each height.

**Fix.** A voter keeps its calls that were left out, for up to a lease. Once one has waited three block intervals, it treats any block without it as a late one. The colluders must then take the call, or halt the ledger, which refuses queries too.

| Seats, colluders, and relays that are off | Served after all hosts died, in ten seeds | Now | If colluders are always drawn first | Now |
|---|---|---|---|---|
| 7, 1, 2 | 17 to 28 s | 17 to 24 s | 43 s | 23 s |
| 20, 3, 5 | 17 to 26 s | 17 to 25 s | The whole run of 60 s | 23 s |

Of that, 20 s are the lease, which any halt leaves. `tests/ledger/test_censored_calls.py` allows 26 s.

**Cost.** If honest leaders have no room for calls for 6 s, a prompt block can lose up to three views, as only a late one could.
