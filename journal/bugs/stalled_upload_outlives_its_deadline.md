# A stalled upload never met its deadline

Status: fixed

**How it showed.** A tester, a model, found it. A client stated 5 s, sent half of its body, and had no reply after 80 s.

**Cause.** The body was read before the deadline's header, under no timeout.

**Fix.** Every route's body is read by one function, under the stated deadline. An upload that brings nothing for 30 s gets 408, unless the gateway itself stood still meanwhile.

**Test.** `test_promise_1_a_stalled_upload_ends_at_its_deadline` and `test_without_a_deadline_it_ends_after_a_silence`.
