# An offset without a colon runs into zeros

Status: fixed

A tester, a model, found it with the script `offset_without_a_colon_runs_into_zeros`, in 6 of 6 tries on SmolLM2-135M. 0.7.0's mask is the same.

**How it shows.** Under `format: date-time`, a model that copies `+0200` goes on with zeros to its limit. The ending says `length`, so nothing wrong completes.

**Cause.** After an offset's digits the mask allows only more digits or a colon, and denies the closing quote.

**Fix.** The string may close after an offset of three digits or more, and the gateway's check then fails it. `+02` is still led to its minutes. We don't mend it, since the gateway mends without the schema, and in a free string `+0200` must stay.
On SmolLM2-135M and 360M, 6 of 12 such answers ran to their limit before, and none does now. One is right on both sides, and the rest are `invalid_answer`.

**Test.** `test_an_offset_without_a_colon_can_end`.
