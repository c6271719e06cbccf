# Nights and `hours` together close a network

Status: no fix is possible

This is K22, known from the project's own journal.

**How it shows.** With half of 30 hosts on the same nine `hours`, and a third of the rest up at night, the first day of seed 1 is refused for 13.8
hours.

**Why it stands.** In those hours colluders who are 15% by day are a majority of the hosts that are up, and no count can tell them from honest hosts
that stay on. [Seven rules were tried](../two-fifths-of-usual.md#can-any-rule-serve-nights-and-hours-together), and each that serves those hours does
so while no cheat can be convicted. A new shift of members that never overlaps the old one looks like guests that colluders held back. It now keeps
seats [in so far as it has raised usual](returning_members_do_not_reopen.md).

**An attempt.** We also ran the mildest of those rules on the state machine: open over a sixth of usual, whatever the peak. That day was then never refused,
and was served with colluders at 57% of the hosts that were up, where it had been 31%. The [court's rule for nights](colluders-block-convictions-at-night.md)
needs the honest to outnumber them. Below that, any number of fails that honest jurors can supply, colluders can too.

**Test.** `test_nights_and_hours_together_do_not_close_a_network`, which is expected to fail.
