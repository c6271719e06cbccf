# A client that fell behind got a disproved answer as complete

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `slow_reader_completes_a_disproved_answer`.

**How it showed.** A client stopped reading a long stream. Its host finished, failed an audit and was dropped. When the
client read on, 37 to 47 s later, the gateway wrote a finish reason and `[DONE]`.

**Cause.** An answer ended twice. `Query` closed when the answer was whole, and stopped watching bans, audits and its
deadline. `Choices` repeated some of those checks before the ending was written, and those on bans only for `n` over 1.
For the same reason, a gateway that was told to stop cut slow readers off without waiting for `drain_seconds`.

**Fix.** A query that is served over HTTP stays open until its ending has been written, and gives up only its place in
the queue when the answer is whole. A ban, a failed audit or the deadline fails it at once, and no more of a disproved
text is sent. The checks that released it run again just before the ending, with nothing awaited in between. If it is
disproved while a large ending is half sent, the connection is reset. `Choices` has no checks of its own now.

One check isn't repeated. A host that leaves, or is put on probation, after its answer was released brings no further
audit. No jury hears a host that has left, so a slow reader would lose a right answer.

**Not chosen.** A new state after `completed` would be plainer. But programs that poll a query's steps wait for
`completed`, so that step stays where it was, and `failed` or `cancelled` may now follow it.

**Cost.** A slow reader's query keeps its tokens in memory, and one of the gateway's 8,192 places. If it catches up over
26 s into a halt of the ledger, or in a closed network, it waits up to 10 s and then fails, where it used to complete.
The prompts of one request now share the longest of their default deadlines.

**What is left.** What has gone to the sockets can't be taken back: the kernel's buffers, and up to 64 KiB of our own.

**Tests.** `tests/gateway/api/test_endings.py` runs the real HTTP front over a simulated network. Its tests of slow
readers fail on 0.5.0. The script and its control hold, with 0 of 12 streams wrongly completed.
