# The log stayed silent after a start on a full disk

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `log_stays_silent_after_a_start_on_a_full_disk`.

**How it showed.** Nodes showed an outage in `/status`, and logged nothing, long after their disks were freed.

**Cause.** Printing the greeting failed, which ended the task that logs the condition.

**Fix.** The task goes on without the greeting.

**Cost.** None.

**Test.** `test_a_node_that_could_not_print_its_greeting_logs_its_condition` fails without the fix. In the script, all three nodes log the outage.
