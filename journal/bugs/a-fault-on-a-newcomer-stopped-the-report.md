# A fault on a newcomer stopped the lab's report

Status: fixed

It has no script. It cost us seed 2313 of [the runs on 480 hosts](large-runs-were-not-repeated.md).

**How it showed.** `lab report` refused a whole run, since a fault named a node that was not in its records.

**Cause.** It knew a host that churn brought in only from queries and verdicts, and such a relay not at all, though the plan gives their keys.

**Fix.** It also knows those that a fault names. A stranger is still refused. Seed 2313 now gives figures, but the first run's records are gone, so we can't show that this was its cause.

**Test.** `tests/lab/test_checks.py::test_a_fault_may_name_a_node_that_churn_brought_in_and_no_query_met`.

**Cost.** None.
