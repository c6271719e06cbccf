# One user's flood shut out all new conversations with tools

Status: partly fixed

A tester, a model, found it among eight simulated hosts. A light user began conversations of 20 and 1,500 tokens.

| Refused, beside | 0.4.0 | With polls | Now |
|---|---|---|---|
| One ordinary batch of 32 calls, each with an example and 3,000 tokens | 0 of 20 | 9 | 0 |
| A stranger who sends each juror 3,500 tokens a second, of one host's transcripts | 0 of 16 | 16 | 0 |
| ... or of previews | | 16 | 0 |
| ... or of four hosts' transcripts, of 1,800 tokens each | 3 of 16, and the longer waited over 17 s | Not run | 8: all the longer ones |

**Cause.** A polled juror counted work that the new hearing would have passed: all of one lane, and jobs of up to 4,096 tokens however short the prompt.

**Fix.** No lane counts for more than half of what puts a juror behind, and previews count as one lane. A poll's sizes begin at 512 tokens.

We also tried saying "behind" only once the budget for held hearings is spent. That let in 65 conversations of a real overload, not 48, and calls still took 15 to 20 s after it, not 3 to 12 (three seeds).
The fix lets in 53, and they took 5 to 9 s. These three runs were made while [hearings had no lanes](hearings-lost-their-lanes.md).

**What is left.** A flood of three lanes or more, which keeps most jurors busy, shuts out new conversations of its size or longer. Jurors can't tell it from many light users, as with
[a modified gateway](modified_gateway_starves_light_ones.md).

**A second attempt.** One run each, with the test's flood, and with 20 honest gateways that offer five times the capacity.

| Rule | Served beside 4 hosts' transcripts, and all 8 | Median in the honest overload, and 15 s after |
|---|---|---|
| Behind at two readings | No, no | 12.3 s, 2.1 s |
| A lane that is over the limit by itself doesn't count | No, no | 15.0 s, 2.2 s |
| Behind at three readings, as now | No, no | 15.5 s, 2.0 s |
| Behind at four | No, no | 17.4 s, 2.8 s |
| No polls | Yes, yes | 35.8 s, 14.9 s |

The last row shows that a hearing does get through the flood, as those of conversations under way must. Only admission fails. This flood is one transcript a second, which is what as many honest new conversations bring.
A stranger needs no host for it, since any host signs an answer for whoever asks. So a juror that ignored it would ignore them too.

By argument: a juror could discount what arrives after it has said that it is behind. But a slow one gets such work from honest gateways all day, and once it had given up, those that it let in would keep it so.
Tickets go to whoever polls most. Only an entry could count a stranger's hearings, and a stranger can use every entry.

**Tests.** `tests/audit/test_polls.py`. `test_a_flood_of_several_lanes_shuts_out_no_conversation` is expected to fail.

**A third attempt.** What is left is K83. We let a call ignore polls after 3 s, if its gateway had no open case. The flood's test still failed.
And after a minute's honest overload by 30 gateways, the median of later calls rose to over 15 s. So it was not kept.

**A fourth attempt.** We traced the test's flood. The first jurors polled have 6 to 7 s of hearings to read, and all say that they are behind. Yet a call that ignores them is done in 5 s, since lanes take turns.
So we built two rules for leaving a flood out of a juror's count. Each figure is one simulated run.

| A juror doesn't count | Of three calls beside the flood | The tests of honest overloads |
|---|---|---|
| As it is | All are refused after 4.6 s | Pass |
| Hearings that come after it has been behind for 3 s, whose senders seem to ignore polls | One is served | Pass |
| Up to four lanes, of those that hold over half of its limit | Two are served | Two of three fail: a step under way takes 5.9 s where 4 are allowed, and calls miss their deadlines |

Neither passes the flood's test, so neither was kept. The second also gives way to a stranger who uses more hosts' answers.
