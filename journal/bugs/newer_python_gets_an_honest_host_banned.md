# A host on a newer Python was dropped for an emoji

Status: fixed

Script: `newer_python_gets_an_honest_host_banned`. Found by an independent tester, a model, who was trying the fixes to prompts. It is older than those.

**How it showed.** A model's template printed tools with `| string`, as Apriel 1.6's does. One host ran Python 3.13, and its jurors 3.11. A tool's description held an emoji of Unicode 15, and that host was dropped for its answer.

**Cause.** Python's `repr` escapes whatever its own Unicode tables don't know. So the host and its jurors built different prompts.

**Fix.** Such text is escaped by the tables of Unicode 3.2, which every Python carries, and characters that those don't know are shown as they are. The script then dropped no host of eight.

**Test.** `test_a_template_that_prints_a_tool_as_python_does_shows_the_same_text_on_every_python`.

**Not tried.** A template's `upper`, `lower` and `title` go by the same tables.
