# One busy reply of the hub stopped a host

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `one_busy_reply_of_the_hub_stops_a_host`.

**How it showed.** After one 429 or 503, a first start ended and blamed the name or the connection.

**Cause.** The question about a file's size was asked without retries. The client doesn't retry a 503 for the bytes either.

**Fix.** Both are tried up to six times, and a failure names the status.

**Cost.** A start fails later when the hub is really away: after 23 s of waits, beside any timeouts.

**Test.** `test_a_busy_hub_is_waited_for` fails without the fix. In the script, both hosts start.
