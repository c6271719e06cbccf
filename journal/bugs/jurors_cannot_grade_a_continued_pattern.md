# Jurors gave no grade to a host that continued a pattern

Status: fixed

Found by an independent tester, a model, with the scripts `jurors_cannot_grade_a_continued_pattern` and `broken_schema_after_a_host_change_blames_the_second_host`.

**How it showed.** A string had the pattern `.{20,200}`, and its host was killed 22 to 39 tokens in. The second host finished rightly, no juror graded its part, and an audited query failed as `answer_unchecked`.
Once [a broken grammar became a refusal](word_limit_pattern_is_called_an_outage.md), whose part is always audited, `.{50,500}` left an honest second host's case undecided too.

**Cause.** llguidance limits the work of one mask, and each mask reuses what earlier ones found. Hosts compute a mask for every given token, but a juror only advanced over them. Its first mask then passed the limit, and it lost the grammar.

**Fix.** A juror computes the masks for earlier hosts' tokens too, so its matcher takes the same steps as the host's.

**Test.** `tests/models/llama/test_broken_grammars.py::test_jurors_pass_a_host_that_continued_a_pattern`.

**Cost.** One mask for each earlier token, as for a first host's part. They count against the juror's time for the schema.
