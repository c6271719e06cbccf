# A gateway that was offline gave up entries that worked

Status: fixed

Script: `offline_gateway_gives_up_entries_that_work`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** Among five people, a laptop was offline for 15 minutes, and slept for eight days. It dropped both entries, showed its address to a third operator, and refused tool calls for a week. A desktop whose line was down for sixteen days barred four of five.

**Cause.** Failed dials counted as the entries' silence, its timer counted sleep, and only a restart tried them again.

**Fix.** An entry goes [only on a fresh failure](../giving-up-an-entry.md), while the user is asking, and is tried for as long as its successor doesn't answer.

**What is left.** A line that is down for over a week, and whose user then asks twice, looks like entries that are gone. That page has the argument.

**Tests.** `test_a_line_that_is_down_before_and_after_a_holiday_costs_no_entry` and `test_an_entry_that_was_given_up_is_kept_if_it_answers_before_its_successor`.
