# A number under its minimum got a made-up exponent

Status: fixed

[Masks of the shape alone](../masks.md) have replaced this fix. The page tells of commit `25a1af8b`.

Found by an independent tester, a model, with the script `number_under_its_minimum_gets_a_made_up_exponent`. No release had it.

**How it showed.** With `minimum: 1`, Granite turned "0.5 seconds" into 5e9. 0.5.0 gave 500.

**Cause.** [The fix for maximums](grammar-fixes-brought-four-faults.md) missed the other bound. 0.5 could begin, and only an exponent could then bring it into range.

**Fix.** A mantissa must be in range on both sides. The script holds.

**Cost.** Under `minimum: 100`, a model must write 2500 for 2.5e3, as in 0.5.0. So we eased the seeded test of exponents on that side too, and that case is expected to fail.

**Test.** `test_no_number_begins_that_only_an_exponent_could_raise_into_range`, which failed before.
