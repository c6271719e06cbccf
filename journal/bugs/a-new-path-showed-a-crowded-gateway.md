# A new path showed the host that its gateway was crowded

Status: fixed

A tester, a model, found it by reading, and showed it in simulation.

**How it showed.** After the same lost link, one gateway asked its host to resume at token 120, and one with over 256 streams at token 88. Among thousands of hosts, the tier doesn't show such a load.

**Cause.** The place counted only checked tokens, and a [crowded gateway](../one-heavy-gateway.md) checks late.

**Fix.** It counts all that have come. A host could still learn the same by signing a frame wrongly, until [batches were removed](a-host-can-tell-a-heavy-gateway.md).

**Test.** `tests/gateway/test_heavy.py::test_a_new_path_does_not_show_the_host_that_frames_wait_unchecked`.
