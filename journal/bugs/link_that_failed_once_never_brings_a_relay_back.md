# A short link that failed once never brought a relay back

Status: fixed

Script: `link_that_failed_once_never_brings_a_relay_back`. Found by an independent tester, a model. Our fix for [an old link in the command](old_link_in_the_command_hides_a_second_ledger.md) caused it.

**How it showed.** A relay was away while the others moved. Its first try of a new link failed, and every later start with that link stayed `cut_off`.

**Cause.** A start that fell back on its folder still noted the link as used, and a used link gives a whole relay no checkpoint.

**Fix.** A link is noted only once it has given a file.

**Test.** `test_a_new_short_link_that_failed_once_is_still_new`.
