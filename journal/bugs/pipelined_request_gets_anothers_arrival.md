# A pipelined request gets another's arrival

Status: fixed

Found by an independent tester, a model, with the script `pipelined_request_gets_anothers_arrival`.

**How it shows.** A third pipelined request got a 504 after 1 s of its 4, which 0.5.0 served. In a sliding window, requests with 3 s complete after 6, as in 0.5.0.

**Cause.** A connection [keeps one date](pipelined_request_outlives_its_deadline.md), and I was wrong that this only shortens a request's time.

**Fix.** Each read is dated, and filed under the number of requests that had been parsed before it. A pipelined request takes the date of the read that completed its head, and any other that of its first bytes.
That number is a private attribute of aiohttp's. Without it we would have to parse HTTP twice, stop reading and so miss a client that hangs up, or close connections that work today. If it goes, these tests fail, and only pipelined requests suffer.

**Cost.** One system call for each read of a body. aiohttp stops reading behind 32 waiting requests, and the kernel dates only the last byte, so any further ones share the date of the latest.

**Tests.** Both of `tests/gateway/api/test_pipelined_arrivals.py` fail without the fix. The script holds, also with `--late` and `--control`.
