# Votes against one release called off another

Status: fixed

Found by an independent tester, a model.

**How it showed.** Three of six founders voted to cancel an upgrade, and then with a fourth replaced it by another. One more `cancel-upgrade` called that off. The old votes outlasted a switch too.

**Cause.** A vote to cancel names no release, and stayed open for four weeks. So did a vote for a release that another had overtaken.

**Fix.** Whenever the waiting release changes, all open votes on upgrades are dropped. So each is about the release that waited when it was cast. Naming that in the order would have changed a format, and still left dead votes in the list.

**Cost.** A founder whose vote was dropped casts it again. One that is on its way as the release changes counts against the new one.

**Test.** `test_votes_against_one_release_do_not_count_against_the_next` in `tests/ledger/test_switch.py`.
