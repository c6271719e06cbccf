# A repeated chat cost its gateway more each time

Status: fixed

Found by an independent tester, a model, with the script `repeated_chat_slows_its_gateway`.

**How it showed.** A program repeated one chat of two turns. The gateway's CPU for each rose from 15 to 45 ms over 1,200 repeats. Under 0.5.0 it stayed at 8 to 11.

**Cause.** A prompt that is sent again joined all conversations filed under it, and then filed them all anew with its own. So the list grew by one each time.

**Fix.** It joins only the 16 at the old end of the list. Those have had each repeat's readers and carriers recorded in them, which the newest have not.

**Test.** `test_a_chat_that_is_repeated_keeps_all_its_readers_in_few_records` finds 200 records without the fix. The script now goes from 13 to 14 ms, with 17 at most, and its control holds.
