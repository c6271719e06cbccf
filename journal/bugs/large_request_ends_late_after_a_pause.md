# A large request that waited for a paused gateway ended late

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `large_request_ends_late_after_a_pause`.

**How it showed.** A request of 240 kB, with a deadline of 40 s, was sent while its gateway was paused for 10 s. It
completed after 45.5 s.

**Cause.** The gateway asked the kernel when the connection's last byte had come, once it had read the body. The end of
a body that overflows the kernel's buffer comes only after the gateway reads, so its wait counted as none.

**Fix.** The kernel is asked just before each request's first read, on a kept connection too. aiohttp has no hook there,
so `node/arrival.py` puts a buffered protocol before it, which the loop calls before it reads.

**Not chosen.** Asking at `accept` misses kept connections, which most clients use. Counting from the start of a pause
would fail a request that is sent just after a laptop wakes.

**Cost.** The time that a client takes to upload its request now counts against the deadline. As before, only Linux says
how long a request has waited in the kernel.

**Test.** `test_a_request_too_large_for_the_kernels_buffer_counts_its_wait_there` fails on 0.5.0. In the script and its
control, both requests end after 39.6 s.
