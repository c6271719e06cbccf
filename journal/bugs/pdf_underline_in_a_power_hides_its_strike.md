# An underline in a power hid its strike

Status: fixed

A tester, a model, found it in commit f21fadc2.

**How it showed.** 10 to the power of a struck 3 and an underlined 4 read as `10[Underlined: ^{3 4}]`.

**Cause.** A power had one mark, the last in the alphabet.

**Fix.** Parts of a power that differ keep their own marks.

**Test.** `test_each_part_of_a_power_keeps_its_mark`.
