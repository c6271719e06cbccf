# One entry decided a resting gateway's health

Status: fixed

A tester, a model, found it by reading, and reproduced it in simulation. It was never released.

**How it showed.** One entry kept its link up and answered nothing about the ledger. Among four or five relays, a resting gateway's readiness then
flipped every 5 s, though queries worked. Among three it stayed unready, and its next query was refused.

**Cause.** The gateway went by its last three answers, as if it always had three entries. In small networks it has one or two. And while it rested,
it never looked for the ledger at other relays.

**Fix.** It keeps each entry's last answer, and is ready while at least half say yes. After 90 to 120 s without that, it follows again.

**Cost.** Of two entries, one liar can hide a halt from `/health`. A halt of over two minutes wakes every resting gateway within about 30 s,
and each may fetch a snapshot. That load was not measured.

**Tests.** `test_one_entry_of_two_or_three_raises_no_alarm` and `test_it_looks_elsewhere_for_the_ledger_once_its_entries_have_long_given_no_assurance`.
