# A highlighted power became another number

Status: fixed

A tester, a model, found it in commit e42f6747. 0.7.0 read it rightly, so the new reader brought it.

**How it showed.** A highlighted 10 to the power of 3 read as `[Drawing around: 103]`, from all three programs.

**Cause.** No word within a frame could be raised or lowered.

**Fix.** We first deleted that exception. A second tester then saw a small framed number that stood a little high read as a power, in 2 of 21 styles. So it now holds for a frame that opens after a space.

**Tests.** `test_a_highlighted_power_stays_a_power` and `test_a_small_framed_word_that_stands_a_little_high_is_no_power`.
