# `status` misjudged how long a change of model takes

Status: fixed

A tester, a model, saw this. It has no script.

**How it showed.** With epochs of 20 s the change took over three minutes, and `status` said about one.

**Cause.** It said four epochs. Answers stay open to judgement for two epochs or 180 s, whichever is longer, and the change takes up to two epochs more.

**Fix.** It says that, and counts it from the change. It had said "in about", with a number that never went down.

**Test.** `test_a_change_of_model_is_said_to_take_as_long_as_it_does` times a change on the ledger's state machine, and compares.
