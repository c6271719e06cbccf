# An overload completed 73 calls, where 74.07 are required

Status: fixed

Its test showed it, once sampled jurors were asked with the circle. It has no script.

**How it showed.** Six simulated hosts are offered five times the tool calls that they can check. On seed 1, 73 completed in 45 s. Other commits of the same day gave 76, and 0.5.0 gives 78.

**Cause.** After a run of full polls, a clear one admits a small quota. But a call took its place in that only when a host accepted it. So a whole window of prompts went to hosts, which began to read them, and all but the quota were then cancelled.
0.5.0 has that fault too.

**Wrong guess.** We had blamed only the calls that are being checked at the window's edges. They do [sway the count](../tests-replaced-since-0-5-0.md), by more than this fix gains, so a shift of the random stream could fail the case again.

**Fix.** A call takes its place as it goes to a host, and gives it back if that attempt fails. Only a full poll now cancels a prompt that a host has accepted.

Seeds 1 to 4 completed 73, 75, 79 and 75 calls, and now complete 78, 76, 79 and 75.

**What failed.** Not reading declined prompts ahead while audits wait gave 72, 74, 81 and 72.

**Cost.** While a quota is used up, one slow host can keep a gateway's next new conversation waiting for the next poll, which is at most 1.5 s.

**Tests.** `tests/audit/test_polls.py::test_no_more_prompts_go_to_hosts_than_a_clear_poll_admits`, and every case of `tests/gateway/test_overload.py::test_an_overload_delivers_what_it_can_refuses_the_rest_and_then_is_over`.
