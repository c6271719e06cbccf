# A highlighted power became another number

Status: fixed

A tester, a model, found it in commit e42f6747. 0.7.0 read it rightly, so the new reader brought it.

**How it showed.** A highlighted 10 to the power of 3 read as `[Drawing around: 103]`, from all three programs.

**Cause.** No word within a frame could be raised or lowered.

**Fix.** That exception is deleted, and no other test needed it.

**Test.** `test_a_highlighted_power_stays_a_power`.
