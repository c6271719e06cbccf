# With short memory, each broken stream broke more

Status: partly fixed

Script `short_memory_breaks_streams_in_a_cascade`. Found by an independent tester, a model.

**How it showed.** Twelve long answers on six hosts with memory for one context came in up to 13 parts, and one missed a deadline of 130 s.

**Cause.** A host that runs out of room says so, but the gateway took that for a stall. So the part was always audited, and a complaint brought probes. Both [break off streams](an-audit-ends-streams.md) at such hosts.

**Fix.** Such a part has the usual chance of an audit, and brings no complaint. A cheat gains nothing: it has that chance if it finishes too, and a probe that is declined shows nothing. The gateway still avoids the host.

One run of each, on a machine with a load of 35 to 55:

| | Attempts ended as late | Cases | Probes | Reading and auditing | Failed |
|---|---|---|---|---|---|
| Before | 92 | 59 | 63 | 461 s | 0 of 12, and 1 for the tester |
| **The fix** | 66 | 36 | 36 | 324 s | 0 |
| And a pool that was outgrown begins fewer streams | 87 | 35 | 43 | 526 s | 1 |
| And a prompt with no room is declined | 61 | 36 | 32 | 392 s | 0 |

**What failed.** The last two rows gained nothing that we could see, and were not kept.

**What is left** is [K91](an-audit-ends-streams.md). The script's answers are loops, which are always audited, so its audits still end streams, and it can still fail on a slow machine.

**Test.** `tests/gateway/test_withdrawals.py`. For what is left, `tests/models/llama/test_pool.py::test_an_audit_ends_no_ones_stream` is expected to fail with a small pool.
