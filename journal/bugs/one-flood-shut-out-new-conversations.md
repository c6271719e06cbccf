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

**Tests.** `tests/audit/test_polls.py`. `test_a_flood_of_several_lanes_shuts_out_no_conversation` is expected to fail.
