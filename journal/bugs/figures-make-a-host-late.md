# A prompt of figures got an honest host called late

Status: fixed

It has no script. An independent tester, a model, saw it once on `smollm2-360m`: 7,637 tokens of figures were cut off after 157 s, with a complaint, and answered after 248 s.

**Cause.** [The default deadline](default_deadline_is_a_third_of_the_documented_one.md) had learnt that a real model may take a token for each byte. The longest wait that a gateway believes still
went by a quarter of that, so it overruled the patience that the same gateway had given.

**Fix.** Both use `most_tokens`. The patience still bounds the wait, so a staller gains nothing that routing hadn't granted.

**Test.** `tests/overlay/test_exchange.py::test_a_real_model_may_take_a_token_for_each_figure_of_a_prompt`.
