# A template that prints a tool spells out our mark

Status: fixed

It was a lead of an independent tester, a model. It has no script, and was shown only within one process, with a template written for it.

**How it showed.** With `{{ tool | string }}`, a description `a<b` reached the model as `a<\ud800b`.

**Cause.** A lone surrogate follows each character of a user's that could begin markup. Python prints a mapping's strings with `repr`, which escapes it.

**Fix.** The strings of tools and calls keep the mark in their `repr`, so it still splits markup and is then removed. A list that a template builds from new strings, such as by `split`, is not covered.

**Test.** `test_a_template_that_prints_a_tool_as_python_does_shows_its_text_as_it_is` in `tests/models/llama/test_prompts.py`.

**Cost.** None is known. Only prompts that had the escape change.
