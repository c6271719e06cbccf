# Over HTTP/1.0, a broken stream ended cleanly

Status: fixed

This was a lead from a model's reading of aiohttp. It has no script.

**How it showed.** A failed stream ended like a whole one, but for its error event, which some clients ignore.

**Cause.** We break a stream by leaving out its final chunk, and HTTP/1.0 has no chunks.

**Fix.** Such a stream's socket is set to reset on closing, until its closing events are written. So the kernel also resets it if the gateway
is killed. A reset may discard what is unread, so it comes a second after the error event.

**Test.** `test_over_http_1_0_a_broken_stream_ends_in_its_error_event_and_a_reset`.

**Cost.** A client of HTTP/1.0 that has stopped reading may get the reset without the event.
