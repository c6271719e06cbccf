# Stress in a PDF's prose gets marks

Status: kept by choice

A tester, a model, found it in commit 9d86f1a1, before any release had it.

**How it showed.** A stressed phrase in prose was marked if a colon or a question mark came before it in its line, and otherwise not.

**Cause.** [The first fix for choices](a-choice-is-shown-only-by-its-look.md) took any such line for a form's question.

**Why it stays.** We built a reader that told sentences from answers, and it [left choices unmarked](../marking-a-pdf-s-looks.md). A needless mark is the lesser error.
So stress is now always marked, with a colon or without. The mark is true, since it names only the look. Prose in one look gets none, nor do headings in a size of their own.

**Test.** The prose in `test_printed_pages_are_read_as_they_were_written` must have no mark.
