# One null keyword turned off the checks beside it

Status: fixed

Script: `one_null_keyword_turns_off_a_tools_checks`. Found in 0.7.0 by an independent tester, a model. 0.6.0 has it too.

**How it showed.** Beside `"enum": null`, 25 passed a `maximum` of 10.

**Cause.** The checker caught a malformed keyword's error around all of a schema's keywords.

**Fix.** It checks each keyword by itself.

**Test.** `test_a_malformed_keyword_switches_off_no_other` adds null keywords to random schemas, and compares with another validator's result without them.
