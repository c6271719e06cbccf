# A whole tool call was thrown away when its model's last host stopped

Status: fixed

Script: `whole_tool_call_is_thrown_away_when_its_models_last_host_stops`. Found by an independent tester, a model. 0.3.0 doesn't have it.

**How it showed.** A model's only host finished a tool call and stopped in good order. 29 s into a long check, with every juror at work, the query failed as `no_verified_host`.

**Cause.** An answer that waits for jurors asked whether a new attempt could begin, which takes a host.

**Fix.** Where no host is left, it asks only whether the model has jurors.

**Test.** `test_a_whole_answer_waits_for_its_jurors_though_its_model_has_no_host_left`.

**Cost.** None.
