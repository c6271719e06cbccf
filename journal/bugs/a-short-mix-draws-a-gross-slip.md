# A short chat drew a gross slip from an honest host

Status: fixed

We found it while testing whether [a gross slip may drop a host](some-cheats-are-never-dropped.md) (K20). `experiments/real_models/unmarked.py` is the search.

**How it showed.** A chat of 88 tokens ends in 77 that SmolLM2 never learnt. On the 360M model, a host that reads it in slices of 32, as a slow one does, gets other logits than a juror that reads 64 or more at once.
In 4 of 37 random mixes, two logits moved apart by more than a blunder's 10.5. We searched seeds for two of them, at a temperature of 2, and each took about a million tries and under a minute.

| Prompt's tokens | Seed | Margin | Spread | Mark | Grade |
|---|---|---|---|---|---|
| 88 | 934292 | 11.6 | 1.06 | None | Gross slip |
| 103 | 1181402 | 10.7 | 0.80 | None | Gross slip |

That grade suspends. Both pass if host and juror read in like slices. We ran the engine alone, on one kind of CPU, and no network.

**Cause.** [Runs of alike tokens](../alike-tokens.md) were looked for only from a context's 128th token on, and tokens with different ids are no short run. But at places 88 to 103, such a mix half wakes the one neuron that makes the first token an attention sink.

**Fix.** A shorter context is a run as soon as it has as many alike tokens as a whole stretch needs, which is 71.

| Other searches | Most that two logits moved apart |
|---|---|
| 360M: 61 mixes with 10 or 12 nearly alike words, at places that the new rule leaves unmarked | 2.6 |
| 360M: 3,072 tokens, of which just over half are untrained, in blocks or in turns | 1.8 |
| 360M: a climb by gradient on that neuron, and then 264 endings. The new rule marks it | 5.7 |
| 135M: 6,144 tokens, of which 53% are "forgettable" | 1.3 |
| Granite: eight short texts of ids, signs, runs and cycles | 2.4 |
| Granite: a climb by gradient on its own such neuron, for 200 s | The neuron stayed asleep |

We had guessed that the stronger the sink, the worse. But at a third of the first token's strength, two readings agreed better than on prose.
We only read the code for grammars, given tokens, penalties and thinking budgets, and saw no step that host and juror take differently. A transcript under 0.5.0's rules is no evidence at all.

**Test.** `test_a_host_marks_its_answer_after_such_a_mix_in_a_short_chat` fails without the fix.

**Cost.** About 0.3 ms for each token of an answer at places 71 to 127. None of the openings of 1,363 of this project's files is a run.
