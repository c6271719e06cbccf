# A failed first start counted as lost records

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

An independent tester, a model, found `failed_first_start_counts_as_lost_records` in [the new register](../who-has-read.md), before its release.

**How it showed.** A gateway's first start failed on a misspelt file. On its standbys it later refused 4 of 4 new prompts with examples.

**Cause.** A key from an earlier start, with no register beside it, was taken for a restored one. The failed start had made that key.

**Fix.** The start that makes a gateway's key writes a count of 0 to `conversations/syncs`, and the first run raises it. A restored key has no such file, and is doubted as before.

**Check.** The script and its control serve 4 of 4. `tests/gateway/test_register_file.py::test_a_key_counts_as_used_only_after_a_start_that_succeeded` fails without the fix.

**Cost.** None.
