# JSON mode answered with its own schema

Status: fixed

Found by an independent tester, a model, with the script `json_mode_answers_with_its_own_schema`.

**How it showed.** For 4 of 6 prompts, SmolLM2's whole answer was `{"type": "object"}`.

**Cause.** JSON mode becomes that schema, and the prompt showed the model any schema, though the user had sent none.

**Fix.** For that schema and the empty one, the prompt says only "Answer only with JSON." The stand-in's prompt is unchanged. Transcripts name [new rules](../formats-of-0-6.md), since the prompt's
length is signed.

**Test.** `test_json_mode_shows_the_model_no_schema`, which fails on 0.5.0. The script and its control hold.
