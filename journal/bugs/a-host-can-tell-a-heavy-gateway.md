# A host that spoils a frame can tell a heavy gateway

Status: open

K49, known since [heavy gateways check frames in batches](../one-heavy-gateway.md). It has no script.

**How it shows.** A host that spoils its fifth frame has written five when a light gateway leaves it, and seven when one with over 256 streams does.

**Why it is open.** Two fixes were weighed, and neither was built. Batches for everyone would put all text 0.6 s further behind. A light gateway could wait with its reaction until a heavy one
would have checked, but only checked tokens buy a host time, so a host that paces its frames could probably still tell. The byte that tells a drawn gateway's first turns was not looked at.

**Test.** `tests/gateway/test_heavy.py::test_a_host_that_spoils_a_frame_is_left_as_soon_by_a_heavy_gateway_as_by_a_light_one`, which is expected to fail.
