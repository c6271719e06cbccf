# Requests of many messages made other queries late

Status: fixed

Script: `many_messages_make_other_queries_late`. Found by an independent tester, a model, whose part was suspected wrong answers and leaks.

**How it showed.** Three requests of 32,767 messages made 4 to 7 of 40 other queries end up to 0.7 s late.

**Cause.** Each held the event loop for about 0.8 s, and they ran back to back. Measured on a busy machine, parsing took 0.5 s, and beginning
the query 0.3 s, mostly to hash each earlier turn for routing.

**Fix.** A body with 8,192 commas or more is parsed in a thread, and a conversation of 1,024 messages or more is hashed there. Such work goes one
at a time, because threads share the interpreter, and the wait counts against `Hearthnet-Deadline`. Yielding every thousand messages would have
made all four parsers asynchronous, and missed large schemas.

**What didn't work.** Moving only the parsing passed the script, whose deadlines of over 4 s have the full margin. With deadlines of 1 s, 1 and 3
of 40 were still late, by up to 0.47 s. With the hashing moved too, none was in three runs, and the latest ended 0.06 s after its deadline.

**Test.** `test_other_queries_end_while_a_request_of_many_messages_is_parsed` and `test_the_loop_does_not_hash_a_long_conversation`.

**Cost.** Large requests wait for each other. Beginning the largest query still holds the loop for 0.1 s, and so does decoding its JSON.
