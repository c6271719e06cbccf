# A tool call waits out its deadline for slow jurors

Status: partly fixed

It has no script. Seeds 710713 and 710714 of `hearthnet lab run random` showed it, at `5f18d1b`. It is a form of [slow jurors filling up](slow-jurors-fill-up-first.md).

**How it shows.** In each, one late step of an agent ends as `deadline_exceeded` in calm, of 531 and 323 queries. Its host had answered within 2 s, and the rest of its 60 s went on the check.
No juror spoke against it.

**Cause.** A case's waits follow from the prompt's length, and take no account of the deadline. While half of the jurors asked are slow, a late one is counted on for up to three waits, which here were 55 and 69 s.

- In 710714, two of five jurors passed the answer within 4 s, and two more after 16 and 40 s. The fifth was at work until the deadline, and five others were never asked.
- In 710713, five of six passed it within 15 s. Two more were asked only after 35 s. One of them took 2 s, and the other was as far behind as the sixth.

Seed 711009 loses 13 of 333 queries in calm. Nine miss their deadline, and asking further jurors sooner saves three or four of those. We haven't traced the rest.

**Wrong guess.** We suspected the changes since `d63faac`. But 710713 loses another call in calm there. 710714 passes there, and we didn't find which change moved it. It was not the gate's median: without that, the same call fails.
Small changes decide the check: with 10 more tokens in the agents' prompts both seeds pass, though they still lose 5 and 2 calls to deadlines nearer to their faults.

**What we tried.** Both attempts ask further jurors sooner. All runs are in simulated time, on `e601f17`. The peak is that of `test_the_peak_is_served_with_a_fifth_of_conversations_calling_tools`, which is overloaded as it is.

| | As it is | Go by the second quickest juror, not the median | Count on no late juror past 25 s |
|---|---|---|---|
| 710713 and 710714 | Both fail | Both pass | Both pass |
| 710713: all calls that missed their deadline | 6 | 6 | 8 |
| 710713: calls of over 30 s | 48 | 45 | 62 |
| 710713: hearings a held answer | 7.1 | 7.4 | 7.6 |
| 710713 with 10 more tokens | Passes, with 5 missed | Fails, with 2 missed | Not run |
| 710714 with 10 and 20 more tokens: calls of over 30 s | 14, 17 | 3, 4 | Not run |
| 710037 | Fails, with 89 calls refused | Passes, with 98 refused | Not run |
| The peak, seeds 801 to 803: refused | 45, 62, 220 | 48, 111, 222 | 54, 62, 223 |
| The peak, seeds 801 to 808: refused, of 4,989 | 1,046 | 1,135 | Not run |

We kept neither. Both pass 710713 by moving its losses out of the calm, and not by losing fewer. The first does shorten waits, but refuses more on seven of the peak's eight seeds:
further readings are [what the long wait was meant to save](tool-calls-overload-the-peak.md).

**Giving a case its query's deadline.** Then only a held answer with less than one wait left asks further jurors sooner. The order and the lead still decide a pass, and no message carries the deadline.
We tried three rules for that last wait, in simulated time on `8b35f770`. Losses are all failed queries but the cancelled, also those during faults.

| In the last wait | As it is | Count on no late juror | The same, once two have given findings | Go by the second quickest |
|---|---|---|---|---|
| 710713: lost | 53, and fails | 51, and passes | 51, and passes | 53, and fails |
| 710714: lost | 233, and fails | 230, and passes | 230, and passes | 231, and passes |
| 711009, which always fails: late and refused in calm | 9 and 4 | 6 and 7 | 6 and 7 | 5 and 7 |
| 710037, which always fails: lost | 135 | 135 | 135 | 135 |
| Six other seeds with agents: lost | 1,704 | 1,704 | Not run | 1,704 |
| The peak, seeds 801 to 808: refused | 1,046 | 1,046 | Not run | 1,046 |

