# Slow jurors fill up while fast hosts have room

Status: open

It has no script. Seed 710037 of `hearthnet lab run random` showed it. It is a form of [the overload by tool calls](tool-calls-overload-the-peak.md).

**How it shows.** With no fault on, 18 of 586 queries were refused as `overloaded`. The seed now loses none there, but a gateway refuses a call that is sent up to 15 s after a heal, and serves again after 17.1 s.
That is chance: small changes of timing move its losses between 0 and 37.

**Cause.** The network is truly full. In one run its 17 honest hosts read 37,000 tokens a second (computed from its cases), of a summed speed of 49,000. That is the three quarters which [mixed hardware delivers](../checks-under-overload.md).
Jurors are drawn evenly, since colluders would claim any speed. So each is asked for at least 1,300 tokens a second (computed), and five of them read 1,000. Their findings take 10 to 40 s, and a fast juror's 0.3 s.
Where few jurors may read a prompt, a case can't do without them.

**What we tried.** The table has the queries lost in calm, of about 580. The first column is the seed, and the others have its first fault moved by 0.3, 0.6 and 0.9 s.

| | | | | |
|---|---|---|---|---|
| As found, with the newest shedding | 9 | 22 | 12 | 0 |
| **The gate on slow findings goes by each case's median** | 28 | 6 | 37 | 0 |
| That, and an audit by lottery waits three times as long for any juror | not run | 1 | 13 | 0 |
| That, but only while two or more are equally slow, as a held one does | 0 | 0 | 14 | 0 |
| The last, with the old gate | 0 | 31 | 10 | 30 |

No row cures it, and the differences are within the noise. We kept the median, since three slow jurors of 15 shut the gate while all the others had room, but it shows no gain here by itself.
The longer waits save readings, since 25 audits of documents had cost 58. But they also let silent jurors hold up an audit, and the fourth row failed
`test_a_juror_that_keeps_coming_and_going_does_not_stop_others_being_asked`. We didn't keep them. Asking fast jurors more often would give colluders the seats.
[Giving a case its query's deadline](a-tool-call-waits-out-its-deadline.md) changes none of this seed's losses.

**Tests.** `tests/gateway/test_open_overloads.py::test_tool_calls_can_use_nine_tenths_of_the_hosts_summed_speed` passes on equal hosts, and is expected to fail on the peak's mix, which completes 140 of 147.
The gate on slow findings is [gone](../one-gate-for-jurors.md), and the mix now completes 116.

## Five seeds, traced

We logged each host's busy time, each case and each refusal, once for each seed, on `39dfa0c6`. In all five, the hosts that read 1,000 tokens a second are always busy while queries fail, and those that read 6,000 have room.

| Seed | Lost | What adds to it |
|---|---|---|
| 710037 | 40 of 584 in calm | The mid-speed hosts are full too, so polls refuse new conversations. A sample with a late juror takes up to 13 hearings, where one is usual |
| 711009 | 2 of 331 in calm, at their deadlines | A late juror counts against the lead. So slow held answers take 8 to 25 hearings, which fill the mid-speed hosts. One lost call had ten passes, and five jurors missing |
| 731357 | 83 of 771 beside and after a batch | Every answer is audited. The fast hosts write most of the batch, so their cases become overdue, and gateways stop using them. For 100 s they write next to nothing, and the slow hosts write in their place |
| 1100052 | 68 of 761 in calm | Two of five hosts are slow and [three jurors must pass](small-networks-ask-one-juror-more.md), so a slow host reads every held answer. They also spend two fifths of their time writing, while the fast one is 70% idle |
| 1500008 | One call | Polls are full for a few seconds, and a new conversation waits only 5 |

| Trial | Result |
|---|---|
| Keep using a host whose overdue case has some finding | 731357 loses 41, and service returns in 3.9 s, not 20.8. But three of those end unchecked. In 1100052, 55 miss their deadlines in calm, not 10 |
| Ask the two slow jurors last in 1100052 | It loses 29 in calm, and service returns 1.6 s late |

Neither makes a seed pass, and we kept neither. Barring a host is what keeps unchecked work from piling up, and one colluder's finding should not lift it.

Two later seeds have the same cause. We logged hosts' busy time and each refusal in the three runs that fail after 0.5.0. All that they lose in calm are new conversations with tools.

| Seed | 0.5.0 | `e851e7e9` | `24278f86` | While calls are refused |
|---|---|---|---|---|
| 2200016 | 5 of 469 lost in calm | Service returns after 15.2 s | 8 of 466 lost in calm | Four hosts have just woken from a long sleep. Three slow jurors read for 96% of the time or more, and the two fast hosts are over half idle. The refusals are for full jurors |
| 2200222 | 1 of 481 lost in calm | 1 of 477 lost in calm | Passes | Seven slow jurors read for 96% of the time or more. The gateway avoids all four fast hosts, whose [cases are overdue](overdue-audits-send-prompts-to-slow-jurors.md). The others are full, so a call is refused after 9.7 s |

Nothing was aimed at 2200222, so its pass may be chance.

What is open here is K77 of the list for 0.5.0. No further fix has been built since.
