# Requests of many messages made other queries late

Status: fixed

Script: `many_messages_make_other_queries_late`. Found by an independent tester, a model, whose part was suspected wrong answers and leaks.

**How it showed.** Three requests of 32,767 messages made 4 to 7 of 40 other queries end up to 0.7 s late.

**Cause.** Each held the event loop for about 0.8 s, and they ran back to back. Measured on a busy machine, parsing took 0.5 s, and beginning
the query 0.3 s, mostly to hash each earlier turn for routing.

**Fix.** A body with over 8,192 commas is parsed in a thread. Such bodies go one at a time, because threads share the interpreter, and each
query begins before the next parse does. The wait counts against `Hearthnet-Deadline`. Yielding every thousand messages would have made all
four parsers asynchronous, and missed large schemas.

**Test.** `test_other_queries_end_while_a_request_of_many_messages_is_parsed`.

**Cost.** Large requests wait for each other. Beginning the largest query still holds the loop for 0.3 s, of the 0.65 s that an ending has to
spare. Endings have less with a deadline under 4 s, so those can still be late.
