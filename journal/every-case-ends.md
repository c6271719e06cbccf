# Every case ends

## The problem

A case had no timer, and an overdue one barred its host. So whatever jurors couldn't grade took a host out of a
gateway's use for 20 to 30 minutes: [a schema](bugs/one_schema_makes_a_gateway_refuse_everything.md), [a retired
model](bugs/retired_model_blocks_hosts.md), or [a tie](bugs/one_liar_takes_all_queries.md).

## Options

| Option | Why not |
|---|---|
| Mend each cause | The next request that can't be graded does the same |
| Close the case, with nothing against the host | A cheat escapes by being hard to grade |
| Close it, and draw the host's next answer for an audit, as 0.3.0 did after a doubt | That answer completes before its audit, every time |
| Never bar, and only confirm | Text would be shown with no jury there, and full jurors would get six hearings for one |
| **Bar while the case is young, then close it, and have jurors pass the host's answers until one does** | Chosen |

## The choice

A case stalls after 30 s, in all, in which no finding is on its way. A colluder can say for ever that it is at work, so
it also stalls after 30 waits for a juror, which is two minutes for a short prompt. Time is counted in ticks, and only
while the gateway is linked and leased and the jury is in session. So a case outlives an outage, and a cheat is still
judged after it. A stalled case with a fail goes on, but bars its host only if over two fifths have failed it.

Probation has no time limit. The old note of an unchecked host lasted ten minutes, and among 3,000 hosts a gateway
seldom meets one again so soon. It is in memory only, so a restart forgets it.

Two details came from thinking through small networks:

- Probation's lead is six, or all who may read if they are fewer. With one of five people away, one juror may read, and a
  strict lead would have kept an honest host out of use until the fifth returned. Held text gets no such relief. That
  [let one juror end a probation](bugs/a-probation-ends-too-easily.md), so now it only completes the answer.
- A host that is only unchecked streams as usual. One that a juror doubted or failed, or whose check on probation stalled
  too, has its text kept back. Otherwise each of its answers would be shown and then fail.

A user who cancels a held answer leaves its case undecided too. That costs the host one more check, and we didn't make
an exception of it.
