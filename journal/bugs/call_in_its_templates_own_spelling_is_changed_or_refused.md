# A call in its template's own spelling was changed or refused

Status: fixed

Script: `call_in_its_templates_own_spelling_is_changed_or_refused`. Found in 0.7.0 by an independent tester, a model. 0.6.0 has it too.

**How it showed.** In Qwen3-Coder's form, an optional text became `null`, and `True` failed. On a scripted model.

**Cause.** Mask and gateway demanded JSON for all but plain strings, which the prompt never said.

**Fix.** Such a model is now shown the common form, and kept to it, so prompt and mask agree. See [the one rule](../what-the-model-meant.md).

The script's model always names one tool, and left it to the mask to make that the offered one. No mask does so now, and three of its four cases fail as `invalid_answer`. With a model for each tool, all four are right.

**Test.** `test_a_model_whose_form_has_no_escapes_is_kept_to_the_common_one`
