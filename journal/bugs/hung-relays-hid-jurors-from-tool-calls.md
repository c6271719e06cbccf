# Hung relays hid jurors from tool calls

Status: fixed

An independent tester, a model, saw this and left it as a lead. It has no script.

**How it showed.** Three of seven relays hung for 7 to 13 s while three of twelve hosts died. In 24 simulated runs, 7 of 1,440 tool calls were refused as `no_jury`. 0.3.0 refused none.

**Cause.** A juror that is asked through a hung relay seems to be away, and soon eight of the nine live hosts did. 0.3.0 needed two jurors, and [a lead of six](../a-lead-of-six.md) needs five here.
A new query waits only 3 s for an outage.

**Fix.** It waits 10 s if four or more of a host's readers seem to be away at once. The two runs that had refusals now have none.

**What failed.** Waiting whenever any reader seemed away. Among five people of whom one had really died, the waiting tool calls then cost two plain queries.

**Test.** `test_tool_calls_wait_for_jurors_who_only_seem_away_while_three_relays_of_seven_hang`.

**Cost.** In a real outage that the ledger has yet to show, a tool call may be refused after 10 s, not 3.

## Again, with three away

Seed 1400078 of `hearthnet lab run random` refused one held answer as `no_jury`, on five hosts with one relay paused. Meanwhile that gateway's other answers were passing their jurors.

**Cause.** A juror that had missed one request seemed away until its rest ended, even if it replied to others meanwhile. Only an answer that it had written ended that, and a resting host is given none to write.

**Fix.** Any frame from a host ends its absence. It still rests as a writer. The seed passes, and p99 of the time to first text during that pause is 1.7 s, where it was 9.4.
Waiting from three away, and not four, would also have passed the seed, but only by waiting out the mistake.

**Test.** `test_a_juror_that_has_been_heard_since_no_longer_seems_away`.
