# A stream over HTTP/1.0 with keep-alive never ended

Status: fixed

Found by an independent tester, a model, with the script `http10_keep_alive_stream_never_ends`. 0.5.0 has it.

**How it showed.** All events came, but a client that reads to the end still waited after 90 s.

**Cause.** Such a body ends only with its connection, and aiohttp kept that open as asked.

**Fix.** The gateway closes it. The script holds.

**Test.** `test_over_http_1_0_a_whole_stream_is_closed_though_the_client_asks_to_keep_the_connection`, which failed before.
