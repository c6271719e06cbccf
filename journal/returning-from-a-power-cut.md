# Returning from a power cut

[Returning sooner](returning-sooner.md) has the later work on this.

**Problem.** In [the peak](large-runs.md#the-peak-of-070), service returned 24.7 s after a third of the relays were started again, where 15 are allowed. Restarted seats said that their clocks were 2 to 3 s off.

**Result.** [A second peak](large-runs.md#the-peak-again) returned after 18.4 s, which still misses.

**How we looked.** Neither a simulation of 300 relays nor twelve real ones [showed it](large-runs.md#the-return-from-a-power-cut). So we ran `experiments/large/return.toml` on 54 machines, with each seat's steps logged and its stack sampled.
That is 204 relays at six to four cores, 2,000 hosts, 18,000 gateways and 400 queries a second, with three cuts in a run. The three runs took 104 core-hours. The tracing took some CPU too.

## Where the time goes

Seconds from the command that starts 72 relays again. Each figure is one cut's, and the first three rows are of the median relay.

| | As the peak ran | With bytecode | ... and our changes |
|---|---|---|---|
| The forwarder starts | 4.3, 3.9 | 1.9 in the first run | 1.8, 1.8, 1.8 |
| The ledger has read its store | 7.3, 8.0 | 4.9; 4.1, 4.3, 4.7 | 4.5, 4.7, 4.9 |
| Its roll call lets it vote, if that comes before a block | 12.1, 11.4 | 8.8; 8.8, 10.2, 9.8 | 9.0, 8.6, 10.1 |
| The first block | 14.0, 14.4 | 10.2; 9.7, 11.7, 10.7 | 9.9, 9.5, 11.5 |
| The block with enough jurors' answers | 17.5, 18.1 | 12.6; 12.6, 13.8, 11.9 | 13.2, 11.6, 14.1 |
| **Service is back, by the check's rule** | **18.7, 19.8** | **15.3; 13.8, 15.0, 15.4** | **14.3, 12.9, 15.5** |
| Restarted seats that took their links for slow, within 40 s | 106 of 107 | 54 of 57; 156 of 159 | **4 of 153** |
| Logged warnings of a wrong clock | 104 in the first run | 50 in the second | **0** |

The first run had the first column's cuts and the one before each semicolon. The other two shared their machines and seed, and the last column also has the wait for offers that we dropped.

**No one fault makes it late.** It is a chain: the start, 0.5 s before the roll call, 3 to 5 s of that, one or two failed views, and then two or three blocks in which jurors answer and gateways get leases.

**The largest gain was the test bed's.** Its copy of the source had no bytecode, and could write none, so each of a machine's eight Python processes compiled Hearthnet anew. An installed package has its bytecode, and `run.py` now compiles it first.
With that, a ledger's process needs 0.6 s of CPU to start: 0.4 for imports, and 0.2 for the genesis of 2,204 founders and the store. It takes 2.2 s to get those, beside five other relays, everyone's handshakes and the tunnel.
One relay with cores of its own calls the roll after 1.2 s (`experiments/scale/outage.py`, with 3,000 hosts and nine founders), where these take 5.3.

**What our changes gain in the return itself is smaller than one cut differs from the next.**

## What we changed

**A heartbeat that waited for its link is sent again when the link opens.** A seat stamps its first heartbeats as it starts, and they then wait up to seconds for handshakes. Its peers sent that wait back as part of the round trip.
So for up to a minute, nearly every restarted seat took all its links for 0.3 to 1.6 s slow. It then doubled or tripled its timeouts, and above 0.7 s sent every vote to every seat. Seats that had heard only such heartbeats also blamed their own clocks.
In those minutes a lying leader cost 4.7 to 5.7 s. The first peak's second block took 4.8 s, and we take this for the cause, but that run has no trace. A leader that withholds its certificate still cost 4.5 s once afterwards.

We did not leave a link's first heartbeat untimed instead. Links that really are slow would then be known a whole interval later.

**A seat does not wait out a view that over a third have given up.** The running seats had voted to nullify it 30 s before, and each that returned gave its leader another 1.07 s. It now gives 0.3, as to an absent leader.
That gains 0.7 s in simulation. A seat may nullify at any time, so safety is as it was, and colluders alone are too few to cause it.

`tests/ledger/test_power_cuts.py` has both.

## A tester's findings

The tester was a model, and broke neither change.

| It tried | Result |
|---|---|
| Seven simulated relays, of which those that return stall for 2.5 s after dialling (8 runs) | No seat saw a slow link or an obstacle. Without fresh heartbeats they did, for 4 to 5 s and for 2 s |
| Just under a third of 4 or 7 seats give up every view in advance, beside a slow relay and one that restarts every 10 s (10 runs of 120 s) | The rule on views applied 22 times, and no run made fewer blocks: 135 in all, against 129 without it |
| 300 fresh seeds of `lab run ledger` | Nothing broke |
| Nine kills of two to four of four real relays | Service was back 0.6 to 4.0 s after they answered |

## What lost, and wrong guesses

| Idea | Result |
|---|---|
| The seats with wrong clocks did not vote | They did. That warning stops no vote, and dates are corrected only by what no delay explains |
| Returning followers' requests starve the ledger's process | They take a third of its CPU at most, and it uses under a sixth of a core |
| Opening the store is slow | Under 0.1 s of CPU |
| Quick blocks wait 0.3 s for offers (`experiments/quick-blocks-wait-for-offers.patch`) | A round outlasts their 0.5 s, so each leader proposes before any offer arrives, and relays get leases only from the fourth block. With the wait they do from the second. But the jurors' answers came 2.1 to 3.3 s after the first block, against 1.2 to 2.9. Not kept |
| A shorter roll call | Not built. A seat waits 3 s for a block, and 5 s if one of 16 relays without seats is silent, as one usually is. Those waits [guard promise 3](bugs/large-runs-were-not-repeated.md#the-trace) |

## A gateway at an epoch's turn

**The guess** was that giving 4,500 listings their seed stalled the load's processes, which each hold 122 gateways. **That is a sixth of the turn's cost.** A profile against `experiments/scale/stage.py` found more in another place, and at all times.

A gateway [clears new hosts to read](two-sides.md) in batches, but it still walked its whole roster whenever a block named one that was waiting, or a relay, or an epoch. Among 3,000 hosts that was two requests for heads in three, and most of their cost.
It now keeps the few that wait, and walks the roster only when the result can be saved, or when whom it bars has changed. What is put off only grants, so promise 2 is as safe.

| `experiments/scale/turn.py`, one pair of runs side by side | Before | After |
|---|---|---|
| An idle gateway's CPU in 10 s, ms, with certificates checked once a process | 7.6 | 4.6 |
| ... in the 10 s of the turn | 15.0 | 11.3 |

The rest of a turn's 7 ms is spread over the listings, the choice of entries and the jurors' lists. A user's gateway pays that once in ten minutes, so we left it. It stalls only a process that holds a hundred of them.
