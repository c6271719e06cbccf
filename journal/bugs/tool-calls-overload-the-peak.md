# With a fifth of conversations calling tools, the peak is refused

Status: fixed

Found by [measuring 0.4.0 against 0.3.0](../comparing-releases.md): at `057ad84`, 8 to 9% of queries were refused, where 0.3.0 refused none. It has no script.

We played the same traffic into whole nodes in simulated time: 30 hosts, 100 gateways, and 50 s after a warm-up of 70.
Every host was reading all the time. Refusals were `hosts_full`, and all went to the few busiest gateways, so admission was not overcounting.

## What the hosts can carry

The peak's hosts read 2,750 tokens a second on average. The table is computed from its traffic, in tokens a second for
each host. A cache of 48,000 tokens holds a fraction of the live conversations, of which a held one now has seven copies. "Best saving" is for the best
fixed time to keep each kind, with no conversation ever moving. A hit on a shared part saves no time, as [the sharing lot](../sharing-by-lot.md) demands.

| Conversations with tools | To read with no cache | Best saving | Left | Of the hosts' time |
|---|---|---|---|---|
| None | 2,040 | 1,390 | 650 | 24% |
| A tenth | 2,960 | 1,510 | 1,450 | 53% |
| A fifth | 3,870 | 1,480 | 2,390 | **87%** |

So a fifth needs 87% of all hosts with perfect caching and balance. Jurors are drawn without regard to speed, so every host also has 1,830 tokens a second
of hearings, and a slow one reads 1,000. With four times the cache, nothing was refused. That much is the price of [a lead of six](../a-lead-of-six.md)
and the lot together.

## What was waste

Jurors who had never seen the conversation did 39% of all reading. Two bugs caused that, and each fed on the queues that it made.

- **A new host meant six new jurors.** Busy homes declined two later turns in five, and the host was part of the seed that orders
  the jurors. It no longer is. That saves the jurors whom both juries have: nearly all up to 46 hosts, over half at 80, and next to none at 3,000.
- **Slow jurors brought in more jurors.** Each that was late needed two more, who read the whole conversation, and were late for others.
  A late juror of a held answer is now counted on until it has taken four times as long as the median one, or three waits. One that stalls
  among idle jurors is left as soon as before. Colluders who are over half of those asked can hold an answer for three waits, and not one.

| Seeds 801 to 803 | Before | After, with [the routing of crowds](a_flash_crowd_piles_up.md) |
|---|---|---|
| Refused, % | 9.0, 7.2, 7.2 | 5.3, 1.4, 2.0 |
| Hearings a held answer | 8.2, 8.8, 7.7 | 6.4, 7.1, 6.8 |
| Median wait of a tool call, s | 16.6, 11.8, 11.8 | 8.8, 7.3, 7.1 |
| Refused with a tenth calling tools, seed 801 | Not run | None |

Thirty hosts flatter the first fix.

## No more waste is to be had from hearings

We counted what hosts read in three later runs, on 30 simulated hosts with 20 gateways, over 80 s.

| Seeds 801 to 803 | |
|---|---|
| Refused, % | 2.2, 4.1, 2.2 |
| Jurors asked for a held answer, where the least is 6.0 | 6.5, 6.9, 6.5 |
| Hearings sent to a juror again, of about 1,800 | 0, 6, 11 |
| Hearings sent after their case had closed | None |
| Share of all reading that went on hearings | 49, 55, 49% |
| On hearings that were then cancelled | 1.2, 2.4, 1.4% |
| On prompts that were then cancelled | Under 0.1% |
| On declined prompts, which only an idle host reads | 6.8, 3.2, 6.0% |

So hearings are cancelled, and hardly repeated. Asking no juror beyond the lead would save 3 to 6% of all reading, and let one silent juror stop an answer.
We tried reading no declined prompt, in case those evict conversations. It refused 3.1, 3.1 and 2.5%, so it was not kept. What is left is the decided cost.

## On real processes

We [measured again](../comparing-releases.md) at `f304717`, on 80 hosts. 0.3.0 refused nothing, and ended within 177 s.
All three runs of 0.4.0 were stopped at our limit of 205 s, and gave no figures. We then ran seed 801 once, on a machine that other work kept busy.
It ended after 232 s. Of 2,762 queries, 122 (4.4%) were refused as `overloaded`, none of them with tools. No other failed, and none was wrong.
The median added wait was 8.3 s without tools and 16.7 s with them, and a tenth of either kind waited over 51 s. On the quiet machine 0.3.0's medians were 0.6 and 2.9 s.
The load generator itself was 1.6 s late at p99, so the run may overstate the cost, and it doesn't show how much the fixes gained.

[At `a302dfe`](../comparing-releases.md#at-a302dfe), with six minutes allowed, all three runs ended. They refused 2.3, 6.2 and 5.8%, none of them with tools, where `057ad84` had refused 7.8, 9.4 and 9.2%. [The manual](../earlier-figures.md#040-beside-030) has the later runs of `2c199d5`.
The median added wait was 8.9, 5.4 and 7.3 s. No other query failed, and none was wrong.

## What was tried and not kept

Each was one run on seed 801, of about 1,070 queries, at different stages of the fixes. So small differences mean nothing.

| Change | Refused, from | To |
|---|---|---|
| A conversation with tools waits up to 3 s at its home | 89 | 83 |
| That, and any conversation goes back home once a spare has declined too | 57 | 64 |
| Charging a move for the reading that it wastes | 83 | 71 |
| Waiting at home, and evicting by the chance of a return soon, and not by age | 57 | 27 |

The last may be real. But it evicts the newest contexts first, which are the ones that a quick agent is about to use, and it
did not end the refusals. Half of later turns still leave their homes at this load.

**Tests.** `test_a_conversation_that_moves_to_another_host_keeps_the_jurors_that_both_have`,
`test_no_more_jurors_are_asked_while_all_are_about_equally_slow` and `test_a_juror_that_is_far_slower_than_other_slow_ones_is_not_waited_for`.
`tests/gateway/test_open_overloads.py::test_the_peak_is_served_with_a_fifth_of_conversations_calling_tools` passes now that circles [keep listed texts and read early](../what-jurors-keep.md).
