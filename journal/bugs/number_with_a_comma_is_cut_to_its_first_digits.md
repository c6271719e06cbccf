# A number with a comma was cut to its first digits

Status: fixed

Script: `number_with_a_comma_is_cut_to_its_first_digits`. Found in 0.7.0 by an independent tester, a model.

**How it showed.** "1,250 kg" completed as 1, and "48,300" as 48, on SmolLM2.

**Cause.** The mask took the number's comma for the object's, and then allowed only a key.

**Fix.** By [the one rule](../what-the-model-meant.md), a digit may follow that comma, and the answer then fails. 1,250 may be either of two numbers, so it isn't mended.

Three of the script's six cases now fail as `invalid_answer`, and three calls still have the first digits alone. There the model's own favourite after the comma is the next key, so no mask is at fault.

**Cost.** A bare `12,500` used to come out as 12500 on SmolLM2, by the luck of its second choice. It now fails.

**Test.** `tests/models/llama/test_meant.py`
