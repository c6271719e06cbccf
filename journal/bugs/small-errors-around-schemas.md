# Four small errors around schemas and prompts

Status: fixed

Testers and reviewers, which are models, found these. None has a script, and each test failed before its fix.

| Error | Cause and fix | Test |
|---|---|---|
| A raw prompt with no known token was refused in words that blame the chat template, which it doesn't use | A gateway chooses its words by the field that hosts name. They now name `prompt` | `test_a_raw_prompt_without_a_known_token_is_not_blamed_on_the_template` |
| `[^--/]` let a hyphen through | [Our addition to the class](grammar_allows_what_the_gateway_then_rejects.md) made `--` an operator. A first hyphen is now escaped | `test_a_negated_class_keeps_out_what_json_escapes` |
| After a check had broken off, a key such as `\users` failed a right answer, and 48 KB of such text took 4.2 s | The search for escaped keys began anew at each escaped backslash before a `u`. Those are taken out first | `test_a_backslash_before_a_u_is_no_escaped_key` |
| `audit_scored_tokens` counted 277 tokens for 1,000 digits | It left the model out of the count, which can no longer be done | `test_scored_tokens_are_counted_as_the_model_reads_them` |
