# Short columns of prose were sent side by side

Status: fixed

A tester, a model, found it in the first version of this release's reader. 0.7.0 did not have it.

**How it showed.** Columns of under six lines, and German ones, came line by line with the gutter between.

**Cause.** Prose was told by four lines that begin in lower case.

**Fix.** Two long lines that run on into the next are enough, and lines that fill their column count too. To follow the order of drawing alone would part a form's answers from its questions.

**Cost.** Indexes and lists in columns still come side by side, as the page has them.

**Test.** The columns in `test_printed_pages_are_read_as_they_were_written`, and `test_long_answers_that_are_drawn_after_all_questions_stay_beside_them`.
