# A valid list failed in a union of objects

Status: fixed

A tester, a model, found it with the script `valid_list_fails_in_a_union_of_objects`. It came with `762bbe85`, and was never released.

**How it shows.** Two objects of a union share a key, with a list of numbers in one, and of numbers or null in the other. The valid `[3, null, 5]` ended as `invalid_answer`. So did `"10 AM"`, where one object has a time and the other any string, which is an older fault.

**Cause.** Both objects' rules are open at once. The narrow one ended the answer at what only the wide one allows. The seeded test of masks seldom draws a union whose options share a key.

**Fix.** The mask ends an answer only at what can't be JSON. An item of another type, or a time with words, is written out, and the gateway refuses it if no option fits. That costs the rest of such an answer's tokens, and takes eight rules that end an answer out of the grammar.

**Test.** `test_a_value_that_fits_one_option_of_a_union_is_not_led_astray_by_another` draws unions whose options have the same keys, and other types.
