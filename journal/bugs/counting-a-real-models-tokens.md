# The count of a real model's tokens was far off

Status: partly fixed

This is part of K37, a known issue of 0.3.0. It has no script.

**How it showed.** `count_tokens` gave 6 for a prompt that SmolLM2 counts as 34.

**Cause.** A gateway has no tokenizer for a real model. The estimate was four bytes a token, with no template.

**Fix.** It adds a usual template, and counts each digit and punctuation mark as a token. The template's figures are SmolLM2's own, so other
models will be further off.

| Prompt | SmolLM2 | Estimate |
|---|---|---|
| One question | 34 | 33 |
| Prose | 631 | 764 |
| Figures | 1,829 | 1,828 |
| 41 short turns | 332 | 300 |
| One tool | 96 | 71 |
| Georgian | 990 | 394 |

**What is left.** An exact count needs the weights' vocabulary and template at each gateway, or a host that reads the prompt for nothing.

**Test.** `tests/models/llama/test_counts.py`. `test_the_count_of_a_prompt_in_another_script_is_within_a_quarter` is expected to fail.

**Cost.** Prose is now counted about a fifth too high.
