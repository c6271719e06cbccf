# A host was silent while it prepared

Status: fixed

A tester, which is a model, saw it and left it as a lead. It has no script.

**How it showed.** One schema that was too slow to compile ended five honest hosts' attempts as stalled, with complaints, and never got its 400. A right request that took as long to prepare would fail likewise.

**Cause.** A host sent nothing until [its thread](tokenizing-holds-the-event-loop.md) had made the tokens and the grammar. A schema may take 0.9 s of processor time, and a gateway gives a silent host up after about 1.1 s.

**Fix.** After 0.2 s the host says that it is preparing, and again on each beat. The gateway waits 4 s for that. The tests are the last three in `tests/gateway/test_prepared_requests.py`.

**Not taken.** The host could accept at once, with an empty frame. But it would then be late by the query's patience, which is often under a second, and at fault if it turned out to be full.

**Cost.** On a real model, a staller can hold a request with a schema, tools or over 2,048 tokens for 4 s, not 1.1. It is then late, and is avoided. So is one that keeps the request for longer than silence could have, and then says that it is full.
For any other request, to say that it is preparing ends the attempt.
