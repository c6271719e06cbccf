# What audits cost

*Its kept jurors are replaced by [circles](circles.md). The rates stand.*

*The scripts named here ran last at commit `7632f51`.*

## The problem

On eighty machines, a new network with default parameters spent 34% of its model time on audits. It scored 980 answers a second, and later 1,300 and
rising. The aim is 5% and 100. Earlier runs had hidden this, because test networks were dated 1970, so no host was ever in its first hour.

`experiments/audits/cost.py` shows the same in simulated time, with 50 hosts of which 8 collude. Rates are scaled to 3,000 hosts, and each row is one run.

| | Cases a second | Hearings a case | Scorings a second | Share of model time |
|---|---|---|---|---|
| 0.2.0, minutes 2 to 6 | 509 | 1.5 to 2.1 | 648 | 32% |
| [A line for audits](a-line-for-audits.md), minutes 2 to 5 | 517 | 1.1 | 514 | 32% |
| And the higher rate for five minutes, minutes 7 to 10 | 47 | 1.0 | 45 | 3.6% |
| The same with honest hosts | 45 | 1.0 | 45 | 3.6% |

## Three causes

1. **The first hour's 25%** is 500 cases a second. A cheat that waits evades it, however long it lasts, so it now lasts five minutes.
2. **Lateness fed itself.** An audit waited for nine times its own length on a busy juror, and a gateway waits for four. It then asked two more jurors, which
   made them busier. That is the rise, and the audits' line ends it: a juror is now on time whatever its queue. We had expected to find hosts made suspects, or
   the alarm. Neither played a part in these runs.
3. **Tool calls,** which the target leaves aside. That run held 96 answers a second, and each has three jurors or more: about 300 of the 980 (computed).

A drawn audit reads a whole prompt with no cache, so 2.2% of answers cost 3.6% of model time. With routing by lot, the same 45 scorings a second are 5.0% with colluders and 5.3%
without: hosts now read for 12% of the time, where they read for 21%, so the same audits are more of less. That just misses the aim. A rate of 2% would meet it, but lets a host that
turns give 73 wrong answers where it gives 70, so we left it. Later runs gave 5.1% and 5.4%. Drawing long prompts less often would also meet it, but those are where a
cheat saves most, so that wasn't built.

Churn adds about 4 cases a second, uninvited
hosts with a tenth of the traffic 16, and an alarm makes it 200 for five minutes (all computed). The stallers also drew about 55 probes a second, which are
short answers and are not scored.

## Sparing slow jurors

The 5.2% was not spread evenly. A juror was drawn whatever its speed, so the slow 30% of hosts spent 56% of the audits' time.

| Option | Share of model time | Of a cheat's answers, those first heard by an honest juror |
|---|---|---|
| As it was | 5.2% (minutes 3 to 8) | 1.87% |
| A rate of 2% | 4.8% (computed), with no room for churn | 1.70% |
| Long prompts drawn less often | Not built | Least where a cheat saves most |
| The slowest quarter last, at 2.5% | 4.5% (minutes 3 to 8) | 2.00% |
| **The slowest 30% last, at 2.5%** | **4.4%** (minutes 3 to 12, another seed), and 3.6% with colluders | 1.96% |

Speeds are only claimed, so weighting by them would let colluders draw hearings in without limit. Passing over a fixed share can't: whatever they claim, their 15% of first
places becomes 21.4% at most, and the higher rate pays for that. The price is 14% more readers by lottery, colluders who read up to 0.54% of prompts that way where they read 0.33%, and more audits on mid and fast hosts. Audits with a cause,
such as a suspect's, spare no one.

The first version broke ties in speed by the order of asking itself. That moved the tied who remained to the back too: in a test they had 0.6% of first places, where 11% was
their share, and fast jurors had the rest. Ties now have a lot of their own.

## A juror that comes and goes

When an absent juror answers a ping, the case's wait starts again, so that an outage doesn't pay for more hearings. One that answered pings and lost every hearing could restart it
for ever. With one silent friend after it nothing showed, since each absence frees a place for the next juror. With four, the case was still open after 30 waits. Only a juror's
first return now restarts the wait, and that case passes in under 5.5.

## The fourth kept juror

[Three kept jurors](keeping-jurors.md) were chosen to stay within a budget of reading. But one forged tool call can take over a machine. In the model of
`forged_calls.py`, for an hour at the peak:

| Kept jurors | Reading, to the host's | Forged calls | Victims |
|---|---|---|---|
| Three, and four at an uninvited host | 3.7 | 485 | 38 |
| **Four** | 4.8 | 124 | 10 |
| Four, and five at an uninvited host | 4.8 at a member | 73 | 6 |

We took the one rule for all hosts. With whole nodes (`held_checks.py agents`), jurors read 4.1 to 4.9 times what hosts do, up from 3.6 to 3.7, and a later step adds
0.49 s on mid hosts and 0.72 s on the peak's, as before. For a while a second step added 2.9 s: the gateway parsed an answer's calls, but not those that a client
sent back as text, so the step got a new salt and new jurors. In a network of eight or fewer, three passes are already over 40% of the jury, and nothing changes.

The old budget of 4.5 can't be kept with four. In the test's 12 steps the kept jurors alone read 4.07 times what the host does, on each of eight seeds. One fresh juror reads at least
6,400 tokens against the host's 10,400 in all, so any run that draws one is over 4.6. Three of the eight did (4.82, 5.49 and 5.65), and the mean was 4.54. Without fresh jurors, a host whose four
collude is never caught. So the test holds the kept four to 4.5, and the whole to the six that the fourth juror was allowed.

## Figures on the final rules

These are from whole nodes in simulated time, one run each, with the scripts that commit `7632f51` has in its folder of experiments on audits.

The script *cost* gives 50 hosts the peak's traffic with default parameters, no churn and no uninvited host. Rates are scaled to 3,000 hosts.

| | Scorings a second | Share of model time |
|---|---|---|
| Honest hosts | 53 | 4.4% |
| With 15% colluding | 47 | 3.6% |
| Tools in a tenth of the conversations | 820 | 23% |
| A new network's first five minutes, with colluders | 540 | 38% |

Single minutes of the first two rows range from 2.8 to 5.1%.

From *held_checks*:

| | |
|---|---|
| Wrong held answers passed, with 15% colluding and every honest juror silent, declining or slow | 1.9 to 2.9% |
| Right ones passed within 40 s, with 30% of honest jurors so | 1,000 of 1,000 |
| An agent's later step over 6,000 tokens: median time added | 0.49 s on mid hosts, 0.72 s on the peak's |
| What jurors read in 12 steps, as a multiple of what the host does | 4.1, and 0.6 to 1 more for each fresh juror |
| Tool calls delivered at two to five times capacity, as a share of it | 99% on mid hosts, 72 to 87% on the peak's |
| Calls completed from 15 s after that overload | 84 to 100%, in up to four times the usual time |

In *forged_calls*, a model of an hour at the peak, colluders forge 124 tool calls in 10 conversations, and lose 2 members for it.
