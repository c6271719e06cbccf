# A pipelined request gets another's arrival

Status: open

Found by an independent tester, a model, with the script `pipelined_request_gets_anothers_arrival`.

**How it shows.** A third pipelined request got a 504 after 1 s of its 4, which 0.5.0 served. In a sliding window, requests with 3 s complete after 6, as in 0.5.0.

**Cause.** A connection [keeps one date](pipelined_request_outlives_its_deadline.md), and I was wrong that this only shortens a request's time. A date for each request was not tried.

**Test.** `test_a_third_request_has_not_waited_since_the_second_came` is expected to fail.
