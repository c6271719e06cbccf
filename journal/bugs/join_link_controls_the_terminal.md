# An error printed a join link's control characters

Status: fixed

**Script:** `join_link_controls_the_terminal`. Found by an independent tester, a model, whose part was privacy and guards.

**How it showed.** An escape sequence in a link's address, or in the name of a card's field, reached the terminal.

**Cause.** `main` printed a `SetupError` as it was, and some quote their input.

**Fix.** `main` escapes every such error.

**Test.** `test_an_error_does_not_let_a_join_file_control_the_terminal` in `tests/node/test_failed_starts.py`.
