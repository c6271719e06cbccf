# Colluders read most held answers

Status: open

This is K34, from the threat model of 0.5.0. It has no script.

**How it shows.** A held answer has a writer and six readers. If 15% of 200 members collude, one of them is among those seven 69% of the time. It is about 79% where slow jurors are asked last
and colluders claim to be fast. Both are computed.

**The attempt.** We tried smaller leads, as was proposed for text that is held only for a link. These are exact, for the real pass rule among 200 members.

| Lead | Colluders read | They pass one forgery in |
|---|---|---|
| 2 | 39% | 36 |
| 3 | 48% | 232 |
| 5 | 63% | 10,900 |
| 6 | 69% | 79,700 |

Among 60 whole simulated hosts, nine colluders read 104 of 150 answers at a lead of six, and 60 at two. It was not kept: one forged link shows its writer the user's address, beside a prompt that it has read.

**Why no rule does much better.** Colluders act as honest jurors do until all readers are theirs. With five readers that happens 1 time in 20,800, whatever the rule. So the bound takes six, and 69% follows.
[Circles](../circles.md) already keep a conversation's readers the same, and a trusted juror reads alone.

**Test.** `tests/ledger/test_open_collusion.py::test_colluders_read_under_half_of_the_answers_that_jurors_must_pass` is expected to fail.
