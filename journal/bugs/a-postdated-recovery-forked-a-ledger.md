# A postdated recovery forked a running ledger

Status: fixed

It stood in the threat model of 0.7.0, with a test that showed the fork and no argument.

**How it showed.** Two of seven relays were cut off, and shown a recovery that was dated 20 minutes ahead. They committed it, while the other five went on.

**Cause.** Witnesses confirm a halt if they know no block later than the draft, so for a date to come they all do. Caretakers therefore waited for the date, but only up to ten minutes.
Beyond that they went ahead, since a later draft replaces an earlier one, and nothing could have replaced this one before its date.

**Fix.** No caretaker votes before the date. A relay takes up no recovery that is over ten minutes ahead of its clock. One that it already holds gives way to any other, and its status asks for a new draft.

**Cost.** Founders whose clocks were that wrong sign again.

**Tests.** In `tests/ledger/test_changed_committees.py`: `test_a_postdated_recovery_hides_no_running_branch` and `test_a_postdated_recovery_gives_way_to_one_with_the_right_date`.
