# The left options of separate questions lost their marks

Status: fixed

A tester, a model, found it in commit f21fadc2.

**How it showed.** Two questions each had a ruled box of options. With both left ones chosen, the form read as blank.

**Cause.** The boxes passed for one table, and their first cells for its headings, since the text between them was skipped.

**Fix.** Text between tables ends a column of headings, and so does a row that spans one.

**Test.** `test_the_left_options_of_separate_questions_are_no_column_of_headings`.
