# In a club, relay owners see a user's address and still read

Status: partly fixed

K47, known from [the rule for entries](../one-rule-for-paths.md). It has no script.

**Fixed.** A standby that has carried a conversation [no longer reads it](../who-has-read.md) after a restart, however much later in the week.

**What is left.** A relay that was only tested, or asked for blocks in a halt, has seen the address without carrying anything. Its owner's host still reads that user's prompts. It can't tell which
they are, but in a club few people could have asked.

**Why.** Barring them all refused every query among six people. Dialling standbys one at a time was weighed and not built: a gateway can't tell a halt from stale relays without asking others, so one halt would still show it to all.
`entries` or `proxy` prevents it.

**Test.** `tests/lab/test_known_leaks.py::test_no_operator_who_has_seen_the_address_in_a_halt_may_read`, which is expected to fail.
