# A stop that named a control token was ignored

Status: fixed

Found in 0.7.0 by an independent tester, a model. 0.6.0 has it too.

**How it showed.** A raw completion with `stop: ["<|im_start|>"]` went on into the next turn.

**Cause.** Control tokens have no text, and stop strings are looked for in text.

**Fix.** After a control token that a stop string has in it, hosts and jurors allow only an end token. So the stop `<|im_start|>user` also ends an answer at `<|im_start|>assistant`.

**Test.** `tests/models/llama/test_turn_ends.py`
