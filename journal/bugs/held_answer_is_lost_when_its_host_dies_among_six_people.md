# Among six people, a host's death failed the held answers that were shown

Status: fixed

Script: `held_answer_is_lost_when_its_host_dies_among_six_people`. Found by an independent tester, a model. 0.3.0 has it too.

**How it showed.** Six people each ran a relay and a host, and one host was killed. 12 of 18 streamed answers that jurors had to pass ended in `answer_unchecked`, with all their text right.

**Cause.** Such a case needs all three readers, and the dead host was one. It gave up at once, though two passes are enough when the ledger has withdrawn that host. Text that was shown can't start over.

**Fix.** A held case whose text was shown waits up to 16 s while a reader is absent and no juror has spoken against it. It then needs what any case that opened at that moment would, so the wait gains colluders nothing.

**Test.** `test_among_six_people_a_hosts_death_fails_no_held_answer_that_was_shown`.

**Cost.** If the reader stays absent and listed, that answer fails 16 s later.
