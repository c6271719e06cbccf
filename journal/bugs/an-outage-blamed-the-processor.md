# A gateway that was cut off blamed its processor

Status: fixed

Found by a tester, a model, with an earlier release's script, `outage_is_called_overload`. No release has it.

**How it showed.** On a busy machine, 2 of 300 queries at a gateway with no connection were refused as `overloaded`. In simulation,
hold-ups of 0.06 to 0.15 s gave 1 to 46 such refusals, each naming the processor. With no hold-up there were none.

**Cause.** Unanswered requests fill a gateway's queue, and one late turn makes the processor the whole flow's cause.
The rule that gives an outage as the true cause knew only the gateway's two older limits, its window and its uplink.

**Fix.** It covers the processor too.

**Test.** `tests/gateway/test_causes.py::test_a_cut_off_gateway_on_a_busy_machine_does_not_blame_its_processor`
