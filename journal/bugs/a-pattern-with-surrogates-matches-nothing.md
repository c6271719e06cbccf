# A pattern that spells a character as two surrogates doesn't match it

Status: fixed

A tester, a model, found this by calling the checker. 0.6.0 does the same.

**How it shows.** JavaScript reads `\ud83d\udca1` as 💡. The gateway finds that 💡 doesn't fit that pattern, so the answer ends as `invalid_answer`. Under `not`, the value wrongly fits.

**Cause.** Each `\u` escape is given to RE2 as a character of its own, and no text has half of a pair.

**Fix.** A pair is joined before either library reads it.

**Test.** `test_a_pattern_may_spell_a_character_as_two_surrogates`.
