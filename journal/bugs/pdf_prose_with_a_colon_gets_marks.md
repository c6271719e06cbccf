# Stress in a PDF's prose got marks

Status: fixed

A tester, a model, found it in commit 9d86f1a1, before any release had it.

**How it showed.** A stressed phrase in prose was marked if a colon or a question mark came before it in its line, and otherwise not.

**Cause.** [The first fix for choices](a-choice-is-shown-only-by-its-look.md) took any such line for a form's question.

**Fix.** We first marked all stress, which [broke the rule for prose](pdf_ordinary_prose_and_ruled_tables_get_marks.md). Now what follows a label in a paragraph is prose if it is a sentence.

**Test.** `test_ordinary_prose_and_ruled_tables_get_no_mark`.
