# A gateway whose date was wrong kept a lost entry

Status: fixed

Found by an independent tester, a model, whose part was privacy.

**How it showed.** With its date two months off either way, a gateway still dialled a dead entry after twenty days.

**Cause.** A wait began by the later of two clocks, and ended by the earlier, so their difference was added to it.

**Fix.** A silence is dated on both clocks, and each is compared with itself. That also ended the known issue that weeks for which a gateway was off were added to the wait.
The record of sides has too many dates for that, so it keeps one figure: how far the machine's clock was ahead of the ledger's at the last lease. If the ledger's gains over 15 minutes on it, every date moves on by as much, so a jump of one clock still shortens no week.

**Cost.** Setting the machine's clock back begins those weeks again.

**Tests.** `test_a_wrong_date_delays_no_replacement_and_shortens_no_rest` and `test_weeks_for_which_it_was_off_do_not_add_to_that_week`.
