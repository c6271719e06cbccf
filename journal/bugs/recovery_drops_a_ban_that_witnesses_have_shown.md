# A recovery dropped a ban that witnesses had shown

Status: fixed

Script `recovery_drops_a_ban_that_witnesses_have_shown`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** Relays went back to old folders, and six hosts that had a ban halted them. Every step of `recover` then succeeded without `--forfeit`, and the banned host served again.

**Cause.** The steps read what a node had committed or followed, and not the heads that others had shown it.

**Fix.** `seen_by` reads every head in a folder: receipts, checkpoint, mark, and a relay's `later`, `rival` and `fullest`. Of the later heads that it can check, a relay keeps the one with most verdicts and decrees, where it kept the first.
A caretaker takes no part in a recovery that forfeits fewer, and its status names the number. That covers a witness who comes after the signing.

A head beyond a lost change of committee can't be checked. Once some loss is proved, a relay keeps the fullest such head that a member host signs, as `fullest`. It binds the commands only. If it bound caretakers, one colluder could stop a recovery after each signing.

**Cost.** A recovery may have to be drafted twice. After a proved loss, a dishonest member can make the commands ask for too large a `--forfeit`. A relay knows only the number of the verdicts, so the founders must read them on a host.

**What went wrong.** Five older tests recovered over a verdict that witnesses had shown, with nothing forfeited. They now forfeit it. We did not merge the records into one table, as a reviewer proposed, since older folders would still need every reader.

**Tests.** `tests/node/test_marks.py::test_a_recovery_counts_the_verdicts_that_witnesses_have_shown_a_relay` and
`tests/ledger/test_lost_decrees.py::test_caretakers_give_up_nothing_that_a_witness_has_shown_unless_it_is_forfeited`.
