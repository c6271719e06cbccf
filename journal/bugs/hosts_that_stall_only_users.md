# A host that stalls only users is never punished

Status: partly fixed

This is K25 of the list for 0.5.0, and an earlier K12, known from the threat model. It also covers hosts that drip tokens, silent and discreet jurors, and a flood
of a host's own answers.

**How it shows.** The test bed's `picky` host stalls every user and answers every probe. It stays verified. Each gateway
avoids it for up to ten minutes and asks another host, so it costs time, and no answer.

**Cause.** A stall leaves nothing signed, so jurors must see it themselves, and a host can tell their probes from
queries.

**Attempts.** We built four, and ran each on whole nodes in simulated time. None was kept.

| Attempt | Against the cheat | Why not |
|---|---|---|
| Jurors take a gateway's complaint as silence | Suspended in 2 s | One stranger's complaint suspended an honest host in 1 s. Gateways have no names |
| The probe is the prompt that was stalled | Suspended in 26 s | A host that answers what it has seen before was still verified after 90 s. And the whole jury reads that prompt |
| A probe that gets under 5 tokens a second counts as silence | Not run | An honest host that gives 3 was suspended in 38 s. To drip is to be a slow host |
| Jurors with no finding on a conviction lose their seats (only counted) | Not run | 6 of 15 honest jurors had none in each of three convictions, since a case ends at its quorum. 1 to 6 never graded it |

Whatever a juror sends, it sends later than the user, and only the nameless user saw the first stall. A discreet juror is
a silent one whenever it could be contradicted.

**The flood, partly fixed.** A juror's lane for one host holds ten transcripts, and the largest gave way. So a cheat could
push any real hearing out with a burst of tiny true answers, at no cost. Now the newest of the commonest size gives way.

| A cheat among six hosts, three seeds | Seconds until its verdict: before | Now |
|---|---|---|
| No flood | 31, 27, 37 | The same |
| Bursts of 11 tiny answers, twice a second | None in 90 | 31, 53, 37 |
| Four answers a second, as large as the user's | 77, none in 90, 51 | The same |

A flood of the same size can't be told from users, so a hearing gets in by chance. Each failure puts the host on
[probation](../every-case-ends.md) at that gateway, and one juror's fail opens a lane that the flood can't reach.

**Tests.** `test_bursts_of_tiny_transcripts_cannot_push_an_ordinary_one_out_of_its_lane` shows the fix.
`test_a_host_that_stalls_users_and_answers_probes_is_suspended` is expected to fail. With the `stall` kind it passes.
`test_a_juror_that_never_gives_a_finding_loses_its_seat` is expected to fail too. Since 0.5.0 a flood [only delays a hearing](../filing-again.md).
Dripping has no test, since a host that drips is one that is slow.

**A juror's rate of findings.** We then counted each juror's findings on the ledger over three or four convictions, among 40 whole simulated hosts, to unseat those with none. In three runs the mute and the discreet juror had
none, and every honest one had some. But a gateway chooses whom it asks, and a stranger can have its own free keys convicted. In two runs with cheats that answer probes honestly, we kept hearings from one honest juror, and it
had none either. So the rule would let anyone unseat any juror, and we left it out.

Probes that a host can't tell from queries would have to be [users' own](../lending-real-queries.md), which is the second attempt above.

**A false speed.** Only a juror's own probe could show that, and a host can tell probes from queries. So a liar can decline each as busy, which is just what a full honest host does. No rule on those replies can punish one and spare the other.
