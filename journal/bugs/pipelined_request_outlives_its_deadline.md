# A pipelined request outlived its deadline

Status: fixed

Found by an independent tester, a model, with the script `pipelined_request_outlives_its_deadline`. The fix that dates a request from its first bytes brought it, and no release had it.

**How it showed.** Pipelined queries with deadlines of 3 s completed after up to 8 s. After a 417, the connection's next query got a 504 at once.

**Cause.** A connection has one date. It was cleared at the end of a body, so requests that had been read with that one counted as new. A 417 comes before any middleware, so it cleared nothing.

**Fix.** The date stays until the next read replaces it, and a reply to a request that no middleware saw ends that request too. Each request has since got [a date of its own](pipelined_request_gets_anothers_arrival.md).

**Tests.** `tests/gateway/api/test_kept_connections.py`, which fails without the fix. The script holds.
