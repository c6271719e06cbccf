# Two liars withheld a checked answer

Status: fixed

A tester, a model, found this by reading, before 0.5.0, and showed it on simulated whole nodes.

**How it showed.** A marked answer, or a young key's, passes by a lead of two. Where its first two readers lied, it was withheld, and its honest host went on probation. With 15% colluding that
is about 1 answer in 30 (computed), in any pool larger than a jury. Liars who are off the host's jury keep their seats.

**Cause.** The same lead released an answer and withheld it. A lead of two is enough to release, because a forger risks conviction. Those liars risk nothing.

**Fix.** Withholding always takes a held answer's lead, which rises at night.

**Cost.** By day six readers hear such an answer if it is wrong, not two.

**Tests.** `test_two_liars_who_read_first_do_not_withhold_a_checked_answer` and `test_liars_withhold_a_checked_answer_no_sooner_than_they_could_pass_a_held_one`.
