# A host that spoils a frame can tell a heavy gateway

Status: fixed

K49, known since [heavy gateways check frames in batches](../one-heavy-gateway.md). It has no script.

**How it shows.** A host that spoils its fifth frame has written five when a light gateway leaves it, and seven when one with over 256 streams does.

**Fix.** Every gateway checks every frame, and the batches are deleted. Two other fixes were weighed. Batches for everyone would put all text 0.6 s further behind. A light gateway could wait with its reaction until a heavy one
would have checked, but only checked tokens buy a host time, so a host that paces its frames could probably still tell.

**Cost.** At 100 queries a second (`experiments/heavy.py`, two seeds), a query took 11.5 and 10.5 ms of the gateway's CPU, against 10.6 and 9.7. That load is just about one core, so the 8% can matter:
the median first token took 5.3 and 2.8 s, against 0.3 and 3.3 s. The machine was crowded, and all answers were right.

**The byte of a drawn gateway stays.** Hosts count gateways by it. We made it random, and one gateway then listed its own text: `test_one_gateway_lists_nothing_however_often_it_asks_or_restarts` failed.

**Test.** `tests/gateway/test_heavy.py::test_a_host_that_spoils_a_frame_is_left_as_soon_by_a_heavy_gateway_as_by_a_light_one`.
