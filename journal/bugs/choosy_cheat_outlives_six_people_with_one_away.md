# A choosy cheat outlives six people when one is away

Status: open

**Script:** `choosy_cheat_outlives_six_people_with_one_away`. Found by a tester of this release's fixes, a model.

**How it showed.** Six people each ran a relay and a host, and one switched both off. A cheat that spares probes failed its
audits, got no verdict, and was served on.

**Cause.** Two of its four jurors carry the query, and may not read it. [The fix for five
people](choosy_cheat_outlives_five_people.md) lets two suspend only if they are over two fifths of the usual jurors, and of
five they are not.

**Why it is open.** No fix has been tried. Letting two of five suspend gives two colluders that power, and refusing would
close such a network on one absence.

**Test.** `tests/ledger/test_readers.py` is expected to fail for six.
