# A nullable field got a made-up value

Status: fixed

Script: `nullable_field_gets_a_made_up_value`. Found by an independent tester, a model. 0.5.0 has it.

**How it showed.** Told to use null for what a note didn't state, Granite gave a patient the age of 35, and jurors passed it. OpenAI's JavaScript client writes Zod 3's `nullable()` as `"nullable": true`.

**Cause.** That keyword is OpenAPI's, so the grammar ignored it and forbade null. The model, which reads it, had to write something else.

**Fix.** Hosts widen such a schema to take null, and the gateway's check agrees. Each keyword is widened where it stands. Wrapping the schema in an `anyOf` is shorter, but would break references that lead through it, which Zod's converter writes.

**Test.** `test_a_nullable_value_may_be_null_and_nothing_else_that_is_new`, whose 20 cases failed before. The script holds.

**Cost.** A client that sends the keyword, and checks answers with a validator that lacks it, may now refuse a null.
