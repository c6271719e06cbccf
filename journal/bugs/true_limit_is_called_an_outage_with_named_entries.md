# A true limit at named entries was called an outage

Status: fixed

Script: `true_limit_is_called_an_outage_with_named_entries`. Found by an independent tester, a model. Our fix for [a last carrier that lies](a_last_carrier_that_lies_holds_a_tool_call.md) caused it.

**How it showed.** Among six people, a gateway named two entries, whose `entry_rate` it shared with others. Of 107 plain queries 10 were refused as `no_relays` or `no_verified_host`, where none of 88 had been.

**Cause.** Once a host of one entry's operator had the prompt, only the other entry was left, and its true refusal was taken for a lost path.

**Fix.** Entries that the user named are believed, as they were before.

**Test.** `test_a_true_limit_at_named_entries_is_waited_out`.

**Cost.** A named entry that lies can hold a query for half of its time. Without named entries and with one relay down, the tester saw a false `no_relays` in 5 of 147 queries, against 2 of 139 before that fix.
