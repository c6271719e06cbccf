# A range that ended below one forbade 0.9

Status: fixed

[Masks of the shape alone](../masks.md) have replaced this fix. The page tells of commit `25a1af8b`.

A tester, which is a model, found it with `a_range_that_ends_below_one_forbids_point_nine`. It was never released.

**How it showed.** Under `0.5 <= x < 1` a real model that was copying 0.9 wrote 0.92, and 0.99 became 0.992.

**Cause.** [An earlier fix](grammar_allows_what_the_gateway_then_rejects.md) moved a narrow range's whole exclusive bound inwards, here to 0.9999999, and llguidance [forbade a bound's beginnings](a_decimal_maximum_forbids_its_own_beginnings.md).
That fix had been tried only on values outside the range. It also forbade 0.00000001 under `0 < x <= 0.5`.

**Fix.** Only the end nearer to zero ever let its bound in, so only that one moves now, and by far less. The tests are in `tests/models/llama/test_ranges.py`, which tries values on both sides.
