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

Seed 731357 may be this too, and is not traced: in calm 18 of 171 queries don't complete, the first an agent's, as `overloaded`. `8b35f77` gives the same.

**Tests.** `tests/gateway/test_open_overloads.py::test_tool_calls_can_use_nine_tenths_of_the_hosts_summed_speed` passes on equal hosts, and is expected to fail on the peak's mix, which completes 140 of 147.
The median has `tests/audit/test_agents.py::test_a_few_slow_jurors_keep_no_held_answer_from_beginning`.