The six are 712001, 712006, 712011, 712019, 712023 and 712066. Neither they nor the peak show any change, so we made a load that does come near its deadlines.
Four gateways send tool calls of about 3,000 tokens to 20 hosts of the peak's mix, for a minute. A fifth sends one plain query a second, and a sixth a short call every other second. Each row sums seeds 1 to 4.

| The calls' load and deadline | Calls lost, as it is | Once two have given findings | Plain queries lost of 240, as it is | With that rule | Further hearings |
|---|---|---|---|---|---|
| 0.8 of the hosts' summed speed, 30 s | 188 of 500 | 128 | **0** | **22** | 10% |
| Twice that speed, 30 s | 1,008 of 1,248 | 950 | 10 | 10 | 40% |
| Twice that speed, 15 s | 1,164 of 1,248 | 1,165 | 26 | 25 | 18% |

We kept none of the three, though they lose fewer in all. In an overload most cases come near their deadline, so each asks more jurors because of queues that those hearings lengthen, which the design forbids.
And hearings go ahead of prompts, so a user who only chats pays: in two seeds of four, that gateway refused 10 and 12 queries as `overloaded`, where it had refused none. The other two rules refuse as many in those two seeds.
In 711009, too, the calls that no longer miss their deadline are matched by refusals, or nearly.

**The fix.** With [circles](../circles.md#late-jurors), a juror is late at twice the others' time plus the cost of replacing it. In a load like the last one, no plain query was refused.
Waits still take no account of the deadline, so a call can miss it while most of its jurors are busy. Seeds 710713 and 710714 pass, though their scenarios may have changed since. 711009 still fails at `db84c6f7`: one call, of 335 queries in calm, misses its deadline.

**Test.** `tests/audit/test_agents.py::test_a_long_tool_call_does_not_wait_out_its_deadline_for_two_jurors_while_others_are_idle`.

## Refusing at once

This is K78. We tried holding a program's calls back while its last ones had taken over four fifths of their time, and refusing those whose time left was under 1.25 times that.
With two calls a second at eight hosts, and deadlines of 15 s, some were then refused, and others still ran out their time. A gateway learns that jurors are slow only from calls that have ended. So it was not kept.

`tests/gateway/test_busy_jurors.py::test_a_tool_call_that_cannot_be_checked_in_time_is_refused_and_not_begun` has that load, and is expected to fail.

### A forecast for each juror

In that load 10 of 30 calls run out their time. A poll asks whether most jurors are behind, and knows no deadline. But a call needs six passes, so it goes at the pace of its slow jurors, who take 3 s for each.

So we built a forecast that needs no call to have ended. For each member of a new call's circle, the gateway summed the tokens of its own open calls there, and divided by that member's listed speed.
The call waited while one member's time, plus a second, was more than it had left. A gateway's only call never waited.
Each cell has the calls that were served, ran out their time and were refused, summed over seeds 1 and 2. Calls have 3,000 tokens, and come twice a second unless the row says otherwise.

| Hosts and deadline | As it is | By the slowest member | By the second slowest | By the median |
|---|---|---|---|---|
| 8 of mixed speeds, 15 s | 44, 14, 2 | 37, 0, 23 | 42, 2, 16 | 42, 2, 16 |
| 8 of one speed, 15 s | 55, 2, 3 | 51, 0, 9 | 53, 0, 7 | 54, 0, 6 |
| 20 of mixed speeds, 15 s | 51, 9, 0 | 41, 0, 19 | 47, 3, 10 | 51, 9, 0 |
| The same, with eight calls at once | 16, 0, 0 | 14, 0, 2 | 16, 0, 0 | 16, 0, 0 |
| 8 of mixed speeds, 30 s | 60, 0, 0 | 54, 0, 6 | 60, 0, 0 | 60, 0, 0 |

None was kept. Only the first ends the misses, and it serves 197 calls in place of 226, with refusals in two loads that are served whole today. The others still miss deadlines, and serve fewer too.
Where we timed them, refusals came after 5 to 8 s, and not at once. The forecast doesn't know whether a slow juror will be replaced in time, and sees no other gateway's calls.
