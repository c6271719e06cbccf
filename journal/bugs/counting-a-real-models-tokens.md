# The count of a real model's tokens was far off

Status: partly fixed

This is part of K37, a known issue of 0.3.0, and is K98 of 0.5.0. It has no script.

**How it showed.** `count_tokens` gave 6 for a prompt that SmolLM2 counts as 34.

**Cause.** A gateway has no tokenizer for a real model. The estimate was four bytes a token, with no template.

**Fix.** It adds a usual template, whose figures are SmolLM2's own, so other models will be further off. A gateway already fetches a model's vocabulary after its first answer, to hide the sizes of tokens.
It now counts with that, by taking the longest piece each time, on 16 KB of the text at most. Before then, each digit and punctuation mark is a token, and so are four other bytes.

| Prompt | SmolLM2 | With the vocabulary | Without |
|---|---|---|---|
| One question | 34 | 33 | 33 |
| Prose | 631 | 632 | 764 |
| Figures | 1,829 | 1,828 | 1,828 |
| 41 short turns | 332 | 311 | 300 |
| Georgian | 990 | 988 | 394 |
| Russian | 591 | 590 | |
| Chinese | 790 | 789 | |

Those samples lay at a fixed stride, and gave half the truth for text that alternates at it, as a tester, a model, saw. Each now lies at another place in its stride. The case `alternating` shows it.

Tools were counted without the words that explain them: 58 for 96. The count now adds those that a host writes where the template has none. A template's own may be longer.

**What is left.** A count before the gateway's first answer from that model, since it started. To fetch for a count would break the rule that nothing leaves the machine for one. No fixed rate for other
scripts suits all vocabularies. Keeping the vocabulary on disk would help only after a restart, and would record there which models the user has asked. So no fix is possible for a first count.

**Tests.** `tests/models/llama/test_counts.py`, and `test_after_an_answer_a_prompt_in_another_script_is_counted_closely` in `tests/models/llama/test_network.py`.
`test_the_count_of_a_prompt_in_another_script_is_within_a_quarter`, which has no vocabulary, is expected to fail.

**Cost.** Without the vocabulary, prose is counted about a fifth too high.
