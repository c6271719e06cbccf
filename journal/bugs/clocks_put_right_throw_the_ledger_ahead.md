# Putting slow clocks right threw the ledger's time ahead

Status: fixed

Script `clocks_put_right_throw_the_ledger_ahead`. Found by an independent tester, a model.

**How it showed.** Relays started with clocks a year slow, and NTP put them right. Ledger time leapt 182 days into the future, and ran at half pace.

**Cause.** While ledger time is ahead of the clocks it gains half of each step of the date, and the correction was such a step.

**Fix.** A step counts for 20 s at most. Stored blocks are applied by their effects, so old chains still load.

**Test.** `tests/ledger/test_long_halts.py::test_putting_slow_clocks_right_does_not_throw_ledger_time_ahead`.
