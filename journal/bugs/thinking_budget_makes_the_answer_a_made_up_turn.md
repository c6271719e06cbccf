# A spent thinking budget made the answer a made-up turn

Status: fixed

Script: `thinking_budget_makes_the_answer_a_made_up_turn`. Found in 0.7.0 by an independent tester, a model.

**How it showed.** On SmolLM3, the answer after a budget of 48 tokens began "user", or "assistant", 3 times of 3.

**Cause.** The budget forced a bare `</think>` in mid-sentence, where the template gives it a line of its own. The model then wrote `<|im_start|>`, which has no text and ended nothing.

**Fix.** The closing gets its new line if the template spells it so. After any control token that the template puts between turns, only an end token may come.
An answer with a budget and nothing after its thought fails.

**Test.** `tests/models/llama/test_budget.py` and `tests/models/llama/test_turn_ends.py`
