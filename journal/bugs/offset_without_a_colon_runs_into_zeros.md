# An offset without a colon runs into zeros

Status: open

A tester, a model, found it with the script `offset_without_a_colon_runs_into_zeros`, in 6 of 6 tries on SmolLM2-135M. 0.7.0's mask is the same.

**How it shows.** Under `format: date-time`, a model that copies `+0200` goes on with zeros to its limit. The ending says `length`, so nothing wrong completes.

**Cause.** After an offset's digits the mask allows only more digits or a colon, and denies the closing quote.

**A fix to try.** Let the string close after four digits, so that the gateway's check fails it at once, or mend it, since it has only one reading. We had no time to try that on real models.

**Test.** `test_an_offset_without_a_colon_can_end` is expected to fail.
