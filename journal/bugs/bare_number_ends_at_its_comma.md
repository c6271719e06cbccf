# A bare number ended at its first comma

Status: fixed

Found by an independent tester, a model, with the script `bare_number_ends_at_its_comma`. No release had it.

**How it showed.** Under the schema `{"type": "integer"}`, "12,500" came back as 12, complete and audited.

**Cause.** Where an answer may end, the end token gains the chances of all forbidden ones, so that a model which would go on to prose stops. A bare number may end after any digit, so its comma became the end.

**Fix.** That is not done after a digit. The script holds.

**Test.** `test_a_bare_number_does_not_end_where_the_model_would_put_a_comma`, which failed before.
