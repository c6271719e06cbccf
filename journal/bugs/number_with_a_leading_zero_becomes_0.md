# A number with a leading zero became 0

Status: fixed

Script: `number_with_a_leading_zero_becomes_0`. Found in 0.7.0 by an independent tester, a model.

**How it showed.** "Month: 09" completed as 0, 5 times of 5 on SmolLM2, though the model wanted the 9 at 84 to 95%. `The "Best" Years` became `"The "`.

**Cause.** The mask held a value to JSON's own grammar, so a model that had begun one wrongly had to end it there.

**Fix.** By [the one rule](../what-the-model-meant.md), nothing is denied within a number or a free string, or just after one. The gateway drops leading zeros, and fails what has no single reading.

**Test.** `tests/models/llama/test_meant.py` and `tests/models/test_mending.py`
