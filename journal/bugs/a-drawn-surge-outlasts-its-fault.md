# A drawn surge outlasts its fault

Status: fixed

It has no script, and is a mistake of the lab. Seeds 710079 and 710236 of `hearthnet lab run random` showed it: service didn't return within 15 s of an overload's end.

**Cause.** The overload had not ended. The scenario allowed a surge's last query 60 s of waiting and its time to stream, but a gateway lets a query wait for half of its
deadline. With answers of 7,400 tokens and 431 s for each, 95 of the surge's queries were still open 15 s after the supposed end.

**Fix.** A surge lasts until its last query's deadline. Its load is the same. Only surges of long answers change, which is 10 of the first 400 seeds, and none that the tests play.
For those the time beside the overload is longer, where 90% must complete, and the calm after it is as long as before.

**Test.** `tests/lab/test_scenes.py::test_a_surge_is_not_over_while_its_queries_may_be_open`.
