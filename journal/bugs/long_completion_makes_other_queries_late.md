# One long completion made other queries late

Status: fixed

**How it showed.** A tester, a model, found it. Beside a completion with `n` 16 that went on from 500 KB of a table, other programs' queries ended 0.3 to 3.1 s late.

**Cause.** The continued text was searched for triggers on the loop, anew for each choice, at up to 0.49 s each.

**Fix.** It is searched once for each prompt, in the reader's thread, and each choice takes a copy of the result. A thread alone would not have been enough, since a regular expression keeps the interpreter until it ends. So the text goes in pieces of 4,096 characters. Routing's outline is also made once for each prompt, and counting tokens has left the loop too. In five rounds, none of 75 other queries was late.

**Test.** `tests/gateway/api/test_turns_of_the_loop.py`.
