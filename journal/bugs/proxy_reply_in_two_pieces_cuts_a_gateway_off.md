# An HTTP proxy whose reply came in two pieces cut a gateway off

Status: fixed

Script: `proxy_reply_in_two_pieces_cuts_a_gateway_off`. Found by an independent tester, a model, whose part was privacy, with a mock proxy.

**How it showed.** The proxy sent its status line, and 20 ms later a header and the empty line. Every query got `no_relays`.

**Cause.** We assumed that python-socks reads the whole reply. In 3.2.2 it reads once, and the rest was taken for the relay's handshake.

**Fix.** `dialling._tunnel` makes that one request itself, and reads up to the empty line, or 64 KB. The standard library's client would do, but only in a thread that no stop can end for two minutes.

**Test.** `test_an_http_proxys_reply_may_come_in_any_pieces`.
